package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// starve has every entry relay leave one owner out, by spoiling what is forwarded to it.
func starve(n *sim.Network, owner *sim.Relay) {
	sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if forward, ok := f.(*wire.Forward); ok && to == owner.Node {
			if upload, ok := forward.Frame.(*wire.OldUpload); ok {
				spoiled := *upload
				spoiled.Letter.Sig[0]++
				forward.Frame = &spoiled
			}
		}
		return 0
	})
}

func TestWhatAnEntryRelayLeftOutIsRepairedInOneRound(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	last := to.Home()[2]
	starve(n, last)
	for range 8 {
		m := from.Send(to, 100)
		n.AwaitSaved(sim.Soon, m)
		n.Await("the third owner to be filled", 16*second, func() bool { return last.Holds(m) })
	}
	if last.Machine.Counters().Refused[wire.BadProof] < 8 {
		t.Error("the third owner was not left out")
	}
}

// Rule 11: with mail in flight the trees differ, but what is old is not listed again.
func TestARoundOffersOnlyWhatHasChanged(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	n.AwaitSaved(minute, sim.SendSome(from, to, 5*wire.MaxSeq+1, 100)...)
	n.Run(minute)
	starve(n, to.Home()[2])
	var offered []wire.SegmentID
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if manifest, ok := f.(*wire.Manifest); ok {
			for _, item := range manifest.Items {
				offered = append(offered, item.Segment)
			}
		}
		return 0
	})
	m := from.Send(to, 100)
	n.Run(minute)
	if !to.Home()[2].Holds(m) || !slices.Equal(slices.Compact(offered), []wire.SegmentID{m.Letters[0].Segment.ID}) {
		t.Errorf("one segment changed, and %x were offered", slices.Compact(offered))
	}
}

func TestWhatACellmateRefusedIsOfferedAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	full := to.Home()[2]
	room := full.Disk.Capacity
	full.Disk.Capacity = 1 << 20
	messages := sim.SaveAndVanish(n, from, to, 3)
	n.Never("a full disk took mail", minute, func() bool { return full.Holds(messages[0]) })
	full.Disk.Capacity = room
	n.Await("the mail to be offered again", 30*second, func() bool { return full.Holds(messages[2]) })
}

func TestDeliveredMailCostsARoundNothing(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(minute)
	offered := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if manifest, ok := f.(*wire.Manifest); ok {
			return len(manifest.Items)
		}
		return 0
	})
	const count = 30
	for range count {
		sim.AwaitDelivered(n, from.Send(to, 100))
		n.Run(11 * second)
	}
	// A round may meet a letter in flight.
	if *offered > count/5 {
		t.Errorf("%d segments were offered for %d delivered messages", *offered, count)
	}
}

// Rule 13: a restored recipient needs the ack from whichever owner is left.
func TestAnOwnerThatWasLeftOutGetsTheAck(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	last := to.Home()[2]
	n.Sever(to, last)
	n.Run(minute)
	starve(n, last)
	acked := 0
	sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
		if holdings, ok := f.(*wire.Holdings); ok && sender == last.Node && len(holdings.Items) > 0 {
			acked = holdings.Items[0].Acked
		}
		return 0
	})
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Await("the third owner to vouch for the ack", 11*second, func() bool { return acked == 1 })
}

func TestAnAckThatALiarKeptFromAnOwnerReachesItInTheEnd(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	liar, kept := to.Home()[0], to.Home()[2]
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		switch f.(type) {
		case *wire.OldAcknowledge, *wire.Manifest, *wire.Parcel, *wire.Holdings:
			if l.Peer() == kept.Key {
				return
			}
		}
		l.Send(f)
	})
	away := n.Confine(to)
	m := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, m)
	from.Destroy()
	n.Run(minute)
	away.Heal()
	n.Confine(to, liar)
	n.AwaitReceived(2*minute, m)
	n.Await("the owner to drop the delivered letter", 11*minute, func() bool { return !kept.Holds(m) })
}
