package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// A cell that starts all at once has time for one handshake and one refusal for each device, and for little more. So a device whose
// first dial stands in line makes no other call meanwhile, if a second home relay has said that it is busy too. Neither a liar nor a
// dead relay can hold it up alone, and the search's visits go on (P3).
type line struct {
	busyFor time.Duration // by the latest relay to put the device off
	turnAt  time.Duration // see keepAppointment
}

func (s *seat) isShakingHands() bool {
	return s.direct.path != nil && s.direct.path.state == shakingHands
}

// lineEnds is when a handshake has had its time. In a busy cell that is at the device's appointment with the other relay.
func (l *Set) lineEnds(p *Path) time.Duration {
	wait := host.LongestQueue
	if l.Busy() {
		wait = max(wait, l.line.busyFor)
	}
	return p.since + l.DialGrace() + wait
}

// inLineUntil is how long a device of a busy cell may yet wait for its first link.
func (l *Set) inLineUntil() (until time.Duration) {
	if l.Connected() || !l.Busy() {
		return 0
	}
	for _, s := range l.seats {
		if s.isShakingHands() && !s.direct.path.patient {
			until = max(until, l.lineEnds(s.direct.path))
		}
	}
	return max(until, l.line.turnAt+l.DialGrace())
}

// leaveLineToOthers follows a link that has stood in a long line. The relays that have put the device off have such lines too, and
// would only do so again.
func (l *Set) leaveLineToOthers(stood time.Duration) {
	for _, s := range l.seats {
		if a := &s.direct; a.putOffUntil != 0 && stood > host.LongestQueue {
			a.putOffUntil = max(a.putOffUntil, l.env.Now()+2*stood)
		}
	}
}

// keepAppointment follows the end of a dial. If one relay's line was full and another has put the device off, it calls nobody until that
// one has room, and then insists there.
func (l *Set) keepAppointment() {
	now := l.env.Now()
	turnedAway := func(s *seat) bool { return s.direct.dropped && s.direct.putOffUntil == 0 }
	calling := func(s *seat) bool { return s.direct.path != nil }
	booked := slices.IndexFunc(l.seats, func(s *seat) bool { return s.direct.busyAt != 0 && s.direct.putOffUntil > now })
	if booked < 0 || l.Connected() || slices.ContainsFunc(l.seats, calling) || !slices.ContainsFunc(l.seats, turnedAway) {
		return
	}
	wait := l.seats[booked].direct.putOffUntil - now
	l.line.turnAt = now + min(wait, host.LongestBook)
	for way, s := range l.seats {
		s.heldUntil = l.line.turnAt
		if way != booked {
			s.heldUntil += l.DialGrace()
			s.direct.putOffSince, s.direct.putOffUntil = now, now+wait+l.crowd.draw(wait)
		}
	}
}

// RollFirst says whether most relays have been unheard for a minute. If they are overloaded, only the roll ends that, and one link
// is enough for it.
func (l *Set) RollFirst(on bool) {
	if l.rollFirst && !on {
		l.tending.NoLater(l.env.Host, l.env.Now()+l.crowd.spread(0), l.Tend)
	}
	l.rollFirst = on
}

// rollFirstUntil holds back the dials that a busy relay could put off. A liar that withholds the roll gains 19 s.
func (l *Set) rollFirstUntil(a *attempt) time.Duration {
	until := l.patientUntil(a)
	if !l.rollFirst || until == 0 {
		return 0
	}
	if l.Connected() {
		until += timers.KeepAlive / 2
	}
	return until
}
