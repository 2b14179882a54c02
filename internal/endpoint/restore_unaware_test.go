package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The backup still warns of the first restore, which tells the device nothing of the second. Its only owner in reach
// has missed the ack, and has no sign to show it. So the message comes again, into a folder that lacks it.
func TestAFolderThatIsPutBackASecondTimeTakesMailUntilItFindsOut(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = false
	first := sim.BackUpAndRestart(to)
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Restore(first)
	n.Await("it to find out", minute, func() bool { return to.Status().Restored })
	n.Run(minute)

	to.Kill()
	second, home := to.Snapshot(), to.Home()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	n.Run(sim.Soon)
	apart := n.Confine(home[0])
	to.Start()
	sim.AwaitDelivered(n, m)
	n.Run(sim.Soon)
	used := lastPlace(to)

	to.Kill()
	cuts := []*sim.Cut{n.Confine(home[0], to), n.Confine(to, home[0])}
	apart.Heal()
	to.Restore(second)
	n.Await("the message to come again", minute, func() bool { return len(to.Inbox) > 0 })
	for _, cut := range cuts {
		cut.Heal()
	}
	n.Run(2 * minute)
	next := from.Send(to, 100)
	sim.AwaitDelivered(n, next)
	sim.WantInbox(t, to, m, next)
	if lastPlace(to) <= used+1 {
		t.Errorf("its positions are %v after %d was used, so it has not found out", to.Places, used)
	}
}
