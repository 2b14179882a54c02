package endpoint_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

var hideout = label.Location{Latitude: 33.5, Longitude: 36.25}

func (w *watch) pressAt(d *sim.Device, text string, place label.Location) {
	w.On(d, func() {
		_, err := d.Endpoint.Duty().Call(text, &place)
		w.Must(err)
	})
}

func (w *watch) revoke(seats ...*sim.Device) {
	for _, seat := range seats {
		w.PublishCards(seat.Revoke())
		seat.Destroy()
	}
}

// dropEnroller has the next enroller sign some devices' cards again, and no profile.
func (w *watch) dropEnroller(retires bool, devices ...*sim.Device) {
	w.ChangeEnroller(retires)
	w.Publish()
	sim.AwaitSettled(w.Network)
	for _, d := range devices {
		d.Card = card.Reissue(sim.NetworkName, w.Enroller, d.Card, d.Card.Serial)
		w.PublishCards(d.Card)
	}
	w.Run(minute)
	w.Sign(func(r *roster.Roster) { r.RetiredEnrollers = nil })
	w.Publish()
	w.Run(minute)
}

// steal lists a thief's enroller, who acts once. It returns the succession that drops him.
func (w *watch) steal(act func()) (succeed func()) {
	honest, thief := w.Enroller, ed25519.PrivateKey(rostertest.NewKey(w.Network))
	w.Sign(func(r *roster.Roster) { r.Enrollers = append(r.Enrollers, roster.KeyOf(thief)) })
	w.Publish()
	w.Run(minute)
	w.Enroller = thief
	act()
	w.Enroller = honest
	w.Run(minute)
	return func() {
		w.Root.Succeed()
		w.Sign(func(r *roster.Roster) { r.Enrollers = []roster.Key{roster.KeyOf(honest)} })
		w.Publish()
		w.Run(minute)
	}
}

func TestACallRingsAfterItsProfilesEnrollerHasLeftTheRoster(t *testing.T) {
	for _, retires := range []bool{true, false} {
		w := startWatch(t)
		w.dropEnroller(retires, append(w.seats(), w.a)...)
		w.press(w.a, "two injured")
		w.Await("a ring", 10*second, ring(w.first...))
		w.Await("her words at both desks", 10*second, func() bool {
			return !slices.ContainsFunc(w.seats(), func(d *sim.Device) bool { return callAt(d).Text != "two injured" })
		})
		w.On(w.a, w.a.Endpoint.Duty().EndWithoutDesk)
		if callAt(w.a).ID == "" {
			t.Error("she could end her own call")
		}
	}
}

func TestAThiefsProfileEndsWithHisKey(t *testing.T) {
	for _, given := range [][]string{{"rescue"}, nil} {
		w := startWatch(t)
		succeed := w.steal(func() {
			w.AddDuty("rescue", 1)
			w.GiveDutyAt(w.Time().Add(24*time.Hour), w.a, given...)
		})
		if got := w.a.Status().Duty; !slices.Equal(got, given) {
			t.Fatalf("the thief has given her %v", got)
		}
		succeed()
		if got := w.a.Status().Duty; !slices.Equal(got, []string{"security", "hq"}) {
			t.Errorf("after the succession she has %v", got)
		}
		w.GiveDuty(w.a, "hq")
		w.Await("a profile that is dated before his", 10*second, func() bool { return slices.Equal(w.a.Status().Duty, []string{"hq"}) })
	}
}

func TestAThiefsAddressIsNotShownOnceTheTrueProfileIsVoidToo(t *testing.T) {
	w := startWatch(t)
	succeed := w.steal(func() {
		w.AddDuty("rescue", 1)
		w.GiveDuty(w.a, "rescue")
	})
	w.a.Kill()
	succeed()
	w.dropEnroller(false, append(w.seats(), w.a)...)
	w.a.Start()
	w.Await("her true addresses", minute, func() bool {
		return w.a.Status().Version == w.Bundle.Roster.Version && slices.Equal(w.a.Status().Duty, []string{"security", "hq"})
	})
}

func TestACallThatAThiefsDeskHasClosedRingsAtTheTrueOneAfterTheSuccession(t *testing.T) {
	w := startWatch(t)
	var his *sim.Device
	succeed := w.steal(func() {
		his = w.AddDuty("rescue", 1)[0]
		w.GiveDuty(w.a, "rescue")
	})
	w.press(w.a, "two injured")
	w.Await("his desk to ring", 10*second, ring(his))
	w.Must(w.answer(his, callAt(his).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, w.a)
	succeed()
	w.Await("the true desk to ring with her words", minute, func() bool { return ring(w.first...)() && callAt(w.first[0]).Text == "two injured" })
}

func TestAStolenEnrollersAddressGetsNothingOnceHeIsDisowned(t *testing.T) {
	w := startWatch(t)
	w.Run(second)
	w.GiveDuty(w.a, w.outsider.Identity.Name) // his accomplice, whose own card is true
	w.Run(minute)
	w.dropEnroller(false, append(w.seats(), w.a, w.outsider)...)
	w.pressAt(w.a, "hiding at the mill", hideout)
	w.Await("the true desk to ring with her words", minute, func() bool { return ring(w.first...)() && callAt(w.first[0]).Location != nil })
	w.Never("mail at the accomplice", 11*minute, func() bool { return len(w.outsider.Endpoint.Inbox(0, 10)) > 0 })
}

func TestACallThatComesBeforeTheProfileIsStoredAndThenLeaves(t *testing.T) {
	w := startWatch(t)
	w.b.Kill()
	w.GiveDuty(w.b, "security", "hq")
	w.Run(minute)
	w.b.Start()
	w.pressAt(w.b, "two injured", hideout)
	w.Await("a ring", 5*second, ring(w.first...))
	w.Never("the second desk to ring", 2*minute, anyRings(w.second...))
	if c := callAt(w.second[0]); c.Text != "two injured" || c.Location == nil {
		t.Errorf("the second desk has %+v", c)
	}
	w.expectConversation(w.first[1], w.b, "HELP: two injured")

	w.On(w.c, func() {
		if _, err := w.c.Endpoint.Duty().Call("flat tyre", nil); !errors.Is(err, duty.ErrNoDuty) {
			t.Errorf("a device that has no profile gave %v", err)
		}
	})
	w.GiveDuty(w.c, "hq")
	w.Await("that call to leave too", 5*second, func() bool { return callAt(w.second[0]).Text == "flat tyre" })
}

func TestALaterAddressRingsAndGetsHerWordsOnlyByHerTouch(t *testing.T) {
	w := startWatch(t)
	north := w.AddDuty("north", 1)[0]
	w.pressAt(w.a, "hiding at the mill", hideout)
	w.Await("a ring", sim.Soon, ring(w.first...))
	w.GiveDuty(w.a, "north")
	w.Await("the later address to ring", 5*second, ring(north))
	w.Never("her words there", 11*minute, func() bool { return callAt(north).Text != "" || callAt(north).Location != nil })
	w.expectConversation(north, w.a, "HELP")

	w.press(w.a, "two injured")
	hasAll := func(d *sim.Device) bool {
		return callAt(d).Text == "hiding at the mill\ntwo injured" && callAt(d).Location != nil
	}
	w.Await("all her words at all three", sim.Soon, func() bool { return hasAll(north) && hasAll(w.first[0]) && hasAll(w.second[0]) })
	w.Must(w.answer(north, callAt(north).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, append(w.seats(), w.a)...)
}

func TestALaterAddressGetsHerWordsOnceNoFirstOneHasADispatcher(t *testing.T) {
	w := startWatch(t)
	w.pressAt(w.a, "hiding at the mill", hideout)
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
	w.revoke(w.seats()...)
	w.awaitCall(report.HelpNotSent, 6*minute, w.a)
	w.Await("her to be told", minute, func() bool { return callAt(w.a).Hindrance == report.HelpNoDispatcher })
	north := w.AddDuty("north", 1)[0]
	w.GiveDuty(w.a, "north")
	w.Await("it to ring with her words", 10*second, func() bool { return ring(north)() && callAt(north).Text != "" && callAt(north).Location != nil })
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
}

func TestTheSecondDeskDoesNotWaitForAFirstThatHasNoDispatcher(t *testing.T) {
	w := startWatch(t)
	w.revoke(w.first...)
	w.Run(minute)
	w.press(w.a, "")
	w.Await("a ring", 10*second, ring(w.second...))
}

func TestSeatsPassOnTheCallOfAPhoneThatIsDead(t *testing.T) {
	w := startWatch(t)
	w.name(w.a, "Amina Yusuf")
	backup := sim.BackUpAndRestart(w.first[0])
	w.pressAt(w.a, "two injured", hideout)
	w.Await("a ring", sim.Soon, ring(w.first...))
	w.Run(sim.Soon)
	w.a.Destroy()
	w.first[0].Restore(backup)
	w.first[0].Start()
	added := w.another(w.first[0])
	w.Await("both to ring", 16*minute, ring(w.first[0], added))
	if c := callAt(added); c.Text != "two injured" || c.Location == nil || c.DeskName != "Amina Yusuf" || c.Since.Sub(callAt(w.first[1]).Since).Abs() > second {
		t.Errorf("the new seat has %+v", c)
	}
}

func TestNoBlockAppliesToHerDutyAddresses(t *testing.T) {
	w := startWatch(t)
	north := w.AddDuty("north", 1)[0]
	w.On(w.a, func() {
		if err := w.a.Endpoint.Screen().Choose("security", true); !errors.Is(err, report.ErrNotBlockable) {
			t.Errorf("blocking her duty desk gave %v", err)
		}
		w.Must(w.a.Endpoint.Screen().Choose("north", true))
	})
	w.GiveDuty(w.a, "north")
	w.Run(minute)
	w.inject(north, w.a, []byte("Where are you?"), label.ExpiresIn(time.Hour))
	w.awaitPost("Where are you?", w.a)
}

func TestSheIsNotShownATakeThatAThiefsCloseHasEndedAtTheDesk(t *testing.T) {
	w := startWatch(t)
	w.takenCall("two injured")
	w.a.Kill()
	w.Must(w.answer(w.first[1], callAt(w.first[1]).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, w.seats()...)
	w.revoke(w.first[1])
	w.Await("a ring", minute, ring(w.first[0]))
	w.a.Start()
	w.awaitCall(report.HelpDelivered, 10*second, w.a)
}

func TestANewSeatDoesNotGoOnRingingForAnOldMessageOfACallThatIsClosed(t *testing.T) {
	w := startWatch(t)
	for _, seat := range w.second {
		seat.Kill()
	}
	w.press(w.a, "two injured")
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
	w.revoke(w.second...)
	w.Run(minute)
	w.GiveDuty(w.a, "security")
	w.Run(minute)
	w.press(w.a, "at km 12")
	w.Run(sim.Soon)
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, true))
	w.Run(20 * minute)
	next := w.AddDuty("hq", 1)[0]
	w.Await("its first message", 10*minute, func() bool { return callAt(next).ID != "" })
	w.awaitCall(report.HelpClosed, 3*minute, next)
}

func TestAPhoneThatHasLostItsCallGetsItBackAndTakesItToALaterAddress(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		w := startWatch(t)
		north, backup := w.AddDuty("north", 1)[0], sim.BackUpAndRestart(w.a)
		w.pressAt(w.a, "hiding at the mill", hideout)
		w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
		if isReplaced {
			w.a = w.newPhone(w.a)
			w.GiveDuty(w.a, "security", "hq")
		} else {
			w.a.Restore(backup)
		}
		w.awaitCall(report.HelpDelivered, 30*minute, w.a)
		w.GiveDuty(w.a, "north")
		w.Await("the later address to ring", 10*second, ring(north))
		if hers, desks := callAt(w.a), callAt(w.first[0]); hers.Text != "" || hers.Location != nil || desks.Text == "" || desks.Revoked {
			t.Errorf("she has %+v, and the desk %+v", hers, desks)
		}
		w.Must(w.answer(north, callAt(north).ID, true))
		w.awaitCall(report.HelpClosed, sim.Soon, append(w.seats(), w.a)...)
	}
}

func TestNoTextOrPlaceHoldsBackACall(t *testing.T) {
	w := startWatch(t)
	w.pressAt(w.a, "two injured \xff"+strings.Repeat("é", duty.MaxText), label.Location{Latitude: 333.5, Longitude: 36.25})
	w.Await("a ring", sim.Soon, ring(w.first...))
	if text := callAt(w.first[0]).Text; !strings.HasPrefix(text, "333.5,36.25\ntwo injured") || !strings.HasSuffix(text, "é…") {
		t.Errorf("the desk has %q", text)
	}
}

func TestACallWhoseCloseWaitsInHerMailboxDoesNotRingAtALaterAddress(t *testing.T) {
	w := startWatch(t)
	north := w.AddDuty("north", 1)[0]
	w.press(w.a, "two injured")
	w.Await("a ring", sim.Soon, ring(w.first...))
	w.Run(minute)
	w.a.Kill()
	w.Must(w.answer(w.first[1], callAt(w.first[1]).ID, true))
	w.Run(minute)
	w.first[1].Kill()
	w.GiveDuty(w.a, "security", "north")
	w.a.Start()
	w.Never("a ring there", 5*minute, ring(north))
	w.awaitCall(report.HelpClosed, sim.Soon, w.a)
}
