package links

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

const (
	second = time.Second
	milli  = time.Millisecond
)

// A rig is a Set whose relays do only what the test says.
type rig struct {
	*envtest.Rig
	*Set
	revoked bool
	readied []*Path
	changes int
}

// start returns a Set that has just dialled all its home relays.
func start(t *testing.T) *rig {
	r := startWithTwo(t)
	r.holdThirdFor(0)
	r.Tend()
	return r
}

// startWithTwo returns one as it really starts.
func startWithTwo(t *testing.T) *rig {
	r := unstarted(t)
	r.Start()
	return r
}

func unstarted(t *testing.T) *rig {
	r := &rig{Rig: envtest.New(t, 6)}
	r.Set = New(r.Env, Hooks{
		Card: func() *card.Card { return r.Card }, Revoked: func() bool { return r.revoked }, Greeting: func(roster.Key) *wire.Greeting { return nil },
		Opened: func(*Path, bool) {}, Ready: func(p *Path) { r.readied = append(r.readied, p) }, Lost: func([]*Path) {},
		Demoted: func(*Path) {}, Detoured: func(string) {}, Tended: func() {}, Changed: func() { r.changes++ },
	})
	r.Changed = func(*roster.Bundle) { r.FollowRoster(); r.Tend() }
	return r
}

// atHome returns a Set with three home paths on a quick link, the lead first.
func atHome(t *testing.T) (r *rig, a, b, c *Path) {
	r = start(t)
	r.Run(50 * milli)
	r.open(r.Dials[:3]...)
	return r, r.ranked[0], r.ranked[1], r.ranked[2]
}

func linkOf(p *Path) *envtest.Link { return p.link.(*envtest.Link) }

// connect reports when the handshake has had its turn.
func (r *rig) connect(l *envtest.Link) (began *bool) {
	began = new(bool)
	l.Connected(func() { *began = true })
	return began
}

// greet takes dials to the end of their handshakes.
func (r *rig) greet(links ...*envtest.Link) {
	var turns []*bool
	for _, l := range links {
		turns = append(turns, r.connect(l))
	}
	for i, l := range links {
		for !*turns[i] && !l.Closed {
			r.Run(milli)
		}
		r.Run(r.budget.RoundTrip())
		r.Opened(r.Find(l))
	}
}

// open takes dials as far as a Welcome, and returns the last one's path.
func (r *rig) open(links ...*envtest.Link) (p *Path) {
	r.greet(links...)
	r.Run(r.budget.RoundTrip())
	for _, l := range links {
		p = r.Find(l)
		r.welcome(p, true)
	}
	return p
}

func (r *rig) welcome(p *Path, ready bool) {
	r.Heard(p)
	r.TakeWelcome(p, &wire.Welcome{Ready: ready})
}

func (r *rig) last() *envtest.Link { return r.Dials[len(r.Dials)-1] }

func (r *rig) guest(relay roster.Relay) *Path {
	r.DialGuest(relay, 0, 0)
	r.Run(50 * milli)
	return r.open(r.last())
}

// keep lets time pass, in which those paths get their heartbeats.
func (r *rig) keep(d time.Duration, paths ...*Path) {
	for ; d > 0; d -= second {
		for _, p := range paths {
			r.Heard(p)
		}
		r.Run(min(d, second))
	}
}

// thin has the link measured as the thinnest.
func (r *rig) thin() {
	for _, p := range r.ranked {
		p.trip = 2 * second
	}
	r.gauge.setRoundTrip(2 * second)
}

func (r *rig) dialsTo(key roster.Key, tunnels bool) []*envtest.Link {
	return slices.DeleteFunc(slices.Clone(r.Dials), func(l *envtest.Link) bool { return l.Key != key || (l.Via != nil) != tunnels })
}

// refuse has a relay turn down each direct dial for a while, and counts them.
func (r *rig) refuse(key roster.Key, d time.Duration, alive ...*Path) (dials int) {
	for ; d > 0; d -= 100 * milli {
		for _, l := range r.dialsTo(key, false) {
			if !l.Closed {
				r.Fail(r.Find(l))
				dials++
			}
		}
		r.keep(100*milli, alive...)
	}
	return dials
}

func (r *rig) crowded(p *Path) {
	r.Keeper.Handle(p.link, &wire.Version{Version: r.Roster().Version, Crowd: 125})
	r.crowd.count(r.ranked)
}

func checks(p *Path) int { return len(envtest.Sent[*wire.Hello](linkOf(p))) - 1 }
