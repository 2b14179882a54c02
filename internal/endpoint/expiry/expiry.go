// Package expiry erases messages when their time is up.
package expiry

import (
	"bytes"
	"encoding/binary"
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
}

var clockRow = []byte{rows.LifeClockTable}

// New returns a schedule that calls erase with a message's table and position.
func New(env *env.Env, erase func(table byte, pos uint64)) *Schedule {
	s := &Schedule{env: env, erase: erase}
	if !record.Get(env.Store, clockRow, &s.clock) {
		r, rosterTime := s.read()
		s.clock = clock{now: env.Keeper.Now().Round(0), uptime: r.Uptime, boot: r.Boot}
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

// BeginWait is Steady, for a time that is to be stored.
func (s *Schedule) BeginWait() time.Time {
	now := s.Steady()
	record.Put(s.env.Store, clockRow, &s.clock)
	return now
}

// OnWall turns the end of a life, unless it is zero, into what the wall clock will then show.
func (s *Schedule) OnWall(end time.Time) time.Time {
	if end.IsZero() {
		return end
	}
	s.env.Store.Scan(keysAt(end.UnixMilli()), nil, func(_, value []byte) bool {
		end = end.Add(time.Duration(s.delayOf(value)) * time.Millisecond)
		return false
	})
	return end.Add(s.env.Host.Clock().Wall.Sub(s.Now()).Round(time.Second))
}

func keysAt(ms int64) []byte { return record.Numbered([]byte{rows.ExpiryTable}, uint64(ms)) }

func key(ms int64, table byte, pos uint64) []byte {
	return record.Numbered(append(keysAt(ms), table), pos)
}

// An entry's value is one of these. Release 2.0.0 wrote the second, with nothing after it.
const (
	unshown = iota // and then when its life was begun
	running        // and then any delay
)

func entryOf(kind byte, ms int64) []byte {
	return binary.AppendUvarint([]byte{kind}, uint64(max(ms, 0)))
}

// delayOf is how many milliseconds are added to a life. Until its delivery is shown, that is all the time so far.
func (s *Schedule) delayOf(value []byte) int64 {
	ms, _ := binary.Uvarint(value[1:])
	if value[0] == unshown {
		return max(s.Now().UnixMilli()-int64(ms), 0)
	}
	return int64(ms)
}

// Add stores when a message expires. Nobody is shown a delivery until it is on disk, so the life only
// runs from then. If the program dies first, it runs from the next start.
func (s *Schedule) Add(ms int64, table byte, pos uint64) {
	entry, value := key(ms, table, pos), entryOf(unshown, s.Now().UnixMilli())
	s.env.Store.Put(entry, value)
	s.env.Store.Sync(func() {
		if bytes.Equal(s.env.Store.Get(entry), value) {
			s.run(entry, value)
			s.env.Store.Sync(func() {})
		}
	})
}

func (s *Schedule) run(entry, value []byte) {
	s.env.Store.Put(entry, entryOf(running, s.delayOf(value)))
	record.Put(s.env.Store, clockRow, &s.clock) // or a reboot with a wrong wall clock would go back to before the life began
	s.lookAt(endOf(entry))
}

func endOf(entry []byte) int64 { return int64(binary.BigEndian.Uint64(entry[1:])) }

// Remove takes back an Add.
func (s *Schedule) Remove(ms int64, table byte, pos uint64) { s.env.Store.Delete(key(ms, table, pos)) }

// Start erases all that expired while the device was off, before anything can be read.
func (s *Schedule) Start() {
	var entries, values [][]byte
	for key, value := range record.Rows(s.env.Store, []byte{rows.ExpiryTable}, nil) {
		if value[0] == unshown {
			entries, values = append(entries, key), append(values, value)
		}
	}
	for i, entry := range entries {
		s.run(entry, values[i])
	}
	// In one pass, since each scan would have to step over all that is erased and not yet on disk.
	s.eraseDue(math.MaxInt)
	// Until the clock of this boot is on disk, each start must ask the wall clock again, which may by then be wrong.
	s.env.Store.Sync(func() {})
}

func (s *Schedule) lookAt(ms int64) {
	wait := min(time.UnixMilli(ms).Sub(s.Now()), timers.ExpiryLook)
	s.alarm.NoLater(s.env.Host, s.env.Now()+max(wait, time.Millisecond), s.look)
}

func (s *Schedule) look() {
	if s.eraseDue(mostAtOnce) {
		s.env.Store.Sync(s.look)
	}
}

// eraseDue reports whether more may be due.
func (s *Schedule) eraseDue(most int) (more bool) {
	var due [][]byte
	now, waiting := s.Now().UnixMilli(), false
	s.env.Store.Scan([]byte{rows.ExpiryTable}, nil, func(key, value []byte) bool {
		ms := endOf(key)
		switch end := ms + s.delayOf(value); {
		case ms > now:
			waiting = true
			s.lookAt(ms)
			return false
		case end > now:
			waiting = true
			s.lookAt(end)
		case value[0] == running:
			due = append(due, key)
		}
		return len(due) < most
	})
	for _, key := range due {
		s.env.Store.Delete(key)
		s.erase(key[9], record.Number(key))
	}
	// A reboot ends the uptime, so what it has measured must be on disk by then.
	if waiting && s.env.Store.Room() > clockRoom {
		record.Put(s.env.Store, clockRow, &s.clock)
	}
	return len(due) == most
}
