package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The cut is too short to end the owners' links. The letters and their acks come behind it, once their recipient's key has ended.
func TestAnOwnerThatMissedLettersSoonCountsTheirLateAcks(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	owners := to.Home()
	to.Kill()
	n.Run(30 * second)
	cut := n.Sever(owners[0], owners[1], owners[2], from, to)
	mail := sim.SendSome(from, to, 3, 100)
	n.AwaitSaved(minute, mail...)
	from.Kill()
	to.Start()
	n.AwaitReceived(minute, mail...)
	n.Run(second)
	to.Destroy()
	next := to.Replace()
	n.PublishCards(next.Card)
	n.Run(second)
	cut.Heal()
	n.Run(45 * second)
	owners[1].Kill()
	from.Start()
	text := from.Send(next, 100)
	n.AwaitReceived(2*minute, text)
	sim.WantInbox(t, next, text)
}

// The mail and its acks go through one cellmate, whose link has ended, and whose next offer brings the acks. The other's link lasts, so
// it makes no offer. Nor does it vouch for the page, as when it has newer answers there.
func TestAnOwnerSoonCountsLateAcksThatOnlyOneCellmateHasOffered(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	late, offering, quiet := to.Home()[0], to.Home()[1], to.Home()[2]
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(30 * second)
	cut := n.Sever(late, offering, from, to)
	quiet.Tap().Speak = func(l host.Link, f wire.Frame) {
		switch f.(type) {
		case *wire.Acknowledge, *wire.Forward:
			if l.Peer() == late.Key {
				return
			}
		}
		l.Send(f)
	}
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if request, is := f.(*wire.AnswersRequest); is && request.OnlyCompare {
			request.Digest[0]++
		}
		return 0
	})
	n.Run(2 * minute)
	mail := sim.SendSome(from, to, 3, 100)
	n.AwaitReceived(minute, mail...)
	from.Kill()
	n.Run(second)
	to.Destroy()
	next := to.Replace()
	n.PublishCards(next.Card)
	n.Run(second)
	cut.Heal()
	n.Run(2 * minute)
	offering.Kill()
	from.Start()
	text := from.Send(next, 100)
	n.AwaitReceived(2*minute, text)
	sim.WantInbox(t, next, text)
}
