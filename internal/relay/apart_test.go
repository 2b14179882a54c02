package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// part keeps two sets of relays from reaching each other.
func part(n *sim.Network, these, those []*sim.Relay) *sim.Cut {
	a, b := sim.NodesOf(these), sim.NodesOf(those)
	return n.Block(func(from, to *world.Node) bool {
		return slices.Contains(a, from) && slices.Contains(b, to) || slices.Contains(b, from) && slices.Contains(a, to)
	})
}

func TestMovedMailGoesThroughAThirdCell(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	away := n.Confine(to)
	saved := sim.SaveAndVanish(n, from, to, 5)
	old := to.Home()
	n.RetireCell(old[0].Cell)
	part(n, old, to.Home())
	n.Publish()
	n.Await("the hand-off", 2*minute, n.Settled)
	sim.DestroyAll(old)
	away.Heal()
	n.AwaitReceived(minute, saved...)
}

func TestCellsThatAreApartCarryMailAndReportTheCut(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	n.Confine(from, sim.Parties(from.Home())...)
	cut := part(n, from.Home(), to.Home())
	n.AwaitReceived(90*second, from.Send(to, 100))
	expectReports := func(cut bool) {
		t.Helper()
		for _, r := range n.Relays {
			var want []string
			for _, other := range n.Relays {
				ends := []string{r.Cell, other.Cell}
				if cut && slices.Contains(ends, from.Home()[0].Cell) && slices.Contains(ends, to.Home()[0].Cell) {
					want = append(want, other.Name)
				}
			}
			if got := r.Status().Unreachable; !slices.Equal(got, want) {
				t.Errorf("%s cannot reach %v, not %v", r.Name, got, want)
			}
		}
	}
	n.Run(2 * minute)
	expectReports(true)
	n.AwaitReceived(second, from.Send(to, 100))

	cut.Heal()
	n.Run(minute)
	expectReports(false)
	n.AwaitReceived(second, from.Send(to, 100))
}

// Answers to datagrams show that the peer runs, as they do in an overload.
func TestACutOfTCPAloneIsCrossedAsSoonAsAnyOther(t *testing.T) {
	for _, datagrams := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 3})
		n.Confine(from, sim.Parties(from.Home())...)
		n.Confine(to, sim.Parties(to.Home())...)
		n.Run(minute)
		n.DatagramsPassBlocks = datagrams
		part(n, from.Home(), to.Home())
		n.AwaitReceived(40*second, from.Send(to, 100))
	}
}

func TestARelayThatIsBehindWithAllItsPeersIsSparedDetours(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 3})
	slow := to.Home()[0]
	tap := slow.Tap()
	sim.AwaitSettled(n)
	n.Run(minute)
	newLinks := 0
	tap.Speak = func(l host.Link, f wire.Frame) {
		if _, greets := f.(*wire.Incarnation); greets {
			newLinks++
		}
		n.After(50*second, func() { l.Send(f) })
	}
	n.Run(3 * minute)
	if newLinks > 0 {
		t.Errorf("it greeted %d new links", newLinks)
	}
}
