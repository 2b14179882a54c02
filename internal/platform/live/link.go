package live

import (
	"cmp"
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

// A session is a connection whose peer has proved its key.
type session struct {
	socket  *socket
	tls     *tls.Conn
	peer    roster.Key    // zero if the peer speaks HTTP instead
	version int           // of the protocol, as the two ends agreed
	queued  time.Duration // as the relay says, for a link that was dialled
}

func (s session) Close() error { return s.socket.Close() }

// Protocol is the version of the wire that both ends speak.
func (s session) Protocol() int { return s.version }

type link struct {
	host    *Host
	session // set on the loop, before Opened
	account *account
	decoder decoder
	tunnel  atomic.Pointer[tunnel]
	cause   atomic.Pointer[error] // the first that finish was given
	thin    atomic.Bool           // a device is at one end, and letters pass

	sharedClass atomic.Int32 // class, for the reader
	visitor     atomic.Bool  // its frames get the time that the others leave
	in          inflow

	// The loop's.
	machine    host.Machine
	class      host.Class
	accepted   bool
	invited    bool // it came by the inner door, or with the ticket of an admitted link
	ticketedIn *hall
	served     bool // it counts in Host.served
	ended      bool // for the machine
	silenced   bool // the machine closed it, so Closed must not follow
	opening    bool // what it is sent can go with the answer to the caller's first frames
	dirty      bool
	waits      [holdUps]bool
	convoy     convoyPlace
	meter      meter
	spares     int           // see distances; 0 unless it is a device's
	place      *place[*link] // in its crowd
	crowd      *crowd[*link] // nil if it can never be displaced
	cancelDial context.CancelFunc
	names      []string // its route's addresses that have host names; see watchNames

	mu      sync.Mutex
	out     *buffer // frames that wait for the end of the turn
	writing bool    // someone has undertaken to write out
}

// open hands a link to the machine. Its reader is the poller or a new goroutine, so that the
// stack that the handshake grew is given back.
func (h *Host) open(l *link, s session) {
	l.session, l.account = s, s.socket.account
	if l.machine == nil {
		l.machine = h.machine
	}
	h.links[l] = struct{}{}
	l.Allow(l.class)
	l.opening = l.accepted
	l.machine.Opened(l)
	l.opening = false
	if s.socket.corked.Load() {
		l.touch()
	}
	if !h.poller.adopt(l) {
		go l.read()
	}
}

func (l *link) Peer() roster.Key { return l.peer }

func (l *link) isRelay() bool { return host.Class(l.sharedClass.Load()) == host.Relay }

func (l *link) Backlog() int {
	if l.ended || l.socket == nil {
		return 0
	}
	return int(l.account.queue(0))
}

func (l *link) BytesRead() int64 { return l.decoder.read.Load() }

func (l *link) BytesArrived() int64 {
	outermost := l.socket
	for outermost.carrier != nil {
		outermost = outermost.carrier
	}
	return outermost.arrived.Load()
}

func (l *link) Allow(class host.Class) {
	if l.ended {
		return
	}
	h := l.host
	l.visitor.Store(class == host.Visitor || class == host.Stranger && !l.invited)
	if class == host.Visitor {
		class = host.Device
	}
	l.sharedClass.Store(int32(class))
	if class != l.class {
		l.class, l.meter = class, 0
	}
	if l.socket == nil {
		return
	}
	l.account.moveTo(&h.held[class])
	switch {
	case class == host.Stranger:
		l.standAmong(&h.strangers, maxStrangers)
	case l.visitor.Load():
		l.standAmong(&h.visitors, maxVisitors)
	default:
		l.standAmong(nil, 0)
	}
	if l.accepted {
		h.seat(l)
	}
}

// standAmong moves the link to the end of a crowd, or out of any.
func (l *link) standAmong(c *crowd[*link], most int) {
	if l.crowd != nil {
		l.crowd.leave(l.place)
	}
	l.crowd, l.place = c, nil
	if c == nil {
		return
	}
	var displaced *place[*link]
	if l.place, displaced = c.join(l, l.socket.source, most); displaced != nil {
		l.host.stats.shed.Add(1)
		displaced.member.fail(errCrowded)
	}
}

func (l *link) Close() {
	l.silenced = true
	if l.end() && l.socket != nil {
		l.socket.closed.Store(true)
		if !l.host.stopped.Load() {
			l.socket.dropUnsent() // the peer may have been burned or revoked
		}
		l.touch()
	}
}

// fail closes the link, and tells the machine unless it closes the link itself first.
func (l *link) fail(err error) {
	if l.ended {
		return
	}
	l.Close()
	l.silenced = false
	l.host.Later(func() {
		if !l.silenced {
			cmp.Or(l.machine, l.host.machine).Closed(l, err)
		}
	})
}

// end takes the link away from the machine, and reports whether it still had it.
func (l *link) end() bool {
	if l.ended {
		return false
	}
	l.ended = true
	delete(l.host.links, l)
	l.standAmong(nil, 0)
	l.setServed(false)
	l.setSpares(0)
	if l.cancelDial != nil {
		l.cancelDial()
	}
	if l.socket != nil {
		l.account.moveTo(nil)
		l.decoder.stop()
		l.mu.Lock()
		l.out = nil
		l.mu.Unlock()
	}
	return true
}
