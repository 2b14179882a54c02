package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Nothing proves an offer, so the sender's entry relay can put other questions to the honest owners under
// its nonce. The thief of the old phone gives it any ack that it needs.
func TestAnEntryRelayThatAltersARecountKeepsNoMailFromAReplacement(t *testing.T) {
	type lie struct {
		asks func(offer wire.OldOffer, later *sim.Segment) []*wire.OldOffer
		says func(want *wire.OldWant, stolen, later *sim.Segment) wire.Frame
	}
	ackOf := func(s *sim.Segment) wire.Ack { return wire.Ack{Segment: s.ID, Acked: 1, Token: s.Secret.Token(1)} }
	for name, lie := range map[string]lie{
		"it leaves the letter out of the offer": {
			func(offer wire.OldOffer, _ *sim.Segment) []*wire.OldOffer {
				offer.Held = 0
				return []*wire.OldOffer{&offer}
			},
			func(want *wire.OldWant, stolen, later *sim.Segment) wire.Frame {
				if want.Segment == later.ID {
					return &wire.OldDelivered{Ack: ackOf(later)}
				}
				return &wire.OldDelivered{Ack: ackOf(stolen)}
			},
		},
		"it passes a want off as the proof of a later ack": {
			func(offer wire.OldOffer, later *sim.Segment) []*wire.OldOffer {
				other := offer
				other.Holding = wire.Holding{Ack: wire.Ack{Segment: later.ID}, Held: ^wire.UpTo(1)}
				return []*wire.OldOffer{&other, &offer}
			},
			func(want *wire.OldWant, _, later *sim.Segment) wire.Frame {
				return &wire.OldDelivered{Ack: ackOf(later), Opening: &wire.Opening{Header: later.Header}, Vouch: want.Vouches[0]}
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seat := range 3 {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				to.Destroy()
				first := from.Send(to, 100)
				n.AwaitSaved(sim.Soon, first)
				from.Kill()
				from.Start()
				last := from.Send(to, 100)
				n.AwaitSaved(sim.Soon, last)
				n.PublishCards(to.Revoke())
				n.Await("the sender to learn of the revocation", minute, func() bool { return first.Outgoing().Reason != "" })
				n.Run(2 * second)
				from.Kill()
				next := to.Replace()
				n.PublishCards(next.Card)
				stolen, later := first.Letters[0].Segment, last.Letters[0].Segment
				sim.Meddle(from.Home()[seat], func(l host.Link, f wire.Frame) {
					switch f := f.(type) {
					case *wire.Forward:
						if offer, ok := f.Frame.(*wire.OldOffer); ok && offer.Nonce != 0 {
							for _, altered := range lie.asks(*offer, later) {
								l.Send(&wire.Forward{Ticket: f.Ticket, Device: f.Device, Frame: altered})
							}
							return
						}
					case *wire.OldWant:
						if l.Peer() == from.Key && len(f.Vouches) > 0 {
							l.Send(lie.says(f, stolen, later))
						}
					}
					l.Send(f)
				})
				// The liar is the only way at first, so the recount goes through it.
				only := n.Confine(from, from.Home()[seat])
				from.Start()
				n.Run(sim.Soon)
				only.Heal()
				n.AwaitReceived(2*minute, first, last)
				sim.WantInbox(t, next, first, last)
			}
		})
	}
}
