package shape

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var outage = Conditions{Blocked: func(string) bool { return true }}

// pair returns a connection over the link and its far end, in memory so that time can be fake.
func pair(t *testing.T, l *Link) (near, far net.Conn) {
	raw, far := net.Pipe()
	near = l.wrap(raw, "far")
	t.Cleanup(func() {
		l.Set(Conditions{})
		far.Close()
		near.Close()
		time.Sleep(time.Hour)
	})
	return near, far
}

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

func mustRead(t *testing.T, c net.Conn, n int) []byte {
	t.Helper()
	data := make([]byte, n)
	if _, err := io.ReadFull(c, data); err != nil {
		t.Errorf("reading %d bytes: %v", n, err)
	}
	return data
}

func TestAnEchoTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link Link
		near, far := pair(t, &link)
		go io.Copy(far, far)
		for _, rtt := range []time.Duration{0, 2 * time.Second, 80 * time.Millisecond, 0} {
			link.Set(Conditions{RTT: rtt})
			took := timed(func() {
				near.Write([]byte("ping"))
				mustRead(t, near, 4)
			})
			if took != rtt {
				t.Errorf("an echo took %v on a link of %v", took, rtt)
			}
		}
	})
}

func TestConnectionsShareOneBottleneckInEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, rate = 100_000, 10_000
		var link Link
		link.Set(Conditions{RTT: time.Second, Rate: rate})
		var transfers sync.WaitGroup
		took := timed(func() {
			for range 3 {
				near, far := pair(t, &link)
				for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
					sent := make([]byte, size)
					rand.Read(sent)
					go ends[0].Write(sent)
					transfers.Go(func() {
						if !bytes.Equal(mustRead(t, ends[1], size), sent) {
							t.Error("the bytes changed on the way")
						}
					})
				}
			}
			transfers.Wait()
		})
		if want := 3*size/rate*time.Second + time.Second/2; (took - want).Abs() > time.Millisecond {
			t.Errorf("three transfers each way took %v, want %v", took, want)
		}
	})
}

func TestAnOutageIsSilentAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link Link
		near, far := pair(t, &link)
		link.Set(outage)
		time.AfterFunc(time.Minute, func() { link.Set(Conditions{}) })
		go func() {
			far.Write([]byte("down"))
			if got := mustRead(t, far, 2); string(got) != "up" {
				t.Errorf("the far end read %q", got)
			}
			far.Close()
		}()
		if _, err := near.Write([]byte("up")); err != nil {
			t.Errorf("a write during the outage failed: %v", err)
		}
		took := timed(func() {
			if got, err := io.ReadAll(near); string(got) != "down" || err != nil {
				t.Errorf("read %q, %v", got, err)
			}
		})
		if took != time.Minute {
			t.Errorf("the data came after %v of a minute's outage", took)
		}
	})
}

func TestACloseWaitsBehindTheDataAndTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link Link
		near, far := pair(t, &link)
		link.Set(outage)
		near.Write([]byte("last"))
		near.Close()
		if _, err := near.Write([]byte("more")); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a write after Close gave %v", err)
		}
		time.AfterFunc(time.Minute, func() { link.Set(Conditions{}) })
		var got []byte
		if took := timed(func() { got, _ = io.ReadAll(far) }); took != time.Minute || string(got) != "last" {
			t.Errorf("the far end read %q and its end after %v", got, took)
		}
	})
}

func TestDeadlinesEndWaitsAndTheQueueIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link Link
		near, far := pair(t, &link)
		link.Set(outage)
		go far.Write([]byte("held"))
		near.SetDeadline(time.Now().Add(time.Second))
		if _, err := near.Read(make([]byte, 4)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read gave %v", err)
		}
		near.SetDeadline(time.Now().Add(time.Second))
		if n, err := near.Write(make([]byte, 1<<20)); n != queueBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write took %d bytes and gave %v", n, err)
		}
		near.SetDeadline(time.Time{})
		link.Set(Conditions{})
		if got := mustRead(t, near, 4); string(got) != "held" {
			t.Errorf("after the deadline, read %q", got)
		}
	})
}

func TestABlockedDialHangsAndItsSYNsAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := Link{Meter: new(Meter)}
		link.Set(outage)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := link.Dial(ctx, "tcp", "127.0.0.1:1"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the dial gave %v", err)
		}
		// At 0, 1, 3, 7 and 15 s; only the first and the last follow a silence.
		if packets, wakeups := link.Meter.Packets.Load(), link.Meter.Wakeups.Load(); packets != 5 || wakeups != 2 {
			t.Errorf("%d packets and %d wake-ups", packets, wakeups)
		}
	})
}

func TestADialCompletesWhenTheLinkReturns(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if c, err := listener.Accept(); err == nil {
			io.Copy(c, io.LimitReader(c, 5))
			c.Close()
		}
	}()
	var touched []string
	link := Link{Meter: new(Meter), Touch: func(address string) { touched = append(touched, address) }}
	link.Set(outage)
	time.AfterFunc(100*time.Millisecond, func() { link.Set(Conditions{}) })
	c, err := link.Dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Write([]byte("hello"))
	mustRead(t, c, 5)
	if up, down := link.Meter.Up.Load(), link.Meter.Down.Load(); up != 5 || down != 5 || len(touched) != 2 {
		t.Errorf("%d bytes up, %d down, and touches of %v", up, down, touched)
	}
}
