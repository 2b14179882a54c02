package egress

import (
	"context"
	"net"
	"testing"
)

func TestACancelledDialTriesNoFurtherAddress(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var called []string
	d := New(Config{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		called = append(called, address)
		cancel()
		return nil, ctx.Err()
	}})
	keep := func(_ context.Context, conn net.Conn, _ string) (net.Conn, error) { return conn, nil }
	if _, err := ConnectWithin(ctx, d, []string{"192.0.2.1:443", "192.0.2.2:443"}, 0, keep); err == nil || len(called) != 1 {
		t.Errorf("it has called %v, and gives %v", called, err)
	}
}
