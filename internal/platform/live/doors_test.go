package live

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// What a network does with a call to one door.
type passage int

const (
	passes passage = iota
	drops
	refuses
	hangs // it accepts the connection, and says nothing
	hangsUp
)

const doorTrip, deadAddress = 100 * time.Millisecond, "192.0.2.2"

// A doorway is a relay behind a network, and one caller, in virtual time.
type doorway struct {
	server, caller *puppet
	passages       [2]atomic.Int32
	calls          [2]atomic.Int32
	muted          atomic.Bool // what the caller writes vanishes
}

type mutable struct {
	net.Conn
	muted *atomic.Bool
}

func (c mutable) Write(p []byte) (int, error) {
	if c.muted.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func bare(t *testing.T, config Config) *puppet {
	_, config.Key, _ = ed25519.GenerateKey(nil)
	p := &puppet{Host: New(config), opened: make(chan host.Link, 8), closed: make(chan closure, 8), react: func(host.Link, wire.Frame) {}}
	p.route = host.Route{Key: roster.KeyOf(config.Key), Addresses: []string{"192.0.2.1:443"}, InnerDoor: roster.UsualInnerDoor}
	must(t, p.Start(func(host.Host) (host.Machine, error) { return p, nil }))
	p.door.prepare()
	t.Cleanup(p.Close)
	return p
}

func newDoorway(t *testing.T, atOuter, atInner passage) *doorway {
	d := &doorway{server: bare(t, Config{})}
	d.caller = bare(t, Config{Sockets: d.dial})
	d.passages[outer].Store(int32(atOuter))
	d.passages[inner].Store(int32(atInner))
	return d
}

func (d *doorway) dial(ctx context.Context, _, address string) (net.Conn, error) {
	door, in := outer, &d.server.door.hall
	if strings.HasSuffix(address, ":8443") {
		door, in = inner, &d.server.door.admitted
	}
	d.calls[door].Add(1)
	way := passage(d.passages[door].Load())
	if !Sleep(ctx, doorTrip) || way == drops || strings.HasPrefix(address, deadAddress) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	switch way {
	case refuses:
		return nil, errors.New("connection refused")
	case hangs:
		go io.Copy(io.Discard, far)
	case hangsUp:
		far.Close()
	default:
		d.server.accept(far, in, d.server.route.Key, serverTLS(d.server.dialer.certificate))
	}
	return mutable{near, &d.muted}, nil
}

// call returns how long a dial took to end, and how.
func (d *doorway) call(patient bool) (took time.Duration, end string) {
	route, began, admitted := d.server.route, time.Now(), d.server.Stats().Admitted
	end = "failed"
	if patient {
		route.PutOff = func(time.Duration) { end = "put off" }
	}
	d.caller.Do(func() { d.caller.Dial(route) })
	select {
	case <-d.caller.opened:
		took, end = time.Since(began), "visitor"
		<-d.server.opened
		if d.server.Stats().Admitted > admitted {
			end = "admitted"
		}
	case <-d.caller.closed:
		took = time.Since(began)
	}
	synctest.Wait()
	return took, end
}

func (d *doorway) expect(t *testing.T, patient bool, wantEnd string, within time.Duration) {
	t.Helper()
	if took, end := d.call(patient); end != wantEnd || took > within {
		t.Errorf("the dial ended as %q after %v, and not as %q within %v", end, took, wantEnd, within)
	}
}

func TestADialThatCanWaitPrefersTheInnerDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoorway(t, passes, passes)
		d.expect(t, false, "visitor", doorTrip)
		if d.calls[inner].Load() != 0 {
			t.Error("a dial that the outer door answered in time also called the inner one")
		}
		d.expect(t, true, "admitted", doorTrip)
		if n := d.server.Stats().Greetings; n != 2 {
			t.Errorf("two dials cost %d handshakes", n)
		}
	})
}

func TestALinkThatEndsInSilenceSendsTheNextDialToTheOuterDoor(t *testing.T) {
	for silence, innerCalls := range map[time.Duration]int32{0: 2, 2 * unanswered: 1} {
		synctest.Test(t, func(t *testing.T) {
			d := newDoorway(t, passes, passes)
			route := d.server.route
			route.PutOff = func(time.Duration) {}
			d.caller.Do(func() { d.caller.Dial(route) })
			link := <-d.caller.opened
			<-d.server.opened
			synctest.Wait()
			d.muted.Store(silence > 0)
			d.caller.Do(func() { link.Send(new(wire.Ping)) })
			time.Sleep(silence)
			d.caller.Do(link.Close)
			synctest.Wait()
			d.muted.Store(false)
			if _, end := d.call(true); end == "failed" || d.calls[inner].Load() != innerCalls {
				t.Errorf("after %v of silence the next dial ended as %q, and the inner door has had %d calls", silence, end, d.calls[inner].Load())
			}
		})
	}
}

func TestABlockedInnerDoorCostsNoWait(t *testing.T) {
	for _, blocked := range []passage{drops, refuses, hangs, hangsUp} {
		synctest.Test(t, func(t *testing.T) {
			d := newDoorway(t, passes, blocked)
			d.expect(t, false, "visitor", doorTrip)
			if blocked == hangs { // only a dial that can wait finds that out, and only once
				d.expect(t, true, "visitor", doorTrip+leastAnswerTime+answerTrips*doorTrip)
			}
			d.expect(t, true, "visitor", doorTrip+atOnce)
			d.expect(t, true, "visitor", doorTrip)

			d = newDoorway(t, refuses, blocked)
			d.expect(t, false, "failed", doorTrip)
			d.expect(t, false, "failed", doorTrip)
			d.passages[outer].Store(int32(passes))
			d.expect(t, false, "visitor", doorTrip)
		})
	}
}

func TestADeviceGetsInByTheInnerDoorWhenTheOuterIsFlooded(t *testing.T) {
	for flooded, first := range map[passage]string{drops: "admitted", hangs: "admitted", hangsUp: "failed"} {
		synctest.Test(t, func(t *testing.T) {
			d := newDoorway(t, flooded, passes)
			d.expect(t, false, first, 2*time.Second)
			d.expect(t, false, "admitted", doorTrip+atOnce)
		})
	}
}

func fill(q *queue) {
	for i := range 100_000 {
		q.join(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}))
	}
	q.common.waiting.Add(1 << 20)
}

func TestARelayThatIsBusyAtOneDoorIsNotCalledAtTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoorway(t, drops, passes)
		fill(d.server.door.admitted.queue)
		d.expect(t, true, "put off", doorTrip)
	})
}

func TestOnlyTheTicketOfAnAdmittedLinkPassesTheVisitors(t *testing.T) {
	for class, want := range map[host.Class]string{host.Device: "admitted", host.Visitor: "failed"} {
		synctest.Test(t, func(t *testing.T) {
			d := newDoorway(t, passes, drops)
			d.caller.dial(t, d.server.route)
			accepted := <-d.server.opened
			d.server.Do(func() { accepted.Allow(class) })
			fill(d.server.door.queue)
			d.expect(t, false, want, doorTrip)
		})
	}
}

func TestVisitorsGetTheHandshakesThatAreLeftAndAtLeastATenth(t *testing.T) {
	const perSecond, seconds = 1000, 10
	for admittedCallers, want := range map[int]int64{0: 100, 100: 10} {
		synctest.Test(t, func(t *testing.T) {
			visitors, admitted := newQueue(perSecond), newQueue(perSecond)
			visitors.yieldTo(admitted)
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			var calling sync.WaitGroup
			flood := func(q *queue, callers int) *atomic.Int64 {
				count := new(atomic.Int64)
				for i := range callers {
					calling.Go(func() {
						for q.wait(ctx, netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), stillThere) {
							count.Add(1)
						}
					})
				}
				return count
			}
			visits, others := flood(visitors, 200), flood(admitted, admittedCallers)
			calling.Wait()
			got, all := visits.Load()*100/(perSecond*seconds), (visits.Load()+others.Load())*100/(perSecond*seconds)
			if got < want-1 || got > want+1 || all < 99 || all > 101 {
				t.Errorf("beside %d admitted callers, visitors got %d%% of the pace, and both together %d%%", admittedCallers, got, all)
			}
		})
	}
}

// A siege is a socket that one address floods, and on which every thousandth datagram is another address's only one.
type siege struct {
	size, left, bystanders int
	over                   func()
}

func (s *siege) ReadMsgUDPAddrPort(_, _ []byte) (n, oobn, flags int, from netip.AddrPort, err error) {
	time.Sleep(10 * time.Microsecond)
	if s.left--; s.left == 0 {
		s.over()
	}
	if s.left%1000 == 0 {
		return s.size, 0, 0, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(s.left / 1000)}), 1), nil
	}
	return s.size, 0, 0, netip.AddrPortFrom(flooder, 1), nil
}

func (s *siege) WriteMsgUDPAddrPort(answer, _ []byte, to netip.AddrPort) (n, oobn int, err error) {
	if to.Addr() != flooder {
		s.bystanders++
	}
	return len(answer), 0, nil
}

func TestAFloodOfDatagramsCostsOnlyItsOwnAddress(t *testing.T) {
	const count = 200_000 // in two seconds
	for size, lag := range map[int]time.Duration{1024: 0, 24: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, over := context.WithCancel(t.Context())
			s, began, answered := &siege{size: size, left: count, over: over}, time.Now(), 0
			answerDatagrams(ctx, s, func() time.Duration { return lag }, func(batch []datagram) {
				answered += len(batch)
				echoAll(batch)
			})
			if s.bystanders != count/1000 || time.Since(began) > 2500*time.Millisecond {
				t.Errorf("of %d bystanders, %d were answered, in %v", count/1000, s.bystanders, time.Since(began))
			}
			if tenth := 2 * answersPerCore * doorCores(); lag > 0 && (answered < tenth || answered > tenth+waitingDatagrams) {
				t.Errorf("a host that lags answered %d, where a tenth of its time is %d", answered, tenth)
			}
		})
	}
}

func TestVisitorsCannotTakeMoreThanTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoorway(t, passes, passes)
		h := d.server.Host
		pipe := func() *socket { near, _ := net.Pipe(); return newSocket(near, &h.stats, new(account)) }
		begin := func(in *hall) {
			for range maxHandshakes {
				(&admission{host: h, socket: pipe(), hall: in}).standAs(flooder, in)
			}
		}
		for _, in := range []*hall{&h.door.hall, &h.door.admitted, &h.door.hall} {
			begin(in)
		}
		if visitors, admitted := h.door.handshakes.places.Len(), h.door.admitted.handshakes.places.Len(); visitors != maxHandshakes/10 || visitors+admitted != maxHandshakes {
			t.Errorf("%d visitors and %d others are shaking hands", visitors, admitted)
		}

		links := make([]*link, maxVisitors+2)
		h.Do(func() {
			for i := range links {
				links[i] = &link{host: h, session: session{socket: pipe()}, account: new(account)}
				if links[i].Allow(host.Visitor); i == 0 {
					links[i].Allow(host.Device) // it has mail to move
				}
			}
		})
		if links[0].ended || !links[1].ended || links[2].ended {
			t.Errorf("of the first three links, these were closed: %v, %v, %v", links[0].ended, links[1].ended, links[2].ended)
		}
	})
}

func TestADeadSecondAddressDoesNotHideTheInnerDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoorway(t, hangsUp, passes)
		d.server.route.Addresses = append(d.server.route.Addresses, deadAddress+":443")
		d.expect(t, false, "admitted", 2*doorTrip)
	})
}

// A whole fleet dials when a blackout ends, and each connection that is not needed costs a relay six packets.
func TestADialCallsOneDoorOnceItKnowsWhichIsOpen(t *testing.T) {
	for _, patient := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d := newDoorway(t, passes, passes)
			d.call(patient)
			d.passages[outer].Store(int32(drops))
			d.passages[inner].Store(int32(drops))
			d.call(patient)
			d.passages[outer].Store(int32(passes))
			d.passages[inner].Store(int32(passes))
			before := d.calls[outer].Load() + d.calls[inner].Load()
			d.call(patient)
			if calls := d.calls[outer].Load() + d.calls[inner].Load() - before; calls != 1 {
				t.Errorf("patient %v: it called %d doors", patient, calls)
			}
		})
	}
}
