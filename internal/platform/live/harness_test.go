package live

import (
	"context"
	"crypto/ed25519"
	"net"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// patience only bounds a test that has gone wrong.
const patience = 30 * time.Second

// A puppet is a machine that reports what happens to it.
type puppet struct {
	*Host
	route  host.Route
	opened chan host.Link
	closed chan closure
	react  func(host.Link, wire.Frame)
}

type closure struct {
	link host.Link
	err  error
}

func (p *puppet) Opened(l host.Link)                 { p.opened <- l }
func (p *puppet) Received(l host.Link, f wire.Frame) { p.react(l, f) }
func (p *puppet) Closed(l host.Link, err error)      { p.closed <- closure{l, err} }

func echo(l host.Link, f wire.Frame) { l.Send(f) }

func listen(t testing.TB) net.Listener {
	listener, err := Listen("127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func start(t testing.TB, config Config, react func(host.Link, wire.Frame)) *puppet {
	_, config.Key, _ = ed25519.GenerateKey(nil)
	config.Crowded = config.Crowded || strings.HasPrefix(t.Name(), "TestPolled/")
	listener := listen(t)
	p := &puppet{
		Host:   New(config),
		route:  host.Route{Key: roster.KeyOf(config.Key), Addresses: []string{listener.Addr().String()}},
		opened: make(chan host.Link, 1<<13),
		closed: make(chan closure, 1<<13),
		react:  react,
	}
	must(t, p.Start(func(host.Host) (host.Machine, error) { return p, nil }))
	p.Serve(listener)
	t.Cleanup(p.Close)
	return p
}

// dial returns an open link.
func (p *puppet) dial(t testing.TB, route host.Route) host.Link {
	t.Helper()
	p.Do(func() { p.Dial(route) })
	return next(t, p.opened)
}

func connect(t testing.TB, route host.Route) *Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 10*patience) // the connection's whole life
	t.Cleanup(cancel)
	conn, err := Connect(ctx, nil, route)
	must(t, err)
	return conn
}

// checkEcho shows that the peer is being served.
func checkEcho(t testing.TB, conn *Conn) {
	t.Helper()
	must(t, conn.Send(&wire.Lookup{Name: "amina"}))
	f, err := conn.Receive()
	must(t, err)
	if lookup, ok := f.(*wire.Lookup); !ok || lookup.Name != "amina" {
		t.Fatalf("the echo is %#v", f)
	}
}

func next[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// opaque hides that a connection is TCP, as a proxy or a shaped link does.
func opaque(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := egress.Default().DialContext(ctx, network, address)
	return struct{ net.Conn }{conn}, err
}
