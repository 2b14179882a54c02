package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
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
	questions := make(map[*sim.Relay]int)
	for _, r := range next.Home() { // all lie, since two that agree may spare the third its question
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			l.Send(f)
			if _, is := f.(*wire.Senders); is {
				questions[r]++
				l.Send(wire.MoreStranded())
			}
		}
	}
	next.Start()
	n.Run(10 * minute)
	if most := max(questions[next.Home()[0]], questions[next.Home()[1]], questions[next.Home()[2]]); most < 2 || most > 12 {
		t.Errorf("one was asked %d times", most)
	}
}
