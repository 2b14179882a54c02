package chat_test

import (
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestALaterMessageDoesNotPassOneThatWasRefusedForTheExpiry(t *testing.T) {
	n, amina, bilal, p := pair(t)
	dt.Check(amina.ImportRoster(dt.Context(t), n.Renew(-time.Minute).Bytes()))
	p.shows("#banner", "has expired")
	p.press("#text", "Take the north road\r")
	p.shows(".refused", "expired")
	p.hold("^v1/status") // so that the page has yet to hear of the renewal
	dt.Check(amina.ImportRoster(dt.Context(t), n.Renew(time.Hour).Bytes()))
	n.Publish()
	p.press("#text", "No, the south road\r")
	if got := dt.Next(t, bilal, 0); string(got.Body) != "Take the north road" {
		t.Errorf("bilal has %q first", got.Body)
	}
}

func TestAStoredMessageWhoseFileIsRefusedInARepeatIsNotCalledUnsent(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.run(`const real = fetch, refuse = (code) => new Response(JSON.stringify({error: code, code}) + "\n");
		window.fetch = async (url, init) => {
			if (window.stored && url.startsWith("v1/attachments?")) return (window.repeated = true), refuse("no_room");
			const answer = await real(url, init);
			return url.startsWith("v1/send") && !window.stored ? (await answer.text(), (window.stored = true), refuse("unwritten")) : answer;
		};`)
	p.upload("files", "map.pdf", []byte("the route"))
	p.press("#text", "See attached\r")
	dt.Next(t, bilal, 0)
	p.until("window.repeated")
	p.press("#text", "And another thing\r")
	dt.Next(t, bilal, 1)
	p.until(`!document.querySelector(".unsent")`)
}

func TestADroppedPhotoThatCannotBeReducedIsNotSentAsItIs(t *testing.T) {
	_, _, _, p := pair(t)
	p.run(`const clipboardData = new DataTransfer();
		clipboardData.items.add(new File(["with its location"], "IMG_1.HEIC"));
		find("#text").dispatchEvent(new ClipboardEvent("paste", {clipboardData}));`)
	p.shows("#toast", "IMG_1.HEIC is not a picture")
}
