package ingress

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/owner"
	"tideline.example/driftwood/internal/relay/timers"
)

// A credit is how much another relay may still send back to a device. Only the device's own requests earn it,
// and the device allows for as much (endpoint/links/grant.go). Otherwise one relay, in any cell, could fill every link of a
// device through honest relays, and have it blame them.
type credit struct {
	frames  int // other than those below
	answers int // a recipient's, alone or in a Reply
	refs    int // in a Want
	slots   int // keys in a Slots
	passing int // bytes of passages
	syncing int // at most one for each of those frames
	records int // may fall below zero, since a name's records come together

	spareAnswersAt time.Duration // when answers may next be topped up
	hasCard        *mesh.Contact // the link on which the relay has been sent the device's card
	cardUntil      time.Duration // after which that may have left its cache
}

// spareAnswers is for the answers to letters that entered through another relay, or on an earlier link.
const spareAnswers = wire.MaxRefs

// expect credits a peer with the most that a request can bring.
func (s *session) expect(p *mesh.Peer, request wire.Frame) {
	c, answers := s.credits[p], 0
	switch f := request.(type) {
	case *wire.Upload:
		c.frames, c.records, answers = c.frames+1, c.records+2, 1
	case *wire.Offer:
		c.frames, c.refs, c.records, answers = c.frames+2, c.refs+len(f.Refs), c.records+2, len(f.Refs)
	case *wire.OfferClaim: // what it lacks, its receipt, and the acks of the claim and its message
		c.frames, c.records, answers = c.frames+2, c.records+2, 2
	case *wire.Ask:
		c.frames, c.answers = c.frames+1, c.answers+len(f.IDs)*wire.AnswersToAnID
	case *wire.Lookup:
		c.frames, c.records = c.frames+1, max(c.records, 0)+1
	case *wire.FreshnessRequest, *wire.ReadersRequest:
		c.frames++
	case *wire.SlotsRequest:
		c.frames, c.slots = c.frames+1, c.slots+len(f.Addresses)*wire.MostSlots
	}
	switch request.(type) {
	case *wire.Upload, *wire.Offer:
		c.syncing = min(c.syncing+1, c.frames)
	}
	c.answers += answers
	if now := s.in.node.Host.Now(); answers > 0 && c.answers < spareAnswers && now >= c.spareAnswersAt {
		c.answers, c.spareAnswersAt = c.answers+spareAnswers, now+timers.SpareAcks
	}
	s.credits[p] = c
}

// expected spends a peer's credit on a frame, and reports whether there was enough. Records are paid for
// only once they are passed on.
func (s *session) expected(p *mesh.Peer, answer wire.Frame) bool {
	c := s.credits[p]
	switch f := answer.(type) {
	case *wire.Cards:
		return c.records > 0
	case *wire.Syncing:
		c.syncing--
	case *wire.Delivered:
		c.answers--
	case *wire.Reply:
		c.frames, c.answers = c.frames-1, c.answers-len(f.Answers)
	case *wire.Passing:
		c.passing -= f.Size()
	case *wire.Want:
		c.frames, c.refs = c.frames-1, c.refs-len(f.Refs)
	case *wire.Slots:
		c.frames, c.slots = c.frames-1, c.slots-len(f.Keys)
	default:
		c.frames--
	}
	if min(c.frames, c.answers, c.refs, c.slots, c.passing, c.syncing) < 0 {
		return false
	}
	c.slots = min(c.slots, c.frames*wire.MostAddresses*wire.MostSlots)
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

// owesCard reports whether a relay of a cell has not lately been sent the device's card on its present link, and
// notes that all now will be.
func (s *session) owesCard(cell int) (owes bool) {
	now := s.in.node.Host.Now()
	for _, p := range s.in.mesh.Cell(cell) {
		if c := s.credits[p]; p != nil && p.Open() && (c.hasCard != p.Contact() || now >= c.cardUntil) {
			c.hasCard, c.cardUntil, owes = p.Contact(), now+timers.CachedCard, true
			s.credits[p] = c
		}
	}
	return owes
}

// isPlain reports whether a reply has nothing beyond what an honest owner gives a sender.
func (in *Ingress) isPlain(f *wire.Reply) bool {
	if !oneVouch(f.Vouches) || len(f.Earlier) > 0 || len(f.Cards) > owner.MostFormerKeys+1 {
		return false
	}
	return !slices.ContainsFunc(f.Cards, func(data []byte) bool { return in.cards.Check(data) == nil })
}
