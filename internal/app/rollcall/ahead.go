package rollcall

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The seat that has a table may be dead, and its copies would go on showing her "safe" until they are stale. So unless her call
// rings at that desk anyway, her phone tells all its seats of a "help". A copy holds that as it does one which the table has lost.

// An aheadHelp names its roll call as a trace can.
type aheadHelp struct {
	trace id
	answer
}

func (a *aheadHelp) Code(c *wire.Coder) {
	codeKind(c, aheadNote)
	c.Fixed(a.trace[:])
	a.codeGiven(c)
	c.String(&a.text, MaxText)
	a.place.Code(c)
	c.Require(a.help)
}

// needsAheadHelp reports whether a call has copies that no call to her duty desk reaches.
func (s *Set) needsAheadHelp(c *call) bool {
	return s.Cards.IsSeat(c.caller) && !slices.Contains(s.Duty.Addresses(), s.Cards.AddressOf(c.caller))
}

func (s *Set) tellAhead(caller string, a *aheadHelp) {
	if of := s.Cards.AddressOf(caller); s.Outbox.MayKeep(len(a.text), len(s.Persons.Devices(of))) == nil {
		s.Persons.Tell(of, nil, label.Field{Kind: label.RollCallNote, Value: wire.Marshal(nil, a)})
	}
}

// tellAheadIfOwed waits until her answer is leaving, since she may cancel it until then. The caller saves the peer.
func (s *Set) tellAheadIfOwed(c *call, p *peer) {
	if !p.owesAhead || !s.outlook.linked || s.Hindrance() != endpoint.NoHindrance {
		return
	}
	if p.owesAhead = false; needsHelp(c, p) {
		a := p.answers[len(p.answers)-1]
		if !s.mayRepeat(c, a) {
			a.text, a.place = "", nil
		}
		s.tellAhead(c.caller, &aheadHelp{traceID(c.caller, c.salt), a})
	}
}

// takeAhead follows any note that does not name its call in full.
func (s *Set) takeAhead(m *rows.Message, field *label.Field, by wire.KeyID) {
	var a aheadHelp
	if m.Person() == s.Persons.Own() || wire.Unmarshal(field.Value, &a) != nil {
		return
	}
	a.by, a.text, a.place = by, shorten(a.text, MaxText), placeOf(a.place.Location())
	if now, _ := s.nowMs(); !a.timed || a.atMs > now {
		a.atMs, a.timed = now, false
	}
	for _, copied := range s.mirrors {
		if !copied.deleted && traceID(copied.caller, copied.salt) == a.trace {
			s.holdHelp(copied, m.Person(), heldHelp{m.Peer, a.answer})
		}
	}
}

// holdHelp also gives it to the seat that has the table, whose row must name it before the copy lets it go.
func (s *Set) holdHelp(m *mirror, person string, h heldHelp) {
	row := mirrorRow{sharedRow: sharedRow{Person: Person{Name: person}}}
	isListed := record.Get(s.Env.Store, mirrorRowKey(m.id, person), &row)
	isHeld := slices.ContainsFunc(row.helps.standing, func(held heldHelp) bool { return held.id == h.id })
	if isHeld || row.helps.knows(h) || (!isListed && s.mirrorListing(m).size() >= 2*MaxPeople) {
		return
	}
	said := h.describe(&call{mine: true})
	others := slices.DeleteFunc(row.helps.standing, func(held heldHelp) bool { return held.device == h.device })
	row.helps.standing = append(others[:min(len(others), mostHeld-1)], h)
	row.State, row.Answer, row.Answers = Help, &said, append(row.Answers[max(len(row.Answers)+1-mostSharedAnswers, 0):], said)
	row.Reason, m.putAway, m.lateHelp = "", false, m.lateHelp || m.closedMs != 0
	row.alarmedMs, _ = s.nowMs()
	record.Put(s.Env.Store, mirrorRowKey(m.id, person), &row)
	s.mirrorListing(m).put(row.listed())
	s.saveMirror(m)
	if s.Outbox.MayKeep(noteRoom, 1) == nil {
		s.tellSeat(m.caller, &returnedHelp{m.id, min(m.asked, 2*MaxPeople), person, h})
	}
}
