package gate

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// An entrance dials at this pace, so that one cannot use up the gate's turn at the relays. The
	// burst lets the 2,000 devices of a full bridge come at once.
	dialsASecond = 200
	dialBurst    = 8000

	copyBytes = 4 << 10
)

// A link is a caller's connection to one target, from the start of its dial.
type link struct {
	links    *links
	entrance *entrance
	target   string
	ctx      context.Context
	cancel   context.CancelFunc
	began    time.Time

	reached  netip.Addr    // set before answered is
	place    *list.Element // under the lock of links; nil once it has ended
	heard    atomic.Int64  // when the caller last spoke, as a duration since began
	answered atomic.Bool   // the target has spoken
}

type entrance struct {
	name  Entrance
	open  list.List // of *link, the oldest first
	dials *rate.Limiter
}

// links shares a gate's room between its entrances. One may use all that the others leave, but
// when the gate is full, the entrance with most links gives way.
type links struct {
	mu        sync.Mutex
	most      int
	count     int
	entrances map[Entrance]*entrance
}

// add returns nil if the entrance dials too fast, or has its share of a full gate.
func (ls *links) add(name Entrance, target string) *link {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	e := ls.entrances[name]
	if e == nil {
		e = &entrance{name: name, dials: rate.NewLimiter(dialsASecond, dialBurst)}
		ls.entrances[name] = e
	}
	if !e.dials.Allow() || (ls.count >= ls.most && !ls.makeRoomLocked(e)) {
		return nil
	}
	l := &link{links: ls, entrance: e, target: target, began: time.Now()}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.place = e.open.PushBack(l)
	ls.count++
	return l
}

// makeRoomLocked ends the newest link of the fullest entrance, so a flood loses its links before those who came earlier.
func (ls *links) makeRoomLocked(newcomer *entrance) bool {
	fullest := newcomer
	for _, e := range ls.entrances {
		if e.open.Len() > fullest.open.Len() {
			fullest = e
		}
	}
	if fullest.open.Len() <= newcomer.open.Len()+1 {
		return false
	}
	fullest.open.Back().Value.(*link).endLocked()
	return true
}

func (ls *links) all() []*link {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	all := make([]*link, 0, ls.count)
	for _, e := range ls.entrances {
		for place := e.open.Front(); place != nil; place = place.Next() {
			all = append(all, place.Value.(*link))
		}
	}
	return all
}

// shut ends every link, and admits no more.
func (ls *links) shut() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.most = 0
	for _, e := range ls.entrances {
		for e.open.Len() > 0 {
			e.open.Front().Value.(*link).endLocked()
		}
	}
}

// HangUp ends every link, also those that are still being dialled.
func (g *Gate) HangUp() {
	for _, l := range g.links.all() {
		l.end()
	}
}

// OpenLinks counts all links that take room, whether in use or silent.
func (g *Gate) OpenLinks() int {
	g.links.mu.Lock()
	defer g.links.mu.Unlock()
	return g.links.count
}

// Links counts, for each entrance that has any, the links in use. A block leaves links open, but silent.
func (g *Gate) Links() map[Entrance]int {
	g.links.mu.Lock()
	defer g.links.mu.Unlock()
	counts := make(map[Entrance]int)
	for name, e := range g.links.entrances {
		for place := e.open.Front(); place != nil; place = place.Next() {
			if l := place.Value.(*link); l.answered.Load() && l.idle() < inUseTime {
				counts[name]++
			}
		}
	}
	return counts
}

func (l *link) end() {
	l.links.mu.Lock()
	defer l.links.mu.Unlock()
	l.endLocked()
}

func (l *link) endLocked() {
	if l.place != nil {
		l.entrance.open.Remove(l.place)
		l.place = nil
		l.links.count--
		l.cancel()
	}
}

func (l *link) idle() time.Duration { return time.Since(l.began) - time.Duration(l.heard.Load()) }

// carry passes bytes both ways until the link ends. It returns at once, which frees the request and its buffers.
func (l *link) carry(near, far net.Conn) {
	remote, _ := netip.ParseAddrPort(far.RemoteAddr().String()) // an app's dialer may give none
	l.reached = remote.Addr().Unmap()
	context.AfterFunc(l.ctx, func() {
		hangUp(near)
		far.Close()
	})
	go l.pass(far, near, func() { l.heard.Store(int64(time.Since(l.began))) })
	go l.pass(near, far, func() { l.answered.Store(true) })
}

func (l *link) pass(to, from net.Conn, note func()) {
	defer l.end()
	buffer := make([]byte, copyBytes)
	for {
		n, readErr := from.Read(buffer)
		if n > 0 {
			note()
			if _, err := to.Write(buffer[:n]); err != nil {
				return
			}
		}
		if readErr != nil {
			return
		}
	}
}

// hangUp closes a connection without TLS's farewell, which may wait for a peer that reads nothing.
func hangUp(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}
