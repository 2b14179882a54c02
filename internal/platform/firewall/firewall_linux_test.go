package firewall

import (
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/ownnet"
	"tideline.example/driftwood/roster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func load(t *testing.T, r Rules) {
	var text strings.Builder
	if err := r.Write(&text); err != nil {
		t.Fatal(err)
	}
	nft := exec.Command("nft", "-f", "-")
	nft.Stdin = strings.NewReader(text.String())
	if out, err := nft.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestAFloodOfVisitsKeepsOutNeitherOtherVisitorsNorAdmittedWork(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("nft is not installed")
	}
	if !ownnet.Enter(t) {
		return
	}
	relay := netip.MustParseAddrPort("127.0.0.1:7443")
	rules := Rules{Packets: 1000, Ports: []uint16{relay.Port()}, InnerDoor: roster.UsualInnerDoor}
	load(t, rules)
	rules.AtSenders, rules.Machines = true, [][]netip.Addr{{relay.Addr(), netip.IPv6Loopback()}}
	load(t, rules)
	rules.AtSenders = false
	load(t, rules)

	outer := must(net.Listen("tcp", relay.String()))
	defer outer.Close()
	defer must(net.Listen("tcp", "127.0.0.1:15443")).Close()
	open := must(net.Dial("tcp", relay.String()))
	accepted := must(outer.Accept())
	datagrams := must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(relay)))
	passes := func(source byte) bool {
		asker := must(net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, source)}, net.UDPAddrFromAddrPort(relay)))
		defer asker.Close()
		asker.Write([]byte{source})
		return !empty(datagrams)
	}

	const flood, flooder = 5000, 2
	began, passed := time.Now(), 0
	for i := range flood {
		if passes(flooder) {
			passed++
		}
		if i%1000 != 999 {
			continue
		}
		if !passes(byte(10 + i/1000)) {
			t.Error("a bystander's datagram was dropped")
		}
		must(net.DialTimeout("tcp", "127.0.0.1:15443", time.Minute)).Close()
		must(open.Write([]byte{1}))
		must(accepted.Read(make([]byte, 1)))
	}
	if most := rules.Burst(100) + rules.Modest() + int(time.Since(began).Seconds()*float64(rules.Packets)); passed < rules.Burst(80)-3 || passed > most {
		t.Errorf("%d of the flood's datagrams passed, where the machine has room for %d", passed, most)
	}
}

// empty takes a datagram if one has come. Loopback delivers it before the write returns, unless the machine is very busy.
func empty(conn *net.UDPConn) bool {
	var err error
	must(conn.SyscallConn()).Read(func(fd uintptr) bool {
		_, err = syscall.Read(int(fd), make([]byte, 1))
		return true
	})
	return err != nil
}
