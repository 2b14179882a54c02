package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
)

// A Dialer is the host as it reaches relays. Package ways has the real one, and says what each method does.
type Dialer interface {
	host.Host
	Knock(host.Route) host.Link
	Timing(link host.Link, took time.Duration) (connecting, trip time.Duration)
	Demoted(host.Link) bool
	InLine(host.Link) bool
	Crowded() bool
	HasChoice() bool
	Undecided() bool
	Indirect() bool
	Spread() time.Duration
	Review()
	Hurry()
}

// directly is a Dialer with no other way than the direct one.
type directly struct{ host.Host }

func (d directly) Knock(route host.Route) host.Link                          { return d.Dial(route) }
func (directly) Timing(_ host.Link, took time.Duration) (_, _ time.Duration) { return took, took }
func (directly) Demoted(host.Link) bool                                      { return false }
func (directly) InLine(host.Link) bool                                       { return false }
func (directly) Crowded() bool                                               { return false }
func (directly) HasChoice() bool                                             { return false }
func (directly) Undecided() bool                                             { return false }
func (directly) Indirect() bool                                              { return false }
func (directly) Spread() time.Duration                                       { return 0 }
func (directly) Review()                                                     {}
func (directly) Hurry()                                                      {}

// Dialer is what the paths are dialled through.
func (l *Set) Dialer() Dialer { return l.hooks.Ways }

// HomeReached counts the home relays that have welcomed the device or promised it a turn. None counts while all are silent.
func (l *Set) HomeReached() (relays int) {
	if l.knocker.stage == knocking {
		return 0
	}
	for _, s := range l.seats {
		if s.direct.isWelcomed() || s.tunnel.isWelcomed() {
			relays++
		}
	}
	return relays + l.promised()
}

// Unheard is for how long a device that knocks has doubted its link. It is zero for any other.
func (l *Set) Unheard() time.Duration {
	if l.knocker.stage != knocking {
		return 0
	}
	return l.env.Now() - l.knocker.since
}

func (a *attempt) isWelcomed() bool { return a.path != nil && a.path.Welcomed() }

// TryAgain dials the missing home relays without the usual wait, since another way may reach them.
func (l *Set) TryAgain() {
	if l.HomeReached() >= 2 {
		return
	}
	l.turnedAway.restUntil = 0 // a filter that cuts handshakes looks like a relay that turns callers away
	if l.knocker.stage == knocking {
		// A knock tries one way only, so the silent paths must make room for dials that try them all.
		silent := slices.DeleteFunc(slices.Clone(l.ranked), func(p *Path) bool { return !p.AtHome() || l.inReach(p.seat) })
		for _, p := range silent {
			l.listenTo(p)
		}
		l.Close(silent...)
	}
	for _, s := range l.seats {
		// A way that stalls each link after its handshake would keep this relay from the other ways for half a minute.
		for _, p := range []*Path{s.direct.path, s.tunnel.path} {
			if p != nil && p.Opened() && !p.Welcomed() && p.TakesWorseWay() {
				l.Close(p)
			}
		}
	}
	l.RetryHome()
}

// uncrowded bounds the time of a handshake's round trip while it may have stood behind the certificates of bridges.
// They would make a link of 30 kbit/s seem one of 5, and an idle device has nothing else to time it by.
func (l *Set) uncrowded(took time.Duration) time.Duration {
	const tripBytes = 700
	if !l.hooks.Ways.Crowded() {
		return took
	}
	return min(took, l.budget.RoundTrip()+pace.Transfer(tripBytes, budget.GuessedRate))
}

// LeadLink is the link of the best path that a relay has welcomed, or nil.
func (l *Set) LeadLink() host.Link {
	for _, p := range l.ranked {
		if p.Welcomed() {
			return p.link
		}
	}
	return nil
}

// InLine reports whether the path's dial waits for the link, to try some way.
func (p *Path) InLine() bool { return p.set.hooks.Ways.InLine(p.link) }

// TakesWorseWay reports whether the path has got through by a way that has since gone behind the others.
func (p *Path) TakesWorseWay() bool { return p.set.hooks.Ways.Demoted(p.link) }
