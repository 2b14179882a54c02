package replicate

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
)

// Ends go to a peer in rounds of their own, ahead of any mail. A new store serves nobody until it has them,
// and a move may take hours.

// offerEnds starts such a round, unless one is under way.
func (c *courier) offerEnds() {
	if c.peer.Version() == 0 || c.ends != nil {
		return
	}
	c.ends = &round{version: c.node.Version(), vouches: c.owner.cards.Complete(), hasSlots: c.owner.cards.HasSlots()}
	c.sendPastRosters()
	c.compare(c.ends, wire.CardTable)
}

// A cardComparison is two relays' digests of their cards.
type cardComparison struct{ own, theirs wire.Digest }

// offeredInVain reports whether neither side's cards have changed since the last round found them so.
// The peer then has no room for the rest, and sending them every round would never end.
func (c *courier) offeredInVain(rd *round, own []wire.Digest, answer wire.Frame) bool {
	theirs, ok := answer.(*wire.Compared)
	if !ok || rd.behind || rd.ahead {
		return false
	}
	rd.cardsCompared = cardComparison{hashtree.Combine(own), hashtree.Combine(theirs.Buckets)}
	return rd.cardsCompared == c.cardsOffered
}

// endOffer ends a round of ends. The mail that waited for it is confirmed only under the version that the ends were.
func (c *courier) endOffer(rd *round) {
	c.ends = nil
	if mail := c.round; mail != nil {
		mail.behind, mail.ahead = mail.behind || rd.behind, mail.ahead || rd.ahead
	}
	if !rd.behind {
		c.cardsOffered, c.wasApart = rd.cardsCompared, false
		isLost := !rd.vouches && c.owner.cards.HasLostAStore()
		c.peer.Contact().Send(&wire.RecordsOffered{Complete: rd.vouches, Lost: isLost, KeepsSlots: true, HasSlots: rd.hasSlots})
	}
	if !rd.vouches || rd.hasSlots != c.owner.cards.HasSlots() {
		c.vouch()
	}
	c.offerFirstCards()
}

// Vouch offers the peers this relay's records again once they are complete, since a peer with a new store
// may be waiting for a witness (see package cards).
func (r *Replicator) Vouch() {
	for _, p := range r.mesh.Peers() {
		r.couriers[p].vouch()
	}
}

func (c *courier) vouch() {
	if c.suppliesCards() && c.owner.cards.Complete() {
		c.offerEnds()
	}
}

// offerCards takes a bucket in which the peer's ends differ.
func (c *courier) offerCards(rd *round, group, bucket int) {
	rd.cards = append(rd.cards, c.owner.cards.Bucket(group, bucket)...)
}

// sendCards lists some of them, and sends what the peer lacks. The answer to the empty list says that those are stored.
func (c *courier) sendCards(rd *round) {
	listed := rd.cards[:min(len(rd.cards), cardsAtOnce)]
	rd.cards = rd.cards[len(listed):]
	c.ask(rd, listOf(listed), func(answer wire.Frame) {
		rd.noteVersion(c.sendLacking(listed, answer))
		c.ask(rd, new(wire.CardList), func(wire.Frame) {})
	})
}
