package chat_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// pair shows amina's conversation with bilal.
func pair(t *testing.T) (n *dt.Network, amina, bilal *device.Device, p *page) {
	t.Parallel()
	n = dt.Start(t, 1)
	amina, bilal = n.Device("amina"), n.Device("bilal")
	p = open(t, amina, laptop)
	p.talkTo("bilal")
	return n, amina, bilal, p
}

// hold keeps the page's calls to some addresses waiting until release.
func (p *page) hold(pattern string) {
	p.t.Helper()
	p.run(`const real = fetch, released = new Promise((go) => (window.release = go));
		window.fetch = async (url, init) => {
			if (new RegExp(%s).test(url)) await released;
			return real(url, init);
		};`, pattern)
}

func (p *page) release() { p.t.Helper(); p.run(`window.release()`) }

func TestAFileThatHasMovedIsNotSentAndHoldsNothingUp(t *testing.T) {
	_, _, bilal, p := pair(t)
	file := filepath.Join(t.TempDir(), "map.pdf")
	dt.Check(os.WriteFile(file, []byte("the route"), 0o600))
	p.do(chromedp.SetUploadFiles(chromedp.ID("files"), []string{file}))
	p.shows("#extras", "map.pdf")
	dt.Check(os.Remove(file))
	p.press("#text", "See attached\r")
	p.press("#text", "And another thing\r")
	p.shows(".refused", "map.pdf has been changed or moved")
	if got := dt.Next(t, bilal, 0); string(got.Body) != "And another thing" {
		t.Errorf("bilal has %q", got.Body)
	}
	p.reload()
	p.until(`find(".unsent", "See attached").querySelector(".refused")`)
}

func TestPhotosThatAreSentWhileTheyAreReducedGoOnce(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.run(`const real = createImageBitmap, released = new Promise((go) => (window.release = go));
		window.createImageBitmap = async (...all) => { window.reducing = true; await released; return real(...all); };`)
	p.upload("photos", "road.png", landscape(300, 200))
	p.until("window.reducing")
	p.click("#send", "")
	p.talkTo("chen")
	p.release()
	if about, _ := attachment(t, bilal, 0, 0); about.Type != "image/jpeg" {
		t.Errorf("the photo was not reduced: %+v", about)
	}
	p.write("bilal", "Other words")
	if got := dt.Next(t, bilal, 1); string(got.Body) != "Other words" || len(got.Attachments) != 0 {
		t.Errorf("bilal has %q with %d files", got.Body, len(got.Attachments))
	}
}

func TestADraftsTextDoesNotGoWithoutItsFileUnseen(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.upload("files", "map.pdf", []byte("the route"))
	p.press("#text", "See attached")
	eventually(t, "the draft", func() bool { return conversation(amina, "bilal").Draft.Text == "See attached" })
	other, _ := p.another("#bilal")
	other.draftIs("See attached")
	other.click("#send", "")
	other.shows("#toast", "not in this tab")
	p.click("#send", "")
	if about, _ := attachment(t, bilal, 0, 0); about.Name != "map.pdf" {
		t.Errorf("bilal has %+v", about)
	}
	other.draftIs("")
	other.lacks("#extras", "not in this tab")
}

func TestADraftThatIsTooLongToKeepNeverGoesBack(t *testing.T) {
	_, amina, _, p := pair(t)
	p.press("#text", "An older text")
	eventually(t, "the draft", func() bool { return conversation(amina, "bilal").Draft.Text != "" })
	long := strings.Repeat("long ", device.MaxDraft/5+1)
	p.typeAtOnce(long)
	p.talkTo("chen")
	p.talkTo("bilal")
	eventually(t, "the older text gone", func() bool { return conversation(amina, "bilal").Draft.Text == "" })
	p.shows("#messages", "No messages")
	p.draftIs(long)
	p.until(warnsBeforeClosing)
}

func TestWhatIsWrittenBeforeADraftIsReadLeavesIt(t *testing.T) {
	n, amina, _, p := pair(t)
	chen := n.Device("chen")
	dt.Must(amina.Conversations().SetDraft(dt.Context(t), "chen", device.Draft{Text: "A long report"}))
	p.hold("^v1/conversations/chen($|/messages)")
	p.run(`location.hash = "chen"`)
	p.until(`find("section").ariaLabel === "chen"`)
	p.press("#text", "Quick word\r")
	p.release()
	if got := dt.Next(t, chen, 0); string(got.Body) != "Quick word" {
		t.Errorf("chen has %q", got.Body)
	}
	p.draftIs("A long report")
}

func TestAReaddressedMessageTakesItsNewConversationsTimer(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.click("#peer", "")
	p.choose("Disappearing messages")
	p.choose("1 hour")
	p.shows("#extras", "Disappears 1 hour after")
	p.write("billal", "Gate code 4471")
	p.click(".stuck button", "Send to someone else")
	p.press("dialog .picker", "bilal\r")
	if got := dt.Next(t, bilal, 0); got.Expires.IsZero() {
		t.Error("it never expires")
	}
}

func TestADeletedConversationLeavesNothingInThePage(t *testing.T) {
	n, amina, bilal, p := pair(t)
	for _, text := range []string{"One", "Two", "Three"} {
		say(t, bilal, "amina", text)
	}
	p.shows(".body", "Three")
	dt.Check(amina.ImportRoster(dt.Context(t), n.Renew(-time.Minute).Bytes()))
	p.shows("#banner", "has expired")
	p.press("#text", "Never went\r")
	p.shows(".refused", "expired")
	p.upload("files", "map.pdf", []byte("the route"))
	p.shows("#extras", "map.pdf")
	p.click("#peer", "")
	p.choose("Delete conversation")
	p.choose("Delete")
	p.lacks("#peer", "")
	p.talkTo("bilal")
	p.shows("#messages", "No messages")
	p.lacks("#extras", "map.pdf")
}
