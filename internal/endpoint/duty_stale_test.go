package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// takenCall has a call for help, and the first seat take it.
func (w *watch) takenCall(text string) {
	w.press(w.a, text)
	w.Await("a ring", sim.Soon, ring(w.first...))
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, false))
	w.awaitCall(report.HelpTaken, sim.Soon, append(w.seats(), w.a)...)
}

func TestAnAdditionThatCrossesACloseRingsThoughAnotherSeatTookTheCall(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre")
	w.a.Kill()
	w.Must(w.answer(w.first[1], callAt(w.first[1]).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, w.seats()...)
	cut := w.Confine(w.a)
	w.a.Start()
	w.press(w.a, "shots fired")
	cut.Heal()
	w.Await("it to ring again", minute, ring(w.first...))
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)

	w.Must(w.answer(w.first[2], callAt(w.first[2]).ID, false))
	w.awaitCall(report.HelpTaken, sim.Soon, append(w.seats(), w.a)...)
	w.press(w.a, "at the bridge")
	w.Never("a ring for details", 5*minute, anyRings(w.seats()...))
}

func TestAnAdditionIsNotShownAsTakenUntilASeatHasIt(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre")
	for _, seat := range w.seats() {
		seat.Kill()
	}
	w.On(w.a, func() {
		c, err := w.a.Endpoint.Duty().Call("shots fired", nil)
		if w.Must(err); c.State != report.HelpNotSent {
			t.Errorf("before it has left, she sees %v", c.State)
		}
	})
	w.awaitCall(report.HelpSaved, sim.Soon, w.a)
	w.first[0].Start()
	w.awaitCall(report.HelpTaken, sim.Soon, w.a)
}

func TestACallRingsThoughAnOldOneWasNeverClosed(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre")
	w.Run(2 * time.Hour)
	w.press(w.a, "shots fired")
	w.Await("a ring", sim.Soon, ring(w.first...))
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
}

func TestARestoredCallerIsNotAnsweredByTheWordOnAnEarlierCall(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre")
	backup := sim.BackUpAndRestart(w.a)
	w.press(w.a, "")
	w.Await("a ring", sim.Soon, ring(w.first...))
	w.Must(w.answer(w.first[1], callAt(w.first[1]).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, append(w.seats(), w.a)...)
	w.a.Restore(backup)
	w.a.Start()
	w.Run(minute)
	w.press(w.a, "shots fired")
	w.Await("a ring", minute, ring(w.first...))
}

func TestACallThatIsOpenAtARestoredCallerRingsAtSeatsThatHaveClosedALaterOne(t *testing.T) {
	w := startWatch(t)
	w.press(w.a, "flat tyre")
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
	backup := sim.BackUpAndRestart(w.a)
	w.press(w.a, "")
	w.Await("a ring", sim.Soon, ring(w.seats()...))
	w.Must(w.answer(w.first[1], callAt(w.first[1]).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, append(w.seats(), w.a)...)
	w.a.Restore(backup)
	w.a.Start()
	w.Await("a ring", 11*minute, ring(w.first...))
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, append(w.seats(), w.a)...)
}

// The seat is told of her latest call at once, and is then sent the older ones that nobody had acknowledged.
func TestANewSeatThatIsSentOlderCallsEndsAtHerLatest(t *testing.T) {
	w := startWatch(t)
	for _, seat := range w.first {
		seat.Kill()
	}
	for _, text := range []string{"", "", "shots fired"} {
		w.press(w.a, text)
		w.Run(2 * second)
	}
	w.a.Kill()
	added := w.AddDevice("security")
	w.Run(10 * minute)
	added.Start()
	w.a.Start()
	agree := func() bool { return callAt(added).ID == callAt(w.a).ID && callAt(added).Text == "shots fired" }
	w.Await("the new seat to have all her calls", 2*minute, func() bool { return len(added.Endpoint.Inbox(0, 10)) == 3 })
	w.Await("both to show the same call", sim.Soon, agree)
	w.Never("another call", 11*minute, func() bool { return !agree() })
}

func TestARestoredCallerShowsNoOldWord(t *testing.T) {
	for _, closes := range []bool{false, true} {
		w := startWatch(t)
		w.press(w.a, "flat tyre")
		w.Await("a ring", sim.Soon, ring(w.first...))
		w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, closes))
		w.Await("the word", sim.Soon, func() bool { return callAt(w.a).State >= report.HelpTaken })
		backup := sim.BackUpAndRestart(w.a)
		w.press(w.a, "")
		w.press(w.a, "shots fired")
		w.Await("a ring", sim.Soon, ring(w.first...))
		w.Run(sim.Soon)
		w.ByCommand = true
		w.a.Restore(backup)
		w.Never("a word that no longer holds", 10*minute, func() bool { return callAt(w.a).State >= report.HelpTaken })
		want := "flat tyre\nshots fired"
		if closes {
			want = "shots fired"
		}
		if c := callAt(w.first[0]); !c.Ringing || c.Text != want {
			t.Errorf("the desk has %+v", c)
		}
		if w.Must(w.answer(w.first[1], callAt(w.first[1]).ID, false)); !closes {
			w.awaitCall(report.HelpTaken, sim.Soon, w.a)
		}
	}
}

func TestARestoredCallerIsToldAgainOfAWordThatStillHolds(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre")
	w.ByCommand = true
	w.a.Restore(sim.BackUpAndRestart(w.a))
	w.awaitCall(report.HelpTaken, minute, w.a)
	w.Never("a ring", 10*minute, anyRings(w.seats()...))
}
