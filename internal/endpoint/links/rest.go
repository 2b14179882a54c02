package links

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/roster"
)

// A relay whose line is full accepts a connection and then drops it. Even that costs it time, so a fleet that called
// again at once would leave it none for handshakes, and the storm would never end. So a device that keeps being turned
// away rests ever longer. Only the sweep's dials, which P3 needs, go on.
type turnedAway struct {
	by        roster.Key    // the latest
	times     int           // lately
	since     time.Duration // the first of those
	restUntil time.Duration
}

// RestUntil is the earliest time for a dial that only looks for a way in through another cell.
func (l *Set) RestUntil() time.Duration { return max(l.restEnd(len(l.seats)), l.inLineUntil()) }

// restEnd is when a way in may be tried again: a seat, or after those a guest. They follow each other, so the first
// that is turned away begins a new rest for the others too. Each rest lets another go first.
func (l *Set) restEnd(way int) time.Duration {
	t := &l.turnedAway
	if t.times < 2 { // one relay alone may be broken, or lying
		return t.restUntil
	}
	return t.restUntil + time.Duration((way+t.times)%(len(l.seats)+1))*l.DialGrace()
}

func (l *Set) noteTurnedAway(by roster.Key) {
	t, now := &l.turnedAway, l.env.Now()
	if now > t.restUntil+timers.LongestRest {
		t.times = 0
	}
	if by == t.by { // one relay alone may be broken, or lying
		return
	}
	t.by = by
	if t.times == 0 {
		t.since = now
	}
	// A device can be turned away many times within seconds, and its rest must not far outlast so young a storm.
	longest := min(max(now-t.since, timers.LongestRest/2), timers.LongestRest)
	rest := pace.Backoff(timers.FirstRest, t.times, longest)
	t.times++
	t.restUntil = now + rest/2 + time.Duration(l.env.Chance.Int64N(int64(rest/2)))
}
