package gate

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	sweepTime = 5 * time.Second
	// A caller that has said nothing to a mirror for this long is between two polls.
	pollTime = 10 * time.Second
)

// sweep closes links until ctx ends: those that are idle or at a shut entrance, and those whose target has left the roster or has moved.
func (g *Gate) sweep(ctx context.Context) {
	defer g.links.shut()
	for {
		select {
		case <-time.After(sweepTime):
		case <-ctx.Done():
			return
		}
		listed, resting := g.listed(), make(map[string][]*link)
		for _, l := range g.links.all() {
			switch kind := listed[l.target]; {
			case kind == unlisted || l.idle() > idleTime || g.isShut(l.entrance.name):
				l.end()
			case kind == namedMirror && l.idle() > pollTime && l.answered.Load():
				resting[l.target] = append(resting[l.target], l)
			}
		}
		for target, links := range resting {
			g.endIfMoved(ctx, target, links)
		}
	}
}

// endIfMoved does for devices what they cannot do behind a gate. They keep their connection to a mirror
// between polls, so a seized server would keep its callers after its name has been given to another.
func (g *Gate) endIfMoved(ctx context.Context, target string, links []*link) {
	var present []netip.Addr
	if g.config.Lookup != nil {
		ctx, cancel := context.WithTimeout(ctx, sweepTime)
		defer cancel()
		host, _, _ := net.SplitHostPort(target)
		found, err := g.config.Lookup(ctx, "ip", host)
		if err != nil {
			return // a new dial would fail too
		}
		present = found
	}
	for _, l := range links {
		if !slices.ContainsFunc(present, func(ip netip.Addr) bool { return ip.Unmap() == l.reached }) {
			l.end()
		}
	}
}
