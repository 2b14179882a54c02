package live

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func trustingEcho(l host.Link, f wire.Frame) {
	l.Allow(host.Relay)
	l.Send(f)
}

// carrier is a host that splices links to far.
func carrier(t *testing.T, far host.Route) (*puppet, host.Route) {
	p := start(t, Config{}, func(l host.Link, f wire.Frame) {
		l.Send(&wire.Version{Version: 1})
		l.Splice(far.Addresses)
	})
	return p, host.Route{Key: far.Key, Via: &p.route, Tunnel: &wire.Tunnel{To: far.Key}}
}

func TestFramesOfEverySizeArriveInOrder(t *testing.T) {
	for _, way := range []string{"tcp", "opaque", "tunnel"} {
		t.Run(way, func(t *testing.T) {
			server := start(t, Config{}, trustingEcho)
			config, route := Config{}, server.route
			switch way {
			case "opaque":
				config.Dial = opaque
			case "tunnel":
				_, route = carrier(t, route)
			}
			echoes := make(chan []byte, 1000)
			client := start(t, config, func(_ host.Link, f wire.Frame) { echoes <- f.(*wire.Roster).Data })
			l := client.dial(t, route)
			if l.Peer() != server.route.Key || next(t, server.opened).Peer() != client.route.Key {
				t.Fatal("the ends do not know each other's keys")
			}
			random := rand.NewChaCha8([32]byte{})
			var sent [][]byte
			for i := range 300 {
				data := make([]byte, 1+random.Uint64()%(1<<(i%18)))
				if i == 150 {
					data = make([]byte, wire.MaxFrame-4)
				}
				random.Read(data)
				sent = append(sent, data)
				client.Do(func() { l.Send(&wire.Roster{Data: data}) })
			}
			for i, want := range sent {
				if !bytes.Equal(next(t, echoes), want) {
					t.Fatalf("frame %d came back changed", i)
				}
			}
			eventually(t, "no buffer is held", func() bool {
				return client.held[host.Relay].Load() == 0 && server.held[host.Relay].Load() == 0
			})
		})
	}
}

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Unwrap() *net.TCPConn { return c.Conn.(*net.TCPConn) }

func (c countedConn) Passed(_, written int) { c.writes.Add(int64(min(written, 1))) }

func (c countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestOneTurnMakesOneWrite(t *testing.T) {
	got := make(chan wire.Frame, 100)
	server := start(t, Config{}, func(_ host.Link, f wire.Frame) { got <- f })
	var writes atomic.Int64
	client := start(t, Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return countedConn{conn, &writes}, err
	}}, echo)
	l := client.dial(t, server.route)
	next(t, server.opened)
	l.(*link).socket.awaitDrained() // the handshake's last write
	before := writes.Load()
	client.Do(func() {
		for range 100 {
			l.Send(&wire.Ping{})
		}
	})
	for range 100 {
		next(t, got)
	}
	l.(*link).awaitWriter() // a write is counted once it has returned, which may be after it is read
	l.(*link).socket.awaitDrained()
	if n := writes.Load() - before; n != 1 {
		t.Fatalf("%d writes", n)
	}
}

func TestAnUnhurriedFrameSharesTheNextWriteOrGoesAlone(t *testing.T) {
	got := make(chan wire.Frame, 3)
	server := start(t, Config{}, func(_ host.Link, f wire.Frame) { got <- f })
	client := start(t, Config{Unhurried: func(f wire.Frame) bool { _, ok := f.(*wire.Acknowledge); return ok }}, echo)
	l := client.dial(t, server.route)
	// A poller's round may still hold the handshake's end, so the frame is sent in a turn that has nothing to write.
	eventually(t, "the handshake's end is written", func() (clean bool) {
		client.Do(func() {
			if clean = len(client.dirty) == 0; clean {
				l.Send(&wire.Acknowledge{})
				if len(client.dirty) > 0 {
					t.Error("it was to be written at once")
				}
			}
		})
		return clean
	})
	client.Do(func() { l.Send(&wire.Ping{}) })
	if _, ok := next(t, got).(*wire.Acknowledge); !ok {
		t.Error("it was overtaken")
	}
	next(t, got)
	client.Do(func() { l.Send(&wire.Acknowledge{}) })
	next(t, got)
}

func TestCloseAndFailDropWhatTheTurnQueued(t *testing.T) {
	for _, fail := range []bool{false, true} {
		server := start(t, Config{}, nil)
		react := func(l host.Link, f wire.Frame) {
			l.Send(f)
			if fail {
				server.Fail(io.ErrNoProgress)
			} else {
				l.Close()
			}
		}
		server.Do(func() { server.react = react })
		conn := connect(t, server.route)
		must(t, conn.Send(&wire.Ping{}, &wire.Ping{}))
		if f, err := conn.Receive(); err == nil {
			t.Fatalf("got %#v", f)
		}
		server.Close()
		if len(server.closed) > 0 {
			t.Error("Closed was called")
		}
		if (server.Err() == io.ErrNoProgress) != fail {
			t.Errorf("the host's error is %v", server.Err())
		}
	}
}

func TestABrokenLinkIsReported(t *testing.T) {
	server, client := start(t, Config{}, echo), start(t, Config{}, echo)
	l := client.dial(t, server.route)
	server.Close()
	if c := next(t, client.closed); c.link != l || c.err == nil {
		t.Fatalf("got %+v", c)
	}
	client.Do(func() { l.Send(&wire.Ping{}); l.Allow(host.Device); l.Splice(nil); l.Close() })
}

func TestAWrongKeyIsRefused(t *testing.T) {
	server, client := start(t, Config{}, echo), start(t, Config{}, echo)
	client.Do(func() { client.Dial(host.Route{Key: client.route.Key, Addresses: server.route.Addresses}) })
	if c := next(t, client.closed); !errors.Is(c.err, ErrWrongKey) {
		t.Fatal(c.err)
	}
	if peer := client.dial(t, host.Route{Addresses: server.route.Addresses}).Peer(); peer != server.route.Key {
		t.Fatalf("a dial for any key found %v", peer)
	}
}

func TestACarrierCannotStandInForTheFarRelay(t *testing.T) {
	_, route := carrier(t, start(t, Config{}, echo).route)
	route.Key = roster.Key{1}
	if _, err := Connect(t.Context(), nil, route); !errors.Is(err, ErrWrongKey) {
		t.Fatal(err)
	}
}

func TestATunnelEndsWithEitherEnd(t *testing.T) {
	server := start(t, Config{}, echo)
	middle, route := carrier(t, server.route)
	first, second := connect(t, route), connect(t, route)
	checkEcho(t, first)
	checkEcho(t, second)
	first.Close()
	next(t, server.closed)
	server.Close()
	if _, err := second.Receive(); err == nil {
		t.Fatal("the tunnel outlived the far relay")
	}
	eventually(t, "the carrier holds nothing", func() bool {
		stats := middle.Stats()
		return stats.Tunnels == 0 && stats.Connections == 0
	})
	if len(middle.closed) > 0 {
		t.Error("Closed followed Splice")
	}
}

func TestAnIdleTunnelIsClosed(t *testing.T) {
	server := start(t, Config{}, echo)
	middle, route := carrier(t, server.route)
	conn := connect(t, route)
	checkEcho(t, conn)
	idle := next(t, middle.opened).(*link).tunnel.Load().idle
	idle.Stop()
	checkEcho(t, conn)
	if !idle.Reset(0) {
		t.Error("traffic did not start the wait afresh")
	}
	next(t, server.closed)
	if _, err := conn.Receive(); err == nil {
		t.Error("the near end is still open")
	}
}

func TestAddressesAreRaced(t *testing.T) {
	server, impostor := start(t, Config{}, echo), start(t, Config{}, echo)
	silent, address := listen(t).Addr().String(), server.route.Addresses[0]
	conn := connect(t, host.Route{Key: server.route.Key, Addresses: []string{silent, impostor.route.Addresses[0], address, address}})
	checkEcho(t, conn)
	if n := len(server.opened); n != 1 {
		t.Fatalf("one dial opened %d links", n)
	}
}

func TestClosingADialAbandonsIt(t *testing.T) {
	silent, client := listen(t), start(t, Config{}, echo)
	var l host.Link
	client.Do(func() { l = client.Dial(host.Route{Addresses: []string{silent.Addr().String()}}) })
	conn, err := silent.Accept()
	must(t, err)
	defer conn.Close()
	client.Do(l.Close)
	io.Copy(io.Discard, conn)
	client.Close()
	if len(client.closed)+len(client.opened) > 0 {
		t.Fatal("the machine heard of a link that it had closed")
	}
}

func TestFramesAheadOfTheEndAreHandedOver(t *testing.T) {
	got := make(chan wire.Frame, 1)
	server := start(t, Config{}, func(_ host.Link, f wire.Frame) { got <- f })
	conn := connect(t, server.route)
	next(t, server.opened)
	server.Do(func() { // so that the host learns of both at once
		must(t, conn.Send(&wire.Ping{}))
		conn.Close()
	})
	next(t, got)
	if c := next(t, server.closed); c.err != io.EOF {
		t.Fatal(c.err)
	}
}
