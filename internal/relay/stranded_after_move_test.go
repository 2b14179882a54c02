package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The burned relays have the only copies of a lost phone's mail, and hand them in after its name has moved to another cell.
func TestKnownStrandedMailThatBurnedRelaysHandToAnotherCellIsReported(t *testing.T) {
	known.Bug(t, "After hasty burns and a move, a new phone can report a gap an hour late", "in vain for a gap to be reported")
	n, next, burned := startAfterHastyBurns(t)
	sim.AddHomeFor(n, next)
	n.Publish()
	n.Run(minute)
	next.Kill()
	next.Start()
	n.Run(minute)
	startAll(burned)
	n.Await("a gap to be reported", 2*minute, func() bool { return len(next.Gaps()) > 0 })
}
