package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// A cell that starts all at once has time for one handshake and one refusal for each device, and for little more. So a device whose
// first dial stands in line makes no other call meanwhile, if a second home relay has said that it is busy too. But that relay may lie
// and the first be frozen, so the word counts only until wordEnds, and the search's visits go on (P3).
type line struct {
	since   time.Duration // when the device was first put off since its last handshake, or zero
	busyFor time.Duration // by the latest relay to put the device off
	turnAt  time.Duration // see keepAppointment
}

const (
	// longestWord has room for one appointment and one line.
	longestWord = host.LongestBook + host.LongestLine
	// longestSilence leaves slack for a line that refusals slow down. With less, a cell of 50,000 takes over a minute to start.
	longestSilence = host.LongestLine * 3 / 2
)

// joinLine takes a relay's word that it is busy for so long.
func (l *Set) joinLine(wait time.Duration) {
	l.line.busyFor = wait
	if l.line.since == 0 {
		l.line.since = l.env.Now()
	}
}

// wordEnds is when one relay's word stops holding back calls to the others. It counts once, however often it is repeated.
// A handshake that outlasts any line ends it sooner: that relay is not busy but frozen.
func (l *Set) wordEnds() time.Duration {
	end := l.line.since + longestWord
	for _, s := range l.seats {
		if s.isShakingHands() {
			end = min(end, s.direct.path.since+l.DialGrace()+longestSilence)
		}
	}
	return end
}

func (s *seat) isShakingHands() bool {
	return s.direct.path != nil && s.direct.path.state == shakingHands
}

// lineEnds is when a handshake has had its time. In a busy cell that is at the device's appointment with the other relay.
func (l *Set) lineEnds(p *Path) time.Duration {
	begun := p.since + l.DialGrace()
	if !l.Busy() {
		return begun + host.LongestQueue
	}
	return max(begun+host.LongestQueue, min(begun+l.line.busyFor, l.wordEnds()))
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
	return min(max(until, l.line.turnAt+l.DialGrace()), l.wordEnds())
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
	if booked < 0 || l.Connected() || now >= l.wordEnds() || slices.ContainsFunc(l.seats, calling) || !slices.ContainsFunc(l.seats, turnedAway) {
		return
	}
	wait := l.seats[booked].direct.putOffUntil - now
	l.line.turnAt = min(now+min(wait, host.LongestBook), l.wordEnds())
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
