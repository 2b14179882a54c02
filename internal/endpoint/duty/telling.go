package duty

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Notes on a call come twice, late, from a store that she has lost, and through other seats. One rule serves for all of them.
// What her device has written last says which version stands, and which of her words are over. Any note adds to her story.

// sameMoment allows for the error in the time at which a note was written.
const sameMoment = time.Second

// A telling is what some message says of a call.
type telling struct {
	*note
	said    story // since when is by this device's clock
	from    string
	key     wire.KeyID
	written writing
	whole   bool // it has all that she has said, and not only the last of it
	repeats bool // it is not her own touch
	handed  bool // a seat has sent it
}

// A writing is when her device wrote a note.
type writing struct {
	ms      int64
	isTimed bool // by the relays' time, and not by her own clock
}

func (w *writing) Code(c *wire.Coder) { c.Count(&w.ms); c.Flags(&w.isTimed) }

func (w writing) isBefore(other writing) bool { return w.ms < other.ms-sameMoment.Milliseconds() }

// tellingOf reads a note as its sender's own.
func (s *Set) tellingOf(m *rows.Message, n *note, by wire.KeyID) telling {
	told := telling{note: n, from: m.Person(), key: by, repeats: m.Fields.Automatic(), said: n.story}
	if told.whole = told.repeats || n.text != ""; !told.whole {
		text := strings.TrimPrefix(strings.TrimPrefix(string(m.Body), opening), ": ")
		told.said.text = strings.ToValidUTF8(text[:min(len(text), MaxText)], "")
	}
	told.said.place, told.said.sinceMs = placeField(m.Fields.Location()), max(s.nowMs()-s.waited(m).Milliseconds()-n.ageMs, 1)
	told.said.date(n.moment())
	told.written = writing{max(min(m.SentMs, s.env.Keeper.Latest().UnixMilli()), 0), false}
	if written := m.FirstWritten(); written != 0 {
		told.written = writing{written.Time().UnixMilli(), true}
	}
	return told
}

// waited is zero for a message whose sender lacked the time.
func (s *Set) waited(m *rows.Message) time.Duration {
	if m.WrittenAt == 0 {
		return 0
	}
	return max(s.env.Keeper.Now().Sub(m.WrittenAt.Time()), 0)
}

// takeCall is for a seat, or for another of the caller's devices.
func (s *Set) takeCall(m *rows.Message, n *note, by wire.KeyID) {
	c, told := s.callOf(m.Peer), s.tellingOf(m, n, by)
	heardMs := max(s.nowMs()-s.waited(m).Milliseconds(), 1) // it may have waited for days for this name's next device
	switch {
	case n.last == c.last:
		if c.heardMs = max(min(c.heardMs, s.nowMs()), heardMs); s.cards.View(m.Peer).Holds(by) { // her next phone has taken the call over
			c.key = by
		}
		s.takeAgain(c, told)
		if w := s.standing(c); told.repeats && told.at != 0 && w != nil && !w.closed && w.seat != n.taker && w.seat != s.self() {
			s.handOver(c, w.seat) // which then says its word again, or that it has none
		}
	case s.replaces(told, c) && !(m.Late && c.has(n.last)):
		c.heardMs = heardMs
		s.takeVersion(c, told)
		return
	default:
		s.takeOlder(c, told)
	}
	s.tell(c, s.audience(c)...) // she may not have heard the word, and some seat may not have either
}

// replaces reports whether another version stands at her device, where a word on any other would never count.
// That may be one that came before, since she may have been restored. In doubt a version that is new here rings.
func (s *Set) replaces(told telling, c *call) bool {
	isStale := told.written.isBefore(c.written)
	if !c.has(told.last) {
		return !isStale || !told.written.isTimed || !c.written.isTimed || !s.isOpen(c) && told.moment() > c.over
	}
	return told.repeats && c.written.isBefore(told.written) || !isStale && told.moment() > c.at && (told.repeats || s.isOpen(c))
}

// takeVersion moves a call to another version.
func (s *Set) takeVersion(c *call, told telling) {
	ringMs, wasOpen := s.nowMs(), s.isOpen(c)
	if slices.Index(told.desks, s.persons.Own()) > 0 && !told.overdue {
		ringMs = min(max(told.said.sinceMs+secondRings.Milliseconds(), ringMs+leastGrace.Milliseconds()), ringMs+secondRings.Milliseconds())
	}
	if wasOpen && s.standing(c) == nil {
		ringMs = min(ringMs, c.ringMs)
	}
	if !wasOpen || !told.repeats || told.moment() >= c.at { // a restored device lacks what she said last
		c.calledMs, c.addedMs = told.calledMs, min(told.said.sinceMs+told.ageMs, s.nowMs())
		if told.spokeMs != 0 {
			c.addedMs = max(min(s.nowMs()-(s.relaysMs()-told.spokeMs), c.addedMs), 0)
		}
	}
	goesBack := told.press != c.press && c.has(told.press)
	c.advance(told.version, !wasOpen && told.press != c.press, told.said.sinceMs)
	c.followOrder(told.earlier)
	c.followOver(told)
	if !told.repeats && told.said.placed == told.moment() { // it is her latest, though a restore may have turned the moments back
		told.said.placed = max(told.said.placed, c.placed.next())
	}
	c.followPair(told, nil)
	c.hear(told, !told.handed)
	c.at, c.from, c.key, c.ringMs, c.written = told.moment(), told.from, told.key, ringMs, told.written
	c.spokeMs = max(c.spokeMs, min(cmp.Or(told.spokeMs, s.relaysMs()), s.relaysMs()))
	if c.withheld, c.delivered = nil, told.delivered; told.withheld && s.IsSeat() {
		c.withheld = []string{s.persons.Own()}
	}
	c.unshared = s.IsSeat() && !told.handed && !told.repeats
	if s.save(c); s.ringsIn(c) > 0 {
		s.tendWithin(leastGrace) // the first address may have no dispatcher
	}
	s.followTelling(c, goesBack || told.taker == s.self())
	if told.repeats && told.taker == s.self() { // it has missed this version, so it may have been restored to an earlier take too
		s.tell(c, s.audience(c)...)
	}
}

// followTelling finds the seats that must hear this one's word. It may have lost a take by a restore, or with a press
// that others never heard of.
func (s *Set) followTelling(c *call, mayHaveLostTake bool) {
	if mayHaveLostTake {
		s.disclaim(c)
	}
	for _, desk := range c.addresses() {
		if s.IsSeat() {
			s.persons.Watch(desk, time.Minute, true)
		}
	}
}

// relaysMs is the relays' time, or the best guess at it.
func (s *Set) relaysMs() int64 {
	now, isTimed := s.env.Keeper.Agreed()
	if !isTimed {
		now = s.env.Keeper.Latest()
	}
	return max(now.UnixMilli(), 1)
}

// takeAgain takes whatever is new in another note on the version that stands.
func (s *Set) takeAgain(c *call, told telling) {
	isLatest := c.written.isBefore(told.written) || !told.written.isBefore(c.written) && told.over >= c.over
	if isLatest && (!told.handed || s.mayBeSpokenFor(c)) {
		if c.followOver(told); told.written.ms > c.written.ms {
			c.written = told.written
		}
	}
	c.followOrder(told.earlier)
	c.followPair(told, c.addresses())
	c.hear(told, isLatest && !told.handed)
	if c.delivered = c.delivered || told.delivered; told.overdue {
		c.ringMs = min(c.ringMs, s.nowMs())
	}
	if !told.withheld && c.withheld != nil {
		c.withheld, c.alerts = nil, c.alerts+1
	}
	s.save(c)
	s.followTelling(c, told.taker == s.self())
}

// takeOlder keeps what she has said in a version that no longer stands. Release 5.0.0 does not say which of its presses are over.
func (s *Set) takeOlder(c *call, told telling) {
	if !c.has(told.last) {
		c.remember(told.last)
	}
	if before := c.text; told.at != 0 || told.press == c.press {
		if s.IsSeat() {
			c.narrowPair(told)
		}
		if c.hear(told, false); c.text != before {
			c.alerts++
		}
	}
	s.save(c)
}

// followOver takes her device's word on which of her calls are over. This device may have missed their close.
func (v *call) followOver(told telling) {
	if told.over > v.over {
		v.sinceMs = told.said.sinceMs
	}
	v.over = told.over
	v.dropUpTo(v.over)
}

// hear adds to her story. Only the latest note of her own device can correct a part of it.
func (v *call) hear(told telling, corrects bool) {
	if told.said.dropUpTo(v.over); corrects && told.whole {
		v.giveWayTo(told.said)
	}
	v.merge(told.said, mostParts)
	if told.over == v.over && told.said.sinceMs < v.sinceMs-2*sameMoment.Milliseconds() {
		v.sinceMs = told.said.sinceMs
	}
}

// followPair takes a note's addresses, beside some that are kept. Her words are handed on within the pair, so once they are here
// no seat can add to that.
func (v *call) followPair(told telling, kept []string) {
	if v.others = nil; !told.handed || v.isEmpty() {
		v.desks = told.desks
	}
	v.narrowPair(told)
	v.include(kept)
	v.include(told.addresses())
}

// narrowPair comes before the words in a note are taken, since those may have been given to another pair.
func (v *call) narrowPair(told telling) {
	if outside := without(v.desks, told.desks...); !told.said.isEmpty() {
		v.desks = without(v.desks, outside...)
		v.include(outside)
	}
}
