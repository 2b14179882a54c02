package links

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/timers"
)

// HandshakeWait is how long the handshake of a guest that connected now would wait for its turn.
func (l *Set) HandshakeWait() time.Duration { return l.turns.guestWait() }

// connected takes a dial whose connection has opened.
func (l *Set) connected(p *Path, proceed func()) {
	if p.closed {
		return
	}
	connecting, trip := l.hooks.Ways.Timing(p.link, l.env.Now()-p.since)
	l.Cleared(p.since, connectBytes)
	// The first answer of a run may well take as long as any link's round trip.
	mayBeTrue := l.budget.Thin() || !l.answered && trip <= timers.LongestTrip
	l.answered, l.signAt = true, l.env.Now()
	if p.AtHome() && p.direct() {
		p.seat.connectTime = connecting
	}
	// A dial that a later one has overtaken has lost a packet or sat out a break, and says nothing of the link.
	if p.since >= l.newest.dialledAt {
		l.newest.dialledAt, l.newest.trip = p.since, trip
	}
	trip = l.newest.trip
	l.gauge.observeTrip(p, trip)
	p.state, p.proceed = waiting, proceed
	l.thirdAfterConnect(trip)
	if !mayBeTrue && l.budget.Thin() && trip > time.Second && !l.Connected() {
		defer l.timeAfresh()
	}
	if l.Silent() {
		defer l.hooks.Tended() // a blackout may be over
	}
	if l.env.Now() < p.politeUntil {
		l.joinAfterHome(p, min(p.politeUntil, l.env.Now()+timers.LongestTurnWait-timers.QuietLink))
		return
	}
	l.turns.join(p)
	if p.AtHome() {
		// A relay drops a connection that stays idle. It is dialled again when its turn is near.
		l.env.After(&p.silence, timers.LongestTurnWait, func() {
			l.Close(p)
			l.Tend()
		})
	}
	l.turns.give()
}

// LetHomeGoFirst has a guest that connects wait for a knock at home, and for that handshake, until some time at most. When a blackout ends, a fleet's
// open dials all connect at once, and their handshakes would hold up everybody's first link.
func (p *Path) LetHomeGoFirst(until time.Duration) { p.politeUntil = until }

func (l *Set) joinAfterHome(p *Path, latest time.Duration) {
	l.env.After(&p.silence, min(max(2*timers.KnockGap, timers.KnockGap+l.budget.RoundTrip()*3/2), latest-l.env.Now()), func() {
		if l.env.Now() < latest && l.HomeComing() {
			l.joinAfterHome(p, latest)
			return
		}
		l.turns.join(p)
		l.turns.give()
	})
}

// timeAfresh is called when a connection was slow to open on a link that had been quick. The dial may only
// have waited for a break to end, and the device would then wait for a queue that is not there. A new dial
// costs one small packet and shows which it was. So each home relay whose dial is over a second old is
// dialled again.
func (l *Set) timeAfresh() {
	for _, s := range l.seats {
		p := s.direct.path
		if p != nil && p.Dialling() && l.env.Now()-p.since > time.Second {
			l.Close(p)
		}
		if s.direct.path == nil && l.env.Now() >= l.banEnd(s) {
			l.dialHome(s)
		}
	}
}

// observeHandshake learns the link's rates from the first round trip of a direct handshake.
func (p *Path) observeHandshake() {
	l := p.set
	took := max(l.env.Now()-p.since-p.queued, 0)
	if p.beside != nil && !p.beside.Opened() {
		p.beside = nil
	}
	if p.state == shakingHands && p.direct() && !p.inRush() {
		l.budget.ObserveHandshake(l.uncrowded(took))
	}
	p.openedIn = took
	l.budget.Hear(budget.HandshakeBytes)
	l.Cleared(p.since, budget.HandshakeBytes)
	l.turns.noteOpened()
	l.budget.Guess(cmp.Or(p.trip, took/2))
}

// observeWelcome learns from the second round trip.
func (p *Path) observeWelcome() {
	took := p.set.env.Now() - p.since
	// The connection's own time may have included lost packets.
	p.set.gauge.observeTrip(p, min(took, cmp.Or(p.trip, took)))
	if !p.inRush() {
		p.set.budget.ObserveWelcome(p.set.uncrowded(took), p.openedIn)
	}
	p.set.observeLateness(p, took)
	p.set.turns.end(p)
}

// inRush reports whether a handshake shares the link with other handshakes, so that its time says
// little of the link's rate. Once they have made a long queue the time counts again, since the link is then
// likely thin. It is not, if the others have been getting through all the while.
func (p *Path) inRush() bool {
	if p.beside != nil {
		return true
	}
	overlaps := func(other *Path) bool { return other != p && (other.state == shakingHands || other.state == greeting) }
	if p.AtHome() || !slices.ContainsFunc(p.set.guests, overlaps) {
		return false
	}
	return p.trip <= timers.LongestTrip || p.set.turns.brisk()
}

// ConnectTime is the longest that a home relay's latest connection took to open. Unlike a round trip it includes a
// proxy, a name server, and the head starts of addresses that are blocked.
func (l *Set) ConnectTime() (longest time.Duration) {
	for _, s := range l.seats {
		longest = max(longest, s.connectTime)
	}
	return min(longest, timers.PresumedQueue)
}
