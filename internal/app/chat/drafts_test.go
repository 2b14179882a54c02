package chat_test

import (
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func draftOf(t *testing.T, d *device.Device, text string) {
	t.Helper()
	eventually(t, "the draft "+text, func() bool { return conversation(d, "bilal").Draft.Text == text })
}

// holdSends is hold, and returns once a message waits to be handed over.
func (p *page) holdSends(press func()) {
	p.t.Helper()
	p.hold("/unsent\\?")
	p.run(`const held = fetch; window.fetch = (url, init) => { window.sending ||= url.includes("/unsent?"); return held(url, init); };`)
	press()
	p.until("window.sending")
}

func TestAWaitingMessageLeavesADraftThatWasWrittenSince(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.holdSends(func() { p.press("#text", "Two trucks\r") })
	dt.Must(amina.Conversations().SetDraft(dt.Context(t), "bilal", device.Draft{Text: "A long report"}))
	p.release()
	dt.Next(t, bilal, 0)
	if got := conversation(amina, "bilal").Draft.Text; got != "A long report" {
		t.Errorf("the draft is %q", got)
	}
	p.draftIs("A long report")
}

func TestADraftThatTwoTabsSendGoesOnce(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.press("#text", "Two trucks")
	draftOf(t, amina, "Two trucks")
	other, _ := p.another("#bilal")
	other.draftIs("Two trucks")
	p.holdSends(func() { p.click("#send", "") })
	other.click("#send", "")
	dt.Next(t, bilal, 0)
	p.release()
	p.press("#text", "And water\r")
	wantTexts(t, bilal, "Two trucks", "And water")
}

func TestAMessageEndsItsDraftThoughTheNextCannotBeWritten(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.press("#text", "Two trucks")
	draftOf(t, amina, "Two trucks")
	p.run(`const real = fetch; window.fetch = (url, init) => (url.includes("/draft") ? Promise.reject(new TypeError("cut")) : real(url, init));`)
	p.press("#text", " and water\r")
	p.press("#text", "And")
	dt.Next(t, bilal, 0)
	if got := conversation(amina, "bilal").Draft.Text; got != "" {
		t.Errorf("the draft is %q", got)
	}
}

func TestAReloadKeepsAnUnsentMessageThatReadsLikeASentOne(t *testing.T) {
	_, amina, _, p := pair(t)
	p.hold("^v1/attachments")
	p.upload("files", "map.pdf", []byte("the route"))
	p.press("#text", "See attached\r")
	p.shows(".unsent", "See attached")
	say(t, amina, "bilal", "See attached")
	p.reload()
	p.until(`find(".mine:not(.unsent) .body", "See attached") && find(".unsent", "See attached").querySelector(".refused")`)
}

// staleTab opens a tab that shows a draft, and reads the conversation no more until its release.
func (p *page) staleTab(draft string) *page {
	p.t.Helper()
	other, _ := p.another("#bilal")
	other.shows("#messages", "No messages")
	other.draftIs(draft)
	other.hold("/messages")
	return other
}

func TestAKeyInAStaleTabBringsNoSentDraftBack(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.press("#text", "Two trucks")
	draftOf(t, amina, "Two trucks")
	other := p.staleTab("Two trucks")
	p.click("#send", "")
	dt.Next(t, bilal, 0)
	other.typeAtOnce("Two trucksA")
	draftOf(t, amina, "A")
	other.draftIs("A")
}

func TestTypingInAnotherTabOverwritesNoLongDraft(t *testing.T) {
	for name, size := range map[string]int{"one that the device keeps": 70_000, "one that is too long for that": device.MaxDraft + 1} {
		t.Run(name, func(t *testing.T) {
			_, amina, _, p := pair(t)
			other := p.staleTab("")
			p.run(`find("#text").value = "long ".repeat(%s); find("#text").dispatchEvent(new Event("input"))`, size/5+1)
			eventually(t, "the long draft", func() bool { return !conversation(amina, "bilal").Draft.Empty() })
			other.press("#text", "Hi")
			eventually(t, "the short one", func() bool { return strings.HasSuffix(conversation(amina, "bilal").Draft.Text, "Hi") })
			say(t, amina, "bilal", "Read after that")
			p.shows(".body", "Read after that")
			p.until(`find("#text").value.length >= %s`, size)
			if kept := len(conversation(amina, "bilal").Draft.Text); size <= device.MaxDraft && kept < size {
				t.Errorf("the device's draft has %d bytes", kept)
			}
		})
	}
}

func TestAReloadKeepsWhatWasTypedDuringAWrite(t *testing.T) {
	for name, stall := range map[string]string{
		"that has no answer yet": `real(url, init).then(() => new Promise(() => {}))`,
		"that has not left yet":  `new Promise(() => {})`,
	} {
		t.Run(name, func(t *testing.T) {
			_, amina, _, p := pair(t)
			p.shows("#messages", "No messages")
			p.run(`const real = fetch;
				window.fetch = (url, init) => (init?.method === "PUT" && !window.stalled ? ((window.stalled = true), ` + stall + `) : real(url, init));`)
			p.typeAtOnce("Do not")
			p.until("window.stalled")
			p.typeAtOnce("Do not cross")
			p.reload()
			draftOf(t, amina, "Do not cross")
			p.draftIs("Do not cross")
		})
	}
}
