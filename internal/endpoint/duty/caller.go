package duty

import (
	"fmt"
	"slices"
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

// Her device says an open call again, in case a seat has lost it.
const repeatUntaken, repeatTaken = 5 * time.Minute, time.Hour

// Call calls for help. While a call is open and recent, a text or a place adds to it. Any other rings everywhere again.
// It is stored even under an expired roster, or with no duty address, and leaves when it can. ErrNoDuty says that none is in sight.
func (s *Set) Call(text string, place *label.Location) (report.HelpCall, error) {
	if s.IsSeat() {
		return report.HelpCall{}, errSeatCalls
	}
	c, given := s.callOf(s.self()), s.Addresses()
	text, place = fitted(text, place)
	copies := 1
	for _, of := range given {
		copies += s.copiesFor(of)
	}
	if err := s.outbox.MayKeep(len(opening)+len(text), copies); err != nil {
		return report.HelpCall{}, err
	}
	var next version
	s.env.Host.Random(next.last[:])
	isOpen := s.isOpen(c)
	if isOpen && (text != "" || place != nil) && s.since(c.calledMs) < addsFor {
		next.press = c.press
	} else {
		next.press, c.overdue, c.repeatedMs = next.last, isOpen, s.nowMs()
		if isOpen {
			s.setAside(c)
		}
	}
	if c.advance(next, !isOpen, s.nowMs()); !isOpen {
		c.over = c.at
	}
	c.at = max(c.at.next(), moment(s.relaysMs()))
	c.from, c.key, c.sent, c.calledMs, c.addedMs, c.spokeMs = s.persons.Own(), s.env.Identity.KeyID(), nil, s.nowMs(), s.nowMs(), 0
	if agreed, isTimed := s.env.Keeper.Agreed(); isTimed {
		c.spokeMs = agreed.UnixMilli()
	}
	said := saidAt(c.at, text, placeField(place))
	if c.merge(said, mostOwnParts); c.prior.version != (version{}) {
		c.prior.recent.merge(said, mostOwnParts)
	}
	if len(c.desks) == 0 {
		c.desks = given
	}
	// Her touch shows that she trusts the addresses which she has now. Those that lack her earlier words are left owing, and so get them all.
	lacking := slices.Concat(c.include(given), c.withheld, c.owed)
	c.withheld, c.owed = without(c.withheld, given...), nil
	for _, of := range c.addresses() {
		if slices.Contains(lacking, of) || !s.write(c, of, text, place) {
			c.owed = append(c.owed, of)
		}
	}
	s.sendOwed(c)
	s.save(c)
	s.checkedAt = 0
	s.tendWithin(0)
	if s.hindrance(c) == report.HelpNoDuty {
		return s.describe(c), errNoDutyYet
	}
	return s.describe(c), nil
}

// fitted makes anything fit in a call, since nothing may hold one back. A place that is not on the globe goes as words.
func fitted(text string, place *label.Location) (string, *label.Location) {
	const end = "…"
	if text = strings.TrimSpace(strings.ToValidUTF8(text, "\uFFFD")); place != nil && place.Check() != nil {
		text, place = strings.TrimSpace(fmt.Sprintf("%v,%v\n%s", place.Latitude, place.Longitude, text)), nil
	}
	if len(text) > MaxText {
		text = strings.ToValidUTF8(text[:MaxText-len(end)], "") + end
	}
	return text, place
}

// Ended follows a sent message that is delivered or cancelled.
func (s *Set) Ended(m *rows.Message) {
	c := s.calls[s.self()]
	if c == nil || c.delivered || m.Cancelled || m.Superseded || m.Lost || m.IsOwnCopy() || !s.cards.IsSeat(m.Peer) {
		return
	}
	if n, found := noteOf(m.Fields); found && !n.isWord && !n.isDetour && n.version == c.version {
		c.delivered = !n.withheld
		c.includePrior()
		s.save(c)
		s.env.Host.After(0, func() { s.repeatTo(c, s.persons.Siblings()...) }) // the outbox has yet to finish with the message
	}
}

// MailMoved follows any change to what waits in the outbox.
func (s *Set) MailMoved() {
	if c := s.calls[s.self()]; c != nil && !c.delivered {
		s.announce()
	}
}

// progress calls a version saved once the relays have it for every dispatcher, since her phone may not outlive that word.
func (s *Set) progress(c *call) report.HelpState {
	state := report.HelpNotSent
	for _, pos := range c.sent {
		switch sent, found := s.outbox.Find(pos); {
		case !found || sent.NoDevice || s.areUnstaffed([]string{sent.To}):
		case sent.State != report.Saved && sent.State != report.Delivered:
			return report.HelpNotSent
		case len(s.cards.Seats(sent.To)) > 0:
			state = report.HelpSaved
		}
	}
	return state
}

// repeat says an open call again, in case a seat has lost it.
func (s *Set) repeat(c *call) {
	w := s.standing(c)
	if since := s.since(c.repeatedMs); since < repeatUntaken || (w != nil && c.delivered && since < repeatTaken) {
		return
	}
	// A close may be waiting for a device that has just started, and seats that have forgotten the call would ring for it anew.
	if s.outbox.MayKeep(len(c.text), 1) != nil || c.repeatedMs != 0 && s.env.Now()-s.startedAt < leastGrace {
		return
	}
	s.repeatTo(c, s.seats(c.addresses())...)
	for _, desk := range c.addresses() {
		s.persons.Watch(desk, repeatUntaken, w == nil)
	}
	c.repeatedMs = s.nowMs()
	s.save(c)
}

// repeatTo passes over a device for which the same is still waiting.
func (s *Set) repeatTo(c *call, names ...string) {
	if c.device != s.self() || !s.isOpen(c) || len(c.desks) == 0 {
		return
	}
	for _, name := range names {
		of := s.cards.AddressOf(name)
		n, place := s.noteFor(c, of), c.place
		if n.withheld {
			place = nil
		}
		isSame := func(f label.Fields) bool {
			held, found := noteOf(f)
			return found && !held.isDetour && held.version == c.version && held.withheld == n.withheld && slices.Equal(held.others, n.others) &&
				held.over == n.over && (held.text == n.text || !f.Automatic() && len(c.earlier) == 0) && (held.delivered == n.delivered || of != c.from)
		}
		if !s.outbox.Holds(name, isSame) && s.outbox.MayKeep(len(c.text), 1) == nil {
			s.cards.ShowAgain(name)
			s.outbox.SendNotice(name, append(label.Fields{n.field()}, place...)...)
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

// Own returns this device's latest call, open or closed. It is zero if there is none.
func (s *Set) Own() report.HelpCall {
	if c := s.callOf(s.self()); c.press != (id{}) {
		return s.describe(c)
	}
	return report.HelpCall{}
}

// EndWithoutDesk ends this device's call if it has never had a duty address, or a listed enroller has since taken them away,
// so that nobody may ever close it.
func (s *Set) EndWithoutDesk() {
	if c := s.callOf(s.self()); s.isOpen(c) && len(s.Addresses()) == 0 {
		s.eraseNotices(c)
		s.tellEnd(c.version, s.persons.Siblings()...)
		s.erase(c)
	}
}

// IsHers reports whether her calls go to an address, or her open call does.
func (s *Set) IsHers(of string) bool {
	if slices.Contains(s.Addresses(), of) {
		return true
	}
	open, isCalling := s.Calling()
	return isCalling && slices.Contains(open.To, of)
}

// Restates reports whether this device would say again what a message of its own says.
func (s *Set) Restates(fields label.Fields) bool {
	n, found := noteOf(fields)
	if found && n.isWord {
		return s.calls[n.caller] != nil
	}
	return found && s.isOpen(s.callOf(s.self()))
}
