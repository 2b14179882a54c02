// Package shape puts a bad network between a process and its sockets: delay, a narrow
// bottleneck, and outages that nobody is told of. It needs no privileges.
package shape

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"tideline.example/driftwood/internal/lab/run/netns"
)

// Conditions are the state of a link. The zero value is a perfect link.
type Conditions struct {
	RTT  time.Duration
	Rate float64 // bytes a second in each direction; 0 is no limit
	// Blocked says whether traffic with an address vanishes. The address of an accepted
	// connection is "". Nil blocks nothing.
	Blocked func(address string) bool
}

func (c Conditions) blocks(address string) bool { return c.Blocked != nil && c.Blocked(address) }

// A Link is one machine's attachment to the network, shared by all its connections.
type Link struct {
	// Namespace, if set, is where the link dials from.
	Namespace *netns.Namespace
	// Source, if set, is the address that it dials from otherwise.
	Source netip.Addr
	// Meter, if set, counts the link's traffic.
	Meter *Meter
	// Touch, if set, is called at each dial of an address and each write to it.
	Touch func(address string)
	// Spared, if set, promises that no conditions will ever affect traffic with an address.
	Spared func(address string) bool

	up, down bottleneck

	mu         sync.Mutex
	conditions Conditions
	conns      map[*conn]struct{}
}

// Set changes the conditions, for open connections too.
func (l *Link) Set(c Conditions) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conditions = c
	for conn := range l.conns {
		conn.set(c)
	}
}

// Sever ends the link for good, and closes its sockets as the death of their process would.
func (l *Link) Sever() {
	l.Set(Conditions{Blocked: func(string) bool { return true }})
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.conns {
		l.countPackets(c)
		c.Conn.Close()
	}
}

func (l *Link) current() Conditions {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conditions
}

const synBytes = 60

// synGaps are the seconds that Linux waits after each unanswered SYN before it gives up.
var synGaps = [...]time.Duration{1, 2, 4, 8, 16, 32, 64}

// Dial connects as TCP would: it takes a round trip, and while the address is blocked it hangs,
// to complete with the first repeated SYN that gets through. The network may also be "udp".
func (l *Link) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil { // a real dialler sends nothing then, so nothing may be recorded
		return nil, err
	}
	if network == "udp" && l.Namespace == nil {
		return l.dialDatagrams(address), nil
	}
	door, address := address, OuterDoor(address)
	l.touch(address)
	for _, gap := range synGaps {
		c := l.current()
		if !c.blocks(address) {
			return l.connect(ctx, network, door, c)
		}
		l.Meter.lostPacket()
		if err := sleep(ctx, gap*time.Second); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, os.ErrDeadlineExceeded)
}

func (l *Link) connect(ctx context.Context, network, address string, c Conditions) (net.Conn, error) {
	l.Meter.wake()
	// The peer's accept returns only after the handshake, so the whole wait comes first. A SYN stands
	// in the link's queues, which is how a device learns that it is filling them.
	for _, b := range []*bottleneck{&l.up, &l.down} {
		if err := sleep(ctx, time.Until(b.arrival(synBytes, c))); err != nil {
			return nil, err
		}
	}
	raw, err := l.openSocket(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return l.wrap(raw, OuterDoor(address)), nil
}

// Listener returns a listener whose connections go over the link.
func (l *Link) Listener(inner net.Listener) net.Listener { return listener{inner, l} }

type listener struct {
	net.Listener
	link *Link
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.link.wrap(raw, ""), nil
}

func (l *Link) wrap(raw net.Conn, address string) *conn {
	c := &conn{Conn: raw, link: l, address: address}
	c.changed.L = &c.mu
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns == nil {
		l.conns = map[*conn]struct{}{}
	}
	l.conns[c] = struct{}{}
	c.set(l.conditions)
	return c
}

// release closes a connection's socket.
func (l *Link) release(c *conn) {
	l.mu.Lock()
	l.countPackets(c)
	delete(l.conns, c)
	l.mu.Unlock()
	c.Conn.Close()
}

// CountPackets brings the meter's count of packets up to date. Otherwise a connection's packets
// are counted when it closes.
func (l *Link) CountPackets() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.conns {
		l.countPackets(c)
	}
}

func (l *Link) countPackets(c *conn) {
	if l.Meter == nil {
		return
	}
	if total := segments(c); total > c.packets {
		l.Meter.Packets.Add(total - c.packets)
		c.packets = total
	}
}

func (l *Link) touch(address string) {
	if l.Touch != nil {
		l.Touch(address)
	}
}

// A bottleneck sends one segment at a time, first come, first served.
type bottleneck struct {
	mu   sync.Mutex
	free time.Time
}

// arrival queues n bytes and returns when they reach the other end.
func (b *bottleneck) arrival(n int, c Conditions) time.Time {
	sent := time.Now()
	if c.Rate > 0 {
		b.mu.Lock()
		if b.free.After(sent) {
			sent = b.free
		}
		sent = sent.Add(time.Duration(float64(n) / c.Rate * float64(time.Second)))
		b.free = sent
		b.mu.Unlock()
	}
	return sent.Add(c.RTT / 2)
}

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return nil
	}
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-t.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
