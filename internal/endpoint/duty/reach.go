package duty

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
)

// An open call stays at its first addresses, and also rings at any that she is given later. A stolen enroller could name those,
// so they get her words and her place only by her touch, or once no first address has a dispatcher left.

// mostAddresses bounds the later ones.
const mostAddresses = 8

func (v *call) addresses() []string { return slices.Concat(v.desks, v.others) }

// informed lists the addresses that may have her words and her place.
func (v *call) informed() []string { return without(v.addresses(), v.withheld...) }

// MayHaveWords reports whether an address is known to be one that may have the words and the place of some device's call.
// Only the device that has called knows that of the later addresses.
func (s *Set) MayHaveWords(device, of string) bool {
	c := s.callOf(device)
	return slices.Contains(c.informed(), of) && (device == s.self() || slices.Contains(c.desks, of))
}

func without(names []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(unwanted, name) })
}

// include adds the addresses that a call lacks, and returns them. It makes room by the oldest of the later ones.
func (v *call) include(addresses []string) (added []string) {
	added = without(addresses, v.addresses()...)
	v.others = append(v.others, added...)
	dropped := v.others[:max(len(v.others)-mostAddresses, 0)]
	v.others, v.withheld, v.owed = v.others[len(dropped):], without(v.withheld, dropped...), without(v.owed, dropped...)
	return added
}

// followAddresses brings this device's open call to each address that should have it.
func (s *Set) followAddresses(c *call) {
	given, owed := s.Addresses(), len(c.owed)
	var added, trusted []string
	if len(c.desks) == 0 {
		c.desks, c.owed = given, given
	} else if s.awaitsMail(without(given, c.addresses()...)) {
		s.tendWithin(time.Second)
	} else if added = c.include(given); added != nil {
		c.withheld, c.owed = append(c.withheld, added...), append(c.owed, added...)
		s.checkedAt = 0
	}
	if s.areUnstaffed(c.informed()) {
		trusted = slices.DeleteFunc(slices.Clone(c.withheld), func(of string) bool { return !slices.Contains(given, of) })
		c.withheld, c.owed = without(c.withheld, trusted...), append(without(c.owed, trusted...), trusted...)
	}
	isLost := c.delivered && len(s.seats(c.informed())) == 0
	c.delivered = c.delivered && !isLost
	if hasSent := s.sendOwed(c); hasSent || isLost || len(c.owed) != owed || len(added)+len(trusted) > 0 {
		s.save(c)
	}
	if len(added) > 0 { // the first seats must know whose words count
		s.repeatTo(c, append(s.seats(without(c.addresses(), added...)), s.persons.Siblings()...)...)
	}
}

// awaitsMail keeps her call from some new addresses, for a minute at most, while its close may lie in the mailbox. Its closer does
// not know of them, so nobody would stop the ringing there.
func (s *Set) awaitsMail(newcomers []string) bool {
	now := s.env.Now()
	if s.mailAwaitedTo == 0 {
		s.mailAwaitedTo = now + time.Minute
	}
	if len(newcomers) > 0 && now < s.mailAwaitedTo && (now-s.startedAt < leastGrace || s.CatchingUp()) {
		return true
	}
	s.mailAwaitedTo = 0
	return false
}

// sendOwed writes all that she has said to each address that has yet to be sent this version, if it may.
func (s *Set) sendOwed(c *call) (hasSent bool) {
	owed := len(c.owed)
	c.owed = slices.DeleteFunc(slices.Clone(c.owed), func(of string) bool { return s.write(c, of, c.shown(), c.place.Location()) })
	return len(c.owed) < owed
}

// write puts the call's latest version in her conversation with an address, and reports whether it could.
func (s *Set) write(c *call, of, text string, place *label.Location) bool {
	n, body := s.noteFor(c, of), opening
	if n.withheld {
		text, place = "", nil
	}
	if text != "" {
		body += ": " + text
	}
	if text != "" && !slices.Contains(c.owed, of) {
		n.text, n.spans = "", nil // a message that she deletes must not live on in the next
	}
	if !s.mayWriteTo(of) || s.outbox.MayKeep(len(body), s.copiesFor(of)) != nil {
		return false
	}
	for _, name := range s.persons.Devices(of) {
		s.cards.ShowAgain(name)
	}
	s.persons.Watch(of, time.Minute, true)
	if pos := s.outbox.SendAtAnyTime(of, []byte(body), place, n.field()); !n.withheld {
		c.sent = append(c.sent, pos)
	}
	return true
}

func (s *Set) copiesFor(of string) int { return len(s.persons.Devices(of)) + len(s.persons.Siblings()) }

// mayWriteTo needs the word of a listed enroller: on a dispatcher's card, or in her profile if the name is not known to be a person's.
func (s *Set) mayWriteTo(of string) bool {
	given, isVouched := s.cards.Duty()
	return len(s.cards.Seats(of)) > 0 || isVouched && slices.Contains(given, of) && s.cards.Usable(of) == nil
}

// noteFor says all of a call that an address may know.
func (s *Set) noteFor(c *call, of string) *note {
	n := &note{
		version: c.version, story: c.story, at: c.at, over: c.over, desks: c.desks, earlier: c.earlier[max(len(c.earlier)-mostEarlier, 0):], delivered: c.delivered,
		overdue:  c.overdue || s.standing(c) == nil && s.since(c.sinceMs) >= secondRings || s.areUnstaffed(c.desks[:1]),
		calledMs: c.calledMs, spokeMs: c.spokeMs, ageMs: min(max(s.nowMs()-c.sinceMs, 0), oldestMs),
	}
	if slices.Contains(c.others, of) {
		n.desks = []string{of}
	}
	if w := s.standing(c); w != nil && !w.closed {
		n.taker = w.seat
	}
	if len(n.desks) == 1 {
		n.beside = s.besideFor(c, of)
	}
	if n.others = without(c.addresses(), n.desks...); len(n.others) > mostAddresses {
		n.others = n.others[:mostAddresses]
	}
	if slices.Contains(c.withheld, of) && c.device == s.self() {
		n.withhold()
	}
	return n
}

// areUnstaffed reports whether the relays have shown that none of some addresses has a working dispatcher's device.
func (s *Set) areUnstaffed(addresses []string) bool {
	return !slices.ContainsFunc(addresses, func(of string) bool { return !s.unstaffed[of] || len(s.cards.Seats(of)) > 0 })
}

// survey asks the relays whether an address that has no known dispatcher has any, and then has the calls tended.
func (s *Set) survey(of string) {
	if s.seeking[of] || len(s.cards.Seats(of)) > 0 {
		return
	}
	s.seeking[of] = true
	var ask func(names []string)
	ask = func(names []string) {
		if hasSeat := len(s.cards.Seats(of)) > 0; hasSeat || len(names) == 0 {
			delete(s.seeking, of)
			if s.unstaffed[of] != !hasSeat {
				s.unstaffed[of] = !hasSeat
				s.announce()
				s.tendWithin(0)
			}
			return
		}
		if s.cards.Usable(names[0]) != nil { // it is a person's
			ask(nil)
			return
		}
		s.cards.Seek(names[0], func(err error) {
			rest := names[1:]
			if err != nil && !slices.ContainsFunc(rest, s.cards.Exists) { // the desk fills no slot after one that was never used
				rest = nil
			}
			s.env.Host.After(0, func() { ask(rest) })
		})
	}
	ask(directory.SlotNames(of))
}

// hindrance says what is known to keep this device's open call from every dispatcher.
func (s *Set) hindrance(c *call) report.HelpHindrance {
	switch {
	case s.cards.Revoked():
		return report.HelpRevoked
	case len(c.desks) == 0 && s.cards.KnowsItsDuty():
		return report.HelpNoDuty
	case len(c.desks) > 0 && s.areUnstaffed(c.addresses()):
		return report.HelpNoDispatcher
	case !c.delivered && !s.env.Keeper.Gate().Accept:
		return report.HelpExpired
	}
	return ""
}
