package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
)

// guests finds another way into the network, for a device that has no proof or reaches fewer than two
// home relays. P3 does not rest on that, so it goes at a pace that relays can bear from all devices at
// once. It also closes the sweep's guests when they have had their chance.
type guests struct {
	env     *env.Env
	links   *links.Set
	monitor *Monitor // only read
	sweep   *sweep

	sought   int           // dials since the device last had a way in
	soughtAt time.Duration // of the last
	inVain   int           // guests since then that let it in, and were of no use
}

// usualInVain is how many guests may be of no use before the fault more likely lies with the whole network. If that is
// overloaded, each further handshake only adds to its load.
const usualInVain = 8

func (g *guests) wanted() bool {
	short, _ := g.links.Short()
	short = short && !(g.links.Budget().Thin() && g.links.HomeUntried()) // the next home relay only awaits its turn
	if g.sweep.returning() && g.links.HomeComing() {
		return false
	}
	return g.monitor.adrift() || (short && !slices.ContainsFunc(g.links.Guests(), (*links.Path).Welcomed))
}

// review judges each guest, and closes all that are of no more use.
func (g *guests) review() {
	g.takeBackRush()
	wanted, keep, dark := g.wanted(), g.needed(), g.sweep.stillDark()
	chance := 4*time.Second + timers.SweepYield + 4*g.links.Budget().RetryTimeout() + linkTime(g.links, 4*handshakeBytes)
	var done []*links.Path
	for _, t := range g.sweep.targets {
		if t.guest != nil && g.judge(t, g.chanceEnds(t.guest, chance)) {
			t.endDial(silent)
		}
	}
	for _, p := range g.links.Guests() {
		if dark && p.Dialling() { // the host ends it, or a sign of the network brings a step
			continue
		}
		t := g.sweep.byKey[p.Relay().Key]
		visiting := t != nil && t.guest == p && t.state != unvisited
		switch {
		case p == keep, p.Pinned():
		case g.env.Now() >= g.chanceEnds(p, chance) || (!wanted && !visiting):
			done = append(done, p)
			if p.Opened() {
				g.inVain++
			}
		default:
			g.sweep.stepBy(g.chanceEnds(p, chance))
		}
	}
	g.links.Close(done...)
	g.shed(keep)
}

// mostGuests may stay open for a roster that they have claimed and are not sending.
const mostGuests = 4

// shed closes any further ones, since each costs a relay a link, and the device its heartbeats. The oldest stay, which have had the
// longest to bring it. An honest relay sends it at once, so the others have been visited if they have had time for a lost packet.
func (g *guests) shed(keep *links.Path) {
	var idle []*links.Path
	for _, p := range g.links.Guests() {
		if p.Opened() && g.links.Ahead(p) && p != keep && !p.Pinned() {
			idle = append(idle, p)
		}
	}
	var done []*links.Path
	for _, p := range idle[min(mostGuests, len(idle)):] {
		if until := p.AwaitedUntil(); g.env.Now() < until {
			g.sweep.stepBy(until)
			continue
		}
		if t := g.sweep.byKey[p.Relay().Key]; t != nil && t.guest == p && g.judge(t, 0) {
			t.endDial(silent)
		}
		done = append(done, p)
	}
	g.links.Close(done...)
}

// takeBackRush ends the dials that have jammed the link, since the kernel's repeats of their packets would keep it
// so for minutes. They do not count as made. Nor do blind ones once the link is back, which would all get through together,
// or those that would take a thin link from its first handshake at home.
func (g *guests) takeBackRush() {
	for _, t := range g.sweep.targets {
		switch p := t.guest; {
		case p == nil || p.Opened():
		case t.rushed && g.links.Budget().Jammed():
			t.endDial(asked)
			g.links.Close(p)
		case !p.Begun() && t.falseClaims == 0 && !t.inFirstMinute(g.env.Now()) && g.sweep.returning() && g.sweep.goesByDatagram() && g.links.HomeComing():
			t.endDial(asked)
			g.links.Close(p)
		case t.blind && !p.Begun() && g.links.Connected():
			t.endDial(silent)
			t.dialledAt -= timers.BlindPass
			g.links.Close(p)
		}
	}
}

// chanceEnds leaves a guest that has not connected to the host, which alone knows of proxies and other addresses.
func (g *guests) chanceEnds(p *links.Path, chance time.Duration) time.Duration {
	if p.Dialling() {
		return g.env.Now() + chance
	}
	if !p.Opened() { // its handshake may have stalled, and another way may yet get through
		chance += g.links.Dialer().Spread()
	}
	return p.MovedAt() + chance
}

// judge reports whether the visit to a target is over: its guest link has closed, has shown that the relay
// holds nothing newer, or has run out of time. A relay that let the link open and then showed nothing is
// blamed.
func (g *guests) judge(t *target, chanceEnds time.Duration) (over bool) {
	p, now := t.guest, g.env.Now()
	switch {
	case p.Closed(), p.Welcomed() && t.clearAt >= p.Since():
	case now < chanceEnds:
		return false
	case p.Opened():
		if t.askAfter <= now {
			t.blame(now)
		}
		t.dialAfter = t.askAfter
	}
	return true
}

// needed returns the guest to keep open, or nil: the one that brings the proofs, or that gives a second way
// in beside a lone home relay.
func (g *guests) needed() *links.Path {
	if carrier := g.monitor.carrier; g.monitor.proved() && carrier != nil && !carrier.AtHome() && !carrier.Closed() {
		return carrier
	}
	short, _ := g.links.Short()
	at := slices.IndexFunc(g.links.Ranked(), func(p *links.Path) bool { return !p.AtHome() })
	if at >= 0 && (short || (at == 0 && !g.monitor.adrift())) {
		return g.links.Nth(at)
	}
	return nil
}

// seek dials the next relay, if it is time.
func (g *guests) seek() {
	foreign := len(g.sweep.targets) - 3
	if !g.wanted() || foreign == 0 {
		g.sought, g.inVain = 0, 0
		return
	}
	now, at := g.env.Now(), g.soughtAt+g.gap(foreign)
	if g.soughtAt == 0 {
		at = now
	}
	if _, since := g.links.Short(); g.monitor.failures < 2 && g.links.HomeUntried() {
		at = max(at, since+2*time.Second+g.links.DialGrace())
	}
	at = max(at, g.links.RestUntil())
	if g.sweep.returning() {
		at = max(at, g.sweep.returnedAt+g.links.DialGrace())
	}
	if g.sweep.spares() && g.sweep.answeredAt < now-timers.KeepAlive/2 { // until a relay has shown that it is in reach
		at = max(at, g.links.Budget().FreeAt()+timers.ThinTurn)
	}
	if g.links.Budget().Thin() {
		at = max(at, g.sweep.dialledAt+g.sweep.dialGap())
	}
	if at <= now && g.mayDial() && !g.sweep.holdsDial(g.sweep.nextAsk()) {
		g.dialNext()
	}
	g.sweep.stepBy(max(at, now+time.Second))
}

// mayDial is false once the sweep is dialling every relay anyway.
func (g *guests) mayDial() bool { return slices.ContainsFunc(g.sweep.targets, (*target).mayBeSought) }

func (t *target) mayBeSought() bool { return !t.home && t.guest == nil && t.state != silent }

// dialNext takes the relay that was dialled longest ago. One that answers datagrams comes sooner.
func (g *guests) dialNext() {
	var visits agenda
	for _, t := range g.sweep.targets {
		switch {
		case !t.mayBeSought() || g.sweep.tidal(t):
		case t.answered:
			visits = visits.with(visit{t, t.dialledAt - timers.LaterPass})
		default:
			visits = visits.with(visit{t, t.dialledAt})
		}
	}
	if next := firstOf(visits, 0); next.target != nil {
		if g.sought == 0 && g.monitor.adrift() {
			g.sweep.timeLink()
		}
		g.sought, g.soughtAt = g.sought+1, g.env.Now()
		g.sweep.dial(next.target)
	}
}

// gap is the wait between two dials. It grows once they have shown that another relay is no better.
func (g *guests) gap(relays int) time.Duration {
	gap := timers.LingerGap
	switch {
	case g.monitor.behindAsOf(g.env.Now()) && g.links.Alive():
		gap = timers.IdlePass
	case g.sought < relays:
		gap = pace.Backoff(gap, max(g.inVain-usualInVain, 0), timers.LaterPass)
	case !g.monitor.adrift() || g.links.Revoked():
		gap = timers.IdlePass / time.Duration(relays)
	case g.links.Alive():
		gap = timers.LaterPass
	}
	return max(gap, timers.LingerGap, g.sweep.dialGap())
}
