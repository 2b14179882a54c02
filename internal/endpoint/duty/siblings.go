package duty

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Her other devices give no "safe" while they have an open call, so they must learn of its end. The seat that has closed it may
// never have heard of them, and release 4.0.0 keeps a call for later but drops the words on it. So the device that has called
// tells them too, and they ask it.

func (s *Set) tellEnd(v version, siblings ...string) {
	s.sendOnce(&note{isWord: true, version: v, caller: s.self(), closed: true}, siblings)
}

// followEnd tells them that this device's call is over, or is open again.
func (s *Set) followEnd(c *call) {
	if c.device != s.self() || c.press == (id{}) || c.ended != s.isOpen(c) {
		return
	}
	if c.ended = !c.ended; c.ended {
		s.tellEnd(c.version, s.persons.Siblings()...)
	} else {
		s.repeatTo(c, s.persons.Siblings()...)
	}
	s.save(c)
}

// askForEnd asks once an hour whether another device's call is over.
func (s *Set) askForEnd(c *call) {
	if s.IsSeat() || c.device == s.self() || !s.isOpen(c) || s.since(c.repeatedMs) < time.Hour || s.cards.View(c.device).Excludes(c.key) {
		return
	}
	isOld := s.env.Keeper.Told().Sub(time.UnixMilli(c.spokeMs)) > suspectFor
	s.sendOnce(&note{isWord: true, version: c.version, caller: c.device, overdue: isOld}, []string{c.device})
	c.repeatedMs = s.nowMs()
	s.save(c)
}

// takeFromSibling takes an end, or a question. A device keeps its closed call for over a day, so a younger one that it lacks
// was lost in a restore, and may well be open.
func (s *Set) takeFromSibling(from string, n *note, by wire.KeyID) {
	switch c := s.callOf(n.caller); {
	case n.closed && n.caller == from && c.version == n.version && c.key == by && s.isOpen(c):
		s.erase(c)
	case !n.closed && n.caller == s.self() && !s.isOpen(c) && (c.has(n.last) || n.overdue):
		s.tellEnd(n.version, from)
	}
}
