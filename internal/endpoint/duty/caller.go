package duty

import (
	"cmp"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
)

// opening starts the text, so that any release and any script shows what it is.
const opening = "HELP"

// addsFor is how long after her last word a text is still about the same trouble. A dispatcher may have forgotten to close the call.
const addsFor = time.Hour

// Call calls for help, even under an expired roster. While a call is open and recent, a text or a place adds to it. Any other
// rings everywhere again.
func (s *Set) Call(text string, place *label.Location) (report.HelpCall, error) {
	desks, text := s.Addresses(), strings.TrimSpace(text)
	if len(desks) == 0 {
		return report.HelpCall{}, ErrNoDuty
	}
	if err := checkText(text, place); err != nil {
		return report.HelpCall{}, err
	}
	body, copies := []byte(opening), 0
	if text != "" {
		body = []byte(opening + ": " + text)
	}
	for _, desk := range desks {
		copies += len(s.persons.Devices(desk)) + len(s.persons.Siblings())
	}
	if err := s.outbox.MayKeep(len(body), copies); err != nil {
		return report.HelpCall{}, err
	}
	c, n := s.callOf(s.self()), &note{desks: desks}
	s.env.Host.Random(n.last[:])
	if isOpen := s.isOpen(c); isOpen && (text != "" || place != nil) && s.since(c.calledMs) < addsFor {
		n.press = c.press
	} else {
		n.press, n.overdue, c.repeatedMs = n.last, isOpen, s.nowMs()
	}
	c.sent, c.delivered, c.calledMs, n.calledMs = nil, false, s.nowMs(), s.nowMs()
	if agreed, isTimed := s.env.Keeper.Agreed(); isTimed {
		n.spokeMs = agreed.UnixMilli()
	}
	c.spokeMs = n.spokeMs
	if s.advance(c, n, place); text == "" {
		n.text = c.text // a seat may have missed it
	}
	c.text = cmp.Or(text, c.text)
	c.key = s.env.Identity.KeyID()
	for _, desk := range desks {
		s.persons.Watch(desk, time.Minute, true)
		c.sent = append(c.sent, s.outbox.SendAtAnyTime(desk, body, place, n.field()))
	}
	s.save(c)
	return s.describe(c), nil
}

// Ended follows a sent message that is delivered or cancelled.
func (s *Set) Ended(m *rows.Message) {
	c := s.calls[s.self()]
	if c == nil || c.delivered || m.Cancelled || m.Superseded || m.Lost || m.IsOwnCopy() || !s.cards.IsSeat(m.Peer) {
		return
	}
	if n, found := noteOf(m.Fields); found && !n.isWord && n.version == c.version {
		c.delivered = true
		s.save(c)
	}
}

// MailMoved follows any change to what waits in the outbox.
func (s *Set) MailMoved() {
	if c := s.calls[s.self()]; c != nil && !c.delivered {
		s.announce()
	}
}

func (s *Set) progress(c *call) report.HelpState {
	if c.delivered {
		return report.HelpDelivered
	}
	for _, pos := range c.sent {
		sent, _ := s.outbox.Find(pos)
		isSaved := sent.State == report.Saved && s.cards.IsSeat(sent.To)
		for _, one := range sent.Copies {
			isSaved = isSaved || (one.State == report.Saved && s.cards.IsSeat(one.Device))
		}
		if isSaved {
			return report.HelpSaved
		}
	}
	return report.HelpNotSent
}

// repeat says an open call again, in case a seat has lost it.
func (s *Set) repeat(c *call) {
	const untaken, taken = 5 * time.Minute, time.Hour
	w := s.standing(c)
	if since := s.since(c.repeatedMs); !s.isOpen(c) || since < untaken || (w != nil && c.delivered && since < taken) {
		return
	}
	if s.outbox.MayKeep(len(c.text), 1) != nil {
		return
	}
	s.repeatTo(c, s.seats(c.desks)...)
	for _, desk := range c.desks {
		s.persons.Watch(desk, untaken, w == nil)
	}
	c.repeatedMs = s.nowMs()
	s.save(c)
}

// repeatTo passes over a device for which this version is still waiting.
func (s *Set) repeatTo(c *call, names ...string) {
	if c.device != s.self() || !s.isOpen(c) {
		return
	}
	n := note{version: c.version, text: c.text, desks: c.desks, calledMs: c.calledMs, spokeMs: c.spokeMs, overdue: s.standing(c) == nil && s.since(c.sinceMs) >= secondRings}
	isSame := func(f label.Fields) bool {
		held, found := noteOf(f)
		return found && held.version == c.version
	}
	for _, name := range names {
		if !s.outbox.Holds(name, isSame) && s.outbox.MayKeep(len(c.text), 1) == nil {
			s.outbox.SendNotice(name, append(label.Fields{n.field()}, c.place...)...)
		}
	}
}

// Calling returns the user's open call, from this device or else from another. One whose device has been revoked counts for a day,
// since that device can no longer say that it is over.
func (s *Set) Calling() (open report.HelpCall, isCalling bool) {
	if len(s.calls) == 0 || s.IsSeat() {
		return open, false
	}
	for _, c := range append([]*call{s.callOf(s.self())}, s.all()...) {
		if s.isOpen(c) && (c.device == s.self() || !s.cards.View(c.device).Excludes(c.key) || s.since(c.sinceMs) < suspectFor) {
			return s.describe(c), true
		}
	}
	return open, false
}

// EndWithoutDesk ends this device's call if the operator has since left it with no duty address, so that nobody may ever close it.
func (s *Set) EndWithoutDesk() {
	if c := s.callOf(s.self()); s.isOpen(c) && len(s.Addresses()) == 0 {
		s.tellEnd(c.version, s.persons.Siblings()...)
		s.erase(c)
	}
}
