// Package expiry erases messages when their time is up.
package expiry

import (
	"bytes"
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
)

// A commit erases no more than this many, so that it fits on a disk that is nearly full.
const mostAtOnce = 64

// With less room than this, the clock is not stored: the last of it is for deleting.
const clockRoom = 64 << 10

// A Schedule is the stored times at which messages expire. They are times on its own clock.
type Schedule struct {
	env   *env.Env
	erase func(table byte, pos uint64)
	alarm host.Alarm
	clock clock

	revealed  func(table byte, pos uint64) // see AwaitRelays
	offset    func() time.Duration         // likewise
	counting  host.Alarm                   // see countUnheard
	heardTime bool                         // in this run
}

var clockRow = []byte{rows.LifeClockTable}

// New returns a schedule that calls erase with a message's table and position.
func New(env *env.Env, erase func(table byte, pos uint64)) *Schedule {
	s := &Schedule{env: env, erase: erase}
	if !record.Get(env.Store, clockRow, &s.clock) {
		r, rosterTime := s.read()
		s.clock = clock{now: env.Keeper.Now().Round(0), told: rosterTime.Round(0), uptime: r.Uptime, boot: r.Boot}
		s.clock.note(r, rosterTime)
	}
	return s
}

func (s *Schedule) read() (host.Reading, time.Time) { return s.env.Host.Clock(), s.env.Keeper.Latest() }

// Now reads the schedule's clock.
func (s *Schedule) Now() time.Time {
	s.clock.advance(s.read())
	return s.clock.now
}

// Begin returns the end of a life that starts now, for Add.
func (s *Schedule) Begin(life time.Duration) (ms int64) {
	end := s.Now().Add(life)
	s.clock.note(s.read()) // time that is owed from before this life must not come out of it
	record.Put(s.env.Store, clockRow, &s.clock)
	return end.UnixMilli()
}

// Steady reads a clock that never leaps when time that was owed is counted. So a wait can begin on it while
// some is, and need not give that up.
func (s *Schedule) Steady() time.Time { return s.Now().Add(-s.clock.belated) }

// Latest is what Steady will read if the relays bear out all the time that is claimed.
func (s *Schedule) Latest() time.Time {
	steady := s.Steady()
	return steady.Add(s.clock.claim.off - s.clock.claim.belated)
}

// BeginWait is Latest, for a time that is to be stored.
func (s *Schedule) BeginWait() time.Time {
	now := s.Latest()
	record.Put(s.env.Store, clockRow, &s.clock)
	return now
}

// OnWall turns the end of a life, unless it is zero, into what the wall clock will then show.
func (s *Schedule) OnWall(end time.Time) time.Time {
	if end.IsZero() {
		return end
	}
	now := s.Now()
	s.env.Store.Scan(keysAt(end.UnixMilli()), nil, func(key, value []byte) bool {
		e := parseEntry(key, value)
		end = end.Add(e.added(now) - s.clock.claim.against(e))
		return false
	})
	return end.Add(s.env.Host.Clock().Wall.Sub(now).Round(time.Second))
}

// Add stores when a message expires. Nobody is shown a delivery until it is on disk, so the life only
// runs from then. If the program dies first, it runs from the next start.
func (s *Schedule) Add(ms int64, table byte, pos uint64) {
	e := entry{ms: ms, table: table, pos: pos, begun: s.Now()}
	s.put(e)
	s.env.Store.Sync(func() {
		if bytes.Equal(s.env.Store.Get(e.key()), e.value()) {
			s.run(e)
			s.env.Store.Sync(func() {})
		}
	})
}

func (s *Schedule) run(e entry) {
	e.delay = e.added(s.Now())
	e.running, e.spared = true, s.clock.claim.off
	s.put(e)
	record.Put(s.env.Store, clockRow, &s.clock) // or a reboot with a wrong wall clock would go back to before the life began
	s.lookIn(time.UnixMilli(e.ms).Sub(s.Now()))
}

// Remove takes back an Add.
func (s *Schedule) Remove(ms int64, table byte, pos uint64) { s.env.Store.Delete(key(ms, table, pos)) }

// Start erases all that has expired since the last run, before anything can be read.
func (s *Schedule) Start() {
	for _, e := range s.entries(func(e entry) bool { return !e.running }) {
		s.run(e)
	}
	s.settleClaim()
	// In one pass, since each scan would have to step over all that is erased and not yet on disk.
	s.eraseDue(math.MaxInt)
	// Until the clock of this boot is on disk, each start must ask the wall clock again, which may by then be wrong.
	s.env.Store.Sync(func() {})
}

func (s *Schedule) lookIn(wait time.Duration) {
	s.alarm.NoLater(s.env.Host, s.env.Now()+max(min(wait, timers.ExpiryLook), time.Millisecond), s.look)
}

func (s *Schedule) look() {
	s.settleClaim()
	if s.eraseDue(mostAtOnce) {
		s.env.Store.Sync(s.look)
	}
}

// eraseDue reports whether more may be due.
func (s *Schedule) eraseDue(most int) (more bool) {
	var due []entry
	now, claimed := s.Now(), &s.clock.claim
	waiting, hiding := false, false
	s.env.Store.Scan([]byte{rows.ExpiryTable}, nil, func(key, value []byte) bool {
		e := parseEntry(key, value)
		left := e.end(now).Sub(now)
		switch least := time.UnixMilli(e.ms).Sub(now) - claimed.off; {
		case least > 0:
			waiting = true
			s.lookIn(least)
			return false
		case left > claimed.against(e):
			waiting = true
			s.lookIn(left - claimed.against(e))
		case left > 0 && !claimed.isOverdue():
			waiting, hiding = true, true
			s.lookIn(left)
		case e.running:
			due = append(due, e)
		}
		return len(due) < most
	})
	for _, e := range due {
		s.env.Store.Delete(e.key())
		s.erase(e.table, e.pos)
	}
	if hiding {
		s.countUnheard()
	}
	// A reboot ends the uptime, so what it has measured must be on disk by then.
	if waiting && s.env.Store.Room() > clockRoom {
		record.Put(s.env.Store, clockRow, &s.clock)
	}
	return len(due) == most
}
