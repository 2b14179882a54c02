package mailstore

import (
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A claim on a blob needs its letter, or that letter's ack, for as long as it lasts (rule 19). None of
// these questions wakes a cold stream.

// Pins are what keeps finished segments from being trimmed.
type Pins interface {
	Pinned(wire.SegmentID) bool
	// SegmentSaved follows a new letter or ack.
	SegmentSaved(wire.SegmentID)
}

// Pin must be called after Load, and before any mail comes.
func (s *Store) Pin(pins Pins) { s.pins = pins }

type noPins struct{}

func (noPins) Pinned(wire.SegmentID) bool  { return false }
func (noPins) SegmentSaved(wire.SegmentID) {}

// dropSpare ends a segment's grace, unless a claim has come for it meanwhile.
func (seg *Segment) dropSpare() {
	s := seg.store()
	switch {
	case seg.state != spare:
	case s.pins.Pinned(seg.ID()):
		seg.state = stored
		s.tree.Touch(seg.stream.row())
	default:
		seg.retire()
	}
}

// Pinned reports whether a claim needs the segment.
func (s *Store) Pinned(id wire.SegmentID) bool { return s.pins.Pinned(id) }

// Unpinned trims a segment that only a claim may have kept.
func (s *Store) Unpinned(id wire.SegmentID) {
	if summary, ok := s.Peek(id); ok && summary.Held == 0 && s.awakeAt(summary.slot) != nil {
		seg := s.Segment(id)
		seg.stream.trim(seg)
	}
}

// Limits are those in force.
func (s *Store) Limits() Limits { return s.limits }

// A LetterState is what a relay knows of one letter.
type LetterState uint8

const (
	LetterAbsent LetterState = iota
	LetterWaiting
	LetterAcked
)

// Letter looks for a letter of one pair.
func (s *Store) Letter(id wire.SegmentID, seq int, from roster.Key, to Address) LetterState {
	summary, found := s.Peek(id)
	if !found {
		return LetterAbsent
	}
	switch p := s.pairAt(summary.slot); {
	case p.from.card.Key != from || p.to.address != to || !summary.Covered().Has(seq):
		return LetterAbsent
	case seq > summary.Acked:
		return LetterWaiting
	}
	return LetterAcked
}

// OwedTo is the cell whose relays must be given a segment, or -1.
func (s *Store) OwedTo(id wire.SegmentID) (cell int) {
	summary, found := s.Peek(id)
	if !found {
		return -1
	}
	if p := s.pairAt(summary.slot); p.shared() || p.to.mustHandOff() && !p.from.unproven {
		return p.to.home
	}
	return -1
}

// SetAside reports whether a segment is kept only in case a thief took its mailbox away.
func (s *Store) SetAside(id wire.SegmentID) bool {
	summary, found := s.Peek(id)
	return found && s.pairAt(summary.slot).to.aside != nil
}

// TakeHandedAck checks and stores an ack that comes with a claim, for a segment that may be unknown.
func (s *Store) TakeHandedAck(opening *wire.Opening, ack wire.Ack) {
	seg := s.Segment(ack.Segment)
	if seg == nil {
		sender, verified := s.cards.Parse(opening.Card)
		if sender == nil || !s.node.Owns(opening.Header.To) || !verified && sender.Verify(s.cards.EveryEnroller()) != nil ||
			!proof.CheckHeader(ack.Segment, &opening.Header, sender) {
			return
		}
		s.cards.Learn(sender)
		seg = s.Draft(ack.Segment, &opening.Header, sender)
		defer seg.Release()
	}
	seg.TakeAck(opening, ack)
}
