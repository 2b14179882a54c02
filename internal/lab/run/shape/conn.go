package shape

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// queueBytes is what a connection may have waiting at the bottleneck, beyond what fills
	// the path: about TCP's first window.
	queueBytes = 16 << 10
	// openWindow bounds what is in flight when only delay limits it.
	openWindow = 4 << 20
	// segmentBytes is what arrives at once on a thin link.
	segmentBytes = 1400
	// orphanLife is how long a closed connection keeps trying to deliver what it was given.
	orphanLife = 2 * time.Minute
)

// A conn passes reads and writes straight to its socket while the link is perfect. Otherwise
// they go through a lane in each direction.
type conn struct {
	net.Conn
	link    *Link
	address string
	packets uint64 // already counted; guarded by link.mu

	impaired atomic.Bool
	sending  atomic.Bool // the up lane has a goroutine, which owns the socket's write side
	pumping  atomic.Bool // the down lane has one, which owns its read side for good

	mu         sync.Mutex
	changed    sync.Cond
	conditions Conditions
	blocked    bool
	closed     time.Time
	up, down   lane
}

// A lane is what is on its way in one direction.
type lane struct {
	segments []segment
	bytes    int
	deadline time.Time // the user's
	err      error     // how the socket failed, in the up lane
}

// A segment is data or, in the down lane, the end of the stream.
type segment struct {
	data []byte
	err  error
	due  time.Time
}

func (c *conn) set(conditions Conditions) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conditions.Rate == 0 && c.conditions.Rate > 0 {
		c.up.hasten(conditions)
		c.down.hasten(conditions)
	}
	blocked := conditions.blocks(c.address)
	if blocked == c.blocked && conditions.RTT == c.conditions.RTT && conditions.Rate == c.conditions.Rate {
		return
	}
	c.conditions, c.blocked = conditions, blocked
	c.impaired.Store(c.blocked || conditions.RTT > 0 || conditions.Rate > 0)
	c.changed.Broadcast()
}

// hasten lets what waited at a bottleneck leave at once, now that there is none.
func (l *lane) hasten(conditions Conditions) {
	due := time.Now().Add(conditions.RTT / 2)
	for i := range l.segments {
		if s := &l.segments[i]; s.due.After(due) {
			s.due = due
		}
	}
}

// room is how many more bytes a lane takes now.
func (c *conn) room(l *lane) int {
	window := queueBytes + int(c.conditions.Rate*c.conditions.RTT.Seconds()/2)
	if c.conditions.Rate == 0 && !c.blocked {
		window = openWindow
	}
	return window - l.bytes
}

func (c *conn) enqueue(l *lane, b *bottleneck, data []byte) {
	// Timers are good to about a millisecond, so a fast link moves more at once.
	size := len(data)
	if c.conditions.Rate > 0 {
		size = max(segmentBytes, int(c.conditions.Rate/1000))
	}
	for len(data) > 0 {
		n := min(size, len(data))
		l.segments = append(l.segments, segment{data: bytes.Clone(data[:n]), due: b.arrival(n, c.conditions)})
		l.bytes += n
		data = data[n:]
	}
	c.changed.Broadcast()
}

// arrived reports whether a lane's first segment is there and, if not, when to look again.
func (c *conn) arrived(l *lane) (ok bool, due time.Time) {
	if len(l.segments) == 0 || c.blocked {
		return false, time.Time{}
	}
	due = l.segments[0].due
	return !due.After(time.Now()), due
}

func (c *conn) consume(l *lane, n int) {
	first := &l.segments[0]
	l.bytes -= n
	first.data = first.data[n:]
	if len(first.data) == 0 {
		*first = segment{}
		l.segments = l.segments[1:]
	}
	c.changed.Broadcast()
}

// wait returns after a change, or at the earliest of the times that are set.
func (c *conn) wait(times ...time.Time) {
	var first time.Time
	for _, t := range times {
		if !t.IsZero() && (first.IsZero() || t.Before(first)) {
			first = t
		}
	}
	if !first.IsZero() {
		defer time.AfterFunc(time.Until(first), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.changed.Broadcast()
		}).Stop()
	}
	c.changed.Wait()
}

// usable says why the user's call on a lane must end, if it must.
func (c *conn) usable(l *lane) error {
	switch {
	case !c.closed.IsZero():
		return net.ErrClosed
	case !l.deadline.IsZero() && !l.deadline.After(time.Now()):
		return os.ErrDeadlineExceeded
	}
	return l.err
}

func (c *conn) Write(p []byte) (n int, err error) {
	c.link.touch(c.address)
	if c.impaired.Load() || c.sending.Load() {
		n, err = c.writeLane(p)
	} else {
		n, err = c.Conn.Write(p)
	}
	c.link.Meter.wrote(n)
	return n, err
}

func (c *conn) writeLane(p []byte) (written int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for written < len(p) {
		if err := c.usable(&c.up); err != nil {
			return written, err
		}
		n := min(c.room(&c.up), len(p)-written)
		if n < min(segmentBytes, len(p)-written) {
			c.wait(c.up.deadline)
			continue
		}
		c.enqueue(&c.up, &c.link.up, p[written:written+n])
		written += n
		c.startSending()
	}
	return written, nil
}

func (c *conn) startSending() {
	if !c.sending.Swap(true) {
		c.Conn.SetWriteDeadline(time.Time{})
		go c.send()
	}
}

// send empties the up lane into the socket, and closes the socket if the user has closed.
func (c *conn) send() {
	c.mu.Lock()
	for len(c.up.segments) > 0 && c.up.err == nil {
		var abandon time.Time
		if !c.closed.IsZero() {
			abandon = c.closed.Add(orphanLife)
			if abandon.Before(time.Now()) {
				break
			}
		}
		ok, due := c.arrived(&c.up)
		if !ok {
			c.wait(due, abandon)
			continue
		}
		data := c.up.segments[0].data
		c.mu.Unlock()
		_, err := c.Conn.Write(data)
		c.mu.Lock()
		c.up.err = err
		c.consume(&c.up, len(data))
	}
	c.Conn.SetWriteDeadline(c.up.deadline)
	c.sending.Store(false)
	closed := !c.closed.IsZero()
	c.mu.Unlock()
	if closed {
		c.link.release(c)
	}
}

func (c *conn) Read(p []byte) (n int, err error) {
	if !c.pumping.Load() {
		n, err = c.Conn.Read(p)
		if !c.impaired.Load() || errors.Is(err, os.ErrDeadlineExceeded) {
			c.link.Meter.read(n)
			return n, err
		}
		c.startPump(p[:n], err)
	}
	n, err = c.readLane(p)
	c.link.Meter.read(n)
	return n, err
}

func (c *conn) readLane(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if err := c.usable(&c.down); err != nil {
			return 0, err
		}
		ok, due := c.arrived(&c.down)
		if !ok {
			c.wait(due, c.down.deadline)
			continue
		}
		first := c.down.segments[0]
		if first.err != nil {
			return 0, first.err
		}
		n := copy(p, first.data)
		c.consume(&c.down, n)
		return n, nil
	}
}

// startPump puts the result of the last direct read into the down lane, and goes on filling it.
func (c *conn) startPump(data []byte, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pumping.Store(true)
	c.Conn.SetReadDeadline(time.Time{})
	if c.took(data, err) {
		go c.pump()
	}
}

// took queues the result of a read from the socket, and reports whether more may come.
func (c *conn) took(data []byte, err error) bool {
	c.enqueue(&c.down, &c.link.down, data)
	if err != nil {
		c.down.segments = append(c.down.segments, segment{err: err, due: c.link.down.arrival(0, c.conditions)})
	}
	return err == nil
}

func (c *conn) pump() {
	buffer := make([]byte, 4<<10)
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.closed.IsZero() {
		if c.room(&c.down) <= 0 {
			c.wait()
			continue
		}
		c.mu.Unlock()
		n, err := c.Conn.Read(buffer)
		c.mu.Lock()
		if !c.took(buffer[:n], err) {
			return
		}
	}
}

// Close returns at once. The peer learns of it after the data, and only when the link allows.
func (c *conn) Close() error {
	c.mu.Lock()
	if !c.closed.IsZero() {
		c.mu.Unlock()
		return net.ErrClosed
	}
	c.closed = time.Now()
	c.changed.Broadcast()
	lingers := c.impaired.Load() || c.sending.Load()
	if lingers {
		c.up.segments = append(c.up.segments, segment{due: c.link.up.arrival(0, c.conditions)})
		c.startSending()
		c.Conn.SetReadDeadline(c.closed)
		c.Conn.SetWriteDeadline(c.closed.Add(orphanLife))
	}
	c.mu.Unlock()
	if !lingers {
		c.link.release(c)
	}
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return c.setDeadline(&c.down, &c.pumping, c.Conn.SetReadDeadline, t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	return c.setDeadline(&c.up, &c.sending, c.Conn.SetWriteDeadline, t)
}

func (c *conn) setDeadline(l *lane, inUse *atomic.Bool, onSocket func(time.Time) error, t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed.IsZero() {
		return net.ErrClosed
	}
	l.deadline = t
	if inUse.Load() {
		c.changed.Broadcast()
		return nil
	}
	return onSocket(t)
}

// Unwrap lets the user have the socket itself, if the link will never get in its way. The user
// then reports its traffic to Passed.
func (c *conn) Unwrap() *net.TCPConn {
	if c.link.Spared == nil || !c.link.Spared(c.address) {
		return nil
	}
	socket, _ := c.Conn.(*net.TCPConn)
	return socket
}

// Passed counts traffic that did not go through Read or Write.
func (c *conn) Passed(read, written int) {
	if written > 0 {
		c.link.touch(c.address)
	}
	c.link.Meter.read(read)
	c.link.Meter.wrote(written)
}

// SyscallConn lets the user set socket options.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}
