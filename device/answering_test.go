package device_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A mutedConn drops what is written to it, once it is muted.
type mutedConn struct {
	net.Conn
	muted *atomic.Bool
}

func (c mutedConn) Write(p []byte) (int, error) {
	if c.muted.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestOnlyRelaysThatAnswerNowAreNamed(t *testing.T) {
	t.Parallel()
	n, muted := dt.Start(t, 1), new(atomic.Bool)
	d := dt.Open(t, n.Folder("amina"), device.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return mutedConn{conn, muted}, err
	}})
	dt.Must(d.WaitStatus(dt.Context(t), func(s device.Status) bool { return len(s.Connected) == 3 }))
	if relays := dt.Must(d.AskRelays(dt.Context(t))); len(relays) == 0 {
		t.Error("nobody answers over working links")
	}
	muted.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if relays := dt.Must(d.AskRelays(ctx)); len(relays) > 0 {
		t.Errorf("%q answer over dead links", relays)
	}
}
