package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The burned relays have the only copies of a lost phone's mail, and hand them in after its name has moved to another cell.
func TestStrandedMailThatBurnedRelaysHandToAnotherCellIsReported(t *testing.T) {
	for _, linkIsDown := range []bool{false, true} {
		n, next, burned := startAfterHastyBurns(t)
		sim.AddHomeFor(n, next)
		n.Publish()
		n.Run(minute)
		next.Kill()
		next.Start()
		n.Run(minute)
		if linkIsDown {
			cut := n.Confine(next)
			n.Run(2 * minute)
			n.After(5*minute, cut.Heal)
		}
		startAll(burned)
		if linkIsDown {
			n.Run(5 * minute)
		}
		n.Await("a gap to be reported", 2*minute, func() bool { return len(next.Gaps()) > 0 })
	}
}

func TestAnOwnerThatKeepsSayingThatMoreIsStrandedIsAskedOnceAMinute(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	next := replaced(n, to)
	next.Home()[0].Tap().Speak = func(l host.Link, f wire.Frame) {
		l.Send(f)
		if _, is := f.(*wire.Senders); is {
			l.Send(wire.MoreStranded())
		}
	}
	questions := sim.Tally(n, func(from, to *world.Node, f wire.Frame) int {
		if _, is := f.(*wire.Senders); is && from == next.Node && to == next.Home()[0].Node {
			return 1
		}
		return 0
	})
	next.Start()
	n.Run(10 * minute)
	if *questions < 2 || *questions > 12 {
		t.Errorf("it was asked %d times", *questions)
	}
}
