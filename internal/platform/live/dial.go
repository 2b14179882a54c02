package live

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

const (
	// A web server's chain of certificates is far larger than a relay's one.
	webHandshakeBytes = 32 << 10

	// A link that ends this young, with no answer for this long, may be on a path that loses large
	// packets. An older one may only have lost its network, and the next link will tell.
	youngLink  = 2 * time.Minute
	unanswered = host.LongestQueue + time.Second
)

var errOutrun = errors.New("another address answered first")

// A busyError ends a dial that a relay has put off for so long.
type busyError time.Duration

func (e busyError) Error() string { return fmt.Sprint("the relay is busy for ", time.Duration(e)) }

// Dial implements host.Host.
func (h *Host) Dial(route host.Route) host.Link {
	l := &link{host: h, class: host.Relay}
	if h.config.Outlet != nil && isVisit(route) {
		h.dialThroughOutlet(l, route, 0)
	} else {
		h.dial(l, route, func() {})
	}
	return l
}

func (h *Host) dial(l *link, route host.Route, over func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	l.cancelDial = cancel
	hooks := dialHooks{connected: h.poller.awaitRound, unhurried: route.PutOff != nil || h.config.Crowded}
	if h.strays != nil {
		hooks.stray = h.openStray
	}
	if route.Connected != nil {
		hooks.connected = l.awaitTurn(route.Connected)
	}
	if route.Way != "" && route.Reached != nil {
		ctx = egress.WhenReached(ctx, func() { l.whileDialling(route.Reached) })
	}
	go func() {
		defer over()
		defer cancel()
		s, err := h.dialer.connect(ctx, route, &h.stats, hooks)
		if proxy, ok := errors.AsType[*egress.ProxyError](err); ok && ctx.Err() == nil {
			h.saidProxy.Do(func() { h.config.Log.Warn("cannot connect", "error", proxy) })
		}
		opened := false
		h.Do(func() {
			l.cancelDial = nil
			opened = err == nil && !l.ended
			if busy, ok := errors.AsType[busyError](err); ok && route.PutOff != nil && !l.ended {
				route.PutOff(time.Duration(busy))
			}
			if opened && route.Queued != nil && s.queued > 0 {
				route.Queued(s.queued)
			}
			if opened {
				h.open(l, s)
				h.watchNames(l, route)
			} else {
				l.fail(err)
			}
		})
		if opened && h.config.Crowded { // a relay that has just started has had no callers yet
			h.door.side.openTo(sourceOf(s.socket))
		}
		if err == nil && !opened {
			s.Close()
		}
	}()
}

// dialHooks are what a host adds to a dial. Any may be zero.
type dialHooks struct {
	stray     func(session)              // takes a session with another key than the route's
	connected func(context.Context) bool // reports whether a handshake may begin
	unhurried bool                       // see doorCall
}

// whileDialling runs f on the loop, unless the machine has given the dial up.
func (l *link) whileDialling(f func()) {
	l.host.Do(func() {
		if !l.ended {
			f()
		}
	})
}

// awaitTurn implements host.Route.Connected.
func (l *link) awaitTurn(connected func(proceed func())) func(context.Context) bool {
	turn := make(chan struct{})
	ask := sync.OnceFunc(func() {
		l.whileDialling(func() { connected(sync.OnceFunc(func() { close(turn) })) })
	})
	return func(ctx context.Context) bool {
		ask()
		select {
		case <-turn:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// MeetStrays implements host.Host.
func (h *Host) MeetStrays(m host.Machine) { h.strays = m }

func (h *Host) openStray(s session) {
	if !h.Do(func() { h.open(&link{host: h, machine: h.strays, class: host.Stranger}, s) }) {
		s.Close()
	}
}

type dialer struct {
	out         *egress.Dialer
	speaks      versions
	certificate func() *tls.Certificate
	yieldUntil  atomic.Int64 // as elapsed
	doors       doorMemory
}

func newDialer(key ed25519.PrivateKey, speaks versions, out *egress.Dialer) *dialer {
	return &dialer{out: out, speaks: speaks, certificate: sync.OnceValue(func() *tls.Certificate {
		if key == nil {
			return throwaway(speaks)
		}
		return certificateOf(key, speaks)
	})}
}

// yield implements host.Route.Yield, and reports whether the dial is still wanted.
func (d *dialer) yield(ctx context.Context, span time.Duration) bool {
	if span == 0 {
		return true
	}
	now, until := elapsed(), d.yieldUntil.Load()
	if now >= time.Duration(until) && d.yieldUntil.CompareAndSwap(until, int64(now+span)) {
		return true
	}
	return Sleep(ctx, time.Duration(d.yieldUntil.Load())-now)
}

// A call is one dial, which may try several addresses.
type call struct {
	*dialer
	want  roster.Key    // zero accepts any
	stray func(session) // if set, takes a session with another key than want
	note  helloNote     // for the relay
	shown atomic.Bool   // our key, so that the peer never sees two links from one dial

	incognito bool // every relay counts as a stray, and so none is shown our key
}

// connect follows a route up to the end of the handshake with its peer. The session is corked.
func (d *dialer) connect(ctx context.Context, route host.Route, stats *counters, hooks dialHooks) (session, error) {
	c := &call{dialer: d, want: route.Key, stray: hooks.stray}
	if route.PutOff != nil && route.Via == nil {
		c.note.kind = canWait
	}
	if route.Via != nil {
		via := *route.Via
		via.Way, route.Via = route.Way, &via
		conn, err := d.tunnel(ctx, route, hooks)
		if err != nil {
			return session{}, fmt.Errorf("tunnel: %w", err)
		}
		return c.greet(ctx, newSocket(conn, stats, new(account)), namedAddress(route.Addresses))
	}
	out := d.out.Through(route.Way)
	ready := func(ctx context.Context) bool {
		return (hooks.connected == nil || hooks.connected(ctx)) && d.yield(ctx, route.Yield)
	}
	greet := func(ctx context.Context, conn net.Conn, address string, door int) (*socket, func() (session, error)) {
		s, began := newSocket(conn, stats, new(account)), elapsed()
		s.onClose = func() {
			asked := time.Duration(s.askedAt.Load())
			if asked == 0 || elapsed()-asked <= unanswered {
				return
			}
			if door == inner && s.arrived.Load() > 0 { // a filter may let each connection to an unusual port begin, and then drop it
				d.doors.update(route.Key, (*doorHints).noteSilentInner)
			}
			// An inner door that never speaks is more likely blocked.
			if asked-began < youngLink && (door == outer || s.arrived.Load() > 0) {
				out.Stalled(address)
			}
		}
		return s, func() (session, error) { return c.greet(ctx, s, address) }
	}
	if egress.HasSockets && route.InnerDoor != 0 && out.GoesStraight(route.Addresses) {
		return (&doorCall{out: out, route: route, ready: ready, greet: greet}).run(ctx, &d.doors, hooks.unhurried)
	}
	return egress.ConnectWithin(ctx, out, route.Addresses, route.Limit, func(ctx context.Context, conn net.Conn, address string) (session, error) {
		if !ready(ctx) {
			return session{}, errors.Join(ctx.Err(), conn.Close())
		}
		_, shakeHands := greet(ctx, conn, address, outer)
		return shakeHands()
	})
}

// namedAddress guesses the name under which a tunnel reaches a relay. A reverse proxy needs one.
func namedAddress(addresses []string) (first string) {
	for _, address := range addresses {
		if !isNumeric(address) {
			return address
		}
		first = cmp.Or(first, address)
	}
	return first
}

// greet reaches the peer behind a socket. If a web server answers in its place, that may be a proxy
// which inspects TLS or the relay's own reverse proxy, so it is asked to carry a WebSocket.
func (c *call) greet(ctx context.Context, s *socket, address string) (session, error) {
	stop := s.guard(ctx)
	var ticket []byte
	if !c.incognito {
		ticket = c.out.TakeTicket(address)
	}
	shaken, err := c.shakeHands(s, address, ticket)
	if err == nil && shaken.peer == (roster.Key{}) {
		shaken, err = c.greetInside(ctx, shaken, address, ticket)
	}
	err = cmp.Or(stop(), err)
	switch {
	case err != nil:
		s.Close()
		return session{}, err
	case c.isStray(shaken.peer):
		c.stray(shaken)
		return session{}, ErrWrongKey
	}
	if c.want != (roster.Key{}) {
		c.out.KeepTicket(address, shaken.ticket())
	}
	return shaken, nil
}

func (c *call) greetInside(ctx context.Context, web session, address string, ticket []byte) (session, error) {
	inner, err := dialWebSocket(ctx, web, address)
	if err != nil {
		return session{}, fmt.Errorf("%w: %w", ErrWebServer, err)
	}
	shaken, err := c.shakeHands(inner, address, ticket)
	if err == nil && shaken.peer == (roster.Key{}) {
		err = ErrWebServer
	}
	return shaken, err
}

func (c *call) isStray(peer roster.Key) bool {
	return c.incognito || c.want != roster.Key{} && peer != c.want
}

// shakeHands shows our key only to a peer that has proved the key that was wanted.
func (c *call) shakeHands(s *socket, address string, ticket []byte) (session, error) {
	var peer roster.Key
	config := baseTLS()
	config.ServerName, _, _ = net.SplitHostPort(address)
	if ticket != nil || c.note.kind != noNote {
		if err := offer(config, c.note.encode(c.want, ticket)); err != nil {
			return session{}, err
		}
	}
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		peer, _, err = identify(state, c.speaks)
		if peer != (roster.Key{}) && c.isStray(peer) && c.stray == nil {
			return ErrWrongKey
		}
		return err
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if peer == (roster.Key{}) {
			return new(tls.Certificate), nil
		}
		if peer == c.want && c.shown.Swap(true) {
			return nil, errOutrun
		}
		s.cork()
		if peer != c.want {
			return throwaway(c.speaks), nil
		}
		return c.certificate(), nil
	}
	s.budget = webHandshakeBytes
	shaken, err := handshake(s, tls.Client(s, config), c.speaks)
	if err == nil {
		shaken.queued = shaken.queueTime()
	} else if note := readRefusal(c.want, s.opening); note.kind == comeBack {
		err = busyError(note.span)
	} else if strings.HasSuffix(err.Error(), "no application protocol") { // package tls has no type for an alert
		err = fmt.Errorf("%w: %w (it answers as release 1.0.0 does)", ErrNoCommonVersion, host.PeerTooOld)
	}
	return shaken, err
}
