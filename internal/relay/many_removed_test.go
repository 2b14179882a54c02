//go:build long

package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestMoreRelaysHandOverThanAFrameCanList(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 6})
	for len(n.Bundle.Roster.Removed) <= wire.MaxBatch {
		old := n.Seated()
		for _, cell := range n.Bundle.Roster.Cells {
			n.ReplaceCell(cell.Name)
		}
		n.Publish()
		n.Await("all to be safe to destroy", 2*minute, func() bool {
			return !slices.ContainsFunc(n.Survey().RemovedRelays(), func(r ops.RelayState) bool { return !r.SafeToDestroy })
		})
		sim.AwaitSettled(n)
		sim.DestroyAll(old)
	}
	n.AwaitReceived(3*minute, from.Send(to, 100))
}
