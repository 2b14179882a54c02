package people

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
)

// Mail that was checked before a device was found goes to it only on the owners' word that none of her devices has taken that. Her newer mail waits
// a few seconds for this word. After that the old mail is put off, and follows the new with a mark.

// oldMail is what this run has asked on behalf of one device.
type oldMail struct {
	untaken map[uint64]bool // the latest word, by position
	asking  bool
	askedAt time.Duration
}

// mayBeUntaken reports whether a device would get a message if none of her others had.
func (s *Set) mayBeUntaken(p *person, name string, pos uint64) bool {
	row, ok := s.Outbox.Copyable(pos)
	return ok && !s.isOwedAnyway(p, name, pos, &row) && row.Person() == p.address && !s.Outbox.HasReached(pos, &row) && !s.Outbox.HasCopy(pos, &row, name)
}

// hasWordOn reports whether the owners have spoken of the first of some positions. If not, it has them asked, and the errand goes on once they have.
func (s *Set) hasWordOn(p *person, name string, positions []uint64) bool {
	if s.oldMail[name] == nil {
		s.oldMail[name] = new(oldMail)
	}
	old := s.oldMail[name]
	_, heard := old.untaken[positions[0]]
	if heard || old.asking {
		return heard
	}
	old.asking, old.askedAt = true, s.env.Now()
	leads := slices.DeleteFunc(slices.Clone(positions), func(pos uint64) bool { return !s.mayBeUntaken(p, name, pos) })
	s.Outbox.AskWhichUntaken(leads, func(untaken map[uint64]bool) {
		old.untaken, old.asking = untaken, false
		s.enqueue(p.address)
	})
	return false
}

func (s *Set) awaitsWord(name string) bool {
	return s.env.Now()-s.oldMail[name].askedAt < s.patience()
}

// owesOldMail may be called on nil.
func (p *person) owesOldMail() bool {
	return p != nil && slices.ContainsFunc(p.slots[:], func(at slot) bool { return at.stage == open && at.putOff != 0 })
}

// sendPutOff goes as far as the owners' word does, and reports whether the disk had room.
func (s *Set) sendPutOff(p *person) (hadRoom bool) {
	before := *p
	hadRoom = true
	for _, name := range p.names(p.open()) {
		if p.slotOf(name).putOff != 0 {
			hadRoom = s.stepPutOff(p, name) && hadRoom
		}
	}
	if *p != before && (hadRoom || s.hasRoom()) {
		s.save(p)
	}
	return hadRoom
}

func (s *Set) stepPutOff(p *person, name string) (hadRoom bool) {
	at := p.slotOf(name)
	positions := s.sentSince(p, at.putOff-1)
	for i, pos := range positions {
		if at.putOff = pos; pos > at.cursor || !s.mayBeUntaken(p, name, pos) {
			continue
		}
		if !s.hasWordOn(p, name, positions[i:]) {
			return true
		}
		// A call for help would take the place of her later one. A new seat is told how her call stands anyway.
		row, _ := s.Outbox.Copyable(pos)
		if s.oldMail[name].untaken[pos] && !row.Fields.Has(label.Duty) && !s.addCopy(p, name, pos, &row, true) {
			return false
		}
	}
	if len(positions) == rowsAStep && at.putOff < at.cursor {
		at.putOff++
		s.env.Host.After(0, func() { s.enqueue(p.address) })
		return true
	}
	at.putOff = 0
	delete(s.oldMail, name)
	return true
}
