package live

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

// A burned relay's replacement may take over its host name while the seized server still answers at the old IP
// address. So a host that meets strays looks again at each name under which a relay has lately answered it.
const (
	namesEvery   = 30 * time.Second // which leaves half of a roster's minute to fetch it
	namePatience = 2 * time.Minute
)

// names belongs to the loop.
type names struct {
	checks map[string]*nameCheck // by address
	next   host.Timer            // one for all links, so that a phone's radio wakes once
}

type nameCheck struct {
	began   time.Duration
	running bool
}

// watchNames follows the names of a link that has just opened.
func (h *Host) watchNames(l *link, route host.Route) {
	if h.strays == nil || route.Via != nil || route.Way != "" { // another server looks those up
		return
	}
	l.names = slices.DeleteFunc(slices.Clone(route.Addresses), isNumeric)
	if h.dialer.out.Lookup() != nil {
		for _, address := range l.names {
			h.checkName(address, l.peer)
		}
	}
	if len(l.names) > 0 && h.names.next == nil {
		h.names.next = h.After(h.config.namesEvery, h.checkNames)
	}
}

func (h *Host) checkNames() {
	known := make(map[string]roster.Key)
	for l := range h.links {
		for _, address := range l.names {
			known[address] = l.peer
		}
	}
	h.names.next = nil
	if len(known) == 0 {
		return
	}
	due, wait := slices.Collect(maps.Keys(known)), h.config.namesEvery
	// Behind a proxy each look costs a handshake, so the names take turns. A cell's three, and a guest's, all fit into 45 s.
	if h.dialer.out.Lookup() == nil {
		wait = max(min(wait, wait*3/2/time.Duration(len(due))), wait/4)
		due = []string{slices.MinFunc(due, func(a, b string) int { return cmp.Compare(h.names.checkOf(a).began, h.names.checkOf(b).began) })}
	}
	h.names.next = h.After(wait, h.checkNames)
	for _, address := range due {
		h.checkName(address, known[address])
	}
}

func (n *names) checkOf(address string) *nameCheck {
	if n.checks == nil {
		n.checks = make(map[string]*nameCheck)
	}
	if n.checks[address] == nil {
		n.checks[address] = &nameCheck{began: -namesEvery}
	}
	return n.checks[address]
}

// checkName hands the strays' machine any other relay than the known one that the name now leads to.
func (h *Host) checkName(address string, known roster.Key) {
	check := h.names.checkOf(address)
	if check.running || h.Now()-check.began < h.config.namesEvery/4 {
		return
	}
	*check = nameCheck{began: h.Now(), running: true}
	go func() {
		ctx, cancel := context.WithTimeout(h.ctx, namePatience)
		defer cancel()
		greet := func(ctx context.Context, conn net.Conn, address string) (net.Conn, error) {
			return conn, h.visit(ctx, conn, address, known)
		}
		if out := h.dialer.out; out.Lookup() == nil {
			egress.Connect(ctx, out, []string{address}, greet)
		} else {
			egress.ConnectIfMoved(ctx, out, address, greet)
		}
		h.Do(func() { check.running = false })
	}()
}

// visit succeeds only if it meets the known relay, since that makes the address the name's last good one.
func (h *Host) visit(ctx context.Context, conn net.Conn, address string, known roster.Key) error {
	isKnown := false
	c := &call{dialer: h.dialer, incognito: true, stray: func(s session) {
		if isKnown = s.peer == known; isKnown {
			s.Close()
		} else {
			h.openStray(s)
		}
	}}
	_, err := c.greet(ctx, newSocket(conn, &h.stats, new(account)), address)
	if isKnown {
		return nil
	}
	return err
}

func isNumeric(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err == nil
}
