package expiry

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Only the wall clock says how long the machine was off, and it may be fast. So that time is only claimed at first, and a
// message whose life it would end is hidden. The claim counts once two relays have said the time, as far as they bear it
// out. A device that cannot reach them erases what is hidden after timers.TimeUnheard.

// A claim is the time for which the wall clock says that the machine was off, since the relays last said the time.
type claim struct {
	off     time.Duration
	belated time.Duration // the part of that which came after the clock had been read without it
	unheard time.Duration // how long the device has tried to hear the time while it hid a message
	rough   bool          // it spans a correction of the wall clock, whose size is only an estimate
}

func (c *claim) Code(coder *wire.Coder) {
	for _, d := range []*time.Duration{&c.off, &c.belated, &c.unheard} {
		coder.Count((*int64)(d))
	}
	if coder.More() {
		coder.Flags(&c.rough)
	}
}

func (c *claim) add(off time.Duration, belated bool) {
	c.off += off
	if belated {
		c.belated += off
	}
	if c.isOverdue() {
		c.unheard = 0 // this boot's clock may be the wrong one
	}
}

func (c *claim) isOverdue() bool { return c.unheard >= timers.TimeUnheard }

// against is the part of the claim that falls within a life.
func (c *claim) against(e entry) time.Duration {
	if !e.running {
		return 0
	}
	return max(c.off-e.spared, 0)
}

// ends reports whether a life is over, if the claim is true.
func (c *claim) ends(e entry, now time.Time) bool {
	return e.running && !e.end(now).After(now.Add(c.against(e)))
}

// AwaitRelays begins a run in which the device connects. Offset is links.Set.ClockOffset, and revealed is called for each
// hidden message that proves to be alive.
func (s *Schedule) AwaitRelays(offset func() time.Duration, revealed func(table byte, pos uint64)) {
	s.offset, s.revealed = offset, revealed
	if s.clock.claim.off > 0 {
		s.look()
	}
}

func (s *Schedule) connects() bool { return s.revealed != nil }

// countUnheard follows a look that has found a hidden message. It counts each moment before it is spent, or short runs would never add up.
func (s *Schedule) countUnheard() {
	if s.connects() && !s.counting.IsSet() {
		s.clock.claim.unheard += timers.UnheardLook
		s.env.After(&s.counting, timers.UnheardLook, s.look)
	}
}

// FollowTime follows a relay's word on the time.
func (s *Schedule) FollowTime() {
	if s.settleClaim() {
		s.look()
	}
}

// answerDelay is by how much the relays' time may be out.
const answerDelay = 5 * time.Second

// relaysTime is what two relays agree on. They may be a minute apart, and the earlier counts, unless the wall clock bears the later out.
func (s *Schedule) relaysTime() (time.Time, bool) {
	agreed, known := s.env.Keeper.Agreed()
	wall := s.env.Host.Clock().Wall.Round(0)
	if lead := wall.Sub(agreed); lead > 0 && lead <= time.Minute+answerDelay && s.connects() && s.offset().Abs() < answerDelay {
		return wall, known
	}
	return agreed, known
}

// settleClaim ends the claim if the relays' time is known, and reports whether that has changed the clock.
func (s *Schedule) settleClaim() bool {
	agreed, known := s.relaysTime()
	c, now := &s.clock, s.Now()
	if !known || c.owed && c.claim.off == 0 {
		return false
	}
	claimed, excess := c.claim, c.told.Add(c.claim.off).Sub(agreed)
	if c.told.Sub(agreed) > tolerance { // the relays' earlier word was wrong, so only the wall clock can be judged
		excess = c.wall.Sub(agreed)
	}
	toldBefore := c.told
	c.told, c.claim = agreed, claim{}
	// The stored clock must learn the time once in each boot, even if the wall clock has claimed nothing.
	if claimed.off == 0 && (s.heardTime || s.env.Store.Get(clockRow) == nil) {
		return false
	}
	s.heardTime = true
	if excess < answerDelay && !claimed.rough {
		excess = 0
	} else {
		excess = max(excess+answerDelay, 0) // the relays are then the only witness
	}
	counted, mustStore := max(claimed.off-excess, 0), s.env.Store.Room() > clockRoom
	for _, e := range s.entries(func(e entry) bool { return e.running && (e.spared > 0 || !e.end(now).After(now.Add(claimed.off))) }) {
		left, charged := e.end(now).Sub(now), max(claimed.against(e)-excess, 0)
		if charged < left && left <= claimed.against(e) && s.connects() {
			s.env.Host.After(0, func() { s.revealed(e.table, e.pos) })
		}
		if e.spared > 0 {
			e.delay, e.spared = e.delay+counted-charged, 0
			s.put(e)
			mustStore = true
		}
	}
	c.now, c.belated = c.now.Add(counted), c.belated+min(claimed.belated, counted)
	if c.owed { // the last time off may yet be claimed, from a wall clock that was fast by all that did not count
		c.told, c.wall = toldBefore.Add(counted), c.wall.Add(counted-claimed.off)
	}
	if mustStore {
		record.Put(s.env.Store, clockRow, c)
	}
	return true
}

// Hides reports whether a message must not be shown, since its life has ended if the wall clock is right.
func (s *Schedule) Hides(table byte, pos uint64, m *rows.Message) bool {
	if m.ExpiresMs == 0 {
		return false
	}
	now, claimed, at := s.Now(), &s.clock.claim, key(m.ExpiresMs, table, pos)
	if m.ExpiresMs > now.Add(claimed.off).UnixMilli() || s.env.Store.Get(at) == nil {
		return false
	}
	return claimed.ends(parseEntry(at, s.env.Store.Get(at)), now)
}

// Hidden lists the positions of a table's hidden messages, the lowest first.
func (s *Schedule) Hidden(table byte) (positions []uint64) {
	now, claimed := s.Now(), &s.clock.claim
	for key, value := range record.Rows(s.env.Store, []byte{rows.ExpiryTable}, nil) {
		e := parseEntry(key, value)
		if e.ms > now.Add(claimed.off).UnixMilli() {
			break
		}
		if e.table == table && claimed.ends(e, now) {
			positions = append(positions, e.pos)
		}
	}
	slices.Sort(positions)
	return positions
}

// Page is rows.Page without the hidden messages. While the relays are being asked, a page of the inbox ends before the
// first of those. A reader that went on past its position would miss it, if it proves to be alive.
func (s *Schedule) Page(table byte, after, last uint64, limit int, visit func(pos uint64, m *rows.Message)) {
	mustWait := table == rows.InboxTable && s.connects() && s.clock.claim.off > 0 && !s.clock.claim.isOverdue()
	for limit > 0 {
		hidden := 0
		rows.Page(s.env.Store, table, after, last, limit, func(pos uint64, m *rows.Message) {
			after = pos
			if s.Hides(table, pos, m) {
				hidden++
			} else if hidden == 0 || !mustWait {
				visit(pos, m)
			}
		})
		if mustWait {
			return
		}
		limit = hidden
	}
}
