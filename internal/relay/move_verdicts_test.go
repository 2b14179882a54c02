package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// moveFromTwoHolders has a photo saved on two relays alone, and starts a move that would take five minutes.
func moveFromTwoHolders(t *testing.T) (n *sim.Network, old []*sim.Relay, photo *sim.Message) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	old = to.Home()
	to.Kill()
	old[2].Kill()
	photo = from.SendFile(to, 3_000_000)
	n.AwaitSaved(2*minute, photo)
	from.Destroy()
	for _, r := range n.Cell(sim.AddHomeFor(n, to)) {
		r.Rate = 10_000
	}
	n.Publish()
	n.Run(2 * second)
	old[2].Start()
	n.Run(sim.Soon)
	return n, old, photo
}

func TestARelayThatIsBurnedDuringAMoveIsNeededUntilTheMailHasMoved(t *testing.T) {
	n, old, _ := moveFromTwoHolders(t)
	old[0].Kill()
	n.Burn(old[0])
	n.Publish()
	excused := func() bool { return n.Survey().Relay(old[0].Name).Replaced }
	n.Never("one of the photo's two holders was excused", minute, excused)
	for _, r := range n.Relays {
		r.Unthrottle()
	}
	n.Await("it to be excused once the photo has moved", minute, excused)
}

func TestAStoreThatIsLostDuringAMoveIsNotMadeGoodUntilTheMailHasMoved(t *testing.T) {
	n, old, photo := moveFromTwoHolders(t)
	old[0].LoseDisk()
	old[0].Start()
	n.Never("the loss was made good with the photo on one relay", minute, func() bool { return !sim.SaysLost(old[0]) })
	n.Heal()
	sim.AwaitSettled(n)
	sim.AwaitFiles(n, minute, photo)
}

func TestAHandOffCountsNoStoreThatIsGone(t *testing.T) {
	for name, unheard := range map[string]bool{"its relay returns": false, "its relay is not heard of again": true} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			backlog := sim.SendSome(from, to, 500, 3500)
			n.AwaitSaved(minute, backlog...)
			from.Destroy()
			old, last := to.Home(), backlog[len(backlog)-1]
			n.RetireCell(old[0].Cell)
			heirs := to.Home()
			heirs[1].Rate, heirs[2].Rate = 10_000, 10_000
			n.Publish()
			n.Await("the first heir to have it all", sim.Soon, func() bool { return heirs[0].Holds(last) })
			n.Run(2 * second)

			n.Block(func(a, b *world.Node) bool {
				return unheard && (a == heirs[0].Node && slices.Contains(old, n.ByKey[b.Key]) || b == heirs[0].Node && slices.Contains(old, n.ByKey[a.Key]))
			})
			heirs[0].CutPower()
			heirs[0].LoseDisk()
			heirs[0].Rate = 10_000
			heirs[0].Start()
			n.Run(3 * second)
			heirs[1].Unthrottle()
			n.Await("the second heir to have it all", sim.Soon, func() bool { return heirs[1].Holds(last) })
			n.Never("a former owner was settled with the mail on one heir", sim.Soon, func() bool { return old[0].Status().Settled })
			n.Settle()
			sim.AwaitSettled(n)
		})
	}
}

// The relay that missed the mail and an empty spare make each other ready.
func TestNoCountRestsOnRelaysThatHaveNotHeardTheHolders(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	home := to.Home()
	exact := func() bool { return n.Survey().HoldsAllMailOf("c1") }
	to.Kill()
	home[2].Kill()
	sim.SaveAndVanish(n, from, to, 5)
	if !exact() {
		t.Error("the count is doubted with one relay down")
	}
	home[0].Kill()
	home[1].Kill()
	home[2].Start()
	n.Burn(home[0])
	n.Publish()
	n.Never("two relays without the mail were taken at their word", minute, exact)
	home[1].Start()
	n.Await("the count to be exact", minute, exact)
}

func TestAHandOverIsKnownThoughItsRelayIsDestroyedTheMomentItIsCalledSafe(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	old := n.Relays[0]
	old.Rate = 200
	n.ReplaceCell("c1")
	n.Publish()
	for !n.Survey().Relay(old.Name).SafeToDestroy && n.Elapsed() < 5*minute {
		n.Run(second / 200)
	}
	old.Destroy()
	n.Await("another operator to see the verdict", minute, func() bool {
		return ops.Judge(n.Bundle, n.Statuses(), n.Time()).Relay(old.Name).SafeToDestroy
	})
}

func TestWordOfAHandOverGoesOnFromCellsThatHadSettledBeforeIt(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 3})
	old, far := n.Cell("c1")[0], n.Cell("c3")
	old.Kill()
	n.Burn(old)
	n.Publish()
	sim.AwaitSettled(n)
	n.Run(sim.Soon)
	old.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if _, isWord := f.(*wire.Finished); !isWord || !slices.Contains(far, n.ByKey[l.Peer()]) {
			l.Send(f)
		}
	}}).Layer
	old.Start()
	n.Await("the cell that missed it to know", minute, func() bool { return len(far[0].Status().HandOvers) == 1 })
}
