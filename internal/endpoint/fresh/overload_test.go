package fresh_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func framesFrom[F wire.Frame](n *sim.Network, d *sim.Device) *int {
	return sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
		if _, ok := f.(F); ok && from == d.Node {
			return 1
		}
		return 0
	})
}

func TestARollThatIsLateThroughEveryPathIsNotRepeated(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 4, Devices: 2})
	other.Home()[0].Delay = 4 * time.Second
	n.Run(2 * time.Minute)
	calls := framesFrom[*wire.RollRequest](n, d)
	n.Run(260 * time.Second)
	if *calls > 14 { // a round that the slow relay misses altogether is still repeated
		t.Errorf("ten keep-alives called the roll %d times", *calls)
	}
}

func TestADeviceOfACrowdedCellWaitsForItsFirstProof(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 4, Devices: 2})
	d.Kill()
	for _, r := range d.Home() {
		sim.Meddle(r, func(l host.Link, f wire.Frame) {
			if version, ok := f.(*wire.Version); ok {
				crowded := *version
				crowded.Crowd = 100 // hundreds
				f = &crowded
			}
			l.Send(f)
		})
	}
	n.Run(sim.Soon)
	for _, r := range n.Seated() {
		r.Delay = 900 * time.Millisecond
	}
	for _, r := range d.Home() {
		r.Delay = time.Millisecond
	}
	requests := framesFrom[*wire.FreshnessRequest](n, d)
	d.Start()
	n.Run(2 * time.Second)
	if *requests != 1 {
		t.Errorf("it asked %d times", *requests)
	}
}
