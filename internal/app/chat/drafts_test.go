package chat_test

import (
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func draftOf(t *testing.T, d *device.Device, text string) {
	t.Helper()
	eventually(t, "the draft "+text, func() bool { return conversation(d, "bilal").Draft.Text == text })
}

// holdSends is hold, and returns once a call of send waits.
func (p *page) holdSends(press func()) {
	p.t.Helper()
	p.hold("^v1/send")
	p.run(`const held = fetch; window.fetch = (url, init) => { window.sending ||= url.startsWith("v1/send"); return held(url, init); };`)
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

func TestAWaitingMessageThatAnotherTabSendsGoesOnce(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.holdSends(func() { p.press("#text", "Two trucks\r") })
	draftOf(t, amina, "Two trucks")
	other, _ := p.another("#bilal")
	other.draftIs("Two trucks")
	other.click("#send", "")
	dt.Next(t, bilal, 0)
	p.release()
	p.press("#text", "And water\r")
	if got := dt.Next(t, bilal, 1); string(got.Body) != "And water" {
		t.Errorf("bilal's second message is %q", got.Body)
	}
}

func TestAMessageEndsItsDraftThoughTheNextCannotBeWritten(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.hold("^v1/attachments")
	p.upload("files", "map.pdf", []byte("the route"))
	p.press("#text", "Two trucks\r")
	draftOf(t, amina, "Two trucks")
	p.run(`const held = fetch; window.fetch = (url, init) => (init?.method === "PUT" ? Promise.reject(new TypeError("cut")) : held(url, init));`)
	p.press("#text", "And")
	p.release()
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
	p.run(`BeforeUnloadEvent.prototype.preventDefault = () => {}`) // the user agrees to leave
	p.reload()
	p.until(`find(".mine:not(.unsent) .body", "See attached") && find(".unsent", "See attached").querySelector(".refused")`)
}
