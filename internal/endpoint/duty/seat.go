package duty

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	// secondRings is how long the first duty address has to take a call.
	secondRings = 3 * time.Minute
	// leastGrace lets the word on a call catch up with it, at a second address that has just connected.
	leastGrace = 5 * time.Second
	// suspectFor is how far back a revocation undoes a seat's work.
	suspectFor = 24 * time.Hour
)

// takeCall is for a seat, or for another of the caller's devices.
func (s *Set) takeCall(m *rows.Message, n *note, by wire.KeyID) {
	c, now := s.callOf(m.Peer), s.nowMs()
	// A repeat says which version stands at her device, and a word on any other would never reach her. That may be one that came
	// before: she may have been restored, or a new seat may have been sent older ones since.
	isRepeat := m.Fields.Automatic()
	standsAgain := n.last != c.last && !m.Late && (isRepeat || (s.isOpen(c) && n.calledMs > c.calledMs))
	keepsText := isRepeat && s.isOpen(c) && n.calledMs < c.calledMs // a restored device has forgotten what she said last
	if c.has(n.last) && !standsAgain {                              // she has not heard that it is closed, and some seat may not have either
		if n.last == c.last && isRepeat {
			if !keepsText {
				c.text, c.place = n.text, placeField(m.Fields.Location())
			}
			if n.overdue {
				c.ringMs = min(c.ringMs, now)
			}
			s.save(c)
		}
		s.tell(c, s.audience(c)...)
		return
	}
	text := n.text
	if text == "" {
		text = strings.TrimPrefix(strings.TrimPrefix(string(m.Body), opening), ": ")
		text = strings.ToValidUTF8(text[:min(len(text), MaxText)], "")
	}
	ringMs := now
	if slices.Index(n.desks, s.persons.Own()) > 0 && !n.overdue {
		age := s.env.Keeper.Now().Sub(m.WrittenAt.Time())
		ringMs += min(max(secondRings-age, leastGrace), secondRings).Milliseconds()
	}
	if s.isOpen(c) && s.standing(c) == nil {
		ringMs = min(ringMs, c.ringMs)
	}
	if keepsText {
		s.advance(c, n, nil)
		c.text = cmp.Or(c.text, text)
	} else {
		s.advance(c, n, m.Fields.Location())
		c.text, c.calledMs = text, n.calledMs
	}
	cameAt, isTimed := s.env.Keeper.Agreed()
	if !isTimed {
		cameAt = s.env.Keeper.Latest()
	}
	c.key, c.ringMs, c.spokeMs = by, ringMs, max(c.spokeMs, min(cmp.Or(n.spokeMs, cameAt.UnixMilli()), cameAt.UnixMilli()))
	s.save(c)
	for _, desk := range n.desks {
		if s.IsSeat() {
			s.persons.Watch(desk, time.Minute, true)
		}
	}
}

// takeWord may come ahead of the call.
func (s *Set) takeWord(m *rows.Message, n *note, by wire.KeyID) {
	isConcerned := s.IsSeat() || n.caller == s.self() || slices.Contains(s.persons.Siblings(), n.caller)
	if !isConcerned || !s.cards.IsSeat(m.Peer) || !s.cards.View(m.Peer).Holds(by) {
		return
	}
	c, w := s.callOf(n.caller), word{seat: m.Peer, key: by, version: n.version, closed: n.closed, text: n.text, atMs: s.nowMs()}
	isKnown := func(held word) bool {
		return held.seat == w.seat && held.key == by && held.version == w.version && held.closed == w.closed && held.text == w.text
	}
	if !slices.ContainsFunc(c.words, isKnown) {
		wasOpen := s.isOpen(c)
		c.putWord(w)
		if s.save(c); c.device == s.self() && wasOpen && !s.isOpen(c) {
			s.tellEnd(c.version, s.persons.Siblings()...)
		}
	}
}

// Answer takes a call, or closes it. Only a person's touch may lead here. The id may be cut short.
func (s *Set) Answer(typed string, closes bool, text string) (report.HelpCall, error) {
	if !s.IsSeat() {
		return report.HelpCall{}, ErrNotSeat
	}
	c, err := s.find(typed, closes)
	if text = strings.TrimSpace(text); err == nil {
		err = checkText(text, nil)
	}
	if err == nil {
		err = s.outbox.MayKeep(len(text), len(s.audience(c)))
	}
	if err != nil {
		return report.HelpCall{}, err
	}
	if s.isOpen(c) {
		c.putWord(word{seat: s.self(), key: s.env.Identity.KeyID(), version: c.version, closed: closes, text: text, atMs: s.nowMs()})
		s.save(c)
		s.tell(c, s.audience(c)...)
	}
	return s.describe(c), nil
}

func (s *Set) find(typed string, mustBeLast bool) (found *call, err error) {
	const shortest = 4
	typed = strings.ToLower(strings.TrimSpace(typed))
	matches := func(i id) bool { return len(typed) >= shortest && i != id{} && strings.HasPrefix(i.String(), typed) }
	for _, c := range s.calls {
		if !matches(c.last) && !slices.ContainsFunc(c.earlier, matches) {
			continue
		}
		if found != nil {
			return nil, ErrNotFound
		}
		found = c
	}
	switch {
	case found == nil:
		return nil, ErrNotFound
	case mustBeLast && !matches(found.last):
		return nil, ErrChanged
	}
	return found, nil
}

// audience is the devices that should hear a word on a call.
func (s *Set) audience(c *call) []string {
	others := slices.DeleteFunc(s.persons.Devices(s.cards.AddressOf(c.device)), func(name string) bool { return name == c.device })
	return slices.Concat([]string{c.device}, s.seats(c.desks), others)
}

// tell sends some devices this seat's word on a call, if it has one.
func (s *Set) tell(c *call, names ...string) {
	at := slices.IndexFunc(c.words, func(w word) bool { return w.seat == s.self() && w.press == c.press })
	if at >= 0 {
		w := c.words[at]
		s.sendOnce(&note{isWord: true, version: w.version, text: w.text, caller: c.device, closed: w.closed}, names)
	}
}

// sendOnce passes over a device for which the same note is on its way.
func (s *Set) sendOnce(n *note, names []string) {
	if len(names) == 0 || s.outbox.MayKeep(len(n.text), len(names)) != nil {
		return
	}
	field := n.field()
	isSame := func(f label.Fields) bool {
		value, _ := f.Get(label.Duty)
		return bytes.Equal(value, field.Value)
	}
	for _, name := range names {
		if !s.outbox.Holds(name, isSame) {
			s.outbox.SendNotice(name, field)
		}
	}
}

// A Trouble is what a roll call's table needs of a call that a seat has.
type Trouble struct {
	From   string
	Device string
	Since  time.Time // by this device's clock
	Spoke  time.Time // when she last added to it, by the relays' time; or when that came, if her device lacked the time
	Open   bool
	Text   string
	Place  *label.Location
}

// Troubles lists them, in no order. Only a seat has any.
func (s *Set) Troubles() (all []Trouble) {
	if !s.IsSeat() {
		return nil
	}
	for _, c := range s.calls {
		if c.sinceMs != 0 {
			all = append(all, s.trouble(c))
		}
	}
	return all
}

func (s *Set) trouble(c *call) Trouble {
	return Trouble{s.cards.AddressOf(c.device), c.device, time.UnixMilli(c.sinceMs), time.UnixMilli(cmp.Or(c.spokeMs, c.sinceMs)), s.isOpen(c), c.text, c.place.Location()}
}
