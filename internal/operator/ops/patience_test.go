package ops

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestALookUpTakesNothingFromAMirrorsTime(t *testing.T) {
	(&net.Resolver{PreferGo: true, Dial: noNameServer(0)}).LookupNetIP(t.Context(), "ip4", "mirror.test.") // reads its settings outside the bubble
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := Client{}.withPatience(t.Context())
		defer cancel()
		for range 2 { // for the upload, and for reading it back
			began := time.Now()
			(&net.Resolver{PreferGo: true, Dial: noNameServer(DefaultPatience + time.Second)}).LookupNetIP(ctx, "ip4", "mirror.test.")
			if time.Since(began) <= DefaultPatience || ctx.Err() != nil {
				t.Fatalf("after a look-up of %v: %v", time.Since(began), context.Cause(ctx))
			}
		}
		began := time.Now()
		if <-ctx.Done(); time.Since(began) != DefaultPatience {
			t.Errorf("a silent mirror then gets %v", time.Since(began))
		}
	})
}

// noNameServer fails every query, the first after a delay.
func noNameServer(delay time.Duration) func(context.Context, string, string) (net.Conn, error) {
	return func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(delay)
		delay = 0
		return nil, errors.New("no name server")
	}
}
