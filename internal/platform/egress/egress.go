// Package egress opens every outgoing connection, so that none can go round the user's proxy.
//
// It also copes with networks that are half broken. It remembers where each name was last found,
// tries every address through to the caller's handshake, sends smaller packets on a path that
// loses large ones, reaches IPv4 addresses from a network with only IPv6, and notices when the
// machine moves to another network.
package egress

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// HasSockets is false in a browser, which can neither listen nor choose its own route. It is a constant so that
// the code behind it stays out of the web app's download.
const HasSockets = runtime.GOOS != "js"

// Config says how to reach the network. The zero value follows the environment.
type Config struct {
	// Proxy is the URL of a proxy for every connection. If it is empty and Dial is nil, the
	// environment chooses: see CheckProxy.
	Proxy string
	// Dial replaces the system's TCP. It is given host names as they are.
	Dial DialFunc
	// Sockets replaces only the system's sockets and routes, for the lab. The dialer chooses addresses and limits as it does without it.
	Sockets DialFunc
	// Web replaces the dialer's own client of web servers, on a host that has no TCP. Dial then reaches bridges too: see WebSocket.
	Web http.RoundTripper
	// Lookup replaces the system's name server, for tests.
	Lookup LookupFunc
	// File keeps what the dialer has learnt about addresses for its next start.
	File string
	// Cipher, if set, encrypts File.
	Cipher Cipher
	// Wired says that the machine is a server, whose paths nearly always carry full-size packets.
	Wired bool
	// Roots replaces the system's certificate authorities.
	Roots *x509.CertPool
}

// A Dialer is safe for concurrent use.
type Dialer struct {
	config      Config
	proxies     proxies
	book        book
	routes      routes
	translators translators
	appDials    appDials
	connectTime atomic.Int64              // how long the last connection took to open
	latestTime  atomic.Pointer[time.Time] // see DoubtClockAfter

	waysLock sync.Mutex
	ways     map[string]*Dialer // see Through
	way      *way               // if it is one of those

	lookup LookupFunc
}

// New returns a dialer. If the proxy's setting is wrong, every dial fails with the reason.
func New(config Config) *Dialer {
	d := &Dialer{config: config, proxies: chooseProxies(config), lookup: net.DefaultResolver.LookupNetIP}
	if config.Lookup != nil {
		d.lookup = config.Lookup
	}
	d.translators.soliciting.Interval = prefixLife
	d.book.load(config.File, config.Cipher)
	return d
}

// Default is the dialer that follows the environment, for tools.
var Default = sync.OnceValue(func() *Dialer { return New(Config{}) })

// Close writes the dialer's file. Its connections stay open.
func (d *Dialer) Close() { d.book.save() }

// A Greeting runs a protocol's handshake on a new connection to one of a peer's addresses. If it
// fails, it must close the connection or find another use for it.
type Greeting[T io.Closer] func(ctx context.Context, conn net.Conn, address string) (T, error)

// Connect returns the first connection, to any of a peer's addresses, on which greet succeeds.
// Greet must check who answers, because the place where it succeeds is tried first from then on.
func Connect[T io.Closer](ctx context.Context, d *Dialer, addresses []string, greet Greeting[T]) (T, error) {
	return ConnectWithin(ctx, d, addresses, 0, greet)
}

// ConnectWithin is Connect with a limit, unless that is zero, on how long the system repeats its first packet to
// any one IP address. A proxy, a name server and the other addresses' turns take none of that time.
// For Config.Dial, see appDials.
func ConnectWithin[T io.Closer](ctx context.Context, d *Dialer, addresses []string, limit time.Duration, greet Greeting[T]) (T, error) {
	return ConnectAbove(ctx, d, addresses, 0, limit, greet)
}

// ConnectAbove is ConnectWithin for ports that are so much higher than those of the addresses. Both share what the
// dialer knows of each address. Check GoesStraight first.
func ConnectAbove[T io.Closer](ctx context.Context, d *Dialer, addresses []string, above uint16, limit time.Duration, greet Greeting[T]) (T, error) {
	targets := d.targets(addresses)
	for i := range targets {
		targets[i].limit, targets[i].above = limit, above
	}
	won, err := race(ctx, d, targets, greet)
	if err == nil {
		d.book.found(won.target)
	}
	return won.value, err
}

// GoesStraight reports whether the dialer takes no proxy or bridge to any of the addresses.
func (d *Dialer) GoesStraight(addresses []string) bool {
	return d.way == nil && !slices.ContainsFunc(d.targets(addresses), func(t target) bool { return t.proxy != nil || t.err != nil })
}

// HeadStart is how long a connection may take to open before it is late. On a link that has not been timed, that is
// when the system first repeats its packet.
func (d *Dialer) HeadStart() time.Duration {
	if d.connectTime.Load() == 0 {
		return time.Second
	}
	return d.headStart()
}

// DialAny returns the first connection that opens to any of a peer's addresses. It cannot tell who answers, and either
// a name's last good address or the name server may be wrong. So they take turns to go first, and a caller's next try gets the other.
func (d *Dialer) DialAny(ctx context.Context, addresses []string) (net.Conn, error) {
	var targets []target
	for _, address := range addresses {
		some := d.targets([]string{address})
		if len(some) > 1 && d.book.isLookupsTurn(address) {
			slices.Reverse(some)
		}
		targets = append(targets, some...)
	}
	won, err := race(ctx, d, targets, noGreeting)
	return won.value, err
}

// DialContext is a DialFunc for TCP.
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return d.DialAny(ctx, []string{address})
}

func noGreeting(_ context.Context, conn net.Conn, _ string) (net.Conn, error) { return conn, nil }

func (d *Dialer) sockets(system net.Dialer) DialFunc {
	if d.config.Sockets != nil {
		return d.config.Sockets
	}
	return system.DialContext
}

var errNoDatagrams = errors.New("datagrams cannot take this way")

// DialUDP fails if connections to the address take a proxy, since a datagram would go round it.
func (d *Dialer) DialUDP(ctx context.Context, address string) (net.Conn, error) {
	t := d.targets([]string{address})[0]
	switch {
	case t.proxy != nil || t.err != nil:
		return nil, errNoDatagrams
	case t.ip.IsValid():
		if translated := d.translated(ctx, t.ip); len(translated) > 0 {
			t.ip = translated[0]
		}
		return d.sockets(net.Dialer{})(ctx, "udp", t.ip.String())
	case d.config.Dial == nil:
		return d.sockets(net.Dialer{})(ctx, "udp", address)
	}
	conn, err := d.config.Dial(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	// An app's dialler may give a stream whatever it is asked for.
	if _, ok := conn.LocalAddr().(*net.UDPAddr); !ok {
		conn.Close()
		return nil, errNoDatagrams
	}
	return conn, nil
}
