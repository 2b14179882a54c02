package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Rule 13. The old phone's mail never goes on, so no header of its own can show the gap.
func TestARestoredRecipientReportsAGapFromASenderThatWasReplacedSince(t *testing.T) {
	for _, restored := range []bool{true, false} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.AwaitReceived(sim.Soon, from.Send(to, 100))
		backup := sim.BackUpAndRestart(to)
		sim.AwaitDelivered(n, sim.SendSome(from, to, 3, 100)[2])
		n.Run(second)
		from = breaks["replaced"](from, sim.Backup{})
		if restored {
			to.Restore(backup)
		}
		n.Run(sim.Soon)
		n.AwaitReceived(minute, from.Send(to, 100))
		if gaps := to.Gaps(); restored && (len(gaps) != 1 || gaps[0].From != from.Identity.Name) || !restored && len(gaps) > 0 {
			t.Errorf("restored: %v, and the gaps are %v", restored, gaps)
		}
	}
}

// The sender is restored twice, and writes the last message before it hears of the second time. To
// the recipient that looks like an ordinary restart.
func TestMailAfterOneRestoreIsLateBehindMailAfterTheNext(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	n.Run(sim.Soon)
	from.Restore(backup)
	n.Run(sim.Soon)
	earlier := sim.SendSome(from, to, 2, 100)
	n.AwaitSaved(minute, earlier...)
	away := n.Confine(from)
	from.Restore(backup)
	n.Run(2 * second)
	latest := from.Send(to, 100)
	away.Heal()
	n.AwaitSaved(minute, latest)
	if !earlier[0].AfterBreak || latest.AfterBreak {
		t.Fatal("the wrong messages are marked")
	}

	// The owners hide the earlier chain until the latest message is in.
	watch := n.Watch
	n.Watch = func(a, b *world.Node, f wire.Frame) {
		if letter, ok := f.(*wire.OldDeliver); ok && !latest.Received {
			letter.Behind = false
			if letter.Segment == earlier[0].Letters[0].Segment.ID {
				letter.Body = slices.Clone(letter.Body)
				letter.Body[0]++
			}
		}
		watch(a, b, f)
	}
	to.Start()
	n.AwaitReceived(minute, latest)
	to.Kill()
	to.Start()
	n.AwaitReceived(2*minute, earlier...)
	if inbox := to.Endpoint.Inbox(0, 4); inbox[1].Late || !inbox[2].Late || !inbox[3].Late {
		t.Errorf("the latest is late: %v, and the earlier two: %v and %v", inbox[1].Late, inbox[2].Late, inbox[3].Late)
	}
}
