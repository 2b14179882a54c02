package shape

import (
	"bytes"
	"errors"
	"net"
	"time"
)

const (
	// udpHeaderBytes is what IPv4 and UDP add to a datagram.
	udpHeaderBytes = 28
	// longestBuffer is how long a datagram may wait at the bottleneck before it is dropped.
	longestBuffer = 1500 * time.Millisecond
)

var errLost = errors.New("no answer will come")

// A datagramConn carries one datagram and its answer. It shares its link's bottlenecks with the streams, and loses
// what is blocked. A Read fails as soon as the lab knows that no answer will come. The device learns nothing from that,
// and a process of thousands does not keep a goroutine for each datagram to a relay that is cut off.
type datagramConn struct {
	net.Conn // nil: a probe needs no other methods than those below
	link     *Link
	address  string
	exchange func(address string, request []byte) (answer []byte)

	request []byte // nil unless it is on its way
	arrival time.Time
}

func (l *Link) dialDatagrams(address string) *datagramConn {
	exchange := func(address string, request []byte) []byte { return sharedPorts.exchange(l.Source, address, request) }
	return &datagramConn{link: l, address: address, exchange: exchange}
}

func (c *datagramConn) LocalAddr() net.Addr { return new(net.UDPAddr) }

func (c *datagramConn) Close() error { return nil }

func (c *datagramConn) Write(p []byte) (int, error) {
	c.link.Meter.wrote(len(p))
	if arrival, passes := c.carry(&c.link.up, len(p)); passes {
		c.request, c.arrival = bytes.Clone(p), arrival
	}
	return len(p), nil
}

func (c *datagramConn) Read(p []byte) (int, error) {
	if c.request == nil {
		return 0, errLost
	}
	time.Sleep(time.Until(c.arrival))
	answer := c.exchange(c.address, c.request)
	c.request = nil
	if answer == nil {
		return 0, errLost
	}
	arrival, passes := c.carry(&c.link.down, len(answer))
	if !passes {
		return 0, errLost
	}
	time.Sleep(time.Until(arrival))
	c.link.Meter.read(len(answer))
	return copy(p, answer), nil
}

// carry returns when a datagram reaches the other end, unless it is lost.
func (c *datagramConn) carry(b *bottleneck, size int) (arrival time.Time, passes bool) {
	conditions := c.link.current()
	if conditions.blocks(c.address) || b.queue() > longestBuffer {
		return time.Time{}, false
	}
	return b.arrival(size+udpHeaderBytes, conditions), true
}

// queue is how long what was given to the bottleneck will still take.
func (b *bottleneck) queue() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Until(b.free)
}
