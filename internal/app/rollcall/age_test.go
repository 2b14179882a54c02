package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (d *desk) closeRoll() {
	d.On(d.caller, func() { d.Must(d.caller.RollCalls.Close(d.id, "")) })
	d.Run(10 * time.Second)
}

func TestAClosedCopyGoesStaleWithoutItsStartingSeat(t *testing.T) {
	for name, c := range map[string]struct{ after, within time.Duration }{"at once": {0, 3 * time.Minute}, "next day": {24 * time.Hour, 17 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			d := newDistantDesk(t)
			d.startAndBeSafe(0)
			d.closeRoll()
			d.Skip(c.after)
			d.Run(time.Minute)
			d.Never("the copy is stale", 2*c.within, func() bool { return d.at(d.seats[1]).Stale })
			d.caller.Kill()
			d.Run(c.within + time.Second)
			if row := d.rowAt(d.seats[1]); row.State != rollcall.Seen || row.Doubt != rollcall.NotReceiving || !d.at(d.seats[1]).Stale {
				t.Errorf("her row is %+v", row)
			}
			d.answer(rollcall.Help)
			d.caller.Start()
			d.awaitRows(rollcall.Help, d.seats...)
		})
	}
}

func TestACopyIsARecordTwoDaysAfterTheEnd(t *testing.T) {
	d := newDistantDesk(t)
	d.startAndBeSafe(0)
	d.closeRoll()
	d.Skip(49 * time.Hour)
	d.Run(time.Minute)
	d.awaitRows(rollcall.Safe, d.seats...)
	asOf := d.at(d.seats[1]).AsOf
	d.Run(40 * time.Minute)
	d.caller.Kill()
	d.Run(20 * time.Minute)
	if row := d.rowAt(d.seats[1]); row.State != rollcall.Safe || !row.AsOf.Equal(asOf) {
		t.Errorf("her row is %+v, and was as of %v", row, asOf)
	}
}

func TestACopyIsNeverAsOfATimeWhenHerCallWasWaiting(t *testing.T) {
	d := newDistantDesk(t)
	d.startAndBeSafe(0)
	d.caller.Kill()
	d.answer(rollcall.Help)
	d.Run(10 * time.Minute)
	away := d.Confine(d.caller)
	d.caller.Start()
	d.Run(10 * time.Second)
	d.her.Kill()
	d.caller.Delay = 500 * time.Millisecond
	away.Heal()
	for d.rowAt(d.seats[1]).State != rollcall.Help {
		if d.Run(10 * time.Millisecond); !d.at(d.seats[1]).Stale && d.rowAt(d.seats[1]).State != rollcall.Help || d.Elapsed() > time.Hour {
			d.Failf("the copy shows %+v, in %+v", d.rowAt(d.seats[1]), d.at(d.seats[1]))
		}
	}
}

func TestAShortWakeOfTheStartingSeatRenewsTheCopies(t *testing.T) {
	d := newDistantDesk(t)
	d.startAndBeSafe(0)
	d.caller.Kill()
	d.Run(10 * time.Minute)
	d.caller.Start()
	d.Await("a link", time.Minute, func() bool { return len(d.caller.Status().Connected) >= 2 })
	d.Await("the wake's work", time.Minute, func() bool { return !d.caller.RollCalls.Busy() && !d.caller.Endpoint.Saving() })
	d.caller.Kill()
	d.awaitRows(rollcall.Safe, d.seats[1:]...)
}

func TestACopySparesNobodyUnlessItsStartingSeatHasJustAnswered(t *testing.T) {
	d := newDistantDesk(t)
	d.startAndBeSafe(0)
	notSafeAt := func(seat *sim.Device) []string {
		var watch func() (isOver, isFresh bool)
		d.On(seat, func() { watch = seat.RollCalls.Refresh(d.id) })
		d.Await("the wait to end", 10*time.Second, func() bool { isOver, _ := watch(); return isOver })
		_, isFresh := watch()
		names, err := seat.RollCalls.NotSafe(d.id, isFresh)
		d.Must(err)
		return names
	}
	for _, seat := range d.seats {
		if names := notSafeAt(seat); len(names) != 0 {
			t.Errorf("%s would ask %q", seat, names)
		}
	}
	d.caller.Kill()
	died := d.Time()
	d.answer(rollcall.Help)
	if names, row := notSafeAt(d.seats[1]), d.rowAt(d.seats[1]); len(names) != 1 || row.AsOf.IsZero() || row.AsOf.After(died) {
		t.Errorf("it would ask %q, and shows %+v", names, row)
	}
}

func TestATableThatHasEndedShowsHerOpenCall(t *testing.T) {
	d := newDesk(t)
	d.startAndBeSafe(0)
	d.closeRoll()
	d.callForHelp(d.her, "two injured")
	d.awaitRows(rollcall.Help, d.seats...)
	added := d.AddDevice("security") // it is sent her row while the call is open
	d.Run(time.Second)
	added.Start()
	d.seats = append(d.seats, added)
	d.awaitRows(rollcall.Help, added)
	d.closeCall(d.seats[1])
	d.neverOtherThan(rollcall.Safe, d.seats...)
}

func TestACallForHelpIsQueuedForTheCopiesAsItIsTaken(t *testing.T) {
	d := newDistantDesk(t)
	d.startAndBeSafe(0)
	queued := d.caller.Status().OutboxPos
	d.answer(rollcall.Help)
	for d.row().State != rollcall.Help {
		d.Run(time.Millisecond)
	}
	if d.Run(50 * time.Millisecond); d.caller.Status().OutboxPos < queued+2 {
		t.Error("a short command would end without a batch")
	}
}
