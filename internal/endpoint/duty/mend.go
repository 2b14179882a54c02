package duty

import "slices"

// WentBack follows the loss of a later store, in which a call may have been closed or made anew. So a caller believes no word until a
// seat has said it again, and only keeps a call that it can repeat. A seat's calls are put right by their callers: see Restate.
func (s *Set) WentBack() {
	if s.IsSeat() {
		return
	}
	for _, c := range s.all() {
		switch {
		case c.device != s.self() || c.at == 0:
			s.erase(c)
		case !s.isOpen(c): // her next call must still say that this one is over
			s.save(&call{device: c.device, at: c.at, addedMs: c.addedMs})
		default:
			c.words, c.repeatedMs = nil, 0
			s.save(c)
			s.tendWithin(0)
		}
	}
}

// Restate says again what a device should know. It has lost mail, or has just been sent older mail that it had missed.
func (s *Set) Restate(name string) {
	of, isSeat := s.cards.AddressOf(name), s.cards.IsSeat(name)
	if len(s.calls) == 0 || name == s.self() {
		return
	}
	for _, c := range s.all() {
		if (isSeat && slices.Contains(c.addresses(), of)) || of == c.from {
			s.restateTo(c, name)
		}
		if c.device == s.self() && of == s.persons.Own() && c.press != (id{}) && !s.isOpen(c) {
			s.tellEnd(c.version, name)
		}
	}
}

func (s *Set) restateTo(c *call, name string) {
	s.tell(c, name)
	s.repeatTo(c, name)
	if s.isOpen(c) && s.cards.IsSeat(name) {
		s.handOver(c, name)
	} else if name == c.device {
		s.handBack(c)
	}
}
