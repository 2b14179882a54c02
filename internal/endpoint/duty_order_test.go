package endpoint_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *watch) expectStory(text string, at ...*sim.Device) {
	w.T.Helper()
	for _, d := range at {
		if c := callAt(d); c.Text != text || c.ID != callAt(at[0]).ID {
			w.T.Errorf("%s shows %+v, want %q", d, c, text)
		}
	}
}

func (w *watch) closeCall(seat *sim.Device) {
	w.Must(w.answer(seat, callAt(seat).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, w.a)
}

func TestNotesFromHerLostStoreNeitherBringBackAClosedCallNorEndATake(t *testing.T) {
	w := startWatch(t)
	late := w.first[2]
	late.Kill()
	w.press(w.a, "flat tyre")
	w.Run(minute)
	backup := sim.BackUpAndRestart(w.a)
	for range 12 {
		w.press(w.a, "")
		w.Run(minute)
	}
	w.a.Restore(backup)
	w.Run(minute)
	w.closeCall(w.first[0])
	w.press(w.a, "shots fired")
	w.Await("a ring", sim.Soon, ring(w.first[0]))
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, false))
	w.Run(minute)
	sim.Radio(late, 16, second/4)
	late.Start()
	w.Run(2 * minute)
	w.Run(minute)
	w.expectStory("shots fired", append(w.seats(), w.a)...)
	w.expectTaker("security")
}

func TestARestoredSeatDropsAClosedCallsWordsHoweverOftenSheHasPressedSince(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre")
	backup := sim.BackUpAndRestart(w.first[1])
	w.closeCall(w.first[0])
	w.press(w.a, "shots fired")
	for range 20 {
		w.Run(minute)
		w.press(w.a, "")
	}
	w.Run(minute)
	w.a.Destroy()
	w.first[1].Restore(backup)
	w.Run(30 * minute)
	w.expectStory("shots fired", w.seats()...)
}

func TestARestoredCallersNextCallStillSaysThatHerLastIsOver(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre")
	seats := sim.BackUpAndRestart(w.first[1])
	w.closeCall(w.first[0])
	w.first[0].Kill()
	w.ByCommand = true
	w.a.Restore(sim.BackUpAndRestart(w.a))
	w.first[1].Restore(seats)
	w.Run(2 * minute)
	w.press(w.a, "shots fired")
	w.Run(6 * minute)
	w.expectStory("shots fired", w.a, w.first[1])
}

func TestDesksKeepWhatARestoredCallerHasForgotten(t *testing.T) {
	w := startWatch(t)
	w.takenCall("two injured")
	backup := sim.BackUpAndRestart(w.a)
	w.pressAt(w.a, "at the bridge", hideout)
	w.Run(minute)
	w.a.Restore(backup)
	w.Run(minute)
	w.press(w.a, "bring water")
	added := w.another(w.first[0])
	w.Run(6 * minute)
	w.expectStory("two injured\nat the bridge\nbring water", append(w.seats(), added)...)
	if callAt(added).Location == nil {
		t.Errorf("the new seat has %+v", callAt(added))
	}
}

func TestALaterAddressHandsOnTheWordsThatItHasThoughItMayLackSome(t *testing.T) {
	w := startWatch(t)
	north := w.AddDuty("north", 1)[0]
	w.press(w.a, "two injured")
	w.GiveDuty(w.a, "north")
	w.Await("a ring", minute, ring(north))
	w.press(w.a, "at the bridge")
	w.Run(minute)
	backup := sim.BackUpAndRestart(north)
	w.press(w.a, "")
	w.Run(minute)
	w.a.Destroy()
	north.Restore(backup)
	w.Run(15 * minute)
	added := w.another(north)
	w.Run(15 * minute)
	w.expectStory("two injured\nat the bridge", north, added)
}

func TestNobodyIsShownATakeThatItsSeatHasLostInARestore(t *testing.T) {
	w := startWatch(t)
	backup := sim.BackUpAndRestart(w.first[0])
	w.takenCall("two injured")
	w.first[0].Restore(backup)
	w.Run(62 * minute)
	w.expectTaker("")
	w.Await("a ring", sim.Soon, ring(w.seats()...))
}

func TestACloseReachesAnAddressThatHerCallHasJustBeenGiven(t *testing.T) {
	w := startWatch(t)
	north := w.AddDuty("north", 1)[0]
	w.takenCall("two injured")
	w.GiveDuty(w.a, "north")
	w.Await("the first desk to know of it", minute, func() bool { return len(callAt(w.first[0]).To) == 3 })
	w.closeCall(w.first[0])
	w.awaitCall(report.HelpClosed, sim.Soon, north)
}

func TestTheSecondDeskRingsInTimeThoughHerPhoneDiedWithItsCopyUnsent(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre") // the seats now know each other
	w.closeCall(w.first[0])
	w.Run(5 * minute)
	w.second[0].Kill()
	late := w.second[1]
	if late.Status().Cell == w.a.Status().Cell {
		t.Fatal("her own cell would go down")
	}
	late.Kill()
	w.PowerDown(late.Home()...)
	w.press(w.a, "two injured")
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
	w.a.Destroy()
	w.PowerDown(w.a.Home()...) // they may still be passing it on
	for _, r := range append(late.Home(), w.a.Home()...) {
		r.Start()
	}
	late.Start()
	w.Await("a ring", 3*minute+sim.Soon, ring(late))
	w.expectStory("two injured", late)
}

func TestHerEarlierWordsComeBackOnceAnySeatHasHerNewPress(t *testing.T) {
	w := startWatch(t)
	north := w.AddDuty("north", 1)[0]
	w.press(w.a, "two injured")
	w.GiveDuty(w.a, "north")
	w.Await("a ring", minute, ring(north))
	w.Run(second) // a profile is dated in whole seconds
	w.GiveDuty(w.a, "security", "hq")
	w.Run(minute)
	for _, seat := range w.seats() {
		seat.Kill()
	}
	w.press(w.a, "")
	w.Run(minute)
	w.expectStory("two injured", w.a)
}

// A strayTake is a word that its seat no longer has.
type strayTake struct{ id, caller string }

func (n *strayTake) Code(c *wire.Coder) {
	id, _ := hex.DecodeString(n.id)
	c.Flags(new(true))
	c.Fixed(slices.Concat(id, id))
	c.String(new(""), 0)
	c.Name(&n.caller)
}

func TestASeatFindsOutThatATakeWhichOnlyItHasIsOver(t *testing.T) {
	w := startWatch(t)
	w.press(w.a, "two injured")
	w.Run(2 * minute)
	stray := wire.Marshal(nil, &strayTake{callAt(w.a).ID, w.a.Identity.Name})
	w.inject(w.first[0], w.first[1], nil, label.Field{Kind: label.Duty, Value: stray})
	w.awaitCall(report.HelpTaken, sim.Soon, w.first[1])
	w.Await("a ring", 5*minute, ring(w.first...))
}

func TestARestoredTakerSaysWhichOfItsTakesItStillHas(t *testing.T) {
	w := startWatch(t)
	w.takenCall("two injured")
	backup := sim.BackUpAndRestart(w.first[0])
	w.press(w.a, "at the bridge")
	for _, seat := range []*sim.Device{w.first[1], w.first[0]} {
		w.Run(minute)
		w.Must(w.answer(seat, callAt(seat).ID, false))
	}
	w.expectTaker("security")
	for _, seat := range w.seats()[1:] {
		seat.Kill()
	}
	w.first[0].Restore(backup)
	w.Await("the other take to stand", 62*minute, func() bool { return callAt(w.a).By == "security--2" })
}
