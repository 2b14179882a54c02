package live

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/pires/go-proxyproto"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestOnlyARelayPassesALineThatIsFull(t *testing.T) {
	for class, passes := range map[host.Class]bool{host.Relay: true, host.Device: false} {
		server := start(t, Config{}, func(l host.Link, f wire.Frame) {
			l.Allow(class)
			l.Send(f)
		})
		checkEcho(t, connect(t, server.route))
		server.door.queue.common.waiting.Add(1 << 20)
		if opened := opens(t, server.route); opened != passes {
			t.Errorf("after a link of class %d, the next opened: %v", class, opened)
		}
	}
}

func TestBehindAFrontTheSideDoorIsOnlyForTheRelaysOwnAddress(t *testing.T) {
	front := netip.MustParsePrefix("127.0.0.1/32")
	server := start(t, Config{Fronts: []netip.Prefix{front}}, func(l host.Link, f wire.Frame) {
		l.Allow(host.Relay)
		l.Send(f)
	})
	from := func(caller netip.Addr) host.Route {
		return tcpFront(t, server, proxyproto.HeaderProxyFromAddrs(2, &net.TCPAddr{IP: caller.AsSlice(), Port: 1}, &net.TCPAddr{IP: front.Addr().AsSlice(), Port: 443}))
	}
	checkEcho(t, connect(t, from(elsewhere)))
	server.door.queue.common.waiting.Add(1 << 20)
	for caller, passes := range map[netip.Addr]bool{elsewhere: true, flooder: false} {
		if opened := opens(t, from(caller)); opened != passes {
			t.Errorf("a link from %v opened: %v", caller, opened)
		}
	}
}

func opens(t *testing.T, route host.Route) bool {
	caller := start(t, Config{}, echo)
	caller.Do(func() { caller.Dial(route) })
	select {
	case <-caller.opened:
		return true
	case <-caller.closed:
		return false
	}
}

func TestACrowdBehindARelaysAddressGainsOnlyAFewHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var door sideDoor
		passed := 0
		for range 1000 {
			door.openTo(source{})
			if door.admits(source{}) {
				passed++
			}
		}
		if passed != sideDoorBurst {
			t.Errorf("%d passed", passed)
		}
	})
}
