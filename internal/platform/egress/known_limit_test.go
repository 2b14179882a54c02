package egress

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/known"
)

// Left open, each dial to a blocked relay has the kernel go on repeating its first packet.
func TestKnownAnAppsOwnDialerIsGivenTheDialsLimit(t *testing.T) {
	known.Bug(t, "An app's own dialer can cost a thin link the minute", "had no limit")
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
