package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownMailInOrderIsNotLateAfterARestoreWithASlowClock(t *testing.T) {
	known.Bug(t, "A slow clock after a restore marks mail late", "is marked late")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Run(10 * minute)
	sim.AwaitDelivered(n, from.Send(to, 100))
	backup := sim.BackUpAndRestart(from)
	sim.AwaitDelivered(n, from.Send(to, 100))
	from.Skew = -3 * minute
	from.Restore(backup)
	n.Run(sim.Soon)
	n.AwaitReceived(minute, from.Send(to, 100))
	if inbox := to.Endpoint.Inbox(0, 9); inbox[2].Late {
		t.Error("the newest message is marked late")
	}
}
