package egress

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
)

const maxRoutes = 32

// routes knows from which of the machine's addresses recent connections left.
type routes struct {
	mu      sync.Mutex
	watched bool
	local   bool         // some connection does not depend on the machine's routes
	recent  []route      // the newest last
	own     []netip.Addr // the machine's addresses, as last seen
}

type route struct {
	to   netip.AddrPort
	from netip.Addr // invalid while there is no route
}

// Watch has moved called, until ctx ends, whenever the machine is on another network or back on
// one. Its open connections are then probably dead, and new ones may work. Call it before the first
// dial.
func (d *Dialer) Watch(ctx context.Context, moved func()) error {
	if d.config.Sockets != nil { // and thousands of watches on one machine take the kernel minutes to close
		return nil
	}
	d.routes.mu.Lock()
	d.routes.watched = true
	d.routes.mu.Unlock()
	watchAdverts(ctx, d.takeAdvert) // without it, translators are found in the other ways
	return watchSystem(ctx, func() {
		if d.routes.changed() {
			moved()
		}
	})
}

// Moved forgets what held only for the last network.
func (d *Dialer) Moved() {
	d.translators.forget()
	d.forgetSessions()
	d.book.mu.Lock()
	defer d.book.mu.Unlock()
	for address, e := range d.book.entries {
		e.stalls = 0
		d.book.entries[address] = e
	}
}

func (r *routes) note(to netip.AddrPort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.local = r.local || to.Addr().IsLoopback()
	if !r.watched || to.Addr().IsLoopback() || slices.ContainsFunc(r.recent, func(old route) bool { return old.to == to }) {
		return
	}
	if len(r.recent) == 0 {
		r.own = ownAddresses()
	}
	r.recent = append(r.recent[max(len(r.recent)+1-maxRoutes, 0):], route{to, sourceFor(to)})
}

// noteOpened is note for a connection from Config.Dial, which may not have followed the routes.
func (r *routes) noteOpened(conn net.Conn) {
	from, _ := conn.LocalAddr().(*net.TCPAddr)
	to := remoteOf(conn)
	r.mu.Lock()
	follows := r.watched && to.IsValid() && (to.Addr().IsLoopback() || from.AddrPort().Addr().Unmap() == sourceFor(to))
	r.local = r.local || !follows
	r.mu.Unlock()
	if follows {
		r.note(to)
	}
}

// changed reports whether a connection would now leave from another address than before. Losing a
// route is not yet a change, because nothing can be done until the machine has some other way out.
func (r *routes) changed() (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var routed bool
	var lost []netip.Addr // the sources of the routes that have just gone
	for i, old := range r.recent {
		from := sourceFor(old.to)
		r.recent[i].from = from
		if from.IsValid() {
			routed, changed = true, changed || from != old.from
		} else if old.from.IsValid() {
			lost = append(lost, old.from)
		}
	}
	before := r.own
	r.own = ownAddresses()
	if routed || r.local {
		return changed
	}
	// No peer can be reached where it was, if any was known. It may be from a new address of the machine,
	// or from one of the other IP version, since names and translators then lead elsewhere.
	return slices.ContainsFunc(r.own, func(own netip.Addr) bool {
		return !slices.Contains(before, own) || (len(lost) > 0 && !slices.ContainsFunc(lost, func(from netip.Addr) bool { return from.Is4() == own.Is4() }))
	})
}

// sourceFor asks the system's routing table. Connecting a UDP socket sends nothing.
func sourceFor(to netip.AddrPort) netip.Addr {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

func ownAddresses() (own []netip.Addr) {
	listed, _ := net.InterfaceAddrs()
	for _, address := range listed {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			own = append(own, prefix.Addr())
		}
	}
	return own
}
