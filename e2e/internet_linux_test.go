//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tideline.example/driftwood/internal/lab/run/netns"
	"tideline.example/driftwood/internal/lab/run/radio"
)

// An internet is a router and the local networks behind it. Each of its hosts is a network namespace, and nothing
// leads from any of them to the real network. They share one folder. The internet's own commands run on the desk.
type internet struct {
	*site
	router  *host
	servers *lan
	named   map[string]*host
	lans    int
	ports   int
	blocks  int
}

// A lan is a switch on the router, such as a camp's Wi-Fi. Its hosts hear each other's multicast.
type lan struct {
	internet *internet
	name     string
	subnet   string // an address, less its last number
	hosts    int
}

// A host is a machine. The commands of its site run on it.
type host struct {
	*site
	addr string
	port string // the name of its interface, and of the router's end of that
}

// The router has this number in each subnet.
const gateway = "254"

func newInternet(t *testing.T, programs string) *internet {
	need(t, "ip", "nft", "nsenter", "tcpdump")
	if err := radio.Available(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("network namespaces need root: %v", err)
	}
	base := newSite(t, programs+":/usr/sbin")
	w := &internet{site: base, named: map[string]*host{}}
	base.locate = func(machine string) *site { return w.server(machine).site }
	w.router = w.newHost()
	w.router.run("echo 1 >/proc/sys/net/ipv4/ip_forward")
	w.servers = w.newLAN()
	base.subnet = w.servers.subnet
	w.site = w.server("desk").site
	return w
}

func (w *internet) newHost() *host {
	namespace, err := netns.New()
	w.must(err)
	w.Cleanup(func() { namespace.Close() })
	there := *w.site
	there.namespace = namespace
	there.run("ip link set lo up")
	return &host{site: &there}
}

func (w *internet) newLAN() *lan {
	w.lans++
	l := &lan{internet: w, name: fmt.Sprint("lan", w.lans), subnet: fmt.Sprintf("10.201.%d.", w.lans)}
	w.router.run("ip link add %[1]s up type bridge mcast_snooping 0; ip address add %s/24 dev %[1]s", l.name, l.subnet+gateway)
	// A switch would otherwise take the hardware address of one of its ports, and change it as they come.
	w.router.run("ip link set %s address 02:00:00:00:00:%02x", l.name, w.lans)
	return l
}

// server returns the host that has a machine's address, and makes it when it is first named.
func (w *internet) server(machine string) *host {
	if w.named[machine] == nil {
		w.named[machine] = w.newHost()
		w.servers.plug(w.named[machine], w.ip(machine), radio.Quality{})
	}
	return w.named[machine]
}

// all is the lan's range of addresses, as block takes it.
func (l *lan) all() string { return l.subnet + "0/24" }

// newHost puts a machine on the lan, behind a link of that quality.
func (l *lan) newHost(link radio.Quality) *host {
	h := l.internet.newHost()
	h.moveTo(l, link)
	return h
}

// moveTo is a change of network. The host's open connections are left to time out.
func (h *host) moveTo(l *lan, link radio.Quality) {
	if h.port != "" {
		h.run("ip link delete %s", h.port)
	}
	l.hosts++
	l.plug(h, fmt.Sprint(l.subnet, l.hosts), link)
}

func (l *lan) plug(h *host, addr string, link radio.Quality) {
	router := l.internet.router
	l.internet.ports++
	h.addr, h.port = addr, fmt.Sprint("eth", l.internet.ports)
	if link == (radio.Quality{}) {
		router.run("ip link add %[1]s type veth peer name %[1]s netns %s", h.port, h.namespace.Path())
	} else {
		cable, err := radio.NewCable(h.port, h.namespace, router.namespace, link)
		h.must(err)
		h.Cleanup(func() { cable.Close() })
	}
	router.run("ip link set %s master %s up", h.port, l.name)
	h.run("ip link set %[1]s up; ip address add %s/24 brd + dev %[1]s; ip route add default via %[3]s", h.port, addr, l.subnet+gateway)
	if link.RTT > 0 { // A satellite's delay lies beyond the local network, so it does not hold up ARP.
		const hardware = "ip -brief link show %s | awk '{print $3}'"
		h.run("ip neighbour replace %s lladdr %s dev %s", l.subnet+gateway, router.run(hardware, l.name), h.port)
		router.run("ip neighbour replace %s lladdr %s dev %s", addr, h.run(hardware, h.port), l.name)
	}
}

// block silently drops all packets between two lists of addresses or ranges, until it is lifted.
func (w *internet) block(these, those []string) (lift func()) {
	w.blocks++
	table := fmt.Sprint("bridge block", w.blocks)
	w.router.run(`nft 'table %s { chain in { type filter hook prerouting priority 0;
		ip saddr {%[2]s} ip daddr {%[3]s} drop; ip saddr {%[3]s} ip daddr {%[2]s} drop; }; }'`,
		table, strings.Join(these, ","), strings.Join(those, ","))
	return sync.OnceFunc(func() { w.router.run("nft delete table %s", table) })
}

// A capture is a file of packets, as tcpdump writes it.
type capture struct {
	*daemon
	file string
}

// capture records what passes the host's interfaces. The router's sees every packet of every lan, some more than once.
func (h *host) capture() *capture { return h.captureOn("any") }

// captureOn records one interface. On the router, a lan's name gives each of its packets once.
func (h *host) captureOn(port string) *capture {
	file, err := os.CreateTemp(h.dir, "*.pcap")
	h.must(err)
	h.must(file.Close())
	c := &capture{file: filepath.Base(file.Name())}
	c.daemon = h.start("tcpdump -n -i %s -Z root -B 65536 -U -w %s", port, c.file)
	h.eventually("the capture begins", func() bool { return strings.Contains(c.output(), "listening on") })
	return c
}

// packets ends the capture, and describes each packet that matches one of tcpdump's filters.
func (c *capture) packets(filter string) []string {
	c.stop()
	return strings.FieldsFunc(c.site.run("tcpdump -n -tt -Z root -r %s %q", c.file, filter), func(r rune) bool { return r == '\n' })
}
