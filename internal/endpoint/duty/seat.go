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
	// suspectFor is how far back a revocation undoes a seat's closes.
	suspectFor = 24 * time.Hour
)

func (s *Set) speaksAsSeat(m *rows.Message, by wire.KeyID) bool {
	return s.cards.IsSeat(m.Peer) && s.cards.View(m.Peer).Holds(by)
}

// takeWord may come ahead of the call, or behind a later word of the same seat.
func (s *Set) takeWord(m *rows.Message, n *note, by wire.KeyID) {
	isConcerned := s.IsSeat() || n.caller == s.self() || slices.Contains(s.persons.Siblings(), n.caller)
	if !isConcerned || !s.speaksAsSeat(m, by) {
		return
	}
	c := s.callOf(n.caller)
	w := word{seat: m.Peer, of: m.Person(), key: by, version: n.version, closed: n.closed, text: n.text, rank: n.rank, atMs: s.nowMs(), sentMs: m.SentMs}
	if held := c.wordOf(w.seat); held != nil && held.key == by {
		isSame := held.version == w.version && held.closed == w.closed && held.text == w.text && (held.rank == w.rank || w.rank == 0)
		if isSame || w.sentMs <= held.sentMs && w.rank < held.rank || w.sentMs < held.sentMs && w.press != c.press {
			return
		}
	}
	c.putWord(w)
	c.dropTakesBefore(w)
	c.dropClosedPrior()
	s.save(c)
	s.followEnd(c)
	switch standing := s.standing(c); {
	case standing == nil || w.press != c.press:
	case standing.seat == s.self():
		s.tell(c, w.seat) // that seat may have been restored, and so never hear that its word does not stand
	case standing.seat == w.seat:
		s.spreadWord(c, standing)
	}
}

// Answer takes a call, or closes it. Only a person's touch may lead here. The id may be cut short.
// Its caller can close only a call that has had no address to go to.
func (s *Set) Answer(typed string, closes bool, text string) (report.HelpCall, error) {
	c, err := s.find(typed, closes)
	if !s.IsSeat() {
		if err != nil || !closes || c.device != s.self() || len(c.desks) > 0 {
			return report.HelpCall{}, ErrNotSeat
		}
		shown := s.describe(c)
		shown.State, shown.Hindrance = report.HelpClosed, ""
		s.erase(c)
		return shown, nil
	}
	if text = strings.TrimSpace(text); err == nil {
		err = checkText(text)
	}
	if err == nil {
		err = s.outbox.MayKeep(len(text), len(s.audience(c))+s.copiesFor(c.from))
	}
	if err != nil {
		return report.HelpCall{}, err
	}
	if s.isOpen(c) {
		w := word{seat: s.self(), of: s.persons.Own(), key: s.env.Identity.KeyID(), version: c.version, closed: closes, text: text, atMs: s.nowMs()}
		for _, heard := range c.words {
			w.rank = max(w.rank, heard.rank)
		}
		w.rank = min(w.rank+1, highestRank)
		c.putWord(w)
		c.dropTakesBefore(w)
		c.putAway = closes
		s.save(c)
		s.tell(c, s.audience(c)...)
	}
	// The call's row goes after a day, and another dispatcher may have closed it first. So what she should know is also written to her.
	if text != "" {
		s.outbox.SendAtAnyTime(c.from, []byte(text), nil, wordNote(c, s.self()).field())
	}
	return s.describe(c), nil
}

// wordNote is on no version if a seat has had no word on the call as it stands.
func wordNote(c *call, seat string) *note {
	n := &note{isWord: true, caller: c.device}
	if w := c.wordOf(seat); w != nil && (w.press == c.press || w.version == nobodys) {
		n.version, n.text, n.closed, n.rank = w.version, w.text, w.closed, w.rank
	}
	return n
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
			return nil, errAmbiguous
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
	return slices.Concat([]string{c.device}, s.seats(c.addresses()), without(s.persons.Devices(c.from), c.device))
}

// tell sends some devices this seat's word on a call, if it has one.
func (s *Set) tell(c *call, names ...string) {
	if n := wordNote(c, s.self()); n.press != (id{}) {
		s.sendOnce(n, names)
	}
}

// nobodys is a version that no call has. A word on it takes the place of its seat's last.
var nobodys = version{id{0xff}, id{0xff}}

// disclaim says that this seat has no word on an open call. Others may hold a take that it has lost, or that a thief's close has ended here.
func (s *Set) disclaim(c *call) {
	if w := c.wordOf(s.self()); !s.IsSeat() || !s.isOpen(c) || w != nil && w.press == c.press {
		return
	}
	c.putWord(word{seat: s.self(), of: s.persons.Own(), key: s.env.Identity.KeyID(), version: nobodys, atMs: s.nowMs()})
	s.save(c)
	s.tell(c, s.audience(c)...)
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
			s.cards.ShowAgain(name)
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
	return Trouble{c.from, c.device, time.UnixMilli(c.sinceMs), time.UnixMilli(cmp.Or(c.spokeMs, c.sinceMs)), s.isOpen(c), c.shown(), c.place.Location()}
}
