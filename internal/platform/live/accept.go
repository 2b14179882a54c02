package live

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tideline.example/driftwood/internal/platform/subscriber"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/roster"
)

const (
	handshakesPerCore = 800 // a second, and fewer where they prove slow
	// Accepting is cheaper, but thousands in a row would hold up every message meanwhile.
	acceptsPerCore = 4000 // a second
	acceptBurst    = 16

	maxHandshakes = 8192 // begun and not finished
)

// The door admits connections at a pace that leaves time for messages. It has two halls. Callers that come by the inner
// port, or with the ticket of a link that was admitted, wait in the one. Visitors get the handshakes that those leave,
// and never less than a tenth, since a visit may be a device's only way to a new roster.
type door struct {
	once           sync.Once
	poller         *poller
	hall           // the visitors'
	admitted       hall
	side           sideDoor
	maxConnections int64
	saidFull       rate.Sometimes

	mu sync.Mutex // guards the halls' handshakes
}

type hall struct {
	accepts    *rate.Limiter
	queue      *queue
	tickets    tickets
	handshakes crowd[*socket]
}

var doorCores = sync.OnceValue(func() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU(), 8) })

func (d *door) prepare() {
	d.once.Do(func() {
		cores := doorCores()
		for _, in := range []*hall{&d.hall, &d.admitted} {
			in.accepts = rate.NewLimiter(rate.Limit(acceptsPerCore*cores/scale.Factor), acceptBurst)
			in.queue = newQueue(handshakesPerCore * cores / scale.Factor)
			in.queue.lag, in.queue.poller = d.poller.lag, d.poller
		}
		d.queue.lag, d.admitted.queue.longest = d.poller.visitorsLag, host.LongestLine
		d.queue.yieldTo(d.admitted.queue)
		// The rest is for the store's files and for links to other relays.
		limit := openFileLimit()
		d.maxConnections = limit - min(limit/4, 2048)
		d.saidFull.Interval = time.Minute
	})
}

// Serve accepts links until the host stops, which closes the listener. Call it after Start.
func (h *Host) Serve(listener net.Listener) {
	h.serve(listener, &h.door.hall, roster.KeyOf(h.config.Key), h.dialer.certificate)
}

// ServeInner is Serve for the inner door. It also ends if the listener is closed.
func (h *Host) ServeInner(listener net.Listener) {
	h.serve(listener, &h.door.admitted, roster.KeyOf(h.config.Key), h.dialer.certificate)
}

// ServeAnonymously is Serve with a throwaway key for each caller, who thus learns nothing of ours.
func (h *Host) ServeAnonymously(listener net.Listener) {
	h.serve(listener, &h.door.hall, roster.Key{}, func() *tls.Certificate { return throwaway(h.config.versions) })
}

func (h *Host) serve(listener net.Listener, in *hall, key roster.Key, certificate func() *tls.Certificate) {
	h.door.prepare()
	config := serverTLS(certificate)
	if h.config.WebCertificate != nil {
		answerBrowsers(config, h.config.WebCertificate)
	}
	context.AfterFunc(h.ctx, func() { listener.Close() })
	h.running.Go(func() {
		for in.accepts.WaitN(h.ctx, h.door.acceptPrice(in)) == nil {
			conn, err := listener.Accept()
			switch {
			case err == nil:
				h.accept(conn, in, key, config)
			case errors.Is(err, net.ErrClosed):
				return
			default:
				h.config.Log.Warn("cannot accept a connection", "error", err)
				Sleep(h.ctx, time.Second/4)
			}
		}
	})
}

// acceptPrice slows the outer door's accepts while admitted links are behind, down to an eighth.
func (d *door) acceptPrice(in *hall) int {
	if in == &d.admitted {
		return 1
	}
	return d.admitted.queue.price()
}

// serverTLS takes both links and HTTPS, whose hellos are alike. A link's caller then shows a key.
func serverTLS(certificate func() *tls.Certificate) *tls.Config {
	config, web, forWeb := baseTLS(), baseTLS(), sync.OnceValues(webCertificate)
	web.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return forWeb() }
	config.ClientAuth = tls.RequestClientCert
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil }
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedVersions, tls.VersionTLS13) && slices.Contains(hello.SignatureSchemes, tls.Ed25519) {
			return nil, nil
		}
		return web, nil
	}
	return config
}

func (h *Host) accept(conn net.Conn, in *hall, key roster.Key, config *tls.Config) {
	s := newSocket(conn, &h.stats, new(account))
	s.source, s.onClose = sourceOf(conn), func() { h.stats.connections.Add(-1) }
	if h.stats.connections.Add(1)+h.stats.tunnels.Load() > h.door.maxConnections && !h.makeRoom() {
		h.shed(s)
		return
	}
	a := &admission{host: h, key: key, config: config, socket: s, caller: s.source, hall: in}
	a.standAs(s.source, in)
	go func() {
		stop := s.guard(h.ctx)
		shaken, err := a.run()
		err = cmp.Or(stop(), err)
		a.leave()
		switch {
		case errors.Is(err, errCrowded):
			h.shed(s)
		case err != nil:
			if !errors.Is(err, errSilent) {
				h.stats.malformed.Add(1)
				h.config.Log.Debug("handshake failed", "error", err)
			}
			s.Close()
		default:
			h.stats.handshakes.Add(1)
			l := &link{host: h, class: host.Stranger, accepted: true, invited: a.hall == &h.door.admitted}
			if l.invited {
				h.stats.admitted.Add(1)
			}
			if !h.Do(func() { h.open(l, shaken) }) {
				shaken.Close()
			}
		}
	}()
}

func (h *Host) shed(s *socket) {
	h.stats.shed.Add(1)
	s.Close()
}

// An admission takes one connection from its first bytes to a session.
type admission struct {
	host   *Host
	key    roster.Key // zero if the host does not show its own
	config *tls.Config
	socket *socket // the outermost
	hall   *hall
	place  *place[*socket]
	caller source // see socket.caller
	placed bool   // its source is the caller's own, and not a front's
}

var errSilent = errors.New("the caller said nothing")

// standAs gives the connection its place among the unfinished handshakes.
func (a *admission) standAs(from source, in *hall) {
	d, most := &a.host.door, maxHandshakes/scale.Factor
	d.mu.Lock()
	a.hall.handshakes.leave(a.place)
	place, displaced := in.handshakes.join(a.socket, from, most)
	// The halls share that bound, since each handshake holds up to 25 kB. Visitors give way, down to a tenth.
	if visitors := d.handshakes.places.Len(); displaced == nil && visitors+d.admitted.handshakes.places.Len() > most {
		if visitors > most/10 {
			displaced = d.handshakes.displace()
		} else {
			displaced = d.admitted.handshakes.displace()
		}
	}
	d.mu.Unlock()
	a.hall, a.place = in, place
	if displaced != nil {
		a.host.shed(displaced.member)
	}
}

func (a *admission) leave() {
	d := &a.host.door
	d.mu.Lock()
	defer d.mu.Unlock()
	a.hall.handshakes.leave(a.place)
}

// believe takes a front's word for the caller's address.
func (a *admission) believe(caller netip.Addr) {
	if !a.placed && caller.IsValid() && a.host.isFront(a.socket) {
		a.caller, a.placed = subscriber.Of(caller), true
		a.standAs(a.caller, a.hall)
	}
}

const handshakeRecord = 22

// run follows the caller's lead: a link, or a WebSocket with a link inside. A front that ends TLS
// asks for the WebSocket in clear.
func (a *admission) run() (session, error) {
	s := a.socket
	if s.fill() != nil {
		return session{}, errSilent
	}
	if caller, found := s.skipProxyHeader(); found {
		a.believe(caller)
		if s.fill() != nil {
			return session{}, errSilent
		}
	}
	var web net.Conn = cleartext{s}
	if s.unread[0] == handshakeRecord {
		shaken, err := a.shakeHands(s)
		if err != nil || shaken.peer != (roster.Key{}) {
			return shaken, err
		}
		// A front that routes by name passes on whatever headers the caller writes inside TLS.
		web, a.placed = stream{s, shaken.tls}, true
	}
	inner, header, err := acceptWebSocket(web, s)
	if err != nil {
		return session{}, err
	}
	a.believe(forwardedFor(header))
	if err := inner.fill(); err != nil {
		return session{}, err
	}
	shaken, err := a.shakeHands(inner)
	if err == nil && shaken.peer == (roster.Key{}) {
		err = errors.New("the caller showed no key")
	}
	return shaken, err
}

// shakeHands waits for its place in the queue first. The socket has read the start of a hello.
func (a *admission) shakeHands(s *socket) (session, error) {
	h := a.host
	note := bytes.Clone(offeredName(s.readHello()))
	if from, ok := h.door.admitted.tickets.sourceOf(note); ok {
		a.placed = true
		a.standAs(from, &h.door.admitted)
	} else if from, ok := h.door.tickets.sourceOf(note); ok && a.hall == &h.door.hall {
		a.placed = true
		a.standAs(from, a.hall)
	}
	s.source, s.caller = a.place.source, a.caller
	s.shrink()
	arrived, config := elapsed(), a.config
	if decodeNote(a.key, note).kind == canWait {
		if wait, busy := a.hall.queue.putOff(s.source); busy {
			s.Write(helloNote{comeBack, wait}.refusal(a.key))
			s.awaitDrained()
			return session{}, errCrowded
		}
	}
	if !h.door.side.admits(s.caller) && !a.hall.queue.wait(h.ctx, s.source, a.socket.abandoned) {
		return session{}, errCrowded
	}
	if queued := elapsed() - arrived; queued >= time.Millisecond && a.key != (roster.Key{}) {
		config = stapleQueueTime(config, queued)
	}
	h.stats.greetings.Add(1)
	began, waited := elapsed(), s.waited
	shaken, err := handshake(s, tls.Server(s, config), h.config.versions)
	h.door.queue.took(elapsed() - began - (s.waited - waited))
	return shaken, err
}

// Sleep reports whether the time has passed before the context ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
