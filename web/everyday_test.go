//go:build linux

package web_test

import (
	"bytes"
	"image/jpeg"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestTheMainPathInChromium(t *testing.T) { mainPath(startPairIn(t, webtest.Chromium)) }
func TestTheMainPathInFirefox(t *testing.T)  { mainPath(startPairIn(t, webtest.Firefox)) }

func TestBackFromAConversationStaysInAnAppThatWasJustInstalled(t *testing.T) {
	p := startPairIn(t, webtest.Chromium)
	p.phone.Run(`window.isSamePage = true`)
	p.phone.TalkTo("bilal")
	p.phone.Run(`history.back()`)
	p.phone.Until(`!find("#peer")`)
	if !webtest.Get[bool](p.phone, `!!window.isSamePage`) {
		t.Errorf("Back has left the app for %q", webtest.Get[string](p.phone, `document.body.innerText`))
	}
}

func mainPath(p *pair) {
	p.talk("The road north")
	photos(p)
	rollCall(p)

	p.restart()
	p.phone.TalkTo("bilal")
	p.phone.Until(`find(".mine .picture img").naturalWidth === 640`)
	p.talk("After a kill")

	// A burn needs nothing from her.
	burned := webtest.Get[string](p.phone, `(await api("v1/status"))[0].connected[0]`)
	p.burn(burned)
	p.phone.Until(`(({connected}) => connected.includes("spare-1") && !connected.includes(%s))((await api("v1/status"))[0])`, burned)
	p.talk("After a burn")
}

func (p *pair) burn(relay string) {
	dt.Must(p.net.Enrol(dt.Context(p), "amina")) // the playground writes between these two meanwhile
	dt.Open(p, dt.Must(p.net.Enrol(dt.Context(p), "chen")), device.Options{})
	dt.Check(p.net.Burn(dt.Context(p), relay, io.Discard))
}

func photos(p *pair) {
	ctx := dt.Context(p)
	p.phone.Choose("#photos", "road.png", "image/png", landscape())
	p.phone.Shows("#extras img", "")
	p.phone.Write("As I see it")
	arrived := dt.Must(p.bilal.Attachments().Wait(ctx, dt.Next(p, p.bilal, 1).Pos))
	if got := dt.Must(jpeg.DecodeConfig(dt.Must(p.bilal.Attachments().Open(arrived.Pos, 0)))); got.Width != 640 {
		p.Errorf("the photo arrived %d pixels wide", got.Width)
	}
	file := dt.Must(p.bilal.Attachments().Store(ctx, device.About{Name: "camp.png", Type: "image/png"}, bytes.NewReader(landscape())))
	dt.Must(p.bilal.SendWith(ctx, "farah", []byte("And from here"), device.Terms{Attachments: []device.File{file.File}}))
	p.phone.Until(`find("li:not(.mine) .picture img").naturalWidth === 640`)
	p.phone.Look("photos")
	if asked := webtest.Get[[]string](p.phone, `performance.getEntriesByType("resource").map(({name}) => name).filter((name) => name.includes("/v1/"))`); len(asked) > 0 {
		p.Errorf("the browser was sent to the site for %q", asked)
	}
}

func rollCall(p *pair) {
	ctx := dt.Context(p)
	team := dt.Must(p.bilal.Teams().Set(ctx, "north", []device.Member{{Name: "farah"}}))
	p.phone.TalkTo("north@bilal")
	p.phone.Write("Glad to be here")
	p.eventually("her post", func() bool { return slices.Contains(p.heard(), "Glad to be here") })

	call := dt.Must(p.bilal.RollCalls().Start(ctx, device.Question{Team: team.ID, Text: "Are you safe?"}))
	p.phone.Shows("#rollcalls .question", "Are you safe?")
	p.phone.Look("rollcall")
	p.phone.Tap("#rollcalls button", "I am safe")
	p.eventually("her answer", func() bool {
		people := dt.Must(p.bilal.RollCalls().People(call.ID, device.Selection{}))
		return len(people) == 1 && people[0].State.String() == "safe"
	})
}

func TestAVoiceNoteAndHerPlace(t *testing.T) {
	p := startPair(t)
	p.phone.TalkTo("bilal")
	p.phone.Tap("#compose button", "Attach")
	p.phone.Tap("dialog button", "Voice note")
	p.phone.Until(`parseInt(find(".recording").textContent) >= 1`)
	p.phone.Tap("dialog form .solid", "")
	p.phone.Shows("#extras .chip", "")
	p.phone.Tap("#compose button", "Attach")
	p.phone.Tap("dialog button", "Location")
	p.phone.Type("#place", "33.51, 36.27")
	p.phone.Tap("dialog form .solid", "")
	p.phone.Write("I am here")
	if got := dt.Next(t, p.bilal, 0); got.Location == nil || len(got.Attachments) != 1 || !strings.HasPrefix(got.Attachments[0].Type, "audio/") {
		t.Errorf("Bilal has %+v", got)
	}
	p.phone.Until(`find(".voice audio").readyState > 0`)
}

func TestARosterThatOnlyAMirrorHas(t *testing.T) {
	t.Parallel()
	var renewed atomic.Pointer[[]byte]
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Relays ask mirrors too, and only a browser says where its page is from.
		if roster := renewed.Load(); roster == nil || r.Header.Get("Origin") == "" || r.Method != http.MethodGet {
			http.NotFound(w, r)
		} else {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Write(*roster)
		}
	}))
	defer mirror.Close()
	net := webtest.Start(t, func(n *webtest.Network) { n.Mirror = mirror.URL + "/roster" })
	link := net.Link("farah")
	renewed.Store(new(dt.Must(net.Renew(dt.Context(t)))))
	webtest.Chromium(t).Tab().Join(link).Until(`(await api("v1/status"))[0].version === 2`)
}

func TestThePassphraseCanBeChanged(t *testing.T) {
	p := startPair(t)
	p.talk("Before")
	p.openSettings()
	p.phone.Tap("dialog button", "Change the passphrase")
	const next = "ثماني عنزات تعبر الوادي"
	for id, typed := range map[string]string{"#present": webtest.Passphrase, "#next": next, "#again": next} {
		p.phone.Type(id, typed)
	}
	p.phone.Until(`find("#next").minLength === 10`)
	p.phone.Toasts("The passphrase is set", func() { p.phone.Tap("dialog form .solid", "") })
	p.phone.Kill()
	p.phone = p.phone.Tab()
	p.phone.Go(p.net.Site)
	p.phone.Type("#unlocking #passphrase", next)
	p.phone.Tap("#unlocking .solid", "")
	p.phone.Shows("#conversations", "Before")
}

func TestASecondTabTakesOverOnlyWhenAsked(t *testing.T) {
	p := startPair(t)
	first, second := p.phone, p.phone.Tab()
	second.Go(p.net.Site)
	second.Shows("#elsewhere", "open in another window")
	second.Look("elsewhere")
	p.talk("In the first")

	second.Tap("#elsewhere button", "Use it here")
	first.Shows("#elsewhere", "open in another window")
	p.phone = second.Unlock()
	p.talk("In the second")

	// One that waits goes on by itself when the other has gone.
	first.Reload()
	first.Shows("#elsewhere", "")
	second.Go("about:blank")
	p.phone = first.Unlock()
	p.talk("In the first again")
}

func TestALockedAppShowsNothingAndStillTakesMail(t *testing.T) {
	p := startPair(t)
	p.talk("Before")
	p.phone.Run(`location.hash = ""`)
	p.phone.Tap("nav header button", "Lock")
	p.phone.Shows("#locked", "while the app is open")
	p.tell("While locked", device.Delivered)
	p.phone.Until(`!/Before|While locked/.test(document.body.textContent) && await api("v1/inbox").then(() => false, (error) => error.code === "locked")`)
	p.phone.Type("#locked #passphrase", webtest.Passphrase)
	p.phone.Tap("#locked .solid", "")
	p.phone.Shows("#conversations", "While locked")

	p.phone.Reload()
	p.phone.Type("#unlocking #passphrase", "six goats cross the wadi")
	p.phone.Tap("#unlocking .solid", "")
	p.phone.Shows(".problem", "That is not the passphrase")
	p.phone.Look("unlocking")
	p.phone.Unlock().Shows("#conversations", "While locked")
}

func TestItSaysWhenItHasBeenClosedForLong(t *testing.T) {
	p := startPair(t)
	const hoursAgo = `localStorage.setItem("last-ran", Date.now() - 3 * 3600_000)`
	p.phone.Reload()
	p.phone.Shows("#unlocking", "")
	p.phone.Run(`localStorage.setItem("last-ran", Date.now())`)
	if webtest.Get[bool](p.phone.Unlock(), `!!find("#absence")`) {
		t.Error("it says so after a moment")
	}

	p.phone.Reload()
	p.phone.Shows("#unlocking", "")
	p.phone.Run(hoursAgo)
	p.tell("Where are you?", device.Saved)
	p.phone.Unlock().Shows("#absence", "may have missed a roll call")
	p.phone.Shows("#conversations", "Where are you?")
	p.phone.Look("absence")
	p.phone.Tap("#absence button", "Close")

	// A phone freezes an app without closing it.
	p.phone.Run(`[` + hoursAgo + `, document.dispatchEvent(new Event("visibilitychange"))]`)
	p.phone.Shows("#absence", "")
}

func TestItStartsAndTakesMailWithItsSiteDown(t *testing.T) {
	p := startPair(t)
	p.phone.Kill()
	p.net.CloseSite()
	p.tell("The site is down", device.Saved)
	p.restart()
	p.phone.Shows("#conversations", "The site is down")
	p.talk("Does it matter")
	p.openSettings()
	p.phone.Toasts("Messages are not affected", func() { p.phone.Tap("dialog button", "Check for an update") })
}

func TestAnUpdateInMidSendLosesAndRepeatsNothing(t *testing.T) {
	p := startPair(t)
	dt.Check(p.net.Release(dt.Context(t), webtest.App(t)))
	p.openSettings()
	p.phone.Tap("dialog button", "Check for an update")
	p.phone.Shows("#update", "An update is ready")
	p.phone.Look("update")
	p.stopInMidSend(func() {
		p.phone.Tap("#update button", "Restart")
		p.phone.Unlock()
	})
	p.openSettings()
	p.phone.Shows("dialog .fact", "App version2")
}

func TestAKillInMidSendLosesAndRepeatsNothing(t *testing.T) {
	p := startPair(t)
	p.stopInMidSend(p.restart)
}

// stopInMidSend has both write without a pause while the app is stopped and started.
func (p *pair) stopInMidSend(restart func()) {
	p.phone.Run(`void (async () => {
		for (window.stored = 0; ; window.stored++) await api("v1/send?to=bilal&wait=queued", {method: "POST", body: "out " + stored});
	})()`)
	p.phone.Until(`stored >= 10`)
	inbound := numbered("in ", 60)
	var last device.Outgoing
	for _, text := range inbound {
		last = dt.Must(p.bilal.Send(dt.Context(p), "farah", []byte(text), ""))
	}
	p.phone.Until(`(await api("v1/inbox")).length > 0`)
	confirmed := webtest.Get[int](p.phone, `stored`)
	restart()

	dt.Must(p.bilal.Wait(dt.Context(p), last.Pos, device.Delivered))
	if got := p.phone.Inbox(); !slices.Equal(got, inbound) {
		p.Errorf("the app has %q", got)
	}
	p.phone.Run(`api("v1/send?to=bilal&wait=delivered", {method: "POST", body: "end"})`)
	if got := p.heard(); len(got) <= confirmed || !slices.Equal(got, append(numbered("out ", len(got)-1), "end")) {
		p.Errorf("%d were confirmed, and Bilal has %q", confirmed, got)
	}
}
