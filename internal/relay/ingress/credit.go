package ingress

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A credit is how much another relay may still send back to a device. Only the device's own requests earn it,
// and the device allows for as much (endpoint/links/grant.go). Otherwise one relay, in any cell, could fill every link of a
// device through honest relays, and have it blame them.
type credit struct {
	answers, acks, openings int // frames
	records                 int // may fall below zero, since a name's records come together

	spareAcksAt time.Duration // when acks may next be topped up
}

// expect credits a peer with the most that a request can bring.
func (s *session) expect(p *mesh.Peer, request wire.Frame) {
	c, acks := s.credits[p], 0
	switch f := request.(type) {
	case *wire.OldUpload:
		c.answers, c.records, acks = c.answers+2, c.records+2, 2
		if f.Copy { // its original has earned the spare frames, which would otherwise pile up twice
			c.answers, acks = c.answers-1, 1
		}
	case *wire.OldOffer:
		c.answers, c.records, acks = c.answers+2, c.records+2, 4
		if f.Nonce != 0 {
			c.openings += 2
		}
	case *wire.OldOfferClaim: // what it lacks, its receipt, and the ack
		c.answers, c.records = c.answers+3, c.records+2
	case *wire.Lookup:
		c.answers, c.records = c.answers+1, max(c.records, 0)+1
	default:
		c.answers++
	}
	c.acks += acks
	// Acks also come for a segment's letters that entered through another relay, or on an earlier link.
	if now := s.in.node.Host.Now(); acks > 0 && c.acks < wire.MaxSeq && now >= c.spareAcksAt {
		c.acks, c.spareAcksAt = c.acks+wire.MaxSeq, now+timers.SpareAcks
	}
	s.credits[p] = c
}

// expected spends a peer's credit on a frame, and reports whether there was any. Records are paid for
// only once they are passed on.
func (s *session) expected(p *mesh.Peer, answer wire.Frame) bool {
	c := s.credits[p]
	left := &c.answers
	switch f := answer.(type) {
	case *wire.Cards:
		return c.records > 0
	case *wire.Taken:
		left = &c.acks
	case *wire.OldDelivered:
		left = &c.acks
		if f.Opening != nil {
			left = &c.openings
		}
	}
	if *left == 0 {
		return false
	}
	*left--
	// In time a device asks every cell for freshness proofs, so spent credits must not pile up.
	if c == (credit{}) {
		delete(s.credits, p)
	} else {
		s.credits[p] = c
	}
	return true
}

// payForRecords takes nil for this relay's own.
func (s *session) payForRecords(p *mesh.Peer, f *wire.Cards) {
	if c, ok := s.credits[p]; ok {
		c.records -= len(f.Cards)
		s.credits[p] = c
	}
}

// isPlain reports whether an ack has nothing beyond what an honest owner adds.
func isPlain(f *wire.OldDelivered) bool {
	const longestBox = 64
	return f.Opening == nil || len(f.Opening.Card) == 0 && len(f.Opening.Header.Box) <= longestBox && oneVouch([]wire.Vouch{f.Vouch})
}
