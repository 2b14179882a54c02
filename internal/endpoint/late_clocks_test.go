package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// beforeARestore has a sender write once before a backup, and once in a later start.
func beforeARestore(t *testing.T) (n *sim.Network, from, to *sim.Device, backup sim.Backup) {
	n, from, to = sim.Script(t, sim.Config{Cells: 1})
	n.Run(10 * minute)
	sim.AwaitDelivered(n, from.Send(to, 100))
	backup = sim.BackUpAndRestart(from)
	sim.AwaitDelivered(n, from.Send(to, 100))
	return n, from, to, backup
}

func TestMailInOrderIsNotLateAfterARestoreWithAnotherClock(t *testing.T) {
	for name, c := range map[string]struct{ lost, restored time.Duration }{
		"slow":                  {0, -3 * minute},
		"reset":                 {0, -20 * 365 * day},
		"the lost one was fast": {time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to, backup := beforeARestore(t)
			from.Kill()
			from.Skew = c.lost
			from.Start()
			sim.AwaitDelivered(n, from.Send(to, 100))
			from.Skew = c.restored
			from.Restore(backup)
			n.Run(sim.Soon)
			n.AwaitReceived(minute, sim.SendSome(from, to, 2, 100)...)
			for _, m := range to.Endpoint.Inbox(0, 9) {
				if m.Late {
					t.Errorf("message %d is marked late", m.Pos)
				}
			}
		})
	}
}

func TestAMessageThatWasWrittenOfflineMakesNoLaterOneLate(t *testing.T) {
	n, from, to, backup := beforeARestore(t)
	from.Skew = -3 * minute
	from.Restore(backup)
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Run(sim.Soon)
	n.AwaitReceived(minute, from.Send(to, 100))
	if to.Endpoint.Inbox(0, 9)[3].Late {
		t.Error("the newest message is marked late")
	}
}

// The first standby had the relays' time, and could not send. A second has since written.
func TestAMessageWithTheRelaysTimeCanStillBeLate(t *testing.T) {
	n, from, to, backup := beforeARestore(t)
	from.Restore(backup)
	n.Run(sim.Soon)
	cut := n.Confine(from)
	from.Kill()
	from.Start()
	stuck := from.Send(to, 100)
	first := sim.BackUpAndRestart(from)
	from.Restore(backup)
	cut.Heal()
	n.Run(sim.Soon)
	n.AwaitReceived(minute, from.Send(to, 100))
	from.Restore(first)
	n.AwaitReceived(minute, stuck)
	if !to.Endpoint.Inbox(0, 9)[3].Late {
		t.Error("the message that was overtaken is not marked late")
	}
}

// afterAGap restores a recipient that has lost a message from each of some starts of its sender, whose clock then goes back a day.
func afterAGap(t *testing.T, starts int) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, from.Send(to, 100))
	backup := sim.BackUpAndRestart(to)
	for range starts {
		sim.BackUpAndRestart(from)
		sim.AwaitDelivered(n, from.Send(to, 100))
	}
	to.Restore(backup)
	n.Run(minute)
	from.Skew = -day
	for range 2 {
		text := from.Send(to, 100)
		n.AwaitReceived(minute, text)
		if inbox := to.Endpoint.Inbox(0, 9); inbox[len(inbox)-1].Late {
			t.Errorf("%s is marked late", text)
		}
		sim.BackUpAndRestart(from)
	}
}

func TestMailOnOneChainIsNotLateAfterAGap(t *testing.T) {
	for _, starts := range []int{1, 3, wire.MaxRuns} {
		t.Run(fmt.Sprint(starts), func(t *testing.T) { afterAGap(t, starts) })
	}
}
