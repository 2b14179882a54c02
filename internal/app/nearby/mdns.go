// Package nearby finds other devices on the local network, by DNS-SD over multicast DNS on IPv4.
// It works with a phone's own service discovery, under the type _driftwood._tcp.
//
// A device's address is the source of its announcement, so it stays right as devices roam. An announcement
// holds only a port, an address and an instance name, which looks random and changes often. From that name
// others can tell whether the device holds their roster and, with a camp's code, whether it is a member.
package nearby

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"
	"golang.org/x/time/rate"
)

const maxPacket = 9000

var mdnsGroup = netip.MustParseAddrPort("224.0.0.251:5353")

// MDNS advertises one device, and finds the others.
type MDNS struct {
	Port int
	Self Self
	// Changes brings each later Self.
	Changes <-chan Self
	// Moved says that the machine's network has changed.
	Moved <-chan struct{}
	// Report gets what is found, whenever that changes. It must not alter it.
	Report func(Found)
	// Log is told when no neighbour can be found this way, and why.
	Log *slog.Logger

	// Tests swap these, to stay on loopback.
	listen, group netip.AddrPort
	networks      func() []network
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

type arrival struct {
	message dnsmessage.Message
	from    netip.Addr
}

// Run returns when ctx ends.
func (m MDNS) Run(ctx context.Context) error {
	m.listen, m.group = cmp.Or(m.listen, mdnsGroup), cmp.Or(m.group, mdnsGroup)
	if m.networks == nil {
		m.networks = localNetworks
	}
	// For a group's address this shares the port with the system's own responder.
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(m.listen))
	if err != nil {
		return err
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	defer conn.Close()
	arrivals := make(chan arrival)
	reader.Go(func() { receive(ctx, conn, arrivals) })

	s := &socket{MDNS: m, conn: ipv4.NewPacketConn(conn), saidUnsent: rate.Sometimes{Interval: time.Hour}, saidDeaf: rate.Sometimes{Interval: time.Hour}}
	s.groups = memberships{join: s.joinGroup, held: make(map[int]func())}
	defer s.groups.follow(nil)
	s.conn.SetMulticastTTL(255) // some peers ignore any other
	f := &finder{port: uint16(m.Port), self: m.Self, networks: s.join, send: s.send, report: m.Report, extras: rate.NewLimiter(1, maxNeighbours)}
	for due := time.NewTimer(0); ; {
		due.Reset(time.Until(f.step(time.Now())))
		select {
		case <-due.C:
		case a := <-arrivals:
			f.handle(&a.message, a.from, time.Now())
		case self := <-m.Changes:
			f.become(self, time.Now())
		case <-m.Moved:
			f.arrive(time.Now())
		case <-ctx.Done():
			f.leave()
			return nil
		}
	}
}

// A socket sends to the group, and says when it cannot.
type socket struct {
	MDNS
	conn                 *ipv4.PacketConn
	failing              bool
	groups               memberships
	saidUnsent, saidDeaf rate.Sometimes
}

// join listens to the group on each of the machine's networks.
func (s *socket) join() []network {
	networks := s.networks()
	if deafOn, err := s.groups.follow(networks); err != nil {
		s.saidDeaf.Do(func() { s.Log.Warn("cannot listen for neighbours", "network", deafOn, "error", err) })
	}
	if len(networks) == 0 && !s.failing {
		s.Log.Warn("cannot look for neighbours at present: the machine is on no IPv4 network that carries multicast")
	}
	s.failing = len(networks) == 0
	return networks
}

func (s *socket) send(on network, packet []byte) {
	var err error
	if s.group.Addr().IsMulticast() {
		err = s.conn.SetMulticastInterface(&on.face)
	}
	if err == nil {
		// An advert is good only from its own address, and an interface may have several.
		_, err = s.conn.WriteTo(packet, &ipv4.ControlMessage{Src: on.prefix.Addr().AsSlice(), IfIndex: on.face.Index}, net.UDPAddrFromAddrPort(s.group))
	}
	if err != nil {
		s.groups.leave(on.face.Index) // the interface may have been reset, so the next look joins afresh
		s.saidUnsent.Do(func() { s.Log.Warn("cannot look for neighbours", "network", on.face.Name, "error", err) })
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
			case arrivals <- arrival{message, from.Addr()}:
			case <-ctx.Done():
			}
		}
	}
}
