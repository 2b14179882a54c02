package device

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"

	"tideline.example/driftwood/internal/app/nearby"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/protocol/camp"
)

// A Discovery finds devices nearby. Rosters and the members of a camp prove themselves, so a
// wrong address does no harm.
type Discovery interface {
	// Run tells others that this device listens on port, and calls found with all the addresses
	// that it knows whenever they change, as for SetNeighbours. It returns when ctx ends.
	Run(ctx context.Context, port int, found func(addresses []string)) error
}

// commonAddress has the same port for every device, so that none can be followed by its port.
const commonAddress = ":7445"

// listen with no address takes the common one, or any port if another device on this machine has that.
func listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", cmp.Or(address, commonAddress))
	if err != nil && address == "" {
		return net.Listen("tcp", "")
	}
	return listener, err
}

// neighbours listens for the devices nearby, and tells the core where they are.
type neighbours struct {
	d       *Device
	changes chan nearby.Self // holds the latest
	moved   chan struct{}

	// The loop's.
	self         nearby.Self
	given, found []string // by the app, and by its Discovery
	heard        nearby.Found
	members      []camp.Member           // from all of those
	adverts      map[string]issuedAdvert // by address

	mu            sync.Mutex
	log           *slog.Logger
	active        bool // from meet until close
	multicast     when
	listens       when
	listener      net.Listener
	stopDiscovery func()
	stopMulticast func() // nil unless that runs
}

// when says in which cases a device does something.
type when int

const (
	never when = iota
	inACamp
	always
)

func newNeighbours(d *Device, name string) *neighbours {
	return &neighbours{
		d: d, changes: make(chan nearby.Self, 1), moved: make(chan struct{}, 1),
		self: nearby.Self{Name: name}, adverts: make(map[string]issuedAdvert), stopDiscovery: func() {},
	}
}

// SetNeighbours replaces the addresses given as Options.Neighbours. Each is host:port or, so that the
// members of a camp are known, instance@ip:port with the name under which service discovery found it.
func (d *Device) SetNeighbours(addresses []string) { d.neighbours.set(&d.neighbours.given, addresses) }

func (n *neighbours) set(list *[]string, addresses []string) {
	n.d.host.Do(func() {
		*list = slices.Clone(addresses)
		n.tellCore()
	})
}

func (n *neighbours) tellCore() {
	addresses, members := slices.Clone(n.heard.Neighbours), slices.Clone(n.heard.Members)
	for _, entry := range slices.Concat(n.given, n.found) {
		at := strings.LastIndex(entry, "@")
		seen := n.self.Read(entry[:max(at, 0)], entry[at+1:])
		if _, own := n.adverts[seen.Address]; own {
			continue
		}
		if !seen.SameRoster {
			addresses = append(addresses, seen.Address)
		}
		if seen.InCamp {
			members = append(members, seen.Member)
		}
	}
	n.members = members
	n.d.core.SetNeighbours(addresses)
	n.d.core.SetMembers(members)
}

// hears reports whether a member of the camp advertises this name.
func (n *neighbours) hears(name string) (heard bool) {
	n.d.host.Do(func() {
		heard = slices.ContainsFunc(n.members, func(m camp.Member) bool { return n.self.Camp.Names(m.Advert, name) })
	})
	return heard
}

// followCore takes up a new camp, role or roster. It runs on the loop, within an event.
func (n *neighbours) followCore() {
	core := n.d.core
	self := nearby.Self{Name: n.self.Name, Camp: core.Camp(), Roles: core.Roles(), Roster: core.Bundle().ETag()}
	if self == n.self {
		return
	}
	if self.Camp != n.self.Camp {
		n.heard.Members = nil
	}
	n.self = self
	select {
	case <-n.changes:
	default:
	}
	n.changes <- self
	if len(n.given)+len(n.found) > 0 {
		n.d.host.Later(n.tellCore)
	}
}

func checkNeighbours(addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("the neighbour %q needs a host and a port, such as 192.168.1.20:7444", address)
		}
	}
	return nil
}

func (n *neighbours) meet(o Options, gossip net.Listener, datagrams *net.UDPConn) (err error) {
	if !egress.HasSockets {
		return nil
	}
	if len(o.Neighbours) > 0 {
		n.set(&n.given, o.Neighbours)
	}
	if gossip == nil && (o.GossipListen != "" || o.Discover || o.Discovery != nil) {
		if gossip, err = listen(o.GossipListen); err != nil {
			return fmt.Errorf("cannot listen for neighbours: %w", err)
		}
		if err := n.d.host.ServeProbes(gossip.Addr().String()); err != nil {
			o.Log.Warn("cannot take datagrams from neighbours, so rosters come from them more slowly", "error", err)
		}
	}
	if datagrams != nil {
		n.d.host.ServeProbesOn(datagrams)
	}
	n.log, n.active, n.listens, n.listener = o.Log, true, inACamp, gossip
	if gossip != nil {
		n.listens = always
		n.d.host.ServeAnonymously(gossip)
	}
	hidden := gossip != nil && gossip.Addr().(*net.TCPAddr).IP.IsLoopback()
	switch {
	case o.Discovery != nil:
		port := n.port()
		n.stopDiscovery = n.start(func(ctx context.Context) error {
			return o.Discovery.Run(ctx, port, func(found []string) { n.set(&n.found, found) })
		})
	case o.Discover:
		n.multicast = always
	case !hidden:
		n.multicast = inACamp
	}
	if hidden && (o.Discover || o.Discovery != nil) {
		o.Log.Warn("neighbours cannot reach this device, because it listens for them on loopback only", "address", gossip.Addr())
	}
	return n.followCamp()
}

// followCamp starts or stops what the device does only in a camp.
func (n *neighbours) followCamp() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	var self nearby.Self
	if !egress.HasSockets || !n.active || !n.d.host.Do(func() { n.followCore(); self = n.self }) {
		return nil
	}
	now := func(w when) bool { return w == always || (w == inACamp && !self.Camp.IsZero()) }
	if !now(n.multicast) {
		n.endMulticast()
	}
	if !now(n.listens) && n.listener != nil {
		n.listener.Close()
		n.listener = nil
	}
	if now(n.listens) && n.listener == nil {
		listener, err := listen("")
		if err != nil {
			return fmt.Errorf("cannot listen for the camp's members: %w", err)
		}
		n.listener = listener
		n.d.host.ServeAnonymously(listener)
	}
	if now(n.multicast) && n.stopMulticast == nil {
		n.stopMulticast = n.start(nearby.MDNS{Port: n.port(), Self: self, Changes: n.changes, Moved: n.moved, Report: n.hear, Log: n.log}.Run)
	}
	return nil
}

func (n *neighbours) port() int { return n.listener.Addr().(*net.TCPAddr).Port }

func (n *neighbours) hear(found nearby.Found) {
	n.d.host.Do(func() {
		n.heard = found
		n.tellCore()
	})
}

func (n *neighbours) start(discover func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := discover(ctx); err != nil && ctx.Err() == nil {
			n.log.Warn("cannot look for neighbours", "error", err)
		}
	}()
	return func() { cancel(); <-ended }
}

func (n *neighbours) endMulticast() {
	if n.stopMulticast != nil {
		n.stopMulticast()
		n.stopMulticast = nil
		n.hear(nearby.Found{})
	}
}

func (n *neighbours) close() {
	n.stopDiscovery() // which may be waiting for the lock, in Camp.Advert
	n.mu.Lock()
	defer n.mu.Unlock()
	n.active = false
	n.endMulticast()
}
