package endpoint_test

import (
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A watch is a crew whose member a can call two duty addresses.
type watch struct {
	*crew
	first, second []*sim.Device
}

func startWatch(t *testing.T) *watch {
	w := &watch{crew: startCrew(t)}
	w.first, w.second = w.AddDuty("security", 3), w.AddDuty("hq", 2)
	w.GiveDuty(w.a, "security", "hq")
	w.Run(minute)
	return w
}

func (w *watch) seats() []*sim.Device { return slices.Concat(w.first, w.second) }

func (w *watch) press(d *sim.Device, text string) {
	w.On(d, func() {
		_, err := d.Endpoint.Duty().Call(text, nil)
		w.Must(err)
	})
}

func callAt(d *sim.Device) (c report.HelpCall) {
	if calls := d.Endpoint.Duty().List(); len(calls) > 0 {
		return calls[0]
	}
	return c
}

func (w *watch) answer(seat *sim.Device, id string, closes bool) (err error) {
	w.On(seat, func() { _, err = seat.Endpoint.Duty().Answer(id, closes, "on my way") })
	return err
}

func ring(seats ...*sim.Device) func() bool {
	return func() bool {
		return !slices.ContainsFunc(seats, func(d *sim.Device) bool { return !callAt(d).Ringing })
	}
}

func anyRings(seats ...*sim.Device) func() bool {
	return func() bool { return slices.ContainsFunc(seats, func(d *sim.Device) bool { return callAt(d).Ringing }) }
}

func (w *watch) awaitCall(state report.HelpState, limit time.Duration, at ...*sim.Device) {
	w.T.Helper()
	for _, d := range at {
		w.Await(d.Name+" to show "+state.String(), limit, func() bool { return callAt(d).ID != "" && callAt(d).State == state })
	}
}

func TestACallThatIsTakenRingsNowhereElseAndOnlyADispatcherClosesIt(t *testing.T) {
	w := startWatch(t)
	w.press(w.a, "two injured")
	w.Await("the first desk to ring", second, ring(w.first...))
	w.awaitCall(report.HelpDelivered, second, w.a)
	w.Never("the second desk to ring", 2*minute, anyRings(w.second...))
	if err := w.answer(w.a, callAt(w.a).ID, true); !errors.Is(err, duty.ErrNotSeat) {
		t.Errorf("closing her own call gave %v", err)
	}
	w.Must(w.answer(w.first[2], callAt(w.first[2]).ID, false))
	w.awaitCall(report.HelpTaken, 2*second, append(w.seats(), w.a)...)
	if c := callAt(w.a); c.By != "security--3" || c.Reply != "on my way" || callAt(w.second[1]).Text != "two injured" {
		t.Errorf("she sees %+v", c)
	}
	w.Never("a ring", 3*time.Hour, anyRings(w.seats()...))
	w.Must(w.answer(w.second[0], callAt(w.second[0]).ID, true))
	w.awaitCall(report.HelpClosed, 2*second, append(w.seats(), w.a)...)
	w.expectConversation(w.first[1], w.a, "HELP: two injured", "on my way")
	w.Skip(26 * time.Hour)
	w.Await("the closed call to be erased", 2*minute, func() bool { return callAt(w.a).ID == "" && callAt(w.first[0]).ID == "" })
}

func TestTheSecondDeskRingsThoughTheFirstAndThePhoneAreDead(t *testing.T) {
	w := startWatch(t)
	for _, seat := range append(w.first, w.second[0]) {
		seat.Kill()
	}
	told := false
	w.press(w.a, "")
	w.Run(second / 2)
	w.a.Destroy()
	w.Run(minute)
	w.second[1].Kill()
	w.second[1].Start()
	w.Never("an early ring", 115*second, anyRings(w.second[1]))
	w.second[1].Hear = func(e report.Event) { told = told || e.Kind == report.HelpChanged }
	w.Await("the second desk to ring", 10*second, func() bool { return told && ring(w.second[1])() })
	w.second[0].Start()
	w.Await("a seat that was off to ring", 15*second, ring(w.second[0]))
}

func TestASecondDeskThatWasOffDoesNotRingForACallThatWasTaken(t *testing.T) {
	w := startWatch(t)
	w.second[0].Kill()
	w.press(w.a, "")
	w.Await("a ring", second, ring(w.first[0]))
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, false))
	w.Run(20 * minute)
	w.second[0].Start()
	w.Never("a ring", minute, anyRings(w.second[0]))
	w.awaitCall(report.HelpTaken, second, w.second[0])
}

func TestCallingAgainRingsEverywhereAndDetailsOutliveAnEarlierClose(t *testing.T) {
	w := startWatch(t)
	w.press(w.a, "")
	w.Await("a ring", second, ring(w.first...))
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, false))
	w.awaitCall(report.HelpTaken, 2*second, w.a)
	stale := callAt(w.first[0]).ID
	w.press(w.a, "at the bridge")
	w.Never("a ring for details", 5*minute, anyRings(w.seats()...))
	if err := w.answer(w.first[0], stale, true); !errors.Is(err, duty.ErrChanged) {
		t.Errorf("closing it unread gave %v", err)
	}
	w.press(w.a, "")
	w.Await("every seat to ring", 2*second, ring(w.seats()...))

	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, true))
	w.press(w.a, "a second car is hit") // these two cross
	w.Run(2 * second)
	if !ring(w.first...)() || callAt(w.a).State != report.HelpDelivered || callAt(w.first[0]).Text != "a second car is hit" {
		t.Errorf("she sees %+v, and the desk %+v", callAt(w.a), callAt(w.first[0]))
	}
}

func TestARestoredSeatAndANewOneGetAnOpenCallAgain(t *testing.T) {
	w := startWatch(t)
	backup := sim.BackUpAndRestart(w.first[0])
	w.press(w.a, "help")
	w.Await("a ring", sim.Soon, ring(w.first...))
	w.first[0].Restore(backup)
	w.first[0].Start()
	added := w.another(w.first[0])
	w.Await("both to ring", 11*minute, ring(w.first[0], added))

	w.second[1].Kill()
	w.Run(2 * time.Hour)
	if waiting := slices.DeleteFunc(w.a.Endpoint.Outbox(0, 1000), func(o report.Outgoing) bool { return o.State != report.Saved || o.To != "hq--2" }); len(waiting) != 1 {
		t.Errorf("a seat that is off should have one repeat waiting: %+v", waiting)
	}
}

func TestRevokingASeatReopensWhatItHasClosed(t *testing.T) {
	w := startWatch(t)
	w.press(w.a, "")
	w.Await("a ring", second, ring(w.first...))
	stolen := w.first[1]
	w.Must(w.answer(stolen, callAt(stolen).ID, true))
	w.awaitCall(report.HelpClosed, 2*second, append(w.seats(), w.a)...)
	w.Run(time.Hour)
	w.PublishCards(stolen.Revoke())
	w.Await("the others to ring", minute, ring(w.first[0], w.first[2], w.second[0], w.second[1]))
	w.awaitCall(report.HelpDelivered, 6*minute, w.a)
	had := stolen.Status().InboxPos
	w.GiveDuty(w.b, "security")
	w.Run(minute)
	w.press(w.b, "")
	w.press(w.a, "more")
	w.Never("mail at the revoked seat", 10*minute, func() bool { return stolen.Status().InboxPos != had })
}

func TestOnlyASeatOfHerAddressesCanTakeACall(t *testing.T) {
	w := startWatch(t)
	stranger := w.AddDuty("kitchen", 1)[0]
	w.press(w.a, "")
	w.Await("a ring", second, ring(w.first...))
	id, _ := hex.DecodeString(callAt(w.a).ID)
	word := append(slices.Concat([]byte{0b101}, id, id, []byte{0, byte(len(w.a.Identity.Name))}), w.a.Identity.Name...)
	forge := func(from *sim.Device) {
		for _, to := range []*sim.Device{w.a, w.first[0]} {
			w.On(from, func() {
				from.Endpoint.Inject(to.Identity.Name, nil, label.Field{Kind: label.Duty, Value: word})
			})
		}
		w.Run(sim.Soon)
	}
	forge(w.outsider)
	forge(stranger)
	if !ring(w.first[0])() || callAt(w.a).State != report.HelpDelivered {
		t.Errorf("she sees %+v", callAt(w.a))
	}
	forge(w.second[1])
	w.awaitCall(report.HelpClosed, second, w.a, w.first[0])
}

func TestACallIsStoredUnderAnExpiredRosterAndHerLaptopShowsIt(t *testing.T) {
	w := startWatch(t)
	laptop := w.another(w.a)
	if _, err := laptop.Endpoint.Duty().Call("", nil); !errors.Is(err, duty.ErrNoDuty) {
		t.Errorf("a device with no profile gave %v", err)
	}
	w.Must(w.answer(laptop, callAt(laptop).ID, true))
	w.Skip(w.Bundle.Roster.Expires.Sub(w.Time()) + time.Hour)
	w.Await("the expiry", 5*minute, func() bool { return w.a.Status().Expired })
	w.press(w.a, "")
	w.Never("progress", 10*minute, func() bool { return callAt(w.a).State != report.HelpNotSent })
	w.Renew()
	w.Publish()
	w.Await("a ring", 5*minute, ring(w.first...))
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, false))
	w.awaitCall(report.HelpTaken, minute, w.a, laptop)
}

func TestAProfileCostsItsDutyAddressesNoMailAndOutlastsItsEnroller(t *testing.T) {
	w := startWatch(t)
	w.Never("mail to a seat", 10*minute, func() bool {
		return slices.ContainsFunc(w.a.Endpoint.Outbox(0, 1000), func(o report.Outgoing) bool { return o.To == "security" })
	})
	w.name(w.a, "Amina") // as a desk would that knows of no duty address
	if got := w.a.Status().Duty; !slices.Equal(got, []string{"security", "hq"}) {
		t.Errorf("after a new display name she has %q", got)
	}
	w.disownAndAdopt()
	w.Never("the button to go", 5*minute, func() bool { return w.a.Status().Duty == nil })
}
