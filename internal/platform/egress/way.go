package egress

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"

	"tideline.example/driftwood/internal/platform/gate"
)

// Why a way fails before its gate. The system's own errors would put the bridge's address into logs and reports.
var (
	errWaySilent      = errors.New("it cannot be reached")
	errWayName        = errors.New("its name cannot be looked up")
	errWayCertificate = errors.New("its certificate is not trusted, so another server may be answering in its place")
	errWayBroken      = errors.New("it took the connection, which then broke or stalled")
)

// maxWays bounds the dialers that are kept, since lenders come and go.
const maxWays = 32

// A way is a bridge, or a neighbour that lends its link.
type way struct {
	carrier  *Dialer
	entrance *url.URL
	sessions atomic.Value // a tls.ClientSessionCache, which spares a slow link the certificates
}

// Through returns a dialer that connects only by way of the gate behind a URL, and so looks up no peer's name and
// sends no datagram. See host.Route.Way. For an empty URL it returns d.
func (d *Dialer) Through(entrance string) *Dialer {
	if entrance == "" {
		return d
	}
	d.waysLock.Lock()
	defer d.waysLock.Unlock()
	if known := d.ways[entrance]; known != nil {
		return known
	}
	if d.ways == nil || len(d.ways) >= maxWays {
		d.ways = make(map[string]*Dialer)
	}
	parsed, _ := url.Parse(entrance) // one that is wrong fails every dial
	w := &way{carrier: d, entrance: cmp.Or(parsed, new(url.URL))}
	w.forgetSession()
	through := New(Config{Dial: w.dial, Roots: d.config.Roots})
	through.way, d.ways[entrance] = w, through
	return through
}

// forgetSessions drops the ways' TLS sessions, by which a watcher could follow the machine to its next network.
func (d *Dialer) forgetSessions() {
	d.waysLock.Lock()
	defer d.waysLock.Unlock()
	for _, through := range d.ways {
		through.way.forgetSession()
	}
}

func (w *way) forgetSession() { w.sessions.Store(tls.NewLRUClientSessionCache(1)) }

type reachedKey struct{}

// WhenReached has a dial under the context call reached, each time that a way accepts its connection.
func WhenReached(ctx context.Context, reached func()) context.Context {
	return context.WithValue(ctx, reachedKey{}, reached)
}

func (w *way) address() string {
	return net.JoinHostPort(w.entrance.Hostname(), cmp.Or(w.entrance.Port(), "443"))
}

// tls checks who answers, since the request that follows has the secret path.
func (w *way) tls() *tls.Config {
	if w.entrance.Fragment != "" {
		return gate.PinnedTLS(w.entrance.Fragment)
	}
	return w.carrier.webTLS(w.entrance.Hostname(), false)
}

func (w *way) dial(ctx context.Context, network, address string) (net.Conn, error) {
	switch {
	case network != "tcp":
		return nil, errNoDatagrams
	case w.entrance.Hostname() == "":
		return nil, errWayName
	case w.carrier.config.Web != nil:
		return w.dialFramed(ctx, address)
	case address == w.address(): // for the gate's own roster
		conn, err := w.carrier.DialContext(ctx, network, address)
		return conn, withoutAddress(err)
	}
	conn, err := Connect(ctx, w.carrier, []string{w.address()}, func(ctx context.Context, tcp net.Conn, _ string) (Carried, error) {
		if reached, wanted := ctx.Value(reachedKey{}).(func()); wanted {
			reached()
		}
		config := w.tls()
		config.NextProtos, config.ClientSessionCache = []string{"http/1.1"}, w.sessions.Load().(tls.ClientSessionCache)
		secure := tls.Client(tcp, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			tcp.Close()
			return Carried{}, errors.Join(errWayBroken, err)
		}
		return Carried{secure, tcp}, nil
	})
	if err != nil {
		return nil, withoutAddress(err)
	}
	link, err := gate.Open(ctx, conn, w.entrance, address)
	if _, broke := errors.AsType[net.Error](err); broke {
		return nil, errWayBroken
	}
	return link, err
}

// WebSocket is the network that Config.Dial is given, with a wss URL for the address, on a host that has no TCP.
const WebSocket = "websocket"

// dialFramed leaves the bridge's name and certificate to the browser, which does not say why either has failed.
func (w *way) dialFramed(ctx context.Context, address string) (net.Conn, error) {
	socket, err := w.carrier.config.Dial(ctx, WebSocket, gate.FramedURL(w.entrance, address))
	if err != nil {
		return nil, errWaySilent
	}
	if reached, wanted := ctx.Value(reachedKey{}).(func()); wanted {
		reached()
	}
	link, err := gate.OpenFramed(ctx, socket)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errWayBroken
	}
	return link, err
}

// hostsWeb returns the client for a URL on a host that has no TCP, or nil. Behind a way, that fetches only the gate's
// own roster. A mirror is asked over a link, under TLS of our own, so that the gate cannot answer in its place.
func (d *Dialer) hostsWeb(to *url.URL) http.RoundTripper {
	if d.way != nil && to.Host == d.way.entrance.Host {
		return d.way.carrier.config.Web
	}
	return d.config.Web
}

func withoutAddress(err error) error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, unnamed := errors.AsType[*net.DNSError](err)
	proxy, byProxy := errors.AsType[*ProxyError](err)
	switch {
	case err == nil:
		return nil
	case byProxy:
		return &ProxyError{proxy.Proxy, fmt.Errorf("it gave no connection to a bridge: %w", errWaySilent)}
	case untrusted || errors.Is(err, gate.ErrOtherKey):
		return errWayCertificate
	case errors.Is(err, errWayBroken):
		return errWayBroken
	case unnamed:
		return errWayName
	}
	return errWaySilent
}
