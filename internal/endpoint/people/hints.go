package people

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A device with siblings says which in all that its user sends. It also tells anyone whose mail does not show that she knows.
// A sender of release 4.0.0 never will, so the same is not said again for this long.
const tellAgain = 7 * 24 * time.Hour

// A correspondent is the row of a device that has written to this one.
type correspondent struct {
	key       wire.KeyID
	told      address.Set
	toldMs    int64
	protected bool // so was each copy of its last message, by its word

	shown shownTexts
}

func (v *correspondent) Code(c *wire.Coder) {
	c.Fixed(v.key[:])
	wire.Int(c, &v.told, 0xff)
	c.Count(&v.toldMs)
	c.Flags(&v.protected)
	if c.More() {
		v.shown.written.Code(c)
		v.shown.atMost.Code(c)
	}
}

func (s *Set) correspondent(name string) (v correspondent) {
	record.Get(s.env.Store, record.Key(rows.ToldTable, name), &v)
	return v
}

// Take follows a new message, from a device with some key. One that is only for this device has left out none of its siblings.
func (s *Set) Take(m *rows.Message, by wire.KeyID, onlyForThis bool) {
	hint, hinted := m.Fields.Hint()
	if (!hinted && !s.anyRow && m.Address == "") || m.Peer == s.self() {
		return
	}
	from := m.Person()
	if m.Address != "" && s.find(from) == nil {
		s.review(from) // an earlier release may have learnt its card
	}
	if m.Address != "" || hint.Own != 0 || s.find(from) != nil {
		s.markOrder(m)
	}
	if s.Cards.View(m.Peer).Excludes(by) {
		return
	}
	if hinted {
		s.heed(from, hint.Own)
	}
	if hinted && !m.IsOwnCopy() { // that one speaks of its recipient's slots
		s.heed(s.Own(), hint.Yours)
	}
	if hint.Yours != 0 && m.Fields.Has(label.Unread) && from != s.Own() { // it has found a new key, maybe in a slot that seems unchanged here
		for _, name := range s.Siblings() {
			s.Cards.RefreshRoutinely(name, func(bool) {})
		}
	}
	if p := s.find(from); p != nil && hinted {
		before := *p
		if p.slotOf(m.Peer).outdated = false; m.Peer == from {
			p.vouched = hint.Own
		}
		if *p != before {
			s.save(p)
		}
	} else if hinted && m.Peer == from {
		s.vouches.Put(from, hint.Own)
	}
	// A dispatcher would otherwise write to each of thousands who have only answered a roll call, or told of their own devices.
	isOnlyHint := hinted && hint.Yours == 0 && m.Fields.Has(label.Unread) && s.Cards.IsSeat(s.self())
	if from != s.Own() && !onlyForThis && !isOnlyHint {
		s.answer(m, by, hint)
	}
}

// A claim is a hint's word on an address.
type claim struct {
	address string
	slots   address.Set
}

// heed asks about an address if a hint has a device there that this one lacks.
func (s *Set) heed(of string, claimed address.Set) {
	for n := 1; n <= address.Slots; n++ {
		if !claimed.Has(n) || s.holder(of, n) != nil {
			continue
		}
		// A false hint can be repeated in every message.
		if last, isRepeat := s.claims.Get(claim{of, claimed}); isRepeat && s.env.Now()-last < time.Minute {
			s.want(of, routine)
		} else {
			s.claims.Put(claim{of, claimed}, s.env.Now())
			s.want(of, prompt)
		}
		return
	}
}

// answer tells a sender of the devices that it may lack, and notes whether its message was protected on the way to them all.
func (s *Set) answer(m *rows.Message, by wire.KeyID, hint label.Hint) {
	own := s.find(s.Own())
	if own == nil && s.find(m.Person()) == nil && hint.Own == 0 {
		return
	}
	row := s.correspondent(m.Peer)
	was, live, knows := row, address.Set(0), hint.Yours
	if own != nil {
		live, knows = own.open()|own.in(catching), knows.With(own.number(s.self()))
		if hint.Yours == 0 { // a sender writes to the first slot unless it has seen that revoked
			knows = knows.With(1)
		}
	}
	if !m.Fields.Automatic() {
		row.protected = hint.Protected && (hint.Yours == 0 || knows.Covers(live))
	}
	if !knows.Covers(live) {
		s.tell(m.Peer, by, &row, live)
	}
	if row != was {
		record.Put(s.env.Store, record.Key(rows.ToldTable, m.Peer), &row)
	}
}

// tell sends a device the user's live slots, unless it has lately been told of just those. It reports whether the disk had room.
func (s *Set) tell(name string, key wire.KeyID, row *correspondent, live address.Set) (hadRoom bool) {
	if row.key == key && row.told == live && (time.Duration(s.nowMs()-row.toldMs)*time.Millisecond).Abs() < tellAgain {
		return true
	}
	if s.Outbox.MayKeep(0, 1) != nil {
		return false
	}
	row.key, row.told, row.toldMs = key, live, s.nowMs()
	s.Outbox.SendHint(name, label.Hint{Own: live})
	return true
}

func (p *person) hasNews() bool {
	return slices.ContainsFunc(p.slots[:], func(at slot) bool { return at.isNews })
}

// spreadNews takes a step through those whose mail this device took while it did not know of a sibling. Their mail was
// delivered, so nothing else would make a sender of release 5.0.0 look. It reports whether the disk had room.
func (s *Set) spreadNews(p *person) (hadRoom bool) {
	if !p.hasNews() {
		return true
	}
	sinceMs := s.nowMs()
	for _, at := range p.slots {
		if at.isNews {
			sinceMs = min(sinceMs, at.sinceMs)
		}
	}
	since := time.UnixMilli(sinceMs).Add(-s.Links.ClockOffset().Abs() - clockSlack)
	due, next, read := []string(nil), "", 0
	for name, last := range s.Senders(s.newsFrom) {
		if read++; read > rowsAStep {
			next = name
			break
		}
		if last.After(since) {
			due = append(due, name)
		}
	}
	for _, name := range due {
		holder, row := s.Cards.Usable(name), s.correspondent(name)
		if holder == nil || s.Cards.AddressOf(name) == p.address {
			continue
		}
		if !s.tell(name, holder.KeyID(), &row, p.open()|p.in(catching)) {
			return false
		}
		record.Put(s.env.Store, record.Key(rows.ToldTable, name), &row)
	}
	if s.newsFrom = next; next == "" {
		for i := range p.slots {
			p.slots[i].isNews = false
		}
		s.save(p)
	}
	return true
}

// sendHints tells the slots that are owed it what this device knows of their address, and reports whether the disk had room.
func (s *Set) sendHints(p *person) (hadRoom bool) {
	before := *p
	hint := label.Hint{Yours: p.open() | p.in(catching)}
	if p.address == s.Own() {
		hint.Own = hint.Yours
	}
	hadRoom = true
	for _, name := range p.names(p.open()) {
		if at := p.slotOf(name); at.owesHint {
			if hadRoom = s.Outbox.MayKeep(0, 1) == nil; !hadRoom {
				break
			}
			at.owesHint = false
			s.Outbox.SendHint(name, hint)
		}
	}
	if *p != before {
		s.save(p)
	}
	return hadRoom
}

// TakeReport follows a device's word on a message that it could not read. A sibling of release 4.0.0 is sent no more own copies.
func (s *Set) TakeReport(from string, r label.Report) {
	p := s.find(s.Own())
	if p == nil || s.Cards.AddressOf(from) != s.Own() || r.Message == (label.Report{}).Message {
		return
	}
	if at, outdated := p.slotOf(from), r.Fate == label.Kept || r.Fate == label.Dropped; at.outdated != outdated {
		at.outdated = outdated
		s.save(p)
	}
}

// ProtectedAll reports whether the last message from a device, if it was protected here, was so on its way to all other devices too.
func (s *Set) ProtectedAll(name string) bool {
	isAlone := func(of string) bool { return len(s.Devices(of)) == 1 }
	return (isAlone(s.Own()) && isAlone(s.Cards.AddressOf(name))) || s.correspondent(name).protected
}
