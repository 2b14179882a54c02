package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The relays need a minute for the handshakes alone, and each refusal costs them a quarter of one.
func TestAStormOfCallsEndsByItself(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 4, Devices: 400})
	slowDoors(n, 25_000)
	for _, d := range n.Devices {
		d.Kill()
	}
	for _, d := range n.Devices {
		d.Start()
		n.Run(16 * second / time.Duration(len(n.Devices)))
	}
	n.Await("every device to have all three links", 8*minute, allHave(n, 3))
}
