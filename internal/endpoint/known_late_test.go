package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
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

// The recipient's own time for the lost phone's message is later than the new one's, and says nothing.
func TestKnownMailIsNotLateAfterARestoreWithASlowClockWhileItsRecipientIsAway(t *testing.T) {
	known.Bug(t, "A slow clock after a restore marks mail late", "is marked late")
	n, from, to, backup := beforeARestore(t)
	to.Kill()
	n.AwaitSaved(minute, from.Send(to, 100))
	from.Skew = -3 * minute
	from.Restore(backup)
	n.Run(sim.Soon)
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	to.Start()
	n.AwaitReceived(minute, text)
	if inbox := to.Endpoint.Inbox(0, 9); inbox[3].Late {
		t.Error("the newest message is marked late")
	}
}

// No header lists the run of the last message that the recipient has kept.
func TestKnownMailOnOneChainIsNotLateAfterALongGap(t *testing.T) {
	known.Bug(t, "A slow clock after a restore marks mail late", "is marked late")
	afterAGap(t, wire.MaxRuns+1)
}
