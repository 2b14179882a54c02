package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// FollowRoster drops burned relays before anything else is written (P3). Tend dials the new ones.
func (l *Set) FollowRoster() {
	seated := func(key roster.Key) bool { _, _, ok := l.env.Roster().Find(key); return ok }
	home, old := l.env.Home(), l.seats
	l.crowd.count(l.ranked)
	l.stopListening(func(*Path) bool { return true })
	l.stopKnocking()
	var doomed []*Path
	l.seats = nil
	for _, i := range l.env.Chance.Perm(len(home.Relays)) {
		relay := home.Relays[i]
		s := &seat{leadWhenReady: old != nil && i == l.env.Chance.IntN(3)}
		if at := slices.IndexFunc(old, func(s *seat) bool { return s.relay.Key == relay.Key }); at >= 0 {
			s = old[at]
		} else {
			s.spareUntil = l.env.Now() + l.crowd.spread(timers.ReplacementSpan)
		}
		s.relay, s.direct.retryAt, s.tunnel.retryAt = relay, 0, 0
		l.seats = append(l.seats, s)
	}
	for _, p := range l.allPaths(old) {
		atHome := slices.ContainsFunc(l.seats, func(s *seat) bool { return s.relay.Key == p.relay.Key })
		switch {
		case !seated(p.relay.Key), p.via != roster.Key{} && !seated(p.via), p.seat != nil && !atHome, p.seat == nil && atHome:
			doomed = append(doomed, p)
		}
	}
	l.Close(doomed...)
	l.takeOffers()
}

func (l *Set) allPaths(seats []*seat) []*Path {
	all := slices.Concat(l.guests, l.detours.list())
	for _, s := range seats {
		for _, p := range []*Path{s.direct.path, s.tunnel.path} {
			if p != nil {
				all = append(all, p)
			}
		}
	}
	return all
}

// DialGuest dials a relay of another cell. It returns nil for one that the roster no longer lists (P3),
// or that has a path already. For yield, see host.Route. A silent relay is given its usual time, or atLeast if that is longer.
func (l *Set) DialGuest(relay roster.Relay, yield, atLeast time.Duration) *Path {
	if !l.makeWayForGuest(relay) {
		return nil
	}
	p := l.dial(relay, nil, nil, host.Route{Yield: yield, Limit: max(l.dialLimit(), atLeast)})
	l.guests = append(l.guests, p)
	return p
}

// hasPathTo matters because a relay keeps only one link to each device.
func (l *Set) hasPathTo(relay roster.Relay) bool {
	return slices.ContainsFunc(l.allPaths(l.seats), func(p *Path) bool { return p.relay.Key == relay.Key })
}

func (l *Set) dialHome(s *seat) {
	s.direct.path = l.dial(s.relay, s, nil, host.Route{Limit: l.limitIfBlocked(s)})
}

// dial completes a route that may already have a Yield and a Limit.
func (l *Set) dial(relay roster.Relay, s *seat, via *Path, route host.Route) *Path {
	p := &Path{set: l, relay: relay, seat: s, since: l.env.Now(), brief: route.Limit != 0}
	l.chargeDial()
	if via != nil {
		p.via = via.relay.Key
		route.Via = &host.Route{Key: via.relay.Key, Addresses: via.relay.Addresses}
		route.Tunnel = &wire.Tunnel{Card: l.hooks.Card().Bytes(), To: relay.Key}
	}
	if s != nil {
		p.patient = l.env.Now() < l.patientUntil(p.attempt())
		p.attempt().insisting = false
	}
	p.link = l.hooks.Ways.Dial(l.routeFor(p, route))
	l.byLink[p.link] = p
	return p
}

func (l *Set) routeFor(p *Path, route host.Route) host.Route {
	route.Key, route.Addresses = p.relay.Key, p.relay.Addresses
	route.Connected = func(proceed func()) { l.connected(p, proceed) }
	route.Queued = func(span time.Duration) { p.queued = span }
	if p.AtHome() {
		if !l.sparesInnerDoor(p.seat) {
			route.InnerDoor = l.env.Roster().InnerDoor
		}
		p.seat.dialled = true
	}
	if p.patient {
		route.PutOff = func(wait time.Duration) { l.putOff(p, wait) }
	}
	return route
}

// Tend dials whatever is due.
func (l *Set) Tend() {
	now, reached := l.env.Now(), l.promised()
	var carriers []*Path
	for _, p := range l.ranked {
		if p.direct() {
			carriers = append(carriers, p)
			if p.seat != nil {
				reached++
			}
		}
	}
	if short := reached < 2; short != l.short {
		l.short, l.shortSince = short, now
	}
	due := func(way int, a *attempt, at time.Duration) bool {
		at = max(at, a.retryAt, l.comeBackAt(a))
		if !a.insisting && (a.dropped || a.putOffUntil != 0) {
			at = max(at, l.restEnd(way))
		}
		at = max(at, l.rollFirstUntil(a))
		if a.path == nil && at > now {
			l.tending.NoLater(l.env.Host, at, l.Tend)
		}
		return a.path == nil && at <= now
	}
	turn := max(l.turns.at(true)-l.budget.RoundTrip(), l.turns.heldUntil, l.knocker.sparedUntil)
	for way, s := range l.seats {
		if l.short {
			s.spareUntil = 0
		}
		if due(way, &s.direct, max(s.spareUntil, s.heldUntil, l.banEnd(s), turn, l.connectingUntil(), l.spareTunnel(s), l.dialPause(s), l.roomToRedial(s))) {
			l.dialHome(s)
		}
		if p := s.tunnel.path; p != nil && !p.Opened() && !slices.ContainsFunc(carriers, func(c *Path) bool { return c.relay.Key == p.via }) {
			l.Close(p) // its carrier is out of reach, and the dial would take a minute to fail
		}
		// With two home relays a device loses nothing, so a dead third is not chased.
		if l.short && len(carriers) > 0 && !l.Queued() && s.direct.isStuck() && due(way, &s.tunnel, max(carriers[0].since+l.DialGrace(), l.banEnd(s), turn, s.tunnelPause(carriers))) {
			s.tunnel.path = l.dial(s.relay, s, carriers[s.tunnel.failures%len(carriers)], host.Route{})
		}
	}
	if l.Queued() {
		l.tending.NoLater(l.env.Host, l.gauge.queueEnd(), l.Tend)
	}
	if !l.Connected() {
		l.doubtLink()
	}
	l.turns.give()
	l.hooks.Tended()
}

// connectingUntil holds back a thin link's next dial while another to a home relay is about to connect.
// Only one of them could have the next turn.
func (l *Set) connectingUntil() (until time.Duration) {
	for _, s := range l.seats {
		if p := s.direct.path; p != nil && p.state <= waiting && l.budget.Thin() {
			until = max(until, p.since+2*l.budget.RoundTrip()+timers.LongestTurnWait)
		}
	}
	return until
}

// DialGrace is how long a handshake may take before other ways are tried too.
func (l *Set) DialGrace() time.Duration {
	return timers.DialGrace + 3*l.budget.RetryTimeout() + 2*l.budget.TurnLength()
}

// redial ends every wait for a home relay, and gives up the dials that stale says are stuck.
func (l *Set) redial(stale func(*Path) bool) {
	for _, s := range l.seats {
		if p := s.direct.path; p != nil && !p.Opened() && stale(p) {
			l.Close(p)
		}
		s.direct.failures, s.direct.retryAt, s.tunnel.retryAt, s.heldUntil = 0, 0, 0, 0
	}
}

// Reset closes every path and ends every wait, after a change of network. Tend dials again.
func (l *Set) Reset() {
	l.Close(l.allPaths(l.seats)...)
	l.stopListening(func(*Path) bool { return true })
	l.redial(func(*Path) bool { return true })
	l.stopKnocking()
	l.turns.startAfresh()
	l.turnedAway, l.line = turnedAway{}, line{}
	l.budget.Forget()
}

// ReconnectHome makes the home relays start afresh, and send again whatever is unacknowledged.
func (l *Set) ReconnectHome() {
	l.Close(slices.DeleteFunc(l.allPaths(l.seats), func(p *Path) bool { return p.seat == nil || !p.Opened() })...)
	l.Tend()
}

// Fail closes a path, and waits longer each time before it is dialled again.
func (l *Set) Fail(p *Path) {
	if p.state == shakingHands && !p.closed {
		l.noteTurnedAway(p.relay.Key)
	}
	if s := p.seat; s != nil {
		// A relay that turns the device away may be full. The other's answer is about to show whether the cell is.
		if p.state != shakingHands || !slices.ContainsFunc(l.seats, func(other *seat) bool { return other != s && other.isShakingHands() }) {
			l.holdThirdFor(0)
		}
		a := p.attempt()
		s.noteStall(p, l.env.Now())
		a.putOffUntil, a.dropped, a.unreachable = 0, p.state == shakingHands, !p.Opened()
		if p.Welcomed() && l.env.Now()-p.since > timers.Steady {
			a.failures = 0
		}
		if a.failures == 0 {
			a.failingSince = l.env.Now()
		}
		policy := timers.Redial
		if l.hooks.Revoked() {
			policy = timers.Denial
		} else if l.short && a == &s.direct && !p.refused {
			policy = timers.ShortRedial
		}
		a.retryAt = l.env.Now() + time.Duration(l.env.Chance.Float64()*float64(timers.RedialSpread)) + l.env.Chance.Jitter(policy.Wait(timers.FirstRedial, a.failures, l.env.Now()-a.failingSince))
		s.spareUntil = l.env.Now() + l.crowd.spread(0)
		// A device that is short of relays tries again at once, but a relay that then turns it away
		// may be doing so to thousands.
		a.failures++
		if a.failures > 1 && len(l.ranked) > 0 {
			a.retryAt = max(a.retryAt, s.spareUntil)
		}
	}
	l.Close(p)
	l.keepAppointment()
	l.Tend()
}
