package egress

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAHandshakeThatHangsAtTheSmallestSizeGetsASmallerOne(t *testing.T) {
	far := target{address: "192.0.2.1:443", ip: netip.MustParseAddrPort("192.0.2.1:443")}
	for takes, narrow := range map[time.Duration]bool{40 * time.Second: false, 100 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			d := New(Config{Dial: func(context.Context, string, string) (net.Conn, error) {
				near, _ := net.Pipe()
				return near, nil
			}})
			for range 10 {
				d.Stalled(far.address)
			}
			race(t.Context(), d, []target{far}, func(ctx context.Context, conn net.Conn, _ string) (net.Conn, error) {
				select {
				case <-time.After(takes):
				case <-ctx.Done():
				}
				return conn, ctx.Err()
			})
			if size := d.segmentSize(far); (size < smallestSegment) != narrow {
				t.Errorf("after a handshake of %v, segments have %d bytes", takes, size)
			}
		})
	}
}
