package trust

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// longRoster is more bytes than fit a packet. Three copies of a shorter one cost less than the round trip of asking for one.
const longRoster = 1400

// sendOrOffer gives a peer its update, or only the size of one that it wants to ask for.
func (k *Keeper) sendOrOffer(p *peer, update *wire.Roster) {
	switch rank := k.held.bundle.Rank(); {
	case !p.said.Patient || p.asks || len(update.Data) <= longRoster:
		p.link.Send(update)
		p.sent, p.asks = rank, false
	case p.offered != rank:
		offer := k.versionFor(p)
		offer.Offer, p.offered = uint64(len(update.Data)), rank
		p.link.Send(offer)
	}
}

// GreetPatiently is Greet for a peer that is to send no long roster unless it is asked. If asks is set, it is asked for the one that it has now.
func (k *Keeper) GreetPatiently(l host.Link, asks bool) { k.greet(&peer{link: l, patient: true}, asks) }

// OfferOn is the size of a newer roster that a link's peer says it would send if it were asked, or zero.
func (k *Keeper) OfferOn(l host.Link) int {
	const most = 1 << 30
	if p := k.peers[l]; p != nil && p.said != nil && p.said.Version > k.newest.Rank() {
		return int(min(p.said.Offer, most))
	}
	return 0
}

// Ask takes a peer's offer up.
func (k *Keeper) Ask(l host.Link) {
	if p := k.peers[l]; p != nil {
		k.sendVersion(p, true)
	}
}
