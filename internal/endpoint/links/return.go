package links

import (
	"slices"
	"time"
)

// The search asks these when a blackout may have ended.

// SignAt is when a dial last connected, or a frame came.
func (l *Set) SignAt() time.Duration { return l.signAt }

// NewestConnection is how long the latest dial that has connected took to do so, and when that was.
func (l *Set) NewestConnection() (trip, at time.Duration) {
	return l.newest.trip, l.newest.dialledAt + l.newest.trip
}

// TripBeforeSilence is the link's round trip when a relay was last heard.
func (l *Set) TripBeforeSilence() time.Duration { return l.knocker.trip }

// WasThin reports whether it was thin then.
func (l *Set) WasThin() bool { return !l.knocker.hasRoom }

// HomeComing reports whether a home relay has taken a connection, and has not fallen silent on it.
func (l *Set) HomeComing() bool {
	return slices.ContainsFunc(l.seats, func(s *seat) bool {
		p := s.direct.path
		return p != nil && !p.Dialling() && !(p.Welcomed() && l.knocker.stage == knocking)
	})
}

// KnockNow follows a sign that the link is back. A device that does not knock, or has no path left, dials its home relays instead.
func (l *Set) KnockNow() {
	k := &l.knocker
	k.sparedUntil, l.thinnestAt = 0, 0
	switch {
	case l.HomeComing():
	case k.stage == knocking && k.hasRoom && l.Connected():
		l.env.After(&k.alarm, 0, l.knock)
	default:
		l.redial(func(p *Path) bool { return p.Dialling() && l.env.Now() > p.since+2*l.budget.RetryTimeout() })
	}
	l.tending.NoLater(l.env.Host, l.env.Now(), l.Tend)
}
