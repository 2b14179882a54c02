package live

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

func sendRaw(conn *Conn, data []byte) { stream{conn.socket, conn.tls}.Write(data) }

func TestGarbageBeforeTheHandshakeIsTurnedAway(t *testing.T) {
	server := start(t, Config{}, echo)
	noise := make([]byte, 1<<16)
	rand.NewChaCha8([32]byte{}).Read(noise)
	endless := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, noise...)
	for _, garbage := range [][]byte{[]byte("GET / HTTP/1.1\r\n\r\n"), noise, endless} {
		conn, err := net.Dial("tcp", server.route.Addresses[0])
		must(t, err)
		conn.SetDeadline(time.Now().Add(handshakeStall / 4))
		conn.Write(garbage)
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, errEmpty) {
			t.Errorf("%.10q was left open", garbage)
		}
		conn.Close()
	}
	checkEcho(t, connect(t, server.route))
	if n := len(server.opened); n != 1 {
		t.Errorf("%d links opened", n)
	}
}

func TestAPeerWithoutAKeyIsTurnedAway(t *testing.T) {
	server := start(t, Config{}, echo)
	conn, err := tls.Dial("tcp", server.route.Addresses[0], baseTLS())
	must(t, err)
	defer conn.Close()
	conn.Write(wire.Append(nil, &wire.Ping{}))
	if _, err := conn.Read(make([]byte, 1)); err == nil || len(server.opened) > 0 {
		t.Fatal("it was let in")
	}
}

func TestMalformedFramesCloseOnlyTheirLink(t *testing.T) {
	server := start(t, Config{}, echo)
	bystander := connect(t, server.route)
	for name, data := range map[string][]byte{
		"empty":          {0},
		"type zero":      {1, 0},
		"short":          {2, 10, 50},
		"too large":      binary.AppendUvarint(nil, wire.MaxFrame+1),
		"endless length": {0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80},
	} {
		sendRaw(connect(t, server.route), data)
		if c := next(t, server.closed); !errors.Is(c.err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, c.err)
		}
	}
	sendRaw(bystander, []byte{3, 127, 1, 2}) // a type from a later version
	checkEcho(t, bystander)
}

func TestAPeerThatNeverReadsIsClosedAndBlocksNobody(t *testing.T) {
	server := start(t, Config{}, echo)
	connect(t, server.route)
	deaf := next(t, server.opened)
	bystander := connect(t, server.route)
	frame, most := &wire.Roster{Data: make([]byte, 64<<10)}, 0
	for len(server.closed) == 0 {
		server.Do(func() { deaf.Send(frame); most = max(most, deaf.Backlog()) })
		checkEcho(t, bystander)
	}
	if c := next(t, server.closed); c.link != deaf || c.err != errNotReading {
		t.Fatalf("got %+v", c)
	}
	if limit := int(allowances[host.Stranger].backlog); most > limit || most < limit/2 {
		t.Errorf("the backlog reached %d, with a limit of %d", most, limit)
	}
}

func TestStrangersTogetherHoldBoundedMemory(t *testing.T) {
	server := start(t, Config{}, echo)
	unfinished := wire.Append(nil, &wire.Roster{Data: make([]byte, wire.MaxFrame-4)})[:wire.MaxFrame-9]
	const hoarders = 24
	for range hoarders {
		sendRaw(connect(t, server.route), unfinished)
	}
	for range hoarders - allowances[host.Stranger].buffers/wire.MaxFrame {
		if c := next(t, server.closed); c.err != errCrowded {
			t.Fatal(c.err)
		}
	}
	honest := connect(t, server.route)
	must(t, honest.Send(&wire.Roster{Data: make([]byte, 100<<10)}))
	_, err := honest.Receive()
	must(t, err)
}

func TestAStormGetsInAndIdleStrangersMakeWay(t *testing.T) {
	if openFileLimit() < 4*maxStrangers {
		t.Skip("the open-file limit is too low")
	}
	server := start(t, Config{}, echo)
	connect(t, server.route)
	oldest := next(t, server.opened)
	device := connect(t, server.route)
	known := next(t, server.opened)
	server.Do(func() { known.Allow(host.Device) })
	var storm sync.WaitGroup
	for range 32 {
		storm.Go(func() {
			for range maxStrangers / 32 {
				if _, err := Connect(t.Context(), nil, server.route); err != nil {
					t.Error(err)
				}
			}
		})
	}
	storm.Wait()
	if c := next(t, server.closed); c.link != oldest || c.err != errCrowded {
		t.Fatalf("got %+v", c)
	}
	checkEcho(t, device)
}

func TestSilentConnectionsGiveUpTheirDescriptors(t *testing.T) {
	server := start(t, Config{}, echo)
	server = &puppet{Host: New(server.config), route: server.route, opened: server.opened, closed: server.closed, react: echo}
	defer server.Close()
	must(t, server.Start(func(host.Host) (host.Machine, error) { return server, nil }))
	server.door.prepare()
	server.door.maxConnections = 4
	listener := listen(t)
	server.route.Addresses = []string{listener.Addr().String()}
	server.Serve(listener)

	for range 20 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		must(t, err)
		defer conn.Close()
	}
	var conns []*Conn
	for range 4 {
		conns = append(conns, connect(t, server.route))
		l := next(t, server.opened)
		server.Do(func() { l.Allow(host.Relay) })
	}
	if _, err := Connect(t.Context(), nil, server.route); err == nil {
		t.Error("a connection beyond the limit was let in")
	}
	for _, conn := range conns {
		checkEcho(t, conn)
	}
}

var flooder, elsewhere = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

func TestAFloodDisplacesOnlyItself(t *testing.T) {
	var c crowd[int]
	c.join(-1, elsewhere, 10)
	for i := range 100 {
		_, displaced := c.join(i, flooder, 10)
		if (displaced != nil) != (i >= 9) || displaced != nil && displaced.member != i-9 {
			t.Fatalf("newcomer %d displaced %+v", i, displaced)
		}
	}
}

func stillThere() bool { return false }

func TestAFloodOfHandshakesIsShedAndDelaysNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 100
		q, began := newQueue(perSecond), time.Now()
		var admitted, refusedAtOnce atomic.Int64
		var flood sync.WaitGroup
		for range 1000 {
			flood.Go(func() {
				if q.wait(t.Context(), flooder, stillThere) {
					admitted.Add(1)
				} else if time.Since(began) == 0 {
					refusedAtOnce.Add(1)
				}
			})
		}
		synctest.Wait()
		if !q.wait(t.Context(), elsewhere, stillThere) || time.Since(began) > (handshakeBurst+2)*time.Second/perSecond {
			t.Errorf("the bystander waited %v", time.Since(began))
		}
		flood.Wait()
		if n := admitted.Load(); n < 390 || n > 400+handshakeBurst || refusedAtOnce.Load() < 580 || len(q.lines) > 0 {
			t.Errorf("%d admitted, %d refused at once, %d lines left", n, refusedAtOnce.Load(), len(q.lines))
		}
	})
}

func TestCallersThatHaveHungUpHoldNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, callers = 100, 1000
		q, began := newQueue(perSecond), time.Now()
		var admitted, refusedAtOnce atomic.Int64
		var storm sync.WaitGroup
		for i := range callers {
			storm.Go(func() {
				gone := func() bool { return i%4 != 0 && time.Since(began) > 0 }
				if q.wait(t.Context(), netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), gone) {
					admitted.Add(1)
				} else if time.Since(began) == 0 {
					refusedAtOnce.Add(1)
				}
			})
			synctest.Wait()
		}
		storm.Wait()
		if took := time.Since(began); admitted.Load() < 100 || refusedAtOnce.Load() < 580 || took > 1200*time.Millisecond {
			t.Errorf("%d admitted in %v, and %d refused at once", admitted.Load(), took, refusedAtOnce.Load())
		}
	})
}

func TestASocketKnowsThatItsCallerHasHungUp(t *testing.T) {
	if !directIO {
		t.Skip("sockets can only be read by waiting")
	}
	listener := listen(t)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	conn, err := listener.Accept()
	must(t, err)
	s := newSocket(conn, new(counters), new(account))
	defer s.Close()
	if s.abandoned() {
		t.Error("a silent caller is taken for gone")
	}
	caller.Write([]byte("hello"))
	caller.Close()
	if s.abandoned() || s.fill() != nil || string(s.unread) != "hello" {
		t.Errorf("asking lost something: %q is left", s.unread)
	}
	eventually(t, "the socket to see its end", s.abandoned)
}

func TestThePaceFollowsWhatHandshakesCost(t *testing.T) {
	q := newQueue(1200)
	for _, c := range []struct {
		work time.Duration
		pace float64
	}{{3 * nominalWork, 400}, {time.Minute, 150}, {nominalWork / 4, 1200}} {
		for range 300 {
			q.took(c.work)
		}
		if pace := float64(q.pace.Limit()); math.Abs(pace-c.pace) > 1 {
			t.Errorf("handshakes of %v are let in at %.0f a second", c.work, pace)
		}
	}
}

func TestOnePeerCannotTakeEveryTunnel(t *testing.T) {
	_, route := carrier(t, start(t, Config{}, echo).route)
	_, key, _ := ed25519.GenerateKey(nil)
	for i := range tunnelsAPeer + 1 {
		if _, err := Connect(t.Context(), key, route); (err == nil) != (i < tunnelsAPeer) {
			t.Fatalf("tunnel %d: %v", i, err)
		}
	}
	checkEcho(t, connect(t, route))
}

func TestAMeterHoldsASpenderToItsShare(t *testing.T) {
	s := share{10, 20 * time.Millisecond}
	var m meter
	var now, spent time.Duration
	for now < 10*time.Second {
		now, spent = now+time.Millisecond, spent+time.Millisecond
		pause := m.charge(s, now, time.Millisecond)
		if pause > 0 && spent <= s.burst {
			t.Fatalf("paused after %v", spent)
		}
		now += pause
	}
	if spent < time.Second || spent > time.Second+2*s.burst {
		t.Errorf("spent %v of %v", spent, now)
	}
}

func TestAStallOfTheHostIsNotBilledToAStranger(t *testing.T) {
	h, l := new(Host), &link{class: host.Stranger}
	if pause := h.charge(l, 1, time.Minute); pause > time.Second {
		t.Errorf("after one stall it is paused for %v", pause)
	}
	if pause := h.charge(l, 1, time.Minute); pause == 0 {
		t.Error("slow turns are free")
	}
}

func TestAFloodingStrangerIsReadSlowly(t *testing.T) {
	frames := 0
	server := start(t, Config{}, func(host.Link, wire.Frame) { frames++ })
	began := time.Now()
	var flood []byte
	for range 100_000 {
		flood = wire.Append(flood, &wire.Ping{})
	}
	go sendRaw(connect(t, server.route), flood)
	a := allowances[host.Stranger]
	eventually(t, "the burst is spent", func() (spent bool) {
		server.Do(func() { spent = time.Duration(frames)*a.perFrame > a.share.burst/2 })
		return spent
	})
	time.Sleep(200 * time.Millisecond)
	server.Do(func() {
		earned := 2*a.share.burst + time.Since(began)*a.share.percent/100
		if time.Duration(frames)*a.perFrame > earned {
			t.Errorf("%d frames were handled in %v", frames, time.Since(began))
		}
	})
}

func TestAPausedLinkGoesOnByItself(t *testing.T) {
	a := allowances[host.Stranger]
	frames := slices.Repeat([]wire.Frame{&wire.Ping{}}, int(a.share.burst/a.perFrame)+2*a.framesATurn)
	got := make(chan wire.Frame, len(frames))
	server := start(t, Config{}, func(_ host.Link, f wire.Frame) { got <- f })
	must(t, connect(t, server.route).Send(frames...))
	for range frames {
		next(t, got)
	}
}
