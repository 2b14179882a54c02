package live

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Changes in the gap between two rounds, on average, from which a poller is busy.
	busyChanges = 1

	// What one round may spend on reading. Devices must not fall behind in an overload. Their acks would wait
	// with their uploads, and quiet senders with busy ones, where the machine could neither see that nor tell them.
	relaysTime  = 4 * time.Millisecond
	devicesTime = 4 * time.Millisecond
	// Visitors get as much as devices if those lines have been served to their ends, and otherwise a tenth of a full round.
	visitorsTime = (relaysTime + devicesTime) / 9

	// swampedLag is where the door's own pace can fall no further.
	swampedLag = handshakeBurst * tolerableLag
)

// A poller reads all of a host's plain TCP links, in rounds: each link that has something gets a
// turn, and then each link that was sent something gets one write. How it waits follows the load.
//
//   - Quiet: it parks, and each packet wakes it at once. Timers and other goroutines write for themselves.
//   - Busy: it sleeps through packets for the host's patience, so that many share a wake-up and a
//     write. It rings the timers and writes for all.
//   - Pressed, when rounds take most of that time: helpers on another core read ahead of it, and write behind it.
type poller struct {
	host  *Host
	epoll *epoll

	mu      sync.Mutex
	links   map[int32]*polled // by descriptor; nil once the poller has stopped
	resumed []*polled

	lagging         atomic.Int64 // see lag
	visitorsLagging atomic.Int64
	swamped         atomic.Bool // see awaitRound
	roundEnds       chan struct{}

	// The goroutine's.
	relays, devices, visitors []*polled     // that wait for a turn
	load                      gauge         // of changes
	began                     time.Duration // this round
	took                      time.Duration // a recent round, on average
	dirty                     []*link
	outgoing                  outgoing
	ahead                     readAhead
	reminders                 ackReminders
}

// A polled is a link as the poller's goroutine knows it.
type polled struct {
	*link
	descriptor     *descriptor
	taken          bool          // it is queued, paused, or no longer the poller's to read
	queuedAt       time.Duration // to within a round
	awaitsReminder bool
	hungUp         bool // so read until the end, since no further change will be reported

	// While links are read ahead, these and the link's reading side need the mutex.
	reading    sync.Mutex
	awaitsTurn bool // it may be read ahead
	buffered   bool // the link holds bytes or frames for step
	readable   bool // the kernel may hold bytes
}

// startPoller returns nil if the system refuses, and each link then gets a reader.
func startPoller(h *Host) *poller {
	e, err := newEpoll()
	if err != nil {
		h.config.Log.Warn("cannot use epoll, so links cost more CPU and memory", "error", err)
		return nil
	}
	p := &poller{host: h, epoll: e, links: make(map[int32]*polled), roundEnds: make(chan struct{}, 1)}
	h.running.Go(p.run)
	return p
}

// adopt reports whether the poller has become the link's reader.
func (p *poller) adopt(l *link) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links == nil {
		return false
	}
	// TLS may have read past the handshake.
	entry, key := &polled{link: l, buffered: true}, int32(0)
	entry.descriptor = l.socket.detach(func(fd int) error {
		key = int32(fd)
		return p.epoll.add(fd)
	}, func() {
		p.mu.Lock()
		if p.links[key] == entry {
			delete(p.links, key)
		}
		p.mu.Unlock()
		l.finish(net.ErrClosed)
	})
	if entry.descriptor != nil {
		p.links[key] = entry
	}
	return entry.descriptor != nil
}

func (p *poller) run() {
	defer p.stop()
	h := p.host
	context.AfterFunc(h.ctx, p.epoll.nudge)
	look := func(uintptr) bool { return p.collect() || h.ctx.Err() != nil }
	for {
		keep := p.epoll.mayKeepProcessor()
		p.began = elapsed()
		h.inRound.Store(true)
		gap := h.distances.patience()
		pressed := p.took > gap/2
		if pressed {
			p.ahead.start(p.devices)
		}
		p.serve(&p.relays, relaysTime)
		p.serve(&p.devices, devicesTime)
		if len(p.relays)+len(p.devices) > 0 {
			p.serve(&p.visitors, visitorsTime)
		} else {
			p.serve(&p.visitors, devicesTime)
		}
		p.noteLag()
		p.reminders.give(p.began)
		quiet := p.load.within(gap, p.began) < busyChanges && !p.hasWork()
		pausing, running := p.endRound(quiet)
		if !running {
			return
		}
		if pausing {
			gap = leastPatience
		}
		p.outgoing.write(p.dirty, pressed)
		clear(p.dirty)
		p.took += (elapsed() - p.began - p.took) / 8
		p.epoll.mute(!quiet)
		switch {
		case quiet:
			p.epoll.park(look)
		case p.hasWork():
			p.collect()
		default:
			nap(p.began+gap-elapsed(), keep)
			p.collect()
		}
	}
}

func (p *poller) stop() {
	p.outgoing.helper.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links = nil
	p.epoll.close()
}

func (p *poller) hasWork() bool { return len(p.relays)+len(p.devices)+len(p.visitors) > 0 }

// collect queues the links that have something new, and reports whether there is work.
func (p *poller) collect() bool {
	changes := p.epoll.changes()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.resumed {
		l.reading.Lock()
		p.queue(l)
		l.reading.Unlock()
	}
	p.resumed = nil
	// More changes than links would mean that a flood is bringing the same ones round again.
	for left := len(p.links); ; changes = p.epoll.changes() {
		p.load.count += len(changes)
		for _, change := range changes {
			if l := p.links[change.Fd]; l != nil {
				p.note(l, change.Events)
			}
		}
		left -= len(changes)
		if len(changes) < len(p.epoll.events) || left < 0 {
			return p.hasWork() || len(changes) >= len(p.epoll.events)
		}
	}
}

func (p *poller) note(l *polled, events uint32) {
	l.descriptor.notify()
	l.reading.Lock()
	defer l.reading.Unlock()
	l.hungUp = l.hungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	l.readable = l.readable || l.hungUp || events&unix.EPOLLIN != 0
	if !l.taken {
		p.queue(l)
	}
}

// queue puts a link at the back of its line, if it has anything.
func (p *poller) queue(l *polled) {
	l.taken, l.queuedAt = l.buffered || l.readable, p.began
	l.awaitsTurn = l.taken
	switch {
	case !l.taken:
	case l.isRelay():
		p.relays = append(p.relays, l)
	case l.visitor.Load():
		p.visitors = append(p.visitors, l)
	default:
		p.devices = append(p.devices, l)
	}
}

// serve gives turns to the links of one line, until the time is up.
func (p *poller) serve(line *[]*polled, allowed time.Duration) {
	served := 0
	for until := elapsed() + allowed; served < len(*line) && elapsed() < until; served++ {
		p.turn((*line)[served])
	}
	*line = slices.Delete(*line, 0, served)
}

// fetch reads and decodes what the link's next turn will handle, unless that has been done.
func (l *polled) fetch() {
	if s := l.socket; !l.buffered {
		l.descriptor.use(func(fd uintptr) bool { s.readRaw(fd); return true })
		l.buffered, l.readable = true, len(s.unread) == readSize || l.hungUp && len(s.unread) > 0
	}
	if l.tunnel.Load() == nil {
		l.decodeMore()
	}
}

func (p *poller) turn(l *polled) {
	l.reading.Lock()
	defer l.reading.Unlock()
	l.awaitsTurn = false
	l.fetch()
	p.reminders.add(l, p.began)
	if l.tunnel.Load() != nil {
		go l.read() // a tunnel waits for its far end
		return
	}
	pause, err := l.step()
	l.buffered = err == nil
	if err == errEmpty {
		err = l.socket.readErr
	}
	switch {
	case err != nil:
		go l.finish(err)
	case pause > 0:
		time.AfterFunc(pause, func() { p.resume(l) })
	default:
		p.queue(l)
	}
}

func (p *poller) resume(l *polled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.resumed = append(p.resumed, l)
	p.epoll.nudge()
}

// endRound rings the timers, and takes the links that need a write.
// Unless the poller is about to park, it also rings the timers that other goroutines set from now on.
// It reports whether the machine is in a pause between two slices of work, which a long gap would draw out.
func (p *poller) endRound(parking bool) (pausing, running bool) {
	h := p.host
	if !h.enter() {
		return false, false
	}
	h.ring()
	h.complete()
	h.busy = !parking
	if parking {
		h.inRound.Store(false)
		h.arm(h.Now())
	}
	p.dirty = h.takeDirty(p.dirty[:0])
	pausing = h.timers.pauses > 0
	h.loop.Unlock()
	return pausing, true
}

// lag is how long the first in the devices' line has waited for a turn. It may be called anywhere.
func (p *poller) lag() time.Duration {
	if p == nil {
		return 0
	}
	return time.Duration(p.lagging.Load())
}

// visitorsLag is the same for the visitors' line, or the devices' if that is longer.
func (p *poller) visitorsLag() time.Duration {
	if p == nil {
		return 0
	}
	return max(p.lag(), time.Duration(p.visitorsLagging.Load()))
}

func (p *poller) noteLag() {
	p.visitorsLagging.Store(0)
	if len(p.visitors) > 0 {
		p.visitorsLagging.Store(int64(elapsed() - p.visitors[0].queuedAt))
	}
	var lag time.Duration
	if len(p.devices) > 0 {
		lag = elapsed() - p.devices[0].queuedAt
	}
	p.lagging.Store(int64(lag))
	if len(p.relays) > 0 {
		lag = max(lag, elapsed()-p.relays[0].queuedAt)
	}
	p.passHandshakes(lag > swampedLag)
}

// passHandshakes lets all that wait begin, or while the host is swamped only one for each core.
func (p *poller) passHandshakes(swamped bool) {
	p.swamped.Store(swamped)
	for passed := 0; passed < doorCores() || !swamped; passed++ {
		select {
		case p.roundEnds <- struct{}{}:
		default:
			return
		}
	}
}

// awaitRound reports whether a handshake may begin. Each has a goroutine of its own, and all open links share the
// poller's. So on a host that is short of processor time, a pace that goes by the clock would leave the links next to
// nothing, and their peers would all call again. While they are far behind, handshakes take turns with their rounds.
func (p *poller) awaitRound(ctx context.Context) bool {
	if p == nil || !p.swamped.Load() {
		return true
	}
	select {
	case <-p.roundEnds:
		return true
	case <-ctx.Done():
		return false
	}
}
