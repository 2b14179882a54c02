package live

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

func TestAReplacementIsMetUnderItsNameThoughTheSeizedRelayStillAnswers(t *testing.T) {
	for _, way := range []string{"direct", "by an app's dialler"} {
		t.Run(way, func(t *testing.T) {
			t.Setenv("HTTPS_PROXY", "")
			t.Setenv("NO_PROXY", "*")
			seized, replacement := start(t, Config{}, echo), start(t, Config{}, echo)
			oldIP, newIP := netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")
			at := map[netip.Addr]*puppet{oldIP: seized, newIP: replacement}
			var pointsAt atomic.Pointer[netip.Addr]
			pointsAt.Store(&oldIP)
			reach := func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", at[ip].route.Addresses[0])
			}
			config := Config{namesEvery: 20 * time.Millisecond}
			config.lookup = func(context.Context, string, string) ([]netip.Addr, error) {
				return []netip.Addr{*pointsAt.Load()}, nil
			}
			if way == "direct" {
				config.Sockets = func(ctx context.Context, _, address string) (net.Conn, error) {
					return reach(ctx, netip.MustParseAddrPort(address).Addr())
				}
			} else {
				config.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) { return reach(ctx, *pointsAt.Load()) }
			}
			phone, strays := start(t, config, echo), start(t, Config{}, echo)
			phone.Do(func() { phone.MeetStrays(strays) })
			phone.dial(t, host.Route{Key: seized.route.Key, Addresses: []string{"relay.test:7443"}})

			pointsAt.Store(&newIP)
			if met := next(t, strays.opened); met.Peer() != replacement.route.Key {
				t.Error("it has met another relay")
			}
			if caller := next(t, replacement.opened); caller.Peer() == phone.route.Key {
				t.Error("it has shown its key to a stray")
			}
		})
	}
}
