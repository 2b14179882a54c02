package egress

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tideline.example/driftwood/internal/testkit/ownnet"
)

func TestTheSegmentSizeHoldsForThePeerToo(t *testing.T) {
	direct(t)
	sizes := make(chan int, 1)
	address := serve(t, "127.0.0.1:0", func(conn net.Conn) { sizes <- segmentSizeOf(conn) }).String()
	d := New(Config{})
	d.Stalled(address)
	conn, err := d.DialContext(t.Context(), "tcp", address)
	must(t, err)
	defer conn.Close()
	if size := <-sizes; size == 0 || size > segmentSizes[1] {
		t.Errorf("the peer sends segments of %d bytes", size)
	}
}

// inOwnNetwork is ownnet.Enter for a test that calls runIP.
func inOwnNetwork(t *testing.T) bool {
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip(err)
	}
	return ownnet.Enter(t)
}

func runIP(t *testing.T, commands ...string) {
	batch := exec.Command("ip", "-batch", "-")
	batch.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if out, err := batch.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestAnIPv4AddressIsReachedThroughATranslator(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	direct(t)
	runIP(t, "link set lo up", "addr add 2001:db8:64::192.0.2.1/128 dev lo nodad")
	relay := serve(t, "[2001:db8:64::192.0.2.1]:0", says("relay"))
	d, address := New(Config{}), fmt.Sprint("192.0.2.1:", relay.Port())
	d.lookup = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("2001:db8:64::192.0.0.170")}, nil
	}
	_, err := Connect(t.Context(), d, []string{address}, expectRelay)
	must(t, err)
	conn, err := d.DialUDP(t.Context(), address)
	must(t, err)
	defer conn.Close()
	if conn.RemoteAddr().String() != relay.String() {
		t.Errorf("datagrams go to %v", conn.RemoteAddr())
	}
}

func TestATranslatorIsTriedBehindARouteThatLeadsNowhere(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	direct(t)
	runIP(t, "link set lo up", "addr add 64:ff9b::192.0.2.1/128 dev lo nodad", "link add lan type veth peer name router", "link set lan up",
		"link set router up", "addr add 10.0.0.2/24 dev lan", "neigh add 10.0.0.1 lladdr 02:00:00:00:00:01 dev lan", "route add default via 10.0.0.1")
	relay := serve(t, "[64:ff9b::192.0.2.1]:0", says("relay"))
	d := resolving(New(Config{}), netip.MustParseAddrPort("[64:ff9b::192.0.0.170]:0"))
	ctx, cancel := context.WithTimeout(t.Context(), connectAgain)
	defer cancel()
	_, err := Connect(ctx, d, []string{fmt.Sprint("192.0.2.1:", relay.Port())}, expectRelay)
	must(t, err)
}

func TestAChangeOfNetworkIsNoticed(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	direct(t)
	ip := func(commands ...string) { runIP(t, commands...) }
	join := func(network int) []string {
		return []string{fmt.Sprintf("addr add 10.0.%d.2/32 dev lo", network), fmt.Sprintf("route replace 192.0.2.0/24 dev lo src 10.0.%d.2", network)}
	}
	ip(append([]string{"link set lo up"}, join(1)...)...)
	d, moves := New(Config{}), make(chan struct{}, 10)
	must(t, d.Watch(t.Context(), func() { moves <- struct{}{} }))
	d.routes.note(d.directTargets("192.0.2.1:443")[0].ip)
	for _, step := range []struct {
		name     string
		commands []string
		moved    bool
	}{
		{"another interface comes up", []string{"addr add 172.17.0.1/16 dev lo"}, false},
		{"the route changes", join(2), true},
		{"the network goes", []string{"route del 192.0.2.0/24"}, false},
		{"it comes back", join(2)[1:], true},
		{"it goes again", []string{"route del 192.0.2.0/24"}, false},
		{"a network with only IPv6 comes", []string{"addr add 2001:db8::2/128 dev lo"}, true},
		{"IPv4 comes beside it", join(2)[1:], true},
		{"only IPv6 is left", []string{"route del 192.0.2.0/24"}, true},
	} {
		ip(step.commands...)
		wait := 3 * settleTime
		if step.moved {
			wait = time.Minute
		}
		select {
		case <-moves:
			if !step.moved {
				t.Errorf("%s: the links were dropped", step.name)
			}
		case <-time.After(wait):
			if step.moved {
				t.Fatalf("%s: it went unnoticed", step.name)
			}
		}
	}
}

func TestAHandshakeThatStallsIsTriedAgainWithSmallerPackets(t *testing.T) {
	t.Parallel()
	// This peer's answer gets through only in small segments.
	relay := serve(t, "127.0.0.1:0", func(conn net.Conn) {
		if segmentSizeOf(conn) > segmentSizes[1] {
			stalls(conn)
		}
		says("relay")(conn)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*handshakeOverdue)
	defer cancel()
	_, err := Connect(ctx, New(Config{}), []string{relay.String()}, expectRelay)
	must(t, err)
}

func segmentSizeOf(conn net.Conn) (size int) {
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG) })
	return size
}
