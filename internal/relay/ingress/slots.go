package ingress

import (
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

// addressesLikeAnID is how many addresses of a SlotsRequest cost a relay as much as one id of an Ask.
const addressesLikeAnID = 16

// enterSlotsRequest passes a request to its cell. A pouch goes to all three home relays anyway, and cannot ask for
// cards afterwards. So each answers for itself alone, and adds those.
func (s *session) enterSlotsRequest(f *wire.SlotsRequest) {
	in, cell := s.in, s.in.node.Cell()
	if f.Cell != "" {
		cell = in.cellNamed(f.Cell)
	}
	if !s.carried {
		if cell >= 0 {
			s.fanOut(cell, f, f.All)
		}
		return
	}
	for _, of := range f.Addresses {
		for _, c := range in.cards.Slots(of) {
			if c != nil {
				s.Tell(in.cards.Answer(c.Name))
			}
		}
	}
	in.owner.Serve(node.Origin{Ticket: s.ticket<<1 | 1}, s.card.Key, f)
}

// agreesOnSlots reports whether another relay has given the same answer, and then adds its vouch.
func (s *session) agreesOnSlots(from *mesh.Peer, f *wire.Slots) bool {
	sum := sha256.Sum256(f.Unproved())
	key := gatherKey{ticket: s.ticket, subject: [16]byte(sum[:])}
	if !s.in.gathering.Has(key) {
		s.in.gathering.Put(key, new(gather))
	}
	return s.in.pairUp(key, from, &f.Vouches)
}
