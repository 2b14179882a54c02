package live

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

// A network may drop calls to a relay's inner door, or accept them and say nothing, as a satellite link's proxy does. Neither
// may cost a caller time. So a dial that someone is waiting for goes to the outer door, and to the inner one only once that is
// late. Any other dial calls both at once, the inner door first, until that is known to be open. Either way, the first to connect shakes hands, and the other
// follows only if that gets no answer.
const (
	atOnce = 10 * time.Millisecond // keeps two connections in order
	// An answer to a hello is late after this, and some times as long as the connection took.
	leastAnswerTime            = 300 * time.Millisecond
	answerTrips, greetingTrips = 10, 30
	// innerRest is how long an inner door that has lost to the outer one, or whose link has ended in silence, is not called first.
	innerRest = 10 * time.Minute
)

const outer, inner = 0, 1

// doorHints are what the latest dials to a relay have shown of its doors.
type doorHints struct {
	outerLate      bool // it did not let the last dial in
	outerCrowded   bool // though it accepted the connection
	innerOpen      bool // it let the last dial in that called it
	innerRestUntil time.Time
}

func (h *doorHints) restInner() { h.innerOpen, h.innerRestUntil = false, time.Now().Add(innerRest) }

// noteSilentInner also gives the outer door its head start back. Otherwise both would be called at once, and the inner one could win again.
func (h *doorHints) noteSilentInner() {
	h.restInner()
	h.outerLate = false
}

type doorMemory struct {
	mu    sync.Mutex
	hints map[roster.Key]doorHints
}

func (m *doorMemory) update(relay roster.Key, change func(*doorHints)) doorHints {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.hints == nil || len(m.hints) > 3*roster.MaxCells {
		m.hints = make(map[roster.Key]doorHints)
	}
	hints := m.hints[relay]
	change(&hints)
	m.hints[relay] = hints
	return hints
}

func (m *doorMemory) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hints = nil
}

// A doorCall is one dial to both of a relay's doors.
type doorCall struct {
	out   *egress.Dialer
	route host.Route
	ready func(context.Context) bool // waits for the dial's turn to shake hands
	greet func(ctx context.Context, conn net.Conn, address string, door int) (*socket, func() (session, error))

	tries   [2]doorTry
	leader  atomic.Pointer[doorTry] // the first to connect
	late    chan struct{}           // closed once the leader has had its time
	setLate func()
	ends    chan *doorTry
}

type doorTry struct {
	began time.Duration // zero until it has
	took  atomic.Int64  // to connect; zero until it has
	session
	err error
}

func (t *doorTry) connected() bool { return t.took.Load() != 0 }

func (c *doorCall) run(ctx context.Context, memory *doorMemory, unhurried bool) (session, error) {
	hints := memory.update(c.route.Key, func(*doorHints) {})
	first, lag := outer, c.out.HeadStart()
	if (unhurried || hints.outerCrowded) && time.Now().After(hints.innerRestUntil) {
		first = inner
	}
	if first == inner && !hints.innerOpen || first == outer && hints.outerLate {
		lag = atOnce
	}
	won, err := c.race(ctx, first, lag)
	memory.update(c.route.Key, func(h *doorHints) {
		if won == &c.tries[outer] && err == nil {
			h.outerLate, h.outerCrowded = false, false
			if first == inner {
				h.restInner()
			}
		} else if !c.tries[outer].connected() && !c.tries[inner].connected() {
			h.outerLate = false // the link is down, which says nothing of either door
		} else if first == outer || won == nil {
			h.outerLate, h.outerCrowded = true, c.tries[outer].connected() || h.outerCrowded
		}
		if won == &c.tries[inner] {
			h.innerOpen, h.innerRestUntil = true, time.Time{}
		}
	})
	if err != nil {
		return session{}, err
	}
	return won.session, nil
}

// race returns the try that the relay answered, if any: with a session, or by putting the dial off.
func (c *doorCall) race(ctx context.Context, first int, lag time.Duration) (*doorTry, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.late, c.ends = make(chan struct{}), make(chan *doorTry)
	c.setLate = sync.OnceFunc(func() { close(c.late) })
	begin := func(door int) {
		if t := &c.tries[door]; t.began == 0 {
			t.began = elapsed()
			go c.try(ctx, door)
		}
	}
	begin(first)
	var lastChance <-chan time.Time
	var failed [2]error
	for second, late := time.After(lag), c.late; ; {
		select {
		case <-second:
			if c.leader.Load() == nil {
				begin(1 - first)
			}
		case <-late:
			late = nil
			begin(1 - first)
		case <-lastChance:
			return nil, failed[outer]
		case <-ctx.Done():
			return nil, cmp.Or(failed[outer], ctx.Err())
		case t := <-c.ends:
			if t.err == nil || isPutOff(t.err) {
				return t, t.err
			}
			if t == &c.tries[inner] {
				failed[inner] = t.err
				begin(outer)
			} else {
				failed[outer] = t.err
				lastChance = time.After(host.LongestLine + greetingTrips*time.Duration(c.tries[inner].took.Load()))
			}
			// An inner door that has not connected by now may be blocked, and the caller has other things to try.
			if failed[outer] != nil && (failed[inner] != nil || !c.tries[inner].connected()) {
				return nil, failed[outer]
			}
		}
	}
}

func (c *doorCall) try(ctx context.Context, door int) {
	t := &c.tries[door]
	t.session, t.err = egress.ConnectAbove(ctx, c.out, c.route.Addresses, uint16(door)*c.route.InnerDoor, c.route.Limit, func(ctx context.Context, conn net.Conn, address string) (session, error) {
		t.took.CompareAndSwap(0, int64(max(elapsed()-t.began, 1)))
		if !c.awaitLeader(ctx, t) || !c.ready(ctx) {
			return session{}, errors.Join(ctx.Err(), conn.Close())
		}
		s, shakeHands := c.greet(ctx, conn, address, door)
		took := time.Duration(t.took.Load())
		defer time.AfterFunc(leastAnswerTime+answerTrips*took, func() {
			if s.arrived.Load() == 0 {
				c.setLate()
			}
		}).Stop()
		defer time.AfterFunc(host.LongestQueue+greetingTrips*took, c.setLate).Stop()
		shaken, err := shakeHands()
		if err != nil && !isPutOff(err) { // the relay's other addresses may take a minute to fail
			c.setLate()
		}
		return shaken, err
	})
	select {
	case c.ends <- t:
	case <-ctx.Done():
		if t.err == nil {
			t.session.Close()
		}
	}
}

func isPutOff(err error) bool {
	_, busy := errors.AsType[busyError](err)
	return busy
}

// awaitLeader reports whether a try that has connected may go on.
func (c *doorCall) awaitLeader(ctx context.Context, t *doorTry) bool {
	if c.leader.CompareAndSwap(nil, t) || c.leader.Load() == t {
		return true
	}
	select {
	case <-c.late:
		return true
	case <-ctx.Done():
		return false
	}
}
