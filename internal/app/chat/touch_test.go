package chat_test

import (
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A touch is a finger's at a phone's width, and otherwise the mouse's. It carries its own time, as a real one does. So the
// second of a double touch can wait until the page has changed, however slow the machine is.
type touch struct {
	X, Y float64
	At   input.TimeSinceEpoch
}

func (p *page) dispatch(c touch) {
	p.t.Helper()
	p.run(`window.lifted = false; addEventListener("mouseup", () => (window.lifted = true), {capture: true, once: true})`)
	if p.width == phone {
		dt.Must(chromedp.Call(p.tab, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: c.X, Y: c.Y}}, Timestamp: c.At}))
		dt.Must(chromedp.Call(p.tab, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}, Timestamp: c.At}))
	} else {
		p.do(chromedp.MouseClickXY(c.X, c.Y, func(m *input.DispatchMouseEventParams) { m.Timestamp = c.At }))
	}
	p.until("window.lifted")
}

// touch waits until an element has stood still and uncovered for a second, and touches it once. It begins again only if
// the element has moved in the last moment.
func (p *page) touch(element string, args ...any) touch {
	p.t.Helper()
	for {
		p.run(`window.aim = undefined;
			const place = (e) => JSON.stringify(e?.getBoundingClientRect());
			let seen, seenAt, since;
			const watch = (now) => {
				let e;
				try { e = `+element+`; } catch {}
				const {x = 0, y = 0, width = 0, height = 0} = e?.getBoundingClientRect() ?? {};
				const [X, Y] = [x + width / 2, y + height / 2];
				if (e !== seen || place(e) !== seenAt || !e?.contains(document.elementFromPoint(X, Y))) [seen, seenAt, since] = [e, place(e), performance.now()];
				if (now - since < 1000) return requestAnimationFrame(watch);
				let hit = false;
				e.addEventListener("click", () => (hit = true), true);
				window.missed = () => !hit && place(e) !== seenAt;
				window.aim = {X, Y, At: Date.now() / 1000};
			};
			requestAnimationFrame(watch)`, append([]any(nil), args...)...)
		p.until("window.aim")
		aim := dt.Must(chromedp.Run(p.tab, chromedp.Evaluate[touch]("window.aim")))
		p.dispatch(aim)
		if !dt.Must(chromedp.Run(p.tab, chromedp.Evaluate[bool]("window.missed()"))) {
			return aim
		}
	}
}

// again is the second half of a double touch. It must press no button.
func (p *page) again(first touch) {
	p.t.Helper()
	p.run(`window.pressed = ""; document.addEventListener("click", (e) => (window.pressed = e.target.closest("button")?.outerHTML ?? ""), true)`)
	first.At += 0.12
	p.dispatch(first)
	if pressed := dt.Must(chromedp.Run(p.tab, chromedp.Evaluate[string]("window.pressed"))); pressed != "" {
		p.t.Fatalf("the second touch has pressed %s", pressed)
	}
}

// againOn is again for a finger that slips onto an element, wherever the layout has put that.
func (p *page) againOn(first touch, element string, args ...any) {
	p.t.Helper()
	p.until(`(({x, y, width, height}) => (window.aim = {X: x + width / 2, Y: y + height / 2}))((`+element+`).getBoundingClientRect())`, args...)
	second := dt.Must(chromedp.Run(p.tab, chromedp.Evaluate[touch]("window.aim")))
	second.At = first.At
	p.again(second)
}

// atBothWidthsWith shows amina's conversation with bilal.
func atBothWidthsWith(t *testing.T, test func(t *testing.T, n *dt.Network, amina, bilal *device.Device, p *page)) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		amina, bilal := n.Device("amina"), n.Device("bilal")
		p := open(t, amina, width)
		p.talkTo("bilal")
		test(t, n, amina, bilal, p)
	})
}

func ask(t *testing.T, caller *device.Device, q device.Question) string {
	if q.Team == "" && q.To == nil {
		q.To = []string{"amina"}
	}
	id := dt.Must(caller.RollCalls().Start(dt.Context(t), q)).ID
	dt.Check(caller.RollCalls().Wait(dt.Context(t), id, device.Delivered))
	return id
}

func awaitCount(t *testing.T, caller *device.Device, id string, state device.PersonState) {
	t.Helper()
	eventually(t, "a row that is "+state.String(), func() bool { return dt.Must(caller.RollCalls().Find(id)).Counts[state] == 1 })
}

const (
	verdict      = `find(".verdicts button", %s)`
	unsentButton = `[...find(".unsent", %s).querySelectorAll("button")].find((e) => e.textContent === %s)`
)

func TestADoubleTouchAnswersOneQuestion(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, n *dt.Network, _, bilal *device.Device, p *page) {
		ask(t, bilal, device.Question{Text: "Flood"})
		ask(t, n.Device("chen"), device.Question{Text: "Fire"})
		p.reload()
		first := p.touch(verdict, "I am safe")
		p.shows("#rollcalls .row .safe", "")
		p.againOn(first, verdict, "I am safe")
		p.touch(verdict, "I need help")
		p.shows("#rollcalls .row .help", "")
	})
}

func TestADoubleTouchSendsOrErasesOneUnsentMessage(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, n *dt.Network, amina, bilal *device.Device, p *page) {
		p.expire(n, amina)
		for _, text := range []string{"Go north", "Go south", "Go west"} {
			p.write("bilal", text)
			p.until(`find(".unsent", %s).querySelector(".refused")`, text)
		}
		p.renew(n, amina)
		first := p.touch(unsentButton, "Go west", "Delete")
		p.shows("dialog", "there is no other copy")
		p.againOn(first, `find("dialog .danger")`)
		p.shows(".unsent", "Go west")
		first = p.touch(`find("dialog .danger")`)
		p.lacks(".unsent", "Go west")
		p.againOn(first, unsentButton, "Go south", "Delete")
		first = p.touch(unsentButton, "Go south", "Try again")
		p.lacks(".unsent", "Go south")
		p.againOn(first, unsentButton, "Go north", "Try again")
		p.write("bilal", "That is all")
		wantTexts(t, bilal, "Go south", "That is all")
	})
}

func TestADoubleTouchPassesNoQuestionAndRemovesOneThing(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, _, bilal *device.Device, p *page) {
		say(t, bilal, "amina", "The route")
		p.shows(".body", "The route")
		p.click("#compose button", "Attach")
		p.choose("Disappearing")
		p.choose("1 hour")
		p.upload("files", "map.pdf", []byte("a map"))
		first := p.touch(`find(".chip", "map.pdf").querySelector("button")`)
		p.lacks(".chip", "map.pdf")
		p.againOn(first, `find(".chip", "1 hour").querySelector("button")`)

		p.click("#peer", "")
		first = p.touch(`((e) => (e.scrollIntoView({block: "nearest"}), e))(find(".choices button", "Delete conversation"))`)
		p.againOn(first, `find("dialog .danger")`)
		p.touch(`find("dialog .danger")`)
		p.lacks(".body", "The route")
	})
}

func TestNoNoticeCoversAQuestionAndNoStrayTouchClosesItsForm(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, n *dt.Network, _, _ *device.Device, p *page) {
		chen := n.Device("chen")
		p.run(`const real = setTimeout; window.setTimeout = (f, ms) => ms === 6000 || real(f, ms)`) // a notice stays
		id := ask(t, chen, device.Question{Text: "Flood"})
		p.shows(".verdicts", "")
		if p.width == phone {
			p.shows("#toast", "1 unread")
			if dt.Must(chromedp.Run(p.tab, chromedp.Evaluate[bool](script(`find("#toast").getBoundingClientRect().top < find(".question").getBoundingClientRect().bottom`)))) {
				t.Fatal("the notice covers the question")
			}
		}
		first := p.touch(verdict, "I need help")
		awaitCount(t, chen, id, device.Help)
		p.press("#help-note", "two injured")
		p.again(first)
		p.touch(`find("#help-note")`)
		p.dispatch(touch{X: 5, Y: 5})
		p.touch(`find("dialog form .solid")`)
		wantTexts(t, chen, "HELP", "HELP: two injured")
	})
}

func TestAQuestionComesAboveADialogAndThrowsNothingAway(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		p.record()
		id := ask(t, bilal, device.Question{Text: "Flood"})
		p.look("rollcall-above-a-dialog")
		p.touch(verdict, "I need help")
		awaitCount(t, bilal, id, device.Help)
		p.click("dialog:has(#help-note) header button", "Close")
		if conversation(amina, "bilal").Unread != 1 {
			t.Error("a message under the dialog counts as read")
		}
		p.until(`microphone.active`)
		p.click("dialog form .solid", "")
		p.shows("#extras .chip", "voice")
		eventually(t, "it read", func() bool { return conversation(amina, "bilal").Unread == 0 })
	})
}

func TestEnterSendsNothingToTheStartOfAName(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}}))
		say(t, amina, "nobody", "The route")
		p.talkTo("nobody")
		p.act("The route", "Send to someone else")
		p.press(".picker", "bil")
		p.shows("dialog .person", "bilal")
		p.run(`find(".picker").onkeydown(new KeyboardEvent("keydown", {key: "Enter"})).then(() => (window.entered = true))`)
		p.until("window.entered")
		p.touch(`find("dialog .person", "bilal")`)
		wantTexts(t, bilal, "The route")
	})
}
