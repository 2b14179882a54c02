package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestOnlyTheCancelledTextThatABackupSendsIsMarkedLate(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour, time.Hour} {
		for i := range 4 {
			byCommand, rebooted := i&1 != 0, i&2 != 0
			t.Run(fmt.Sprintf("clock %v, by command %v, rebooted %v", skew, byCommand, rebooted), func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 1})
				n.ByCommand, from.Skew = byCommand, skew
				acquainted(n, from, to)
				n.Run(minute)
				from.Kill()
				if rebooted {
					from.CutPower()
				}
				cut := n.Confine(from)
				from.Start()
				texts := sim.SendSome(from, to, 4, 100)
				backup := sim.BackUpAndRestart(from)
				for _, i := range []int{0, 1, 3} {
					n.Must(cancel(from, texts[i]))
				}
				cut.Heal()
				sim.AwaitDelivered(n, texts[2])

				// The simulation's checks don't know that a restore undoes a cancel.
				from.Unwatched, to.Unwatched = true, true
				hideCancels(n)
				from.Restore(backup)
				fresh := from.Send(to, 100)
				n.Run(3 * minute)
				var got, late, unplaced []*sim.Message
				for _, m := range to.Endpoint.Inbox(1, 999) {
					got = append(got, n.Marked(m.Body))
					if m.Late {
						late = append(late, n.Marked(m.Body))
					} else if m.OrderUnknown {
						unplaced = append(unplaced, n.Marked(m.Body))
					}
				}
				isMarked := slices.Equal(late, texts[:2])
				if rebooted { // only the phone's own clock says when the backup's texts were written
					isMarked = late == nil && slices.Equal(unplaced, []*sim.Message{texts[0], texts[1], texts[3], fresh})
				}
				if !slices.Equal(got, []*sim.Message{texts[2], texts[0], texts[1], texts[3], fresh}) || !isMarked {
					t.Errorf("the inbox has %v, of which %v are marked late, and %v as of unknown order", got, late, unplaced)
				}
			})
		}
	}
}

// The date of a letter that follows a break is some seconds ahead, and the next store may not know of its own break.
func TestABreakDoesNotMoveTheTimeOfWriting(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	backup := sim.BackUpAndRestart(from)
	n.Run(minute)
	n.ByCommand = true
	from.Restore(backup)
	m, wroteAt := from.Send(to, 100), n.Time()
	sim.AwaitDelivered(n, m)
	l := m.Letters[0].Sent
	if !l.Break || l.Written().Time().Sub(wroteAt).Abs() > second {
		t.Errorf("a message of %v says that it was written at %v; break: %v", wroteAt, l.Written().Time(), l.Break)
	}

	n.ByCommand = false
	from.Kill()
	cut := n.Confine(from)
	from.Restore(backup)
	next := from.Send(to, 100)
	sim.BackUpAndRestart(from)
	cut.Heal()
	n.AwaitReceived(minute, next)
	if to.Endpoint.Inbox(2, 1)[0].Late {
		t.Error("the next store's message came in order, and is marked late")
	}
}
