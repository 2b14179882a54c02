package endpoint_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// behindReport has her write a long report to the first desk at 30 kbit/s, and then that all is well.
func behindReport(t *testing.T) (w *watch, desk *sim.Device) {
	w = startWatch(t)
	desk = w.first[0]
	for range 3 { // for a grant
		w.write(w.a, "security", []byte("Good morning"))
		w.Run(minute)
	}
	sim.Radio(w.a, 30, 300*time.Millisecond)
	w.Run(minute)
	noise := make([]byte, 400_000)
	w.Read(noise)
	w.write(w.a, "security", noise)
	w.write(w.a, "security", []byte("All is well"))
	w.Run(5 * second)
	return w, desk
}

func (w *watch) write(from *sim.Device, to string, body []byte) {
	w.On(from, func() {
		from.Endpoint.SendWith(to, body, report.Terms{}, func(_ report.Outgoing, err error) { w.Must(err) })
	})
}

// marksAt lists the starts of a device's last few messages, each with a star if it is marked as older than a call.
func marksAt(d *sim.Device, last int) (texts []string) {
	inbox := d.Endpoint.Inbox(0, 100)
	for _, m := range inbox[max(len(inbox)-last, 0):] {
		text := "report"
		if len(m.Body) > 0 && len(m.Body) < 100 {
			text = string(m.Body)
		}
		if m.BeforeCall {
			text += "*"
		}
		texts = append(texts, text)
	}
	return texts
}

func TestACallRingsAheadOfHerOwnReportAndHerTextsKeepTheirOrder(t *testing.T) {
	w, desk := behindReport(t)
	unprotected := sim.Tally(w.Network, func(from, _ *world.Node, f wire.Frame) int {
		if alarm, is := f.(*wire.Alarm); is && from == w.a.Node && alarm.Letter.To == "security" && alarm.Letter.Form != wire.Ticked {
			return 1
		}
		return 0
	})
	w.press(w.a, "armed men")
	w.Await("the first desk to ring", 5*second, ring(w.first...))
	if c := callAt(desk); c.Text != "armed men" || *unprotected > 0 {
		t.Errorf("the desk has %+v, and %d alarms lacked a key of their own", c, *unprotected)
	}
	var err error
	w.On(w.a, func() {
		sent := w.a.Endpoint.Outbox(0, 100)
		call := slices.IndexFunc(sent, func(m report.Outgoing) bool { return m.To == "security" && m.Size == len("HELP: armed men") })
		w.a.Endpoint.Cancel(sent[call].Pos, func(_ report.Outgoing, refusal error) { err = refusal })
	})
	if w.Run(second); err == nil || errors.Is(err, report.ErrNoMessage) {
		t.Errorf("to cancel a call that has rung gave %v", err)
	}
	w.write(w.a, "security", []byte("They have left"))
	desk.Kill()
	desk.Start()
	w.Must(w.answer(desk, callAt(desk).ID, false))
	w.awaitCall(report.HelpTaken, 5*second, w.a)
	alerts := callAt(desk).Alerts
	want := []string{"report*", "All is well*", "HELP: armed men", "They have left"}
	if !w.Within(5*minute, func() bool { return slices.Equal(marksAt(desk, 4), want) }) {
		t.Errorf("the desk has %q", marksAt(desk, 4))
	}
	if c := callAt(desk); c.Ringing || c.Alerts != alerts {
		t.Errorf("the call's text rang again: %+v", c)
	}
}

func TestAnAlarmWaitsAtTheRelaysForADeskThatIsOff(t *testing.T) {
	w, desk := behindReport(t)
	desk.Kill()
	w.press(w.a, "armed men")
	w.Run(10 * second)
	w.a.Kill()
	w.Run(time.Hour)
	desk.Start()
	w.Await("the desk to ring", 5*second, ring(desk))
}

func TestAnAlarmOutlastsARestartOfEachRelayInTurn(t *testing.T) {
	w, desk := behindReport(t)
	for _, seat := range w.seats() {
		seat.Kill()
	}
	w.press(w.a, "armed men")
	w.Run(10 * second)
	w.a.Kill()
	for _, r := range desk.Home() {
		r.Kill()
		r.Start()
		w.Run(minute)
	}
	desk.Start()
	w.Await("the desk to ring", 5*second, ring(desk))
}

func TestAnAlarmPassesARelayThatDropsIt(t *testing.T) {
	for seat := range 3 {
		w, desk := behindReport(t)
		for _, r := range []*sim.Relay{w.a.Home()[seat], desk.Home()[seat]} {
			r.Tap().Speak = func(l host.Link, f wire.Frame) {
				inner := f
				if forward, is := f.(*wire.Forward); is {
					inner = forward.Frame
				}
				if _, isAlarm := inner.(*wire.Alarm); !isAlarm {
					l.Send(f)
				}
			}
		}
		w.press(w.a, "armed men")
		w.Await("the desk to ring", 10*second, ring(desk))
	}
}

func TestARelayCannotMakeMailOfAnAlarm(t *testing.T) {
	w, desk := behindReport(t)
	for _, r := range desk.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if alarm, is := f.(*wire.Alarm); is {
				l.Send(&wire.Deliver{Letter: alarm.Letter, Card: alarm.Card})
			}
			l.Send(f)
		}
	}
	w.press(w.a, "armed men")
	w.Await("the desk to ring", 5*second, ring(desk))
	w.Never("the call's text to pass the report", 20*second, func() bool { return slices.Contains(marksAt(desk, 4), "HELP: armed men") })
}

func TestADeskIsToldOfItsBacklogUntilThatIsSent(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Kill()
	backlog := sim.SendSome(from, to, 300, 1000)
	n.AwaitSaved(minute, backlog...)
	sim.Radio(to, 64, 300*time.Millisecond)
	to.Start()
	last := backlog[len(backlog)-1]
	n.AwaitReceived(10*second, backlog[0])
	n.Await("the last letter", 2*minute, func() bool {
		if !to.Status().Backlog && !backlog[len(backlog)-2*8].Received {
			t.Fatal("the device knows of no backlog")
		}
		return last.Received
	})
	n.Await("the end of the warning", 2*second, func() bool { return !to.Status().Backlog })
	n.AwaitReceived(5*second, from.Send(to, 3000))
	n.Never("a warning", minute, func() bool { return to.Status().Backlog })
}

func TestACallRingsAheadOfHerReportThroughAStandIn(t *testing.T) {
	w := startWatch(t)
	desk := w.first[slices.IndexFunc(w.first, func(d *sim.Device) bool { return d.Home()[0] != w.a.Home()[0] })]
	w.write(w.a, "security", []byte("Good morning"))
	w.Run(minute)
	w.PowerDown(desk.Home()...)
	w.Await("the outage to be known", sim.OutageNotice, func() bool { return len(w.a.Status().CellsDown) > 0 && desk.Status().HomeDown })
	for _, seat := range w.seats() {
		if seat != desk { // or they would hand the call on
			seat.Kill()
		}
	}
	sim.Radio(desk, 30, 300*time.Millisecond)
	noise := make([]byte, 400_000)
	w.Read(noise)
	w.write(w.a, "security", noise)
	w.Run(10 * second)
	w.press(w.a, "armed men")
	w.Await("the desk to ring", 20*second, ring(desk))
	want := []string{"report*", "HELP: armed men"}
	w.Await("her texts", 10*minute, func() bool { return slices.Equal(marksAt(desk, 2), want) })
}

// That address is sent the call later than she made it.
func TestHerEarlierTextIsMarkedAtAnAddressThatSheIsGivenDuringTheCall(t *testing.T) {
	w := startWatch(t)
	north := w.AddDuty("north", 1)[0]
	w.write(w.a, "north", []byte("Good morning"))
	w.Run(minute)
	sim.Radio(w.a, 30, 300*time.Millisecond)
	noise := make([]byte, 400_000)
	w.Read(noise)
	w.write(w.a, "north", noise)
	w.write(w.a, "north", []byte("All is well"))
	w.Run(5 * second)
	w.press(w.a, "armed men")
	w.Run(5 * second)
	w.write(w.a, "north", []byte("They have left"))
	w.GiveDuty(w.a, "north")
	w.Await("the new address to ring", minute, ring(north))
	want := []string{"report*", "All is well*", "They have left", "HELP"}
	if !w.Within(5*minute, func() bool { return slices.Equal(marksAt(north, 4), want) }) {
		t.Errorf("it has %q", marksAt(north, 4))
	}
}

func TestACallPassesOtherSendersAtAStandIn(t *testing.T) {
	n := sim.New(t, sim.Traced(sim.Config{Seed: *sim.FirstSeed, Cells: 3, Devices: 150}))
	staff, desk := slices.Clone(n.Devices), n.AddDuty("security", 1)[0]
	staff = slices.DeleteFunc(staff, func(d *sim.Device) bool { return d.Home()[0] == desk.Home()[0] })
	w := &watch{crew: &crew{Network: n}}
	for _, d := range staff {
		d.Unwatched = true
		w.write(d, "security", []byte("Good morning"))
	}
	n.GiveDuty(staff[0], "security")
	desk.Unwatched = true
	n.Run(minute)
	sim.Radio(desk, 30, 300*time.Millisecond)
	n.PowerDown(desk.Home()...)
	n.Await("the outage to be known", 2*sim.OutageNotice, func() bool { return len(staff[0].Status().CellsDown) > 0 && desk.Status().HomeDown })
	n.Run(minute)
	for _, d := range staff[1:] {
		w.write(d, "security", make([]byte, 1000))
	}
	n.Run(5 * second)
	w.press(staff[0], "armed men")
	n.Await("the desk to ring", 8*second, ring(desk))
}

func TestACallRingsAheadOfHerBacklogInACamp(t *testing.T) {
	w := startWatch(t)
	desk := w.first[0]
	w.write(w.a, "security", []byte("Good morning"))
	w.Run(minute)
	w.NewCamp(w.a, desk).Isolate()
	w.Run(2 * minute)
	desk.Kill()
	for range 600 {
		w.write(w.a, "security", []byte("All is well"))
	}
	w.press(w.a, "armed men")
	desk.Start()
	w.Await("the desk to ring", 2*minute, ring(desk))
	if had := len(desk.Endpoint.Inbox(0, 1000)); had > 400 {
		t.Errorf("it rang behind %d texts", had)
	}
	w.Await("her texts", 2*minute, func() bool { return len(desk.Endpoint.Inbox(0, 1000)) == 602 })
}
