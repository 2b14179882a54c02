package roll_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// rollTimes is the longest that an entry relay has taken to call the roll for a request, and to reply to it.
type rollTimes struct{ gathered, replied time.Duration }

func watchRolls(n *sim.Network) *rollTimes {
	longest, asked := new(rollTimes), make(map[[2]byte]time.Duration)
	sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
		switch f := f.(type) {
		case *wire.RollRequest:
			asked[[2]byte(f.Nonce[:])] = n.Elapsed()
		case *wire.RollQuery:
			if at, ok := asked[[2]byte(f.Askers[0].Nonce[:])]; ok {
				longest.gathered = max(longest.gathered, n.Elapsed()-at)
			}
		case *wire.Roll:
			if at, ok := asked[f.Request]; ok {
				longest.replied = max(longest.replied, n.Elapsed()-at)
				delete(asked, f.Request)
			}
		}
		return 0
	})
	return longest
}

func TestALargeNetworkGathersLongerWhileAnswersAreQuickAndStillRepliesInTime(t *testing.T) {
	const way = 100 * time.Millisecond // more than a request takes to reach its relay
	n := sim.New(t, sim.Config{Seed: 1, Cells: 8, Devices: 48})
	n.Run(3 * time.Minute)
	longest := watchRolls(n)
	n.Run(time.Minute)
	if longest.gathered < 3*wire.FreshnessWait/2 {
		t.Errorf("calls gather for only %v", longest.gathered)
	}
	n.Seated()[0].Pause()
	n.Run(20 * time.Second)
	if longest.replied < wire.RollWait-way || longest.replied > wire.RollWait+way {
		t.Errorf("beside a silent relay the slowest reply took %v", longest.replied)
	}
	n.Seated()[0].Resume()
}
