package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
)

// First cards follow the ends. Another cell gets them beside its mail, since no desk can revoke a name there until it
// has them. A cellmate gets them between the rounds: it counts for a desk only once it has the mail too.
// Each is listed to a peer once on a link, and sent only if the peer lacks it.
type firstCardOffer struct {
	edition uint64 // of the list
	listed  int    // how much of it the peer has
	busy    bool
	told    *wire.FirstCardsOffered
}

// OfferFirstCards goes on with every peer.
func (r *Replicator) OfferFirstCards() {
	for _, p := range r.mesh.Peers() {
		if c := r.couriers[p]; c != nil {
			c.offerFirstCards()
		}
	}
}

func (c *courier) offerFirstCards() {
	o, version := &c.firstCards, c.node.Version()
	if o.busy || c.ends != nil || (c.toMate() && c.round != nil) || c.peer.Version() != version {
		return
	}
	list, edition := c.owner.cards.FirstCardsFor(c.peer)
	if edition != o.edition {
		*o = firstCardOffer{edition: edition}
	}
	if o.listed >= len(list) {
		c.tellFirstCardsOffered()
		return
	}
	next := list[o.listed:min(o.listed+cardsAtOnce, len(list))]
	o.busy = true
	c.sendPastRosters()
	c.request(listOf(next), func(answer wire.Frame) {
		o.busy = false
		taken := c.sendLacking(next, answer) == version
		if taken {
			o.listed += len(next)
		}
		if taken || c.node.Version() != version {
			c.offerFirstCards()
		}
	})
}

func (c *courier) tellFirstCardsOffered() {
	told, now := c.firstCards.told, c.owner.cards.Offered()
	if told == nil || told.RecordsOffered != now.RecordsOffered || told.Version != now.Version || !slices.Equal(told.Retired, now.Retired) {
		c.firstCards.told = now
		c.peer.Contact().Send(now)
	}
}

func listOf(records []cards.Listed) *wire.CardList {
	list := new(wire.CardList)
	for _, item := range records {
		list.IDs = append(list.IDs, item.ID)
	}
	return list
}

// sendLacking sends what the answer to a list asks for, and returns the version under which that was given.
func (c *courier) sendLacking(listed []cards.Listed, answer wire.Frame) (version uint64) {
	lacking, ok := answer.(*wire.CardsLacking)
	if !ok {
		return 0
	}
	var records [][]byte
	for _, place := range lacking.Places {
		if place < len(listed) && len(records) < len(listed) {
			records = append(records, []byte(listed[place].Data))
		}
	}
	for batch := range slices.Chunk(records, wire.MaxBatch/2) { // half, so that the largest fit
		c.peer.Contact().Send(&wire.Cards{Cards: batch})
	}
	return lacking.Version
}
