package roll_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestEveryRelayPreparesForDevicesThatHaveNotStarted(t *testing.T) {
	n := sim.New(t, sim.Config{Seed: 1, Cells: 2, Devices: 300})
	for _, d := range n.Devices {
		d.Kill()
	}
	n.Run(5 * time.Second)
	called := make(map[*world.Node]int)
	sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if call, ok := f.(*wire.RollQuery); ok {
			called[to] += len(call.Askers)
		}
		return 0
	})
	n.Burn(n.Seated()[0]) // all its cell's cards are new to the replacement
	n.Publish()
	n.Run(time.Minute)
	if len(called) != 5 {
		t.Errorf("%d of the five other relays were called", len(called))
	}
}
