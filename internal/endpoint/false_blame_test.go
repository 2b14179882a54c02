package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// An entry relay adds the sender's card to each offer, so it can make honest owners refuse one.
func TestAnEntryThatSpoilsOffersCannotKeepAFileFromBeingSaved(t *testing.T) {
	for seat := range 3 {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		sim.Meddle(from.Home()[seat], func(l host.Link, f wire.Frame) {
			if forward, ok := f.(*wire.Forward); ok {
				if offer, ok := forward.Frame.(*wire.OldOfferClaim); ok {
					spoiled, wrapped := *offer, *forward
					spoiled.Card, wrapped.Frame = nil, &spoiled
					f = &wrapped
				}
			}
			l.Send(f)
		})
		n.Run(minute)
		// The liar becomes the relay through which the last upload worked.
		apart := n.Confine(from, from.Home()[seat])
		first := from.SendFile(to, 2000)
		n.Run(minute)
		apart.Heal()
		n.AwaitSaved(2*minute, first)
		n.Run(minute)
		n.AwaitSaved(minute, from.SendFile(to, 2_000_000))
	}
}

// Each roster that an honest relay names and that never arrives makes the device shun it for longer.
func TestADeviceWithNoLinkTriesARelayThatItHadBlamed(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(from, sim.Parties(n.Relays)...)
	from.Hold.Set(true)
	n.Renew()
	n.Publish()
	n.Run(10 * minute)
	n.Confine(from, to.Home()[0])
	n.Run(minute) // its other links time out
	from.Hold.Set(false)
	sim.AwaitRoster(n, minute, from)
}
