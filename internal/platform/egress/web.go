package egress

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	maxHeaderBytes = 16 << 10
	// A connection is kept across three keep-alives.
	idleTimeout = 90 * time.Second

	// How long each may be silent, on top of four times what a connection takes to open. A kept connection gets
	// little, because a router may have forgotten it. So does the name server, if the name has a last good address.
	namePatience  = 12 * time.Second // two name servers may be tried in vain
	namedPatience = 10 * time.Second // for the addresses that it gives, before the last good one
	keptPatience  = 5 * time.Second
	freshPatience = 30 * time.Second
)

var errSilent = errors.New("the server stopped answering")

// A Web is an http.RoundTripper for one request at a time.
//
// It looks the name up for every request, since any server may hold a certificate or a roster that was once
// good. It keeps its connection only while the name leads there, which it cannot tell behind a proxy.
// Behind a gate, the gate sees to that.
type Web struct {
	dialer    *Dialer
	transport *http.Transport
	sessions  tls.ClientSessionCache

	mu      sync.Mutex
	conns   map[string]net.Conn // the newest, by address
	address string              // of the latest request
	plain   bool                // it had no TLS
	ways    []target            // to that address
	reached netip.AddrPort      // by that request
	shunned []netip.AddrPort    // see Judge

	silence  *time.Timer // ends the request
	patience time.Duration
}

// Web returns a Web with no connection yet.
func (d *Dialer) Web() *Web {
	w := &Web{dialer: d, sessions: tls.NewLRUClientSessionCache(2), conns: make(map[string]net.Conn)}
	w.transport = &http.Transport{
		Proxy:          d.webProxy,
		DialContext:    w.dialHTTP,
		DialTLSContext: w.dialHTTPS,
		// HTTP/2 sends a repeated header as one byte, which makes a poll a third smaller.
		ForceAttemptHTTP2:      true,
		IdleConnTimeout:        idleTimeout,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}
	return w
}

// HangUp closes every connection, and fails the request that is under way. It may be called at any time.
func (w *Web) HangUp() {
	w.mu.Lock()
	for address, conn := range w.conns {
		conn.Close()
		delete(w.conns, address)
	}
	w.mu.Unlock()
	w.transport.CloseIdleConnections()
}

// RoundTrip makes a request once more if it fails on a connection that was kept.
func (w *Web) RoundTrip(request *http.Request) (*http.Response, error) {
	if hosts := w.dialer.hostsWeb(request.URL); hosts != nil {
		return hosts.RoundTrip(request)
	}
	w.findWays(request.Context(), request.URL)
	response, kept, err := w.ask(request)
	if err != nil && kept && request.Body == nil && request.Context().Err() == nil {
		response, _, err = w.ask(request)
	}
	return response, err
}

func (w *Web) findWays(ctx context.Context, to *url.URL) {
	d, address := w.dialer, net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), proxyPorts[to.Scheme]))
	via, err := d.proxies.choose(to.Scheme, address)
	ways, found := []target{{address: address, proxy: via, err: err}}, []target(nil)
	_, notNumeric := netip.ParseAddrPort(address)
	if via == nil && err == nil {
		ways = d.directTargets(address)
	}
	if len(ways) > 1 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, namePatience+4*time.Duration(d.connectTime.Load()))
		defer cancel()
	}
	asked := notNumeric != nil && via == nil && err == nil && d.config.Dial == nil
	if asked {
		found, err = d.resolve(ctx, address)
		last := ways[0]
		ways = slices.Clone(found)
		if last.ip.IsValid() && !slices.Contains(found, last) {
			last.remembered = true
			ways = append(ways, last)
		}
		if len(ways) == 0 {
			ways = []target{{address: address, err: err}}
		}
	}
	w.mu.Lock()
	w.address, w.plain = address, to.Scheme == "http"
	w.ways = slices.DeleteFunc(slices.Clone(ways), func(t target) bool { return slices.Contains(w.shunned, t.ip) })
	conn, crowded := w.conns[address], len(w.conns) > maxLookedUp // redirects may lead anywhere
	w.reached = netip.AddrPort{}
	if conn != nil {
		w.reached = remoteOf(conn)
	}
	w.mu.Unlock()
	moved := conn != nil && len(found) > 0 && !slices.ContainsFunc(found, func(t target) bool { return t.ip == remoteOf(conn) })
	if moved || crowded || (notNumeric != nil && !asked && d.way == nil) {
		w.HangUp()
	}
}

func (w *Web) ask(request *http.Request) (_ *http.Response, kept bool, _ error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	silence := time.AfterFunc(connectTimeout, func() { cancel(errSilent) })
	end := func() {
		silence.Stop()
		cancel(nil)
	}
	w.mu.Lock()
	w.silence, w.patience = silence, connectTimeout
	w.mu.Unlock()
	fresh := false
	response, err := w.transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			kept, fresh = got.Reused, !got.Reused
			if kept {
				w.allow(keptPatience)
			}
		},
	})))
	if err != nil {
		if fresh && errors.Is(context.Cause(ctx), errSilent) {
			w.dialer.Stalled(w.address)
		}
		end()
		w.HangUp()
		return nil, kept, err
	}
	w.allow(freshPatience)
	response.Body = endingBody{response.Body, end}
	return response, kept, nil
}

// allow sets how long the server may be silent from now on. With zero, it starts that time again.
func (w *Web) allow(patience time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if patience > 0 {
		w.patience = patience + 4*time.Duration(w.dialer.connectTime.Load())
	}
	if w.silence.Stop() {
		w.silence.Reset(w.patience)
	}
}

type endingBody struct {
	io.ReadCloser
	end func()
}

func (b endingBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}

// A watchedConn gives the server more time whenever it sends a byte, so that a slow transfer may go on.
type watchedConn struct {
	net.Conn
	web *Web
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.web.allow(0)
	return n, err
}

func (w *Web) watch(conn net.Conn) net.Conn {
	w.allow(freshPatience)
	return watchedConn{conn, w}
}

// connect races the ways to the latest request's address.
func (w *Web) connect(ctx context.Context, address string, greet func(context.Context, net.Conn) (net.Conn, error)) (outcome[net.Conn], error) {
	w.mu.Lock()
	ways := w.ways
	if address != w.address {
		ways = nil // the request has ended
	}
	w.mu.Unlock()
	watched := func(ctx context.Context, conn net.Conn, _ string) (net.Conn, error) { return greet(ctx, w.watch(conn)) }
	// The last good address may be a seized server, so it must not win by being nearer.
	var won outcome[net.Conn]
	err := errSilent
	if last := len(ways) - 1; last > 0 && ways[last].remembered {
		named, cancel := context.WithTimeout(ctx, namedPatience+12*time.Duration(w.dialer.connectTime.Load()))
		won, err = race(named, w.dialer, ways[:last], watched)
		cancel()
		ways = ways[last:]
	}
	if err != nil {
		won, err = race(ctx, w.dialer, ways, watched)
	}
	if err == nil {
		w.keep(address, won.value)
	}
	return won, err
}

func (w *Web) keep(address string, conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // its own Close may wait
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conns[address], w.reached = conn, remoteOf(conn)
}

func (w *Web) dialHTTPS(ctx context.Context, _, address string) (net.Conn, error) {
	name, _, _ := net.SplitHostPort(address)
	won, err := w.connect(ctx, address, func(ctx context.Context, conn net.Conn) (net.Conn, error) {
		config := w.dialer.mirrorTLS(name)
		config.NextProtos, config.ClientSessionCache = []string{"h2", "http/1.1"}, w.sessions
		client := tls.Client(conn, config)
		err := client.HandshakeContext(ctx)
		if err != nil {
			conn.Close()
		}
		return client, err
	})
	if err == nil {
		w.dialer.book.found(won.target)
	}
	return won.value, err
}

// dialHTTP is given a web server's address, or that of the proxy which webProxy chose.
func (w *Web) dialHTTP(ctx context.Context, _, address string) (net.Conn, error) {
	via := w.dialer.proxies.plain
	if via == nil || !speaksHTTP(via) || via.Host != address {
		won, err := w.connect(ctx, address, func(_ context.Context, conn net.Conn) (net.Conn, error) { return conn, nil })
		return won.value, err
	}
	conn, err := w.dialer.toProxy(ctx, via, func(context.Context, net.Conn) error { return nil })
	if err != nil {
		return nil, err
	}
	w.keep(address, conn)
	return w.watch(conn), nil
}

// webProxy has an http:// request sent to an HTTP proxy as it is, because many refuse CONNECT to
// port 80. The scheme that it returns keeps the transport from adding TLS: dialHTTP does that.
func (d *Dialer) webProxy(request *http.Request) (*url.URL, error) {
	if request.URL.Scheme != "http" {
		return nil, nil
	}
	via, err := d.proxies.choose("http", request.URL.Host)
	if via == nil || !speaksHTTP(via) {
		return nil, err
	}
	return &url.URL{Scheme: "http", User: via.User, Host: via.Host}, nil
}

// Judge says whether the latest answer was good. Plain HTTP has no handshake to tell which of a name's addresses
// is the server's. So Judge reports whether there is another, to which the next request then goes.
func (w *Web) Judge(good bool) (another bool) {
	w.mu.Lock()
	reached, shunned := w.reached, w.shunned
	w.shunned = nil
	direct := w.plain && reached.IsValid() && len(w.ways) > 0 && w.ways[0].ip.IsValid()
	if another = direct && !good && len(w.ways) > 1 && len(shunned) < maxLookedUp; another {
		w.shunned = append(shunned, reached)
	}
	address := w.address
	w.mu.Unlock()
	switch {
	case !good:
		w.HangUp() // the next request must not go on asking whatever has answered in the server's place
	case direct:
		w.dialer.book.found(target{address: address, ip: reached})
	}
	return another
}

func remoteOf(conn net.Conn) netip.AddrPort {
	tcp, _ := conn.RemoteAddr().(*net.TCPAddr)
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
}
