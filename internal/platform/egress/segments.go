package egress

import (
	"strings"
	"syscall"
	"time"
)

// Some paths drop large packets and send no word of it, and TCP then repeats them for ever. A
// segment size that is set before connecting holds in both directions, because the SYN announces it.
//
// The first size is the system's own. The second passes nearly every tunnel, for 1.6% more bytes in
// bulk. The last makes the packets of 576 bytes that every IPv4 host must take.
var segmentSizes = []int{0, 1024, smallestSegment}

const (
	smallestSegment = 536
	// Some radios and tunnels pass even less. Headers then take a fifth of a link, so this size is
	// only for an address where a handshake has hung at the smallest of the others.
	lastResortSegment = 216
	lastResortStalls  = 1000
	hungHandshake     = 45 * time.Second
	stallsCount       = time.Hour
)

// Stalled reports that a new connection to an address opened and then fell silent. That is what a
// path that loses large packets looks like, so the next ones there use smaller packets for a while.
func (d *Dialer) Stalled(address string) {
	if proxy, _ := d.proxies.choose("https", address); proxy != nil {
		address = proxy.Host
	}
	d.book.update(address, func(e *entry) { e.stalls, e.stalledAt = e.recentStalls()+1, time.Now() })
}

func (d *Dialer) hungAtSmallest(address string) {
	d.book.update(address, func(e *entry) { e.stalls, e.stalledAt = lastResortStalls, time.Now() })
}

func (e entry) recentStalls() int {
	if time.Since(e.stalledAt) > stallsCount {
		return 0
	}
	return e.stalls
}

func (d *Dialer) segmentSize(t target) int {
	step := d.book.entry(t.address).recentStalls()
	if step >= lastResortStalls {
		return lastResortSegment
	}
	if !d.config.Wired && !t.ip.Addr().IsLoopback() {
		step++
	}
	return segmentSizes[min(step, len(segmentSizes)-1)]
}

// limitSegments returns a net.Dialer's Control. A system that refuses the size still connects.
func limitSegments(size int) func(network, _ string, conn syscall.RawConn) error {
	if size == 0 {
		return nil
	}
	return func(network, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) { setSegmentSize(fd, size, strings.HasSuffix(network, "6")) })
	}
}
