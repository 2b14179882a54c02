package members

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Expiry stops sending in a camp too. After a reboot a device's clock may have stood still, and no relay is there to say so.
// So a letter leaves only while two clocks call the roster current: the device's own and a member's, or two members' if its
// own was found behind. The clock of the member that is to take the letter must not call it expired either.
//
// What members say is only ever compared with the roster's expiry. It never moves this device's time.

// mostWitnesses is a few more than the two that are needed.
const mostWitnesses = 8

// A reading is what a member's clock has said.
type reading struct {
	name   string
	time   wire.Date
	at     time.Duration // when it was asked for, so that holding the answer back gains nothing
	behind bool
}

// allows reports whether a reading, carried forward by this machine's running time, is before the roster's expiry.
func (s *Set) allows(r reading) bool {
	return r.time < wire.DateOf(s.env.Roster().Expires.Add(r.at-s.env.Now()))
}

// OwnClockAllows reports whether this device's roster and clock leave the matter to a second clock.
func (s *Set) OwnClockAllows() bool { return s.env.Keeper.Gate().Upload }

// MayCarry reports whether the roster's expiry allows letters to go to the member at this moment.
func (m *Member) MayCarry() bool {
	return m.stage == ready && m.set.allows(m.clock) && m.set.lacksClocks() == 0
}

// shut is what lacksClocks returns when no others would help.
const shut = -1

// lacksClocks is how many more must call the roster current.
func (s *Set) lacksClocks() int {
	var needed int
	switch gate := s.env.Keeper.Gate(); {
	case gate.Upload && !gate.Rebooted: // two relays have said the time since the machine booted
	case gate.Upload:
		needed = 1
	case gate.Cause == trust.TimeUnknown:
		needed = 2
	default:
		return shut
	}
	for _, r := range s.witnesses {
		if !r.behind && s.allows(r) {
			needed--
		}
	}
	return max(needed, 0)
}

// FollowGate follows a change in what the roster or the device's own clock allows.
func (s *Set) FollowGate() {
	for _, m := range s.All() {
		m.tellReady()
	}
	s.tendSoon()
}

func (m *Member) tellReady() {
	for _, p := range m.set.parts {
		if m.stage == ready {
			p.Ready(m)
		}
	}
}

// askTheTime also finds out whether the link is alive, and tells the other end that it is wanted.
func (m *Member) askTheTime() {
	if m.askedAt == 0 {
		m.askedAt = max(m.set.env.Now(), 1)
		m.link.Send(&wire.Clock{Asks: true})
		m.set.env.After(&m.alarm, timers.MemberAnswer, m.closeIfSilent)
	}
}

// closeIfSilent allows for an answer that is queued behind a file.
func (m *Member) closeIfSilent() {
	if due := m.heardAt + timers.MemberAnswer; m.stage == ready && m.set.env.Now() < due {
		m.alarm.Set(m.set.env.Host, due, m.closeIfSilent)
	} else {
		m.Close()
	}
}

func (m *Member) sayTheTime() {
	now, behind := m.set.env.Keeper.GateTime()
	m.link.Send(&wire.Clock{Time: wire.DateOf(now), Behind: behind})
}

func (m *Member) takeClock(f *wire.Clock) {
	s := m.set
	if f.Asks {
		m.usedAt = max(s.env.Now(), 1)
	}
	switch {
	case m.stage != awaitsClock && m.stage != ready:
	case f.Asks:
		m.sayTheTime()
	case m.askedAt != 0:
		m.takeReading(reading{name: m.Card.Name, time: f.Time, at: m.askedAt, behind: f.Behind})
	}
}

func (m *Member) takeReading(r reading) {
	s, lacked := m.set, m.set.lacksClocks()
	s.witnesses = slices.DeleteFunc(s.witnesses, func(old reading) bool { return old.name == r.name })
	if !r.behind {
		s.witnesses = append(s.witnesses[max(len(s.witnesses)-mostWitnesses+1, 0):], r)
	}
	m.clock, m.askedAt = r, 0
	s.env.After(&m.alarm, timers.MemberKeepAlive, m.keepAlive)
	if m.stage == awaitsClock {
		m.stage, m.usedAt = ready, s.env.Now()
		s.met(m)
	} else if m.spot != nil {
		m.spot.failures = 0 // only a link that has lasted, or a liar could have itself dialled without end
	}
	if s.lacksClocks() != lacked {
		s.FollowGate()
		s.hooks.Changed()
	} else {
		m.tellReady()
	}
}

// OtherClock is the time by the member that has said it last. With no relay in reach, it helps to guess a letter's date.
func (s *Set) OtherClock() (now wire.Date, heard bool) {
	for _, r := range slices.Backward(s.witnesses) {
		if s.allows(r) {
			return r.time.Add(s.env.Now() - r.at), true
		}
	}
	return 0, false
}

// MaySend reports whether the clocks that the device has heard allow letters to leave.
func (s *Set) MaySend() bool { return len(s.witnesses) > 0 && s.lacksClocks() == 0 }
