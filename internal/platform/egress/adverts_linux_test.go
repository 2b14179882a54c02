package egress

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv6"
)

func TestATranslatorIsFoundThoughTheNameServerKnowsOfNone(t *testing.T) {
	if inOwnNetwork(t) {
		findAdvertisedTranslator(t)
	}
}

func TestATranslatorIsFoundThoughTheKernelIgnoresAdvertisements(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	if os.WriteFile("/proc/sys/net/ipv6/conf/default/accept_ra", []byte("0"), 0) != nil {
		t.Skip("this machine lets no test change the settings of its own network")
	}
	findAdvertisedTranslator(t)
}

func findAdvertisedTranslator(t *testing.T) {
	direct(t)
	runIP(t, "link set lo up", "addr add 64:ff9b::192.0.2.1/128 dev lo nodad", "addr add 2001:db8:64::192.0.2.2/128 dev lo nodad",
		"link add router type veth peer name phone", "link set router up", "link set phone up", "addr add fe80::1/64 dev router nodad")
	d := New(Config{Lookup: func(context.Context, string, string) ([]netip.Addr, error) { return nil, errors.New("no such host") }})
	must(t, d.Watch(t.Context(), func() {}))
	usual := serve(t, "[64:ff9b::192.0.2.1]:0", says("relay"))
	_, err := Connect(t.Context(), d, []string{fmt.Sprint("192.0.2.1:", usual.Port())}, expectRelay)
	must(t, err)

	router, err := icmp.ListenPacket("ip6:ipv6-icmp", "fe80::1%router")
	must(t, err)
	must(t, router.IPv6PacketConn().SetMulticastHopLimit(255))
	header := []byte{byte(ipv6.ICMPTypeRouterAdvertisement), 15: 0}
	advert := slices.Concat(header, []byte{1, 1, 7: 0}, []byte{38, 2, 0x07, 0x08}, netip.MustParseAddr("2001:db8:64::").AsSlice()[:12])
	relay := serve(t, "[2001:db8:64::192.0.2.2]:0", says("relay"))
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		router.WriteTo(advert, &net.IPAddr{IP: net.IPv6linklocalallnodes, Zone: "router"})
		if _, err = Connect(t.Context(), d, []string{fmt.Sprint("192.0.2.2:", relay.Port())}, expectRelay); err == nil {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}
