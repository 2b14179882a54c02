package rollcall_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (d *desk) startAndBeSafe(validFor time.Duration) {
	d.start(validFor)
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)
}

// callWithoutAnswering leaves a call for help that is closed, and of which no table has had an answer.
func (d *desk) callWithoutAnswering() {
	d.On(d.her, func() { d.Must(d.her.RollCalls.DeleteAsRelease4(d.id)) })
	d.callForHelp(d.her, "two injured")
	d.awaitRows(rollcall.Help, d.seats...)
	d.closeCall(d.seats[1])
}

func (d *desk) neverOtherThan(state rollcall.State, seats ...*sim.Device) {
	d.T.Helper()
	d.awaitRows(state, seats...)
	d.Never("her row changes", 3*time.Minute, func() bool {
		return slices.ContainsFunc(seats, func(seat *sim.Device) bool { return d.rowAt(seat).State != state })
	})
}

func TestAStaleCopyShowsNobodySafe(t *testing.T) {
	for name, validFor := range map[string]time.Duration{"open": 0, "expired since": 15 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.GiveDuty(d.her) // so that only the table tells of her answers
			d.Run(time.Minute)
			d.startAndBeSafe(validFor)
			d.caller.Kill()
			d.Run(20 * time.Minute)
			seat := d.seats[1]
			if row, call := d.rowAt(seat), d.at(seat); row.State != rollcall.Seen || row.Doubt != rollcall.NotReceiving || !call.Stale || call.Counts[rollcall.Safe] != 0 {
				t.Errorf("her row is %+v, in %+v", row, call)
			}
			if names, err := seat.RollCalls.NotSafe(d.id, true); err != nil || len(names) != 1 {
				t.Errorf("those who are not safe are %q: %v", names, err)
			}
			d.answer(rollcall.Help)
			d.caller.Start()
			d.awaitRows(rollcall.Help, d.seats...)
		})
	}
}

func TestACopyShowsHerSafeAgainOnceItHasCaughtUp(t *testing.T) {
	for name, validFor := range map[string]time.Duration{"open": 0, "expired since": 15 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.startAndBeSafe(validFor)
			d.seats[1].Kill()
			d.Run(20 * time.Minute)
			d.seats[1].Start()
			d.neverOtherThan(rollcall.Safe, d.seats...)
		})
	}
}

func TestAnErasedCallUncoversNoOlderSafe(t *testing.T) {
	d := newDesk(t)
	d.startAndBeSafe(0)
	d.callWithoutAnswering()
	d.Skip(26 * time.Hour)
	d.Run(5 * time.Minute)
	for _, seat := range d.seats {
		if calls := seat.Endpoint.Duty().List(); len(calls) > 0 {
			t.Errorf("%s still has %+v", seat, calls)
		}
		seat.Kill()
		seat.Start()
	}
	d.Run(5 * time.Minute)
	d.neverOtherThan(rollcall.Seen, d.seats...)
	d.On(d.caller, func() { d.Must(d.caller.RollCalls.Remind(d.id, nil)) })
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)

	d.callForHelp(d.her, "again")
	d.awaitRows(rollcall.Help, d.seats...)
	if calls := d.seats[1].Endpoint.Duty().List(); len(calls) != 1 || !calls[0].Ringing || calls[0].Text != "again" {
		t.Errorf("the desk has %+v", calls)
	}
}

func TestAnErasedCallUncoversNoOlderReportAndGoesWithTheTable(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	d.reportSafe(d.seats[1])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
	d.callWithoutAnswering()
	d.Skip(26 * time.Hour)
	d.Run(5 * time.Minute)
	d.neverOtherThan(rollcall.Reached, d.seats...)
	if kept := d.caller.Endpoint.Duty().Troubles(); len(kept) != 1 || kept[0].Text != "" {
		t.Errorf("the seat keeps %+v", kept)
	}
	d.On(d.caller, func() { d.Must(d.caller.RollCalls.Close(d.id, "")) })
	d.Run(time.Minute)
	d.On(d.caller, func() { d.Must(d.caller.RollCalls.Delete(d.id)) })
	d.Await("the last of her call to go", time.Minute, func() bool { return len(d.caller.Endpoint.Duty().Troubles()) == 0 })
}

func TestASeatThatMissedAClosedCallShowsNoOlderSafeOrReport(t *testing.T) {
	d := newDesk(t)
	d.startAndBeSafe(0)
	d.reportSafe(d.seats[1])
	d.Run(time.Minute)
	d.callWithoutAnswering()
	added := d.AddDevice("security")
	d.Run(time.Second)
	added.Start()
	d.neverOtherThan(rollcall.Seen, added)
}

func TestARestoredSeatLearnsACallForHelpFromTheCopies(t *testing.T) {
	d := newDesk(t)
	d.GiveDuty(d.her) // so that only the table tells of her answers
	d.Run(time.Minute)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	backup := d.caller.Backup()
	d.answer(rollcall.Help)
	d.awaitRows(rollcall.Help, d.seats...)
	d.ByCommand = true
	d.her.Destroy()
	d.caller.Restore(backup)
	if !d.Within(10*time.Minute, func() bool { return d.row().State == rollcall.Help }) {
		t.Errorf("the restored seat shows %v, in %+v", d.row().State, d.row())
	}
}
