package people

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A stage says whether a slot gets mail. Its copies have no gaps but while it is closed, so those that fill one can follow the rest.
type stage uint8

const (
	unused   stage = iota
	catching       // it has a device, which is being sent what it has missed
	open           // it gets each new message
	closed         // it has no device, and another slot has
	retired        // and two relays have said so since
)

type slot struct {
	stage   stage
	key     wire.KeyID // that last held it
	cursor  uint64     // the last position of the outbox that it has had, or had no claim to
	sinceMs int64      // when it joined, by this device's clock
	putOff  uint64     // or zero; from this position to the cursor, older mail that may be untaken has yet to be asked about

	owesHint bool // it has yet to be told what this device knows of the address
	isNews   bool // it is a sibling, of which those who have written since its card have yet to be told
	outdated bool // it is a sibling whose release cannot read own copies
	wasOpen  bool // for this key, so that is owed all since the cursor if its card was only void for a while
}

// A person is the row of an address that has had further devices.
type person struct {
	slots   [address.Slots]slot
	vouched address.Set // the slots that the first device has said that it knows of

	address string
}

func (p *person) Code(c *wire.Coder) {
	for i := range p.slots {
		s := &p.slots[i]
		if wire.Int(c, &s.stage, retired); s.stage != unused {
			c.Fixed(s.key[:])
			c.Uint(&s.cursor)
			c.Count(&s.sinceMs)
			c.Flags(&s.owesHint, &s.outdated, &s.isNews, &s.wasOpen)
		}
	}
	wire.Int(c, &p.vouched, 0xff)
	for i := 0; i < len(p.slots) && c.More(); i++ {
		c.Uint(&p.slots[i].putOff)
	}
}

// number is for the name of one of the address's slots.
func (p *person) number(name string) int {
	if name == p.address {
		return 1
	}
	_, n := address.Split(name)
	return n
}

func (p *person) slotOf(name string) *slot { return &p.slots[p.number(name)-1] }

func (p *person) in(wanted stage) (slots address.Set) {
	for i, s := range p.slots {
		if s.stage == wanted {
			slots = slots.With(i + 1)
		}
	}
	return slots
}

func (p *person) open() address.Set { return p.in(open) }

func (p *person) names(slots address.Set) (names []string) {
	for n := 1; n <= address.Slots; n++ {
		if slots.Has(n) {
			names = append(names, address.Name(p.address, n))
		}
	}
	return names
}

// find returns nil for an address that has no row.
func (s *Set) find(of string) *person {
	if !s.anyRow {
		return nil
	}
	p := &person{address: of}
	if !record.Get(s.env.Store, record.Key(rows.PersonTable, of), p) {
		return nil
	}
	return p
}

func (s *Set) save(p *person) {
	s.anyRow = true
	record.Put(s.env.Store, record.Key(rows.PersonTable, p.address), p)
}

// holder is the card of the device in a slot, or nil.
func (s *Set) holder(of string, n int) *card.Card {
	if n > 1 && len(of) > address.LongestWithSlots {
		return nil
	}
	if c := s.Cards.Usable(address.Name(of, n)); c != nil && (n == 1 || address.Of(c) == of) {
		return c
	}
	return nil
}

// joinedAt is zero for a name's first card, unless that is a further slot's.
func joinedAt(c *card.Card) time.Time {
	terms := c.Terms()
	if terms.Role.IsSlot() {
		return time.UnixMilli(terms.Role.JoinedMs)
	}
	return terms.Signed
}

// CardChanged comes before the outbox follows a name's card.
func (s *Set) CardChanged(name string) {
	of, n := address.Split(name)
	if n > 1 && (s.Cards.AddressOf(name) == of || s.find(of) != nil) {
		s.review(of)
	}
	if s.find(name) != nil {
		s.review(name)
	}
	if s.Cards.Usable(name) == nil {
		s.Hurry(name) // no receipts will come
	}
	for _, q := range s.questions.all {
		_, isHers := q.open[of]
		if _, isFirst := q.open[name]; (isHers || isFirst) && len(q.answers) > 1 {
			s.env.Host.After(0, func() { s.conclude(q, of, name) })
		}
	}
}

// review makes an address's row agree with the cards, and returns it. That is nil if no further slot has had a device.
func (s *Set) review(of string) *person {
	p, isNew := s.find(of), false
	if p == nil {
		p, isNew = &person{address: of}, true
		p.vouched, _ = s.vouches.Get(of)
		p.slots[0] = slot{stage: open, owesHint: of == s.Own() && of != s.self()}
	}
	before := *p
	for n := 1; n <= address.Slots; n++ {
		if c := s.holder(of, n); c != nil {
			s.followHolder(p, n, c)
		} else if at := &p.slots[n-1]; at.stage == catching {
			at.stage = closed
		}
	}
	if isNew && p.in(unused).Covers(^address.Set(0).With(1)) {
		return nil
	}
	if isNew {
		s.recallFirst(of)
	}
	s.closeEmpty(p)
	if isNew || *p != before {
		s.save(p)
		s.owe(of)
		s.Changed(of)
		if of == s.Own() {
			s.NoteConfirmed()
		}
	}
	return p
}

func (s *Set) followHolder(p *person, n int, c *card.Card) {
	at, own := &p.slots[n-1], p.address == s.Own()
	isFirst, isNew := at.stage == unused, at.key != c.KeyID() && (n > 1 || at.key != wire.KeyID{} || at.stage != open)
	isRefilled := isNew && at.key != wire.KeyID{} // no hint says which key it speaks of, so none has vouched for this one
	at.key = c.KeyID()
	if c.Name == s.self() {
		at.stage = open
		return
	}
	if at.stage != open && at.stage != catching {
		at.stage, at.sinceMs = catching, max(s.byOwnClock(joinedAt(c)), s.nowMs()-farthestBack.Milliseconds(), 0)
		s.Outbox.CheckAgainFor(p.names(p.open())) // the word on mail that is still unsaved has left this device out
	}
	if !isNew {
		return
	}
	at.outdated, at.owesHint, at.wasOpen = false, own, false
	if own && at.stage == catching {
		at.isNews, s.newsFrom = true, ""
	}
	if isFirst && s.cameWithHer(p, c) {
		return
	} else if isFirst {
		s.Cards.Announce(c.Name)
	}
	if c.Terms().Role.Duty && !s.Index.Wrote(p.address) {
		return // all the staff look a duty address up, and any message to it says which seats it has gone to
	}
	// A thief's device would tell nobody of itself. So those who write to it tell its siblings.
	for i := range p.slots {
		if other := &p.slots[i]; !own && (isRefilled || (n > 1 && !p.vouched.Has(n))) && other != at && other.stage == open {
			other.owesHint = true
		}
	}
}

// firstSight is for how long a person's devices are taken on trust, as her first key is.
const firstSight = time.Hour

// cameWithHer reports whether a device was hers before this one met her, which was only just now. No relays have shown its slot empty.
func (s *Set) cameWithHer(p *person, c *card.Card) bool {
	met := s.Cards.MetAt(p.address)
	if !s.Cards.Known(p.address) {
		for _, name := range p.names(p.open() | p.in(catching)) {
			if at := s.Cards.MetAt(name); met.IsZero() || at.Before(met) {
				met = at
			}
		}
	}
	isOlder := s.byOwnClock(joinedAt(c)) < met.UnixMilli() || met.Equal(s.Cards.MetAt(c.Name)) && !s.Cards.Known(p.address)
	first := s.Index.SentTo(p.address, 0, 1)
	wasEmpty := s.lookedMs(p.address) != 0 || (len(first) > 0 && !s.isUnchecked(p.address, first[0]))
	return isOlder && !wasEmpty && s.env.Host.Clock().Wall.Sub(met).Abs() < firstSight
}

// closeEmpty never closes the last open slot. Its mail would have to wait for another, and might pass what that has missed.
func (s *Set) closeEmpty(p *person) {
	var empty address.Set
	for n := 1; n <= address.Slots; n++ {
		// The first slot's card may only be unknown, or waiting to be adopted.
		if p.slots[n-1].stage == open && s.holder(p.address, n) == nil && (n > 1 || s.Cards.HasNoPhone(p.address)) {
			empty = empty.With(n)
		}
	}
	for n := 1; n <= address.Slots && empty != p.open(); n++ {
		if at := &p.slots[n-1]; empty.Has(n) {
			at.stage, at.cursor, at.owesHint, at.wasOpen = closed, s.Totals.Outbox(), false, true
			empty &^= address.Set(0).With(n)
			s.want(p.address, prompt) // to retire it
		}
	}
}

// retire follows two relays' word on some slots that were closed before they were asked. P may be nil.
func (s *Set) retire(p *person, asked address.Set) {
	if p == nil || asked == 0 || !s.hasRoom() {
		return
	}
	for _, name := range p.names(asked & p.in(closed)) {
		p.slotOf(name).stage = retired
		s.save(p)
		s.Outbox.Retire(name)
	}
	s.enqueue(p.address) // its errand may be over
}
