package relay_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// starve has every entry relay leave one owner out, by spoiling what is forwarded to it.
func starve(n *sim.Network, owner *sim.Relay) {
	sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if forward, ok := f.(*wire.Forward); ok && to == owner.Node {
			if upload, ok := forward.Frame.(*wire.Upload); ok {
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

// With mail in flight the trees differ, but what is old is not listed again.
func TestARoundOffersOnlyWhatHasChanged(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	n.AwaitSaved(minute, sim.SendSome(from, to, 321, 100)...)
	n.Run(minute)
	starve(n, to.Home()[2])
	var offered []wire.Ref
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if manifest, ok := f.(*wire.Manifest); ok {
			for _, list := range manifest.Lists {
				offered = append(offered, list.Refs...)
			}
		}
		return 0
	})
	m := from.Send(to, 100)
	n.Run(minute)
	if !to.Home()[2].Holds(m) || !slices.Equal(slices.Compact(offered), []wire.Ref{m.Letters[0].Ref}) {
		t.Errorf("one letter came, and %v were offered", slices.Compact(offered))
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
	inFlight := false // a round may meet a letter then, and an ask or a grant at any time, but only once
	metAt := make(map[wire.Ref]time.Duration)
	isPassing := func(ref wire.Ref) bool {
		metAt[ref] = cmp.Or(metAt[ref], n.Elapsed())
		return ref.IsKeyLetter() && n.Elapsed()-metAt[ref] < second
	}
	offered := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) (queues int) {
		if manifest, ok := f.(*wire.Manifest); ok && !inFlight {
			for _, list := range manifest.Lists {
				if len(list.Refs) != 1 || !isPassing(list.Refs[0]) {
					queues++
				}
			}
		}
		return queues
	})
	const count = 30
	for range count {
		inFlight = true
		m := from.Send(to, 100)
		sim.AwaitDelivered(n, m)
		n.Await("its owners to have the ack", sim.Soon, func() bool { return len(m.Letters[0].Ack().On) >= 3 })
		inFlight = false
		n.Run(11 * second)
	}
	if *offered > 0 {
		t.Errorf("%d queues were offered for %d delivered messages", *offered, count)
	}
}

// A restored recipient needs the ack from whichever owner is left.
func TestAnOwnerThatWasLeftOutGetsTheAck(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	last := to.Home()[2]
	n.Sever(to, last)
	n.Run(minute)
	starve(n, last)
	m := from.Send(to, 100)
	sim.AwaitDelivered(n, m)
	n.Await("the third owner to store the ack", 11*second, func() bool { return hasAck(last, m) })
}

// The entry relay keeps the letter from an owner, and the recipient's lead keeps the ack from it.
func TestAnOwnerThatHeardNothingOfAMessageGetsItsAckInTheEnd(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	liar, last := to.Home()[0], to.Home()[2]
	withhold[*wire.Acknowledge](liar, last)
	n.Sever(to, last)
	n.Run(minute)
	starve(n, last)
	n.Sever(to, to.Home()[1])
	m := from.Send(to, 100)
	n.Await("the message to be delivered", 2*minute, func() bool { return m.Delivered })
	n.Await("the third owner to store the ack", 11*minute, func() bool { return hasAck(last, m) })
}

func TestALongQueueIsHandedOnInOrder(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	messages := sim.SendSome(from, to, 3*wire.MaxBatch, 100)
	n.AwaitSaved(minute, messages...)
	from.Destroy()
	replacement := n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitSettled(n)
	if refused := replacement.Machine.Counters().Refused[wire.Gap]; refused > 0 || !replacement.Holds(messages[len(messages)-1]) {
		t.Errorf("the replacement has %d letters, and refused %d for a gap", replacement.Status().Queued, refused)
	}
}

func TestAnAckThatALiarKeptFromAnOwnerReachesItInTheEnd(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	liar, kept := to.Home()[0], to.Home()[2]
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		switch f.(type) {
		case *wire.Acknowledge, *wire.Manifest, *wire.Parcel, *wire.Holdings, *wire.AnswerDigests:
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

// A restarted sender wants its owners to have all its earlier mail, and only one living owner has.
func TestALetterDoesNotWaitForTheNextRoundBehindOneThatAnOwnerLacks(t *testing.T) {
	for wait := time.Duration(0); wait < 10*second; wait += 2 * second {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.Kill()
		failing, lacking := to.Home()[0], to.Home()[1]
		missing := true
		for _, entry := range from.Home() {
			entry.Tap().Speak = func(l host.Link, f wire.Frame) {
				if _, forwarded := f.(*wire.Forward); !forwarded || !missing || l.Peer() != lacking.Key {
					l.Send(f)
				}
			}
			n.Run(5 * second)
		}
		n.Run(sim.Soon + wait)
		n.AwaitSaved(sim.Soon, from.Send(to, 100))
		n.Run(second / 5)
		failing.Kill()
		from.Kill()
		from.Start()
		missing = false
		n.AwaitSaved(4*second, from.Send(to, 100))
	}
}
