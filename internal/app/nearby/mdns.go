// Package nearby finds other devices on the local network, by DNS-SD over multicast DNS on IPv4.
// It works with a phone's own service discovery, under the type _driftwood._tcp.
//
// It asks with the one-shot queries of RFC 6762, section 5.1, which are answered by unicast, and
// also listens to what others announce. A neighbour's address is the source of its answer, so it
// stays right as devices roam. An answer holds only a port, an address and a name that is random at
// each start.
package nearby

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"
	"golang.org/x/time/rate"
)

const (
	askEvery      = 15 * time.Second // so that a roster crosses a new link well inside a minute
	missedRounds  = 3                // before a silent neighbour is forgotten
	maxNeighbours = 8                // that have a link at one time
	maxKnown      = 128
	allTurns      = 32 * time.Second // in which each of those gets its link
	maxPacket     = 9000
)

var mdnsGroup = netip.MustParseAddrPort("224.0.0.251:5353")

// MDNS is a device.Discovery. Its zero value is ready for use.
type MDNS struct {
	// Log is told when no neighbour can be found this way, and why.
	Log *slog.Logger

	// Tests swap these, to stay on loopback and to be quick.
	listen, ask netip.AddrPort
	every       time.Duration
	networks    func() []network
}

// A network is one of the machine's IPv4 addresses, with its subnet.
type network struct {
	face   net.Interface
	prefix netip.Prefix
}

// localNetworks lists those that can carry multicast.
func localNetworks() (all []network) {
	interfaces, _ := net.Interfaces()
	for _, face := range interfaces {
		if face.Flags&net.FlagUp == 0 || face.Flags&net.FlagMulticast == 0 || face.Flags&net.FlagPointToPoint != 0 {
			continue
		}
		addresses, _ := face.Addrs()
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().Is4() {
				all = append(all, network{face, prefix})
			}
		}
	}
	return all
}

// A finder is one Run. Only that goroutine uses it.
type finder struct {
	MDNS
	advert            advert
	answering, asking *net.UDPConn
	known             neighbours
	on                []network // as of this round
	warned            bool
	multicasts, asks  *rate.Limiter // that others' packets cause
}

type arrival struct {
	message dnsmessage.Message
	from    netip.AddrPort
}

// Run answers for port and reports the neighbours that answer, until ctx ends.
func (m MDNS) Run(ctx context.Context, port int, found func(addresses []string)) (err error) {
	m.listen, m.ask, m.every = cmp.Or(m.listen, mdnsGroup), cmp.Or(m.ask, mdnsGroup), cmp.Or(m.every, askEvery)
	m.Log = cmp.Or(m.Log, slog.New(slog.DiscardHandler))
	if m.networks == nil {
		m.networks = localNetworks
	}
	f := &finder{
		MDNS: m, advert: advert{rand.Text(), uint16(port)}, known: neighbours{silent: make(map[string]int), report: found},
		multicasts: rate.NewLimiter(1, 4), asks: rate.NewLimiter(1, maxNeighbours),
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	// For a group's address this shares the port with the system's own responder.
	if f.answering, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(m.listen)); err != nil {
		return err
	}
	defer f.answering.Close()
	if f.asking, err = net.ListenUDP("udp4", nil); err != nil {
		return err
	}
	defer f.asking.Close()
	arrivals := make(chan arrival)
	for _, conn := range []*net.UDPConn{f.answering, f.asking} {
		ipv4.NewPacketConn(conn).SetMulticastTTL(255) // some peers ignore any other
		readers.Go(func() { receive(ctx, conn, arrivals) })
	}
	f.beginRound()
	for rounds, turn := time.Tick(m.every), time.After(f.known.endTurn()); ; {
		select {
		case a := <-arrivals:
			f.handle(a)
		case <-turn:
			turn = time.After(f.known.endTurn())
		case <-rounds:
			f.known.endRound()
			f.beginRound()
		case <-ctx.Done():
			for _, n := range f.on {
				f.multicast(f.answering, n, f.advert.announcement(n.prefix.Addr(), 0))
			}
			return nil
		}
	}
}

// beginRound asks on every network, and first announces the device on those that are new. A phone
// that has been browsing for a while asks only once an hour.
func (f *finder) beginRound() {
	before, asked := f.on, false
	f.on = f.networks()
	failure := errors.New("the machine is on no IPv4 network that carries multicast")
	for _, n := range f.on {
		ipv4.NewPacketConn(f.answering).JoinGroup(&n.face, net.UDPAddrFromAddrPort(f.listen)) // fails once it has
		if !slices.ContainsFunc(before, func(old network) bool { return old.prefix == n.prefix }) {
			f.multicast(f.answering, n, f.advert.announcement(n.prefix.Addr(), recordLife))
		}
		err := f.multicast(f.asking, n, browse())
		asked, failure = asked || err == nil, cmp.Or(err, failure)
	}
	if !asked && !f.warned {
		f.Log.Warn("cannot look for neighbours at present", "error", failure)
	}
	f.warned = !asked
}

func (f *finder) multicast(conn *net.UDPConn, on network, packet []byte) error {
	if f.ask.Addr().IsMulticast() {
		if err := ipv4.NewPacketConn(conn).SetMulticastInterface(&on.face); err != nil {
			return err
		}
	}
	_, err := conn.WriteToUDPAddrPort(packet, f.ask)
	return err
}

// handle ignores hosts beyond a router, which could otherwise find the device or steer it.
func (f *finder) handle(a arrival) {
	at := slices.IndexFunc(f.on, func(n network) bool { return n.prefix.Contains(a.from.Addr()) })
	if at < 0 {
		return
	}
	on := f.on[at]
	switch reply, unicast := f.advert.reply(&a.message, on.prefix.Addr(), a.from.Port() != f.ask.Port()); {
	case reply == nil:
	case unicast || !f.multicasts.Allow():
		f.answering.WriteToUDPAddrPort(reply, a.from)
	default:
		f.multicast(f.answering, on, reply)
	}
	ports, unresolved := f.advert.sightings(&a.message)
	for _, port := range ports {
		f.known.heard(netip.AddrPortFrom(a.from.Addr(), port).String())
	}
	for _, instance := range unresolved {
		if f.asks.Allow() {
			f.multicast(f.asking, on, ask(instance, dnsmessage.TypeSRV))
		}
	}
}

// receive reads until the socket closes. Other errors concern one packet: Windows reports one that
// is too long, or an earlier one that bounced.
func receive(ctx context.Context, conn *net.UDPConn, arrivals chan<- arrival) {
	for packet := make([]byte, maxPacket); ; {
		n, from, err := conn.ReadFromUDPAddrPort(packet)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(10 * time.Millisecond)
		default:
			message, err := unpack(packet[:n])
			if err != nil {
				continue
			}
			select {
			case arrivals <- arrival{message, from}:
			case <-ctx.Done():
			}
		}
	}
}
