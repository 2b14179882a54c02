package world

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// The timeouts are the real host's. Like it, a link sends no probes, so an idle one never notices
// that its peer has vanished.
const (
	dialTimeout        = 65 * time.Second
	dialAfresh         = 30 * time.Second  // the kernel's tries start again
	stallTimeout       = time.Minute       // a sender gives up on bytes that do not get through
	deviceStallTimeout = 150 * time.Second // the same, for a relay's bytes to a device
	retransmit         = time.Second
	socketBuffer       = 64 << 10
)

var (
	errReset    = errors.New("connection reset")
	errTimeout  = errors.New("connection timed out")
	errRefused  = errors.New("connection refused")
	errWrongKey = errors.New("the peer proved another key")
)

// A link is one end of a connection. Like TCP it loses nothing and reorders nothing: frames wait
// while the path is blocked, until the connection breaks.
type link struct {
	arrived  int64 // by radio, parts of frames included
	process  *Process
	far      *link
	carrier  *Process    // the relay that splices this link, if it is a tunnel
	through  *host.Route // set while the dialler waits for its tunnel
	bridge   *Node       // that carries it, if any
	accepted bool
	stray    bool // see Process.MeetStrays
	toDevice bool
	opened   bool
	closed   bool
	lost     bool // the path has forgotten it

	binding   [32]byte
	shorthand wire.Shorthand
	read      int64

	out      []packet
	bytes    int           // in out
	busy     time.Duration // when the last of out will have left
	progress time.Duration // when something last arrived, or out began to fill

	write   *Write    // see World.WatchWrite
	sending sendQueue // comes before out, if either node has a Radio
}

// A packet without data is the end of the stream.
type packet struct {
	data          []byte
	left, arrives time.Duration
}

func transfer(size, rate int) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(size) * time.Second / time.Duration(rate)
}

func (w *World) cut(a, b *Node) bool { return a.dark || b.dark || w.Blocked(a, b) || w.Blocked(b, a) }

func (p *Process) newLink() *link {
	l := &link{process: p}
	p.links = append(p.links, l)
	return l
}

// connect shakes hands with the node at the first address. While nothing answers it tries again,
// ever less often, as a kernel does. Of hooks it uses Limit, PutOff, Connected and Queued.
func (p *Process) connect(dialler *link, addresses []string, key roster.Key, hooks host.Route, waited time.Duration, done func(*Process, error)) {
	w, n := p.world, p.world.find(addresses[0])
	if waited >= dialTimeout || hooks.Limit != 0 && waited >= hooks.Limit {
		done(nil, errTimeout)
		return
	}
	if n == nil || w.cut(p.node, n) || n.Paused() {
		wait := min(waited%dialAfresh+retransmit, dialAfresh-waited%dialAfresh, dialTimeout-waited)
		if hooks.Limit != 0 { // its first few repeats come each second
			wait = min(time.Second, hooks.Limit-waited)
		}
		if r := p.node.Radio; r != nil && r.Buffer != 0 && r.upFree < w.now+r.Buffer && !dialler.closed {
			p.node.occupy(synBytes, true)
		}
		p.After(wait, func() { p.connect(dialler, addresses, key, hooks, waited+wait, done) })
		return
	}
	p.greet(dialler, n, key, hooks, done)
}

// greet shakes hands with a node that is in reach.
func (p *Process) greet(dialler *link, n *Node, key roster.Key, hooks host.Route, done func(*Process, error)) {
	far := n.process
	p.shakeHands(dialler, far, n, hooks, func(err error) {
		switch {
		case err != nil:
			done(nil, err)
		case !far.alive():
			done(nil, errRefused)
		case key != roster.Key{} && key != n.Key:
			if !dialler.closed && dialler.process == p {
				p.meetStray(far)
			}
			done(nil, errWrongKey)
		default:
			done(far, nil)
		}
	})
}

func (p *Process) Dial(route host.Route) host.Link {
	l, first := p.newLink(), route
	if route.Via != nil && len(route.Addresses) == 0 {
		panic("world: a tunnel has no address, so a reverse proxy could not tell whom it is for")
	}
	if route.Via != nil {
		l.through, first = &route, *route.Via
		p.After(2*dialTimeout, func() {
			if !l.opened {
				l.fail(errTimeout)
			}
		})
	}
	done := func(far *Process, err error) {
		if err != nil {
			l.fail(err)
		} else if !l.closed {
			l.join(far)
		}
	}
	if route.Way != "" {
		p.world.Called(p.node, p.world.find(route.Way))
		p.connectThrough(l, first, route, done)
	} else {
		p.world.Called(p.node, p.world.find(first.Addresses[0]))
		p.connect(l, first.Addresses, first.Key, route, 0, done)
	}
	return l
}

// join ends a handshake.
func (l *link) join(far *Process) {
	accepted := far.newLink()
	l.far, accepted.far, accepted.carrier = accepted, l, l.carrier
	accepted.bridge, accepted.accepted = l.bridge, true
	far.world.handshakes++
	binary.BigEndian.PutUint64(l.binding[:], far.world.handshakes)
	accepted.binding = l.binding
	far.After(0, accepted.open)
	if l.through != nil {
		l.enqueue(wire.Append(nil, l.through.Tunnel))
	} else {
		l.process.After(0, l.open)
	}
}

func (l *link) open() {
	if !l.closed {
		l.opened = true
		l.machine().Opened(l)
	}
}

func (l *link) Splice(addresses []string) {
	p, dialler := l.process, l.far
	if l.closed || dialler.through == nil {
		l.Close()
		return
	}
	l.leave()
	p.connect(dialler, addresses, dialler.through.Key, host.Route{}, 0, func(far *Process, err error) {
		p.After(4*(p.node.Delay+dialler.process.node.Delay), func() {
			switch {
			case dialler.closed || p.world.cut(p.node, dialler.process.node):
			case err != nil || !far.alive():
				dialler.process.After(0, func() { dialler.fail(errReset) })
			default:
				dialler.through, dialler.carrier = nil, p
				dialler.join(far)
				p.carried = append(slices.DeleteFunc(p.carried, func(l *link) bool { return l.closed }), dialler, dialler.far)
			}
		})
	})
}

func (l *link) Peer() roster.Key {
	if l.far == nil {
		return roster.Key{}
	}
	if l.far.stray {
		return throwawayKey
	}
	return l.far.process.node.Key
}

func (l *link) Binding() [32]byte { return l.binding }
func (l *link) Protocol() int     { return wire.NewestProtocol }

func (l *link) Allow(class host.Class) { l.toDevice = class == host.Device || class == host.Visitor }

func (l *link) Send(f wire.Frame) {
	if l.closed {
		return
	}
	if !l.opened {
		panic("world: Send before Opened")
	}
	l.process.world.Watch(l.process.node, l.far.process.node, f)
	if l.process.world.WatchWrite != nil {
		l.gather(f)
	} else {
		l.enqueue(l.shorthand.Append(nil, f))
	}
}

func (l *link) enqueue(data []byte) {
	w, from, to := l.process.world, l.process.node, l.far.process.node
	if from.Radio != nil || to.Radio != nil || l.sending.busy() {
		l.sending.add(data)
		l.feedRadios()
		return
	}
	// Even a fast link takes a moment, in which Close can still drop the frame.
	l.busy = max(l.busy, w.now+time.Microsecond) + max(transfer(len(data), from.Rate), transfer(len(data), to.Rate))
	l.launch(data, l.busy)
}

// Unthrottle ends the node's Rate, also for the frames that already wait their turn on its links.
func (n *Node) Unthrottle() {
	for i := 0; n.Rate != 0 && n.Up() && i < len(n.process.links); i++ {
		if l := n.process.links[i]; l.far != nil {
			l.releaseQueue()
			l.far.releaseQueue()
		}
	}
	n.Rate = 0
}

func (l *link) releaseQueue() {
	now := l.process.world.now
	for i := range l.out {
		p := &l.out[i]
		wait := max(p.left-now, 0)
		p.left, p.arrives = p.left-wait, p.arrives-wait
	}
	if l.busy != never {
		l.busy = min(l.busy, now)
	}
}

// launch puts a frame on its way, from the time at which its last byte leaves.
func (l *link) launch(data []byte, left time.Duration) {
	w, from, to := l.process.world, l.process.node, l.far.process.node
	delay := from.Delay + to.Delay
	if l.carrier != nil {
		delay += 2 * l.carrier.node.Delay
	}
	longest := delay + delay/2
	if w.Distance != nil {
		delay = w.Distance(from, to)
		longest = delay + delay/16
	}
	next := packet{data: data, left: left, arrives: left + w.Between(delay, longest) + l.stall(len(data), 2*delay)}
	l.out, l.bytes = append(l.out, next), l.bytes+len(data)
	if len(l.out) == 1 {
		l.progress = w.now
		w.After(next.arrives-w.now, l.pump)
	}
}

func (l *link) blocked() bool {
	w, from, to := l.process.world, l.process.node, l.far.process.node
	if l.lost {
		return true
	}
	if l.bridge != nil {
		return l.bridgeBlocks()
	}
	if c := l.carrier; c != nil {
		return !c.alive() || c.paused || w.cut(from, c.node) || w.cut(c.node, to)
	}
	return to.dark || w.Blocked(from, to)
}

// pump delivers what is due. One call is pending for as long as out is not empty.
func (l *link) pump() {
	w, far, stallTimeout := l.process.world, l.far, stallTimeout
	if l.toDevice {
		stallTimeout = deviceStallTimeout
	}
	if l.blocked() || far.process.alive() && far.process.paused {
		if waited := w.now - l.progress; l.blocked() && waited < stallTimeout {
			w.After(min(max(waited, retransmit), stallTimeout-waited), l.pump) // ever less often, as a kernel does
		} else if waited < stallTimeout || !l.blocked() && l.bytes < socketBuffer {
			w.After(retransmit, l.pump)
		} else {
			l.out, l.bytes = nil, 0
			l.vanish()
		}
		return
	}
	for len(l.out) > 0 && l.out[0].arrives <= w.now {
		data := l.out[0].data
		l.out, l.bytes, l.progress = l.out[1:], l.bytes-len(data), w.now
		if far.closed && data != nil && far.far == l && l.through == nil {
			l.process.After(l.process.node.Delay+far.process.node.Delay, func() { l.fail(errReset) })
		}
		// The receiver's own event keeps the frame behind Opened, and out of this loop.
		far.process.After(0, func() { far.receive(l, data) })
	}
	if len(l.out) > 0 {
		w.After(l.out[0].arrives-w.now, l.pump)
	}
}

// vanish ends a connection that timed out, with no word to the far end.
func (l *link) vanish() {
	l.process.After(0, func() {
		if !l.closed {
			l.end(false)
			l.machine().Closed(l, errTimeout)
		}
	})
	l.busy, l.sending.broken = never, true
}

const never = time.Duration(1) << 60

func (l *link) receive(from *link, data []byte) {
	if l.closed || l.far != from {
		return
	}
	if data == nil {
		l.fail(errReset)
		return
	}
	for l.through == nil && !l.closed && len(data) > 0 {
		size := firstFrame(data)
		l.takeFrame(from, data[:size])
		data = data[size:]
	}
}

func (l *link) takeFrame(from *link, data []byte) {
	l.read += int64(len(data))
	w := l.process.world
	_, n := binary.Uvarint(data)
	f, err := l.shorthand.Decode(data[n:])
	if err != nil || len(data)-n > wire.MaxFrame {
		panic("world: a machine sent a frame that its peer cannot read: " + describe(f, data))
	}
	w.digest.Write(data)
	w.digest.Write(binary.BigEndian.AppendUint64(nil, uint64(w.now)))
	if w.Frames {
		w.Logf("    %s > %s  %s", from.process.node, l.process.node, describe(f, data))
	}
	l.machine().Received(l, f)
}

func (l *link) BytesRead() int64 { return l.read }

func (l *link) BytesArrived() int64 { return max(l.read, l.arrived) }

func (l *link) Backlog() int {
	waiting := l.sending.bytes
	for _, p := range slices.Backward(l.out) {
		if p.left <= l.process.world.now {
			break
		}
		waiting += len(p.data)
	}
	if l.process.world.now-l.progress > retransmit {
		return max(waiting, l.bytes-socketBuffer)
	}
	return waiting
}

func (l *link) Close() { l.end(true) }

func (l *link) fail(err error) {
	if !l.closed {
		l.end(true)
		l.machine().Closed(l, err)
	}
}

func (l *link) leave() {
	l.closed = true
	l.process.links = slices.DeleteFunc(l.process.links, func(other *link) bool { return other == l })
}

// end closes this end. What has left still arrives, and the rest is dropped.
func (l *link) end(tell bool) {
	if l.closed {
		return
	}
	l.leave()
	l.sending.drop(tell)
	far, now := l.far, l.process.world.now
	if far == nil || far.closed {
		return
	}
	for i := range l.out {
		// An empty packet keeps its place, so that the pending pump still finds one.
		if p := &l.out[i]; p.left > now || !tell && l.blocked() {
			l.bytes -= len(p.data)
			p.data, p.arrives = []byte{}, min(p.arrives, now)
		}
	}
	l.busy = now
	if tell {
		l.enqueue(nil)
	}
}

func (l *link) loseCarrier(tell bool) {
	if tell && !l.process.world.cut(l.carrier.node, l.process.node) {
		l.process.After(l.process.node.Delay, func() { l.fail(errReset) })
	}
}
