package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Nothing but its date tells it from a message that a standby wrote three minutes ago, and could not send.
func TestKnownMailWrittenOfflineIsNotLateAfterARestoreWithASlowClock(t *testing.T) {
	known.Bug(t, "A slow clock after a restore marks mail late", "is marked late")
	n, from, to, backup := beforeARestore(t)
	cut := n.Confine(from)
	from.Skew = -3 * minute
	from.Restore(backup)
	text := from.Send(to, 100)
	n.Run(sim.Soon)
	cut.Heal()
	n.AwaitReceived(minute, text)
	if inbox := to.Endpoint.Inbox(0, 9); inbox[2].Late {
		t.Error("the newest message is marked late")
	}
}
