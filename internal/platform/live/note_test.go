package live

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

func TestANoteCanBeReadOnlyWithTheRelaysKey(t *testing.T) {
	relay, other, want := roster.Key{1}, roster.Key{2}, helloNote{comeBack, 1234 * time.Millisecond}
	hello := want.refusal(relay)
	if got := readRefusal(relay, hello); got != want {
		t.Errorf("read %+v", got)
	}
	if readRefusal(other, hello) != (helloNote{}) || readRefusal(relay, hello[:refusalSize-1]) != (helloNote{}) {
		t.Error("found a note under another key, or in a hello that is cut short")
	}
}

func TestABusyRelayPutsOffOnlyTheDialsThatCanWait(t *testing.T) {
	for _, way := range []string{"directly", "by WebSocket"} {
		server, device := start(t, Config{}, echo), start(t, Config{}, echo)
		route := server.route
		if way == "by WebSocket" {
			route = webFront(t, server, nil, "")
		}
		waits := make(chan time.Duration, 1)
		patient := route
		patient.PutOff = func(wait time.Duration) { waits <- wait }
		device.dial(t, patient)

		for i := range 2000 {
			server.door.queue.join(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}))
		}
		device.Do(func() { device.Dial(patient) })
		next(t, device.closed)
		if wait := next(t, waits); wait < host.PatientQueue || server.Stats().Greetings > 2 {
			t.Errorf("%s: told to wait %v, after %d handshakes", way, wait, server.Stats().Greetings)
		}
		device.dial(t, route)
	}
}

func TestACallerIsToldHowLongItStoodInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, key, _ := ed25519.GenerateKey(nil)
		near, far := net.Pipe()
		server := New(Config{Key: key})
		defer server.Close()
		machine := &puppet{opened: make(chan host.Link, 1), closed: make(chan closure, 1)}
		must(t, server.Start(func(host.Host) (host.Machine, error) { return machine, nil }))
		server.door.prepare()
		server.door.queue = newQueue(1)
		server.door.queue.pace.AllowN(time.Now(), handshakeBurst)
		server.accept(far, &server.door.hall, roster.KeyOf(key), serverTLS(server.dialer.certificate))

		dial := func(context.Context, string, string) (net.Conn, error) { return near, nil }
		conn, err := ConnectWith(t.Context(), dial, nil, host.Route{Key: roster.KeyOf(key), Addresses: []string{"relay.test:443"}})
		must(t, err)
		defer conn.Close()
		if conn.queued != time.Second {
			t.Errorf("it was told %v", conn.queued)
		}
	})
}

func TestAFloodFromOneAddressPutsOffOnlyItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(100)
		var flood sync.WaitGroup
		for range 300 {
			flood.Go(func() { q.wait(t.Context(), flooder, stillThere) })
		}
		synctest.Wait()
		first, busy := q.putOff(flooder)
		second, _ := q.putOff(flooder)
		if !busy || first < 2*time.Second || second < first+10*time.Millisecond {
			t.Errorf("two more from the flood are to wait %v and %v", first, second)
		}
		if _, busy := q.putOff(elsewhere); busy {
			t.Error("a bystander is put off")
		}
		flood.Wait()
	})
}

func TestAHostThatIsBehindWithItsOpenLinksLetsFewIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := newQueue(100), time.Now()
		q.lag = func() time.Duration { return time.Second }
		if wait, busy := q.putOff(elsewhere); !busy || wait < time.Second {
			t.Errorf("busy: %v, for %v", busy, wait)
		}
		for range 26 {
			if !q.wait(t.Context(), elsewhere, stillThere) {
				t.Fatal("a caller that cannot wait is turned away")
			}
		}
		if took := time.Since(began); took.Round(time.Millisecond) != 2*time.Second {
			t.Errorf("26 callers took %v", took)
		}
	})
}

func TestOnlyAnAdmittedCallerMayStandInALongLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := New(Config{})
		defer server.Close()
		d := &server.door
		d.prepare()
		for in, want := range map[*hall]bool{&d.admitted: true, &d.hall: false} {
			var served atomic.Bool
			var callers sync.WaitGroup
			for range handshakeBurst {
				in.queue.common.front <- struct{}{}
			}
			callers.Go(func() { served.Store(in.queue.wait(t.Context(), source{}, func() bool { return false })) })
			time.Sleep(host.LongestLine - time.Second)
			<-in.queue.common.front
			if callers.Wait(); served.Load() != want {
				t.Errorf("admitted: %v; served: %v", want, served.Load())
			}
		}
	})
}
