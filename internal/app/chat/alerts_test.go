package chat_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// recordAlerts keeps the notifications that alert. By the standard, one that replaces another of its tag does so only with renotify.
func (p *page) recordAlerts() {
	p.run(`window.alerts = [];
		const tags = new Set();
		window.Notification = class {
			static permission = "granted";
			constructor(title, {body, tag, renotify}) {
				if (renotify || !tags.has(tag)) alerts.push(title + ": " + body);
				tags.add(tag);
			}
		}`)
}

func (p *page) alerted(times int, words string) {
	p.t.Helper()
	p.until(`alerts.filter((each) => each.includes(%s)).length === %s`, words, times)
}

// awaitEvents returns once the page follows the device's events. Ordinary mail that comes earlier is shown with no notification.
func (p *page) awaitEvents(d *device.Device) {
	p.t.Helper()
	p.until(`document.querySelector("#conversations > *")`)
	say(p.t, d, "stranger", "Are you there?")
	p.until(`document.querySelector("#conversations").textContent.includes("Are you there?")`)
}

func TestAQuestionAlertsThoughItComesWhileOneTabTakesOverFromAnother(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.awaitEvents(amina)
	next, _ := p.another("")
	next.recordAlerts()
	next.hold("v1/events")
	p.do(chromedp.Navigate("about:blank"))
	ask(t, bilal, device.Question{Text: "Flood"})
	eventually(t, "the question", func() bool { return len(dt.Must(amina.RollCalls().List())) == 1 })
	next.release()
	next.alerted(1, "A roll call waits")
}

func TestARollCallThatIsNoLongerQuietAlerts(t *testing.T) {
	_, amina, _, p := pair(t)
	p.awaitEvents(amina)
	p.recordAlerts()
	p.run(`const real = fetch;
		window.fetch = (url, init) => (/waiting/.test(url) ? Promise.resolve(new Response('{"owed":1,"help":0,"ended":0,"alerts":2}\n')) : real(url, init)); 0`)
	ask(t, amina, device.Question{Text: "Fire", To: []string{"bilal"}}) // any change to a roll call that no message brings
	p.alerted(1, "A roll call waits")
}

func TestUrgentMailAlwaysAlerts(t *testing.T) {
	n, amina, bilal, p := pair(t)
	p.talkTo("nobody")
	p.awaitEvents(amina)
	p.recordAlerts()
	say(t, bilal, "amina", "Lunch is at one")
	p.alerted(1, "bilal: 1 unread")
	id := ask(t, bilal, device.Question{Text: "Flood"})
	p.alerted(1, "bilal: A roll call waits")
	dt.Must(bilal.RollCalls().Remind(dt.Context(t), id))
	p.alerted(2, "bilal: A roll call waits")
	end(t, bilal, id, "Go back")
	p.alerted(1, "bilal: A roll call is over")

	// All of this falls into one announcement, which names only the newest few conversations.
	id = ask(t, amina, device.Question{Text: "Fire", To: []string{"bilal"}})
	p.run(`const real = setTimeout, held = [];
		window.setTimeout = (f, ms) => (ms === 500 ? held.push(f) : real(f, ms));
		window.goOn = () => { window.setTimeout = real; held.forEach((f) => f()); }`)
	answer(t, bilal, id, device.Help, "")
	for i := range 3 {
		say(t, n.Device(fmt.Sprint("worker", i)), "amina", "Hello")
		p.shows("#conversations a", fmt.Sprint("worker", i))
	}
	p.run(`goOn()`)
	p.alerted(1, "bilal: Someone has called for help")
}

func TestACallForHelpThatStandsAgainAlertsAnUnlockedPage(t *testing.T) {
	n, amina, _, p := pair(t)
	dir := t.TempDir()
	pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(device.Init(dir, "chidi")))))[0]
	dt.Check(device.Join(dir, pass.Bytes(), n.Bundle.Fingerprint()))
	chidi := dt.Open(t, dir, device.Options{})
	p.awaitEvents(amina)
	p.recordAlerts()
	id := ask(t, amina, device.Question{Text: "Fire", To: []string{"chidi"}})
	answer(t, chidi, id, device.Help, "")
	p.alerted(1, "chidi: Someone has called for help")
	answer(t, chidi, id, device.Safe, "")
	eventually(t, "her second answer", func() bool { return dt.Must(amina.RollCalls().Find(id)).Counts[device.Safe] == 1 })
	say(t, chidi, "amina", "All is well")
	p.until(`alerts.some((each) => each.includes("unread"))`)
	p.run(`alerts.length = 0`)

	revocation := card.Revoke(n.Bundle.Roster.Network, n.Enroller, pass.Card, 2)
	dt.Check(ops.Client{Key: n.Enroller, Patience: dt.Patience}.PublishCards(dt.Context(t), n.Bundle, []*card.Card{revocation}))
	amina.Send(dt.Context(t), "chidi", []byte("Is that you?"), "") // by which she hears of it at once
	p.alerted(1, "Driftwood: Someone has called for help")
}

func TestALockedPageAlertsToo(t *testing.T) {
	_, amina, bilal, p := pair(t)
	id := ask(t, amina, device.Question{Text: "Fire", To: []string{"bilal"}})
	p.setPassphrase()
	p.run(`window.isFirstLoad = true`)
	p.click("nav button", "Lock")
	p.until(`!window.isFirstLoad && find("#locked")`)
	p.recordAlerts()
	answer(t, bilal, id, device.Help, "")
	p.alerted(1, "Someone has called for help")
	p.shows("#locked", "Someone has called for help")
	answer(t, bilal, id, device.Help, "The roof is on fire too")
	p.alerted(2, "Someone has called for help")
	id = ask(t, bilal, device.Question{Text: "Flood"})
	p.alerted(1, "A roll call waits")
	dt.Must(bilal.RollCalls().Remind(dt.Context(t), id))
	p.alerted(2, "A roll call waits")
	end(t, bilal, id, "Do not go back")
	p.alerted(1, "A roll call is over")
	p.shows("#locked", "A roll call is over")
}

// silence is a WAV file that is too long for a browser to read ahead to its end.
func silence() []byte {
	const size = 24 << 20
	var file bytes.Buffer
	for _, field := range []any{
		[]byte("RIFF"), uint32(36 + size), []byte("WAVEfmt "), uint32(16), []uint16{1, 2}, []uint32{44100, 4 * 44100}, []uint16{4, 16},
		[]byte("data"), uint32(size), make([]byte, size),
	} {
		dt.Check(binary.Write(&file, binary.LittleEndian, field))
	}
	return file.Bytes()
}

func TestOnlyOneSoundKeepsAConnection(t *testing.T) {
	_, _, bilal, p := pair(t)
	for range 2 {
		sendFile(t, bilal, "amina", device.About{Name: "interview.wav", Type: "audio/wav"}, silence())
	}
	other, _ := p.another("#bilal")
	play := func(tab *page, nth int) {
		t.Helper()
		tab.until(`document.querySelectorAll("audio")[%s].readyState > 0`, nth)
		dt.Must(chromedp.Call(tab.tab, runtime.Evaluate, runtime.EvaluateParams{Expression: script(`document.querySelectorAll("audio")[%s].play()`, nth), UserGesture: new(true)}))
		tab.until(`document.querySelectorAll("audio")[%s].played.length`, nth)
	}
	const started = `[...document.querySelectorAll("audio")].filter((each) => each.played.length).length === %s`
	p.until(`document.querySelectorAll("audio").length === 2`)
	play(p, 0)
	p.run(`find("audio").pause(); find("audio").currentTime = 100`)
	play(p, 1)
	p.until(started, 1)
	play(other, 0)
	p.until(started, 0)
	play(p, 0)
	p.run(`window.resumedAt = find("audio").currentTime`)
	p.until(`resumedAt >= 100`)
}

func TestTwoWhoCallForHelpTogetherAreBothNamed(t *testing.T) {
	n, amina, bilal, p := pair(t)
	chidi := n.Device("chidi")
	p.talkTo("nobody")
	p.awaitEvents(amina)
	p.recordAlerts()
	id := ask(t, amina, device.Question{Text: "Fire", To: []string{"bilal", "chidi"}})
	p.run(`const real = setTimeout, held = [];
		window.setTimeout = (f, ms) => (ms === 500 ? held.push(f) : real(f, ms));
		window.goOn = () => { window.setTimeout = real; held.forEach((f) => f()); }`)
	answer(t, bilal, id, device.Help, "")
	answer(t, chidi, id, device.Help, "")
	p.shows("#conversations a", "bilal")
	p.shows("#conversations a", "chidi")
	p.run(`goOn()`)
	p.alerted(1, "bilal: Someone has called for help")
	p.alerted(1, "chidi: Someone has called for help")
}
