package chat_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func (p *page) expire(n *dt.Network, d *device.Device) {
	p.t.Helper()
	dt.Check(d.ImportRoster(dt.Context(p.t), n.Renew(-time.Minute).Bytes()))
	p.shows("#banner", "has expired")
}

func (p *page) renew(n *dt.Network, d *device.Device) {
	p.t.Helper()
	dt.Check(d.ImportRoster(dt.Context(p.t), n.Renew(7*24*time.Hour).Bytes()))
	n.Publish()
	p.lacks("#banner", "")
}

// onUnsent clicks a button of the unsent message with a text.
func (p *page) onUnsent(text, label string) {
	p.t.Helper()
	p.clickOn(`[...find(".unsent", %s).querySelectorAll("button")].find((e) => e.textContent === %s)`, text, label)
}

func wantTexts(t *testing.T, d *device.Device, texts ...string) {
	t.Helper()
	for i, want := range texts {
		if got := dt.Next(t, d, uint64(i)); string(got.Body) != want {
			t.Errorf("message %d is %q, not %q", i+1, got.Body, want)
		}
	}
}

func TestRefusedMessagesOutliveTheirTabAndLeaveOnlyWhenAsked(t *testing.T) {
	n, amina, bilal, p := pair(t)
	p.expire(n, amina)
	p.press("#text", "Take the north road\r")
	p.upload("files", "map.pdf", []byte("the route"))
	p.press("#text", "See the map\r")
	p.until(`find(".unsent", "See the map").textContent.includes("expired")`)

	p.serve(amina) // on another port, so the browser has kept nothing
	p.shows("#conversations a", "2 messages not sent")
	p.talkTo("bilal")
	p.shows(".unsent", "map.pdf")
	p.draftIs("")
	p.look("unsent")
	p.renew(n, amina)
	p.press("#text", "No, the south road\r")
	wantTexts(t, bilal, "No, the south road")
	p.onUnsent("See the map", "Try again")
	if about, contents := attachment(t, bilal, 1, 0); about.Name != "map.pdf" || string(contents) != "the route" {
		t.Errorf("bilal has %+v with %q", about, contents)
	}
	p.onUnsent("north road", "Delete")
	p.choose("Delete")
	p.lacks(".unsent", "")
	p.lacks("#conversations", "not sent")
}

func TestARefusedTextThatAnotherTabCorrectsNeverGoes(t *testing.T) {
	n, amina, bilal, p := pair(t)
	p.expire(n, amina)
	p.upload("files", "map.pdf", []byte("the route"))
	p.press("#text", "meet at 5\r")
	p.shows(".refused", "expired")
	other, _ := p.another("#bilal")
	other.onUnsent("meet at 5", "Edit")
	other.draftIs("meet at 5")
	other.shows("#extras", "map.pdf")
	p.lacks(".unsent", "")
	p.renew(n, amina)
	other.typeAtOnce("meet at 6")
	other.click("#send", "")
	wantTexts(t, bilal, "meet at 6")
	if _, contents := attachment(t, bilal, 0, 0); string(contents) != "the route" {
		t.Errorf("the file has %q", contents)
	}
}

func TestAMessageWhoseAnswersAreLostGoesOnceAndIsNotCalledUnsent(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.run(`const real = fetch, cut = new Set();
		window.fetch = async (url, init) => {
			const answer = await real(url, init), step = init?.method + url.split("?")[0];
			if (url.startsWith("v1/attachments?")) window.uploads = (window.uploads ?? 0) + 1;
			if (!url.includes("/unsent") || !init?.method || cut.has(step)) return answer;
			cut.add(step);
			await answer.text();
			throw new TypeError("lost");
		};
		new MutationObserver(() => (window.accused ||= !!find(".unsent", "Not sent"))).observe(document.body, {childList: true, subtree: true});`)
	p.upload("files", "map.pdf", []byte("the route"))
	p.press("#text", "See attached\r")
	p.press("#text", "And another thing\r")
	wantTexts(t, bilal, "See attached", "And another thing")
	p.until(`!document.querySelector(".unsent") && document.querySelectorAll(".mine").length === 2 && !window.accused`)
	p.until("window.uploads === 1") // a second one could be refused for want of room
}

func TestADroppedPhotoThatCannotBeReducedIsNotSentAsItIs(t *testing.T) {
	_, _, _, p := pair(t)
	p.run(`const clipboardData = new DataTransfer();
		clipboardData.items.add(new File(["with its location"], "IMG_1.HEIC"));
		find("#text").dispatchEvent(new ClipboardEvent("paste", {clipboardData}));`)
	p.shows("#toast", "IMG_1.HEIC is not a picture")
}

func TestATabSaysThatItsProgramHangsAndWarnsBeforeItIsClosed(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.shows("#link", "Connected")
	p.hold("^v1/")
	p.press("#text", "Do not cross\r")
	p.run(`location.hash = "chen"`)
	p.shows("#banner", "not answering")
	p.shows("#link", "Not connected")
	p.shows("section h2", "chen")
	p.shows("#conversations a", "Not confirmed: Do not cross")
	p.until(warnsBeforeClosing)
	p.look("hang")
	p.release()
	wantTexts(t, bilal, "Do not cross")
	p.lacks("#banner", "")
	p.until("!" + warnsBeforeClosing)
}

const warnsBeforeClosing = `(!dispatchEvent(new Event("beforeunload", {cancelable: true})))`
