package egress

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestADroppedPortHoldsUpNoOtherInABrowser(t *testing.T) {
	const dropped, open = "192.0.2.1:7443", "192.0.2.1:443"
	for name, c := range map[string]struct {
		atOnce     int
		trip, most time.Duration
		addresses  []string
	}{
		"one at a time":            {1, time.Second, 5 * time.Second, []string{dropped, open}},
		"all at once, and slow":    {9, 20 * time.Second, 27 * time.Second, []string{dropped, open}},
		"slow, with nobody behind": {1, 20 * time.Second, 20 * time.Second, []string{open}},
	} {
		synctest.Test(t, func(t *testing.T) {
			opening := make(chan struct{}, c.atOnce)
			browser := func(ctx context.Context, _, address string) (net.Conn, error) {
				select {
				case opening <- struct{}{}:
					defer func() { <-opening }()
				case <-ctx.Done():
					return nil, ctx.Err()
				}
				select {
				case <-time.After(map[string]time.Duration{dropped: time.Hour, open: c.trip}[address]):
					conn, _ := net.Pipe()
					return conn, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			began := time.Now()
			_, err := New(Config{Dial: TakingTurns(browser)}).DialAny(t.Context(), c.addresses)
			if took := time.Since(began); err != nil || took > c.most {
				t.Errorf("%s: after %v: %v", name, took, err)
			}
		})
	}
}
