package egress

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Left open, each dial to a blocked relay has the kernel go on repeating its first packet.
func TestAnAppsOwnDialerIsGivenTheDialsLimit(t *testing.T) {
	const limit = 3 * time.Second
	var limited atomic.Bool
	d := New(Config{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		end, ends := ctx.Deadline()
		limited.Store(ends && time.Until(end) <= limit)
		return nil, errors.New("blocked")
	}})
	if _, err := ConnectWithin(t.Context(), d, []string{"127.0.0.1:1"}, limit, noGreeting); err == nil || !limited.Load() {
		t.Error("the dial had no limit")
	}
}

// This dialer takes as long as one through Tor may.
func TestASlowDialerStillConnectsAndBlockedDialsStillEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, slow = 3 * time.Second, 12 * time.Second
		var open atomic.Int32
		d := New(Config{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			open.Add(1)
			defer open.Add(-1)
			var connected <-chan time.Time
			if address != "blocked.test:443" {
				connected = time.After(slow)
			}
			select {
			case <-connected:
				conn, _ := net.Pipe()
				return conn, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}})
		ctx, cancel := context.WithCancel(t.Context())
		var dials sync.WaitGroup
		defer dials.Wait()
		defer cancel()
		var connected atomic.Int32
		dialTen := func(address string, wait time.Duration) {
			for range 10 {
				dials.Go(func() {
					if _, err := ConnectWithin(ctx, d, []string{address}, limit, noGreeting); err == nil {
						connected.Add(1)
					}
				})
			}
			time.Sleep(wait + time.Second)
		}
		for range 3 {
			dialTen("relay.test:443", slow)
		}
		if connected.Load() != 0+1+10 {
			t.Errorf("%d dials have connected", connected.Load())
		}
		dialTen("blocked.test:443", 2*slow)
		dialTen("blocked.test:443", 2*slow)
		if open.Load() > 1 {
			t.Errorf("%d blocked dials are still open", open.Load())
		}
	})
}
