package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The relays need one or two minutes for the handshakes alone, and each refusal costs them a quarter of one.
func TestAStormOfCallsEndsByItself(t *testing.T) {
	for perCell, limit := range map[int]time.Duration{25_000: 8 * minute, 50_000: 20 * minute} {
		n, _, _ := sim.Script(t, sim.Config{Cells: 4, Devices: 400})
		slowDoors(n, perCell)
		for _, d := range n.Devices {
			d.Kill()
		}
		for _, d := range n.Devices {
			d.Start()
			n.Run(16 * second / time.Duration(len(n.Devices)))
		}
		n.Await("every device to have all three links", limit, allHave(n, 3))
	}
}
