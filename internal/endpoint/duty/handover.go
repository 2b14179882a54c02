package duty

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Her phone may be dead by the time that a dispatcher's device is replaced or restored. So seats hand an open call to a new seat,
// and repeat it to each other once she has stopped doing so. They also return it to her phone, which may have been restored or
// replaced, since only that hears of her later addresses.

// A handover is a field of kind Duty in which a seat tells another of a call.
type handover struct {
	caller, from string
	key          wire.KeyID
	plate        []byte  // her nameplate, which proves itself
	written      writing // of her latest note
	call         note
}

// Code starts as a word on no version, which release 5.0.0 passes over.
func (h *handover) Code(c *wire.Coder) {
	start := note{isWord: true, caller: h.caller}
	start.Code(c)
	c.Require(start.isWord && start.version == version{})
	h.caller = start.caller
	c.Name(&h.from)
	c.Fixed(h.key[:])
	c.Bytes(&h.plate)
	h.written.Code(c)
	h.call.Code(c)
}

func handoverOf(fields label.Fields) (h *handover, found bool) {
	value, found := fields.Get(label.Duty)
	if h = new(handover); !found || wire.Unmarshal(value, h) != nil {
		return nil, false
	}
	return h, !h.call.isWord && h.call.isSound() && roster.CheckName(h.caller) == nil && roster.CheckName(h.from) == nil
}

// handOver gives her words and her place only to the addresses that she has given them to together with this one.
func (s *Set) handOver(c *call, seats ...string) {
	if !s.IsSeat() || c.press == (id{}) {
		return
	}
	isSame := func(f label.Fields) bool {
		held, found := handoverOf(f)
		return found && held.call.version == c.version && held.call.over == c.over && (held.call.text == c.text || held.call.withheld)
	}
	plate := s.cards.Nameplate(c.device)
	for _, name := range seats {
		of := s.cards.AddressOf(name)
		h, place := handover{c.device, c.from, c.key, wire.Marshal(nil, &plate), c.written, *s.noteFor(c, of)}, c.place
		if h.call.withheld = len(c.withheld) > 0; name == c.device { // a stolen enroller may have made this phone, so it is told only whether this address had her words
			h.call.story, place = story{}, nil
		} else if !slices.Contains(c.desks, of) {
			h.call.withhold()
			place = nil
		}
		if !s.outbox.Holds(name, isSame) && s.outbox.MayKeep(len(c.text), 1) == nil {
			s.outbox.SendNotice(name, append(label.Fields{{Kind: label.Duty, Value: wire.Marshal(nil, &h)}}, place...)...)
		}
	}
}

func (s *Set) handBack(c *call) {
	if s.isOpen(c) && s.cards.Usable(c.device) != nil {
		s.handOver(c, c.device)
	}
}

// takeBack makes a call that this device has lost its own again. Only a seat of some address that she has been given can do that.
func (s *Set) takeBack(m *rows.Message, n *note, beganMs int64) {
	c, given := s.callOf(s.self()), s.Addresses()
	isHers := len(given) > 0 && slices.Contains(slices.Concat(s.cards.EveryDuty()...), m.Person()) && slices.Contains(n.desks, m.Person())
	if !isHers || s.isOpen(c) || c.has(n.last) || c.calledMs > n.calledMs {
		return
	}
	c.advance(n.version, true, beganMs)
	c.followOrder(n.earlier)
	c.from, c.key, c.desks, c.others = s.persons.Own(), s.env.Identity.KeyID(), n.desks, n.others
	c.at = min(n.moment(), moment(s.relaysMs()))
	c.over = min(n.over, c.at-1)
	c.calledMs, c.spokeMs, c.addedMs, c.sent, c.overdue, c.repeatedMs = n.calledMs, n.spokeMs, 0, nil, false, 0
	if c.withheld = without(c.others, given...); n.withheld {
		c.withheld = without(c.addresses(), given...)
	}
	s.save(c)
	s.repeatTo(c, s.persons.Siblings()...)
	s.tendWithin(0)
}

// silence is how long a seat has been told nothing of an open call before it speaks for her: two of her own repeats.
func (s *Set) silence(c *call) time.Duration {
	if s.standing(c) == nil {
		return 2 * repeatUntaken
	}
	return 2 * repeatTaken
}

// speaksIn is how long it is until this seat hands a call to all the others. The seats wait for different times, so that mostly one
// speaks and the others hear it. The first time comes before the second address must ring, since her phone may have died
// with that one's copy unsent.
func (s *Set) speaksIn(c *call) time.Duration {
	const first, step = 40 * time.Second, 5 * time.Second
	countAhead := func(addresses ...string) time.Duration {
		return time.Duration(len(slices.DeleteFunc(s.seats(addresses), func(name string) bool { return name > s.self() })))
	}
	if !c.unshared {
		return s.silence(c) + countAhead(c.addresses()...)*2*tendEvery - s.since(max(c.heardMs, c.repeatedMs))
	}
	turn := 2 * countAhead(s.persons.Own())
	if c.desks[0] != s.persons.Own() {
		turn++
	}
	return first + turn*step - s.since(c.heardMs)
}

func (s *Set) repeatForHer(c *call) {
	if !s.IsSeat() || !s.isOpen(c) {
		return
	}
	if wait := s.speaksIn(c); wait > 0 {
		s.tendWithin(max(wait, 2*time.Second)) // a flood of calls shares a few passes
		return
	}
	seats := s.seats(c.addresses())
	s.tell(c, seats...)
	if s.handOver(c, seats...); !c.unshared {
		s.handBack(c)
	}
	c.repeatedMs, c.unshared = s.nowMs(), false
	s.save(c)
}

// mayBeSpokenFor reports whether a seat may overrule what her own device has said, which it may not if that was lately.
func (s *Set) mayBeSpokenFor(c *call) bool {
	return !s.isOpen(c) || s.since(c.heardMs) >= repeatUntaken
}

func (s *Set) takeHandover(m *rows.Message, h *handover, by wire.KeyID) {
	n := &h.call
	if !s.speaksAsSeat(m, by) {
		return
	}
	told := s.tellingOf(m, n, h.key)
	if h.caller == s.self() && !s.IsSeat() {
		s.takeBack(m, n, told.said.sinceMs)
	}
	if !s.IsSeat() || !slices.Contains(n.addresses(), m.Person()) || !slices.Contains(n.desks, s.persons.Own()) {
		return
	}
	s.cards.TakeNameplate(h.caller, h.plate)
	c := s.callOf(h.caller)
	told.from, told.handed, told.written = h.from, true, writing{min(h.written.ms, s.relaysMs()), h.written.isTimed}
	saidMs := max(min(c.repeatedMs, s.nowMs()), s.nowMs()-s.waited(m).Milliseconds()) // it may have waited for this name's next device
	switch {
	case n.last == c.last:
		s.takeAgain(c, told)
		s.tell(c, s.seats(c.addresses())...)
	case !s.replaces(told, c):
		isAhead := h.written.isBefore(c.written) || !c.written.isBefore(h.written) && c.at > told.moment() // never true of both seats
		if isAhead && slices.Contains(c.addresses(), m.Person()) {
			s.takeOlder(c, told)
			s.tell(c, m.Peer)
			s.handOver(c, m.Peer)
		}
		return
	case s.mayBeSpokenFor(c):
		wasBehind := s.isOpen(c)
		if s.takeVersion(c, told); wasBehind { // others may have had the older version from here
			s.handOver(c, without(s.seats(c.addresses()), m.Peer)...)
		}
	default:
		return
	}
	if c.text == told.said.text && c.placed == told.said.placed && c.over == told.over { // or else this seat has more to say in its turn
		c.repeatedMs, c.unshared = saidMs, false
		s.save(c)
	}
}
