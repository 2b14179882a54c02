package chat_test

import (
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// protectThenReplace leaves amina with a grant from a phone that has been replaced since. The owners would tell her so
// if they still had a letter of hers for it.
func protectThenReplace(t *testing.T, n *dt.Network, amina, bilal *device.Device, meanwhile func()) *device.Device {
	say(t, amina, "bilal", "Lunch?")
	say(t, amina, "bilal", "At one")
	dt.AwaitGrant(dt.Context(t), amina, "bilal")
	eventually(t, "both texts delivered", func() bool { return dt.Must(amina.Status()).Undelivered == 0 })
	meanwhile()
	dt.Check(bilal.Close())
	return replace(t, n, "bilal")
}

func TestOpeningAProtectedConversationLooksForANewKey(t *testing.T) {
	n, amina, bilal, p := pair(t)
	p.talkTo("chen")
	protectThenReplace(t, n, amina, bilal, func() {})
	p.talkTo("bilal")
	p.shows(".notice", "bilal has a new key")
	p.shows("#peer", "not yet protected")
}

func TestProtectionIsUnknownWhileNoRelayAnswers(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, link := openOnCable(t, n, "amina")
	p := open(t, amina, laptop)
	p.talkTo("chen")
	protectThenReplace(t, n, amina, n.Device("bilal"), link.unplug)
	n.StopRelays()
	link.plugIn()
	p.talkTo("bilal")
	p.shows("#peer", "protection unknown")
}

func TestProtectionIsUnknownAsSoonAsTheLinkIsDownAndCheckedWhenItIsBack(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, link := openOnCable(t, n, "amina")
	p := open(t, amina, phone)
	p.talkTo("bilal")
	p.run(`performance.now = () => 1`) // so that no check comes by the clock
	protectThenReplace(t, n, amina, n.Device("bilal"), func() {
		p.shows("#peer", "Protected when you send")
		p.until(`performance.getEntriesByType("resource").some(({name}) => name.endsWith("/check"))`)
		link.unplug()
	})
	p.shows("#peer", "protection unknown")
	link.plugIn()
	p.shows(".notice", "bilal has a new key")
}

func TestAHeldMessageStopsAskingOnceTheKeyIsConfirmed(t *testing.T) {
	n, amina, bilal, p := pair(t)
	p.hold("/check$")
	bilal = protectThenReplace(t, n, amina, bilal, func() { p.press("#text", "At the mill") })
	p.click("#send", "")
	p.shows(".unsent .refused", "new key")
	dt.Check(amina.Contacts().ConfirmKey(dt.Context(t), "bilal", dt.Must(bilal.Status()).Key))
	p.onUnsent("At the mill", "Try again")
	eventually(t, "the text", func() bool { return string(conversation(bilal, "amina").Last.Body) == "At the mill" })
}

func TestNothingGoesToANewKeyUnasked(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"bilal", "north@amina"} {
		t.Run(to, func(t *testing.T) {
			n, amina, bilal, p := pair(t)
			dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}}))
			p.hold("/check$") // so that only the send can find out
			bilal = protectThenReplace(t, n, amina, bilal, func() {
				p.talkTo(to)
				p.shows("#peer", "Protected when you send")
				p.press("#text", "At the mill")
			})
			p.click("#send", "")
			p.shows(".unsent .refused", "new key")
			p.look("new-key-asks")
			if last := conversation(amina, to).Last; string(last.Body) == "At the mill" {
				t.Fatal("it is in the outbox")
			}
			p.onUnsent("At the mill", "Send anyway")
			eventually(t, "the text", func() bool {
				return string(conversation(bilal, "amina").Last.Body) == "At the mill" || string(conversation(bilal, "north@amina").Last.Body) == "At the mill"
			})
		})
	}
}

func TestADraftFromBeforeANewKeyAsksAfterAReload(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"bilal", "north@amina"} {
		t.Run(to, func(t *testing.T) {
			n, amina, bilal, p := pair(t)
			dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}}))
			protectThenReplace(t, n, amina, bilal, func() {
				dt.Must(amina.Conversations().SetDraft(dt.Context(t), to, device.Draft{Text: "At the mill"}))
			})
			eventually(t, "the new key", func() bool { return dt.Must(amina.Conversations().Check(dt.Context(t), "bilal")).KeyChanged })
			p.talkTo(to)
			p.reload()
			p.draftIs("At the mill")
			p.click("#send", "")
			p.shows(".unsent .refused", "new key")
		})
	}
}

func TestAKeyIsConfirmedAsItIsReadOut(t *testing.T) {
	n, _, bilal, p := pair(t)
	say(t, bilal, "amina", "From the old phone")
	p.shows(".body", "From the old phone")
	bilal = replace(t, n, "bilal")
	say(t, bilal, "amina", "From the new phone")
	key := dt.Must(bilal.Status()).Key
	p.click(".notice button", "Check the key")
	p.press("#key", key[:4]+" "+key[4:8]+"-"+key[8:12]+"\r")
	p.shows("dialog .problem", "Check what you have typed")
	p.press("#key", " "+key[12:]+"\r")
	p.lacks(".notice", "")
}

const lockPassphrase = "river stone lantern"

func (p *page) setPassphrase() {
	p.t.Helper()
	p.click("nav button", "Settings")
	p.choose("Set a passphrase")
	p.press("#next", lockPassphrase)
	p.press("#again", lockPassphrase+"\r")
	p.shows("nav button", "Lock")
	p.lacks("dialog", "")
}

func TestThePadlockHidesEveryTabThoughTheProgramHangs(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.setPassphrase()
	say(t, bilal, "amina", "Gate code 4471")
	other, _ := p.another("#bilal")
	for _, tab := range []*page{p, other} {
		tab.shows(".body", "4471")
		tab.hold(".")
	}
	p.click("nav button", "Lock")
	for _, tab := range []*page{p, other} {
		tab.until(`!document.body.textContent.includes("Gate code")`)
	}
	p.release()
	p.shows("#locked", "is locked")
	ask(t, bilal, device.Question{Text: "Flood"})
	p.shows("#locked", "A roll call waits")
	p.lacks("body", "Flood")
}

func TestALockAsksNothingAndKeepsWhatOnlyTheTabHas(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.setPassphrase()
	p.hold("^v1/attachments")
	p.upload("files", "map.pdf", []byte("the route"))
	p.press("#text", "See attached\r")
	p.record()
	p.until(`parseInt(find(".recording").textContent) >= 3`)
	other, _ := p.another("")
	other.click("nav button", "Lock")
	other.shows("#locked", "is locked")
	p.shows("#locked", "is locked")
	p.lacks("body", "See attached")
	p.release()
	wantTexts(t, bilal, "See attached")
	p.press("#passphrase", lockPassphrase+"\r")
	p.shows("nav", "")
	p.talkTo("bilal")
	p.shows("#extras", "voice.")
	p.lacks(".unsent", "")
	p.until(warnsBeforeClosing)
}

func TestATabThatHasLostItsProgramQuotesNothingAndWarnsOfItsText(t *testing.T) {
	_, _, bilal, p := pair(t)
	say(t, bilal, "amina", "Gate code 4471")
	p.act("Gate code", "Reply")
	p.shows("#extras", "Gate code")
	p.stop()
	p.until(`!document.body.textContent.includes("Gate code")`)
	p.press("#text", "Do not cross")
	p.until(warnsBeforeClosing)
}

func TestAnAnswerThatComesAfterTheProgramIsLostDoesNotStayOnThePage(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.run(`{
		const real = fetch, held = new Promise((release) => (window.release = release));
		window.asking = 0;
		window.fetch = async (url, init) => {
			if (url.includes("v1/events")) return real(url, init);
			window.asking++;
			const answer = await real(url, init), body = await answer.text();
			window.asking--;
			if (url.includes("/messages") && body.includes("Gate code")) await ((window.isHeld = true), held);
			return new Response(body, answer);
		};
		new MutationObserver(() => (window.wasShown ||= find("#messages").textContent.includes("Gate code"))).observe(find("#messages"), { childList: true, subtree: true });
	}`)
	say(t, bilal, "amina", "Gate code 4471")
	p.until(`window.isHeld && !window.asking`)
	p.stop()
	p.shows("#banner", "has stopped")
	p.run(`window.release()`)
	p.until(`window.wasShown && !document.body.textContent.includes("Gate code")`)
}

func TestALongDeviceNameIsShownToItsEnd(t *testing.T) {
	t.Parallel()
	const name = "mohammed.abdulrahman.alhassan2"
	n := dt.Start(t, 1)
	amina, him := n.Device("amina"), n.Device(name)
	id := ask(t, amina, device.Question{Text: "Flood", To: []string{name}})
	dt.Must(him.RollCalls().Answer(dt.Context(t), id, device.Answer{State: device.Help}))
	p := open(t, amina, phone)
	p.click("#rollcalls .row", "Flood")
	p.until(`((e) => e.scrollWidth <= e.clientWidth)(find(".respondent .device"))`)
	p.look("long-name")
}

func TestNoProtectionIsClaimedBesideANewKey(t *testing.T) {
	n, amina, bilal, p := pair(t)
	say(t, bilal, "amina", "Lunch?")
	say(t, bilal, "amina", "At one")
	dt.AwaitGrant(dt.Context(t), bilal, "amina")
	say(t, bilal, "amina", "At the mill")
	p.shows("#peer", "Protected when you receive")
	replace(t, n, "bilal")
	say(t, amina, "bilal", "Yes")
	p.shows(".notice", "new key")
	p.shows("#peer", "not yet protected")
}
