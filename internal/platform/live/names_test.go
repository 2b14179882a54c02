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

// The app's dialler stands for a proxy, which looks names up by itself.
func TestBehindAProxyEachSeizedRelaysNameHasItsTurnInTheMinute(t *testing.T) {
	seized := map[string]*puppet{"a.test:7443": start(t, Config{}, echo), "b.test:7443": start(t, Config{}, echo), "c.test:7443": start(t, Config{}, echo)}
	replacement, strays := start(t, Config{}, echo), start(t, Config{}, echo)
	var moved atomic.Bool
	phone := start(t, Config{namesEvery: time.Hour, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		to := seized[address]
		if moved.Load() && address == "b.test:7443" {
			to = replacement
		}
		return new(net.Dialer).DialContext(ctx, "tcp", to.route.Addresses[0])
	}}, echo)
	phone.Do(func() { phone.MeetStrays(strays) })
	for address, relay := range seized {
		phone.dial(t, host.Route{Key: relay.route.Key, Addresses: []string{address}})
		phone.Do(func() { phone.names.checkOf(address).began = -time.Hour })
	}
	moved.Store(true)
	for range seized {
		phone.Do(phone.checkNames)
	}
	if met := next(t, strays.opened); met.Peer() != replacement.route.Key {
		t.Error("it has met another relay")
	}
}
