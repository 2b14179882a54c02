package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// A new relay is at its busiest as its devices all connect, and work that leaves the loop then waits long for a core.
func TestACellIsSoonSafeAgainThoughItsNewRelayIsBusy(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Devices: 160})
	var delivered, waiting []*sim.Message
	for _, d := range n.Devices[1:] {
		delivered = append(delivered, from.Send(d, 100))
	}
	n.AwaitReceived(minute, delivered...)
	for _, d := range n.Devices[1:] {
		d.Kill()
		waiting = append(waiting, from.Send(d, 100))
	}
	n.AwaitSaved(minute, waiting...)

	n.Burn(to.Home()[0]).Work = 50 * time.Millisecond
	n.Publish()
	n.Await("the cell to be safe", 4500*time.Millisecond, n.Settled)
}
