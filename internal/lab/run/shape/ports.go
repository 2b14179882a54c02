package shape

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A real device has a machine's ports and open files to itself. The thousands in one of the lab's processes share them.
const (
	// mostPorts is also how many datagrams may await one relay's answer. Any more are lost.
	mostPorts = 1024
	// mostConnecting is how many connections to one address may await its SYN-ACK. Any more wait for those.
	mostConnecting = 32

	// answerTime is how long the lab's real network may take to answer a datagram.
	answerTime  = 4 * time.Second
	maxDatagram = 1500
)

var (
	sharedPorts ports
	connecting  sync.Map // a semaphore for each address
)

// openSocket keeps a relay that is slow to accept from using up the process's open files.
func (l *Link) openSocket(ctx context.Context, network, address string) (net.Conn, error) {
	connect := func() (net.Conn, error) { return l.Namespace.Dial(ctx, network, address) }
	if l.Namespace != nil { // there the wait may be this device's own link
		return connect()
	}
	stored, _ := connecting.LoadOrStore(address, make(chan struct{}, mostConnecting))
	turns := stored.(chan struct{})
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
		return connect()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ports are the UDP sockets of a process. Answers are sealed, so only its source says which datagram one belongs to.
// Each socket therefore awaits one answer from each relay at most.
type ports struct {
	resolved sync.Map // a netip.AddrPort for each address

	mu   sync.Mutex
	open []*port
}

type port struct {
	conn     *net.UDPConn
	awaiting map[netip.AddrPort]chan []byte
}

// exchange returns nil if no answer comes.
func (ps *ports) exchange(address string, request []byte) []byte {
	to, err := ps.resolve(address)
	if err != nil {
		return nil
	}
	answers := make(chan []byte, 1)
	p := ps.reserve(to, answers)
	if p == nil {
		return nil
	}
	defer ps.release(p, to)
	p.conn.WriteToUDPAddrPort(request, to)
	select {
	case answer := <-answers:
		return answer
	case <-time.After(answerTime):
		return nil
	}
}

func (ps *ports) resolve(address string) (netip.AddrPort, error) {
	if known, ok := ps.resolved.Load(address); ok {
		return known.(netip.AddrPort), nil
	}
	found, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	to := unmapped(found.AddrPort())
	ps.resolved.Store(address, to)
	return to, nil
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// reserve returns nil if no socket is free for that relay, and no other can be opened.
func (ps *ports) reserve(to netip.AddrPort, answers chan []byte) *port {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	at := slices.IndexFunc(ps.open, func(p *port) bool { return p.awaiting[to] == nil })
	if at < 0 {
		if len(ps.open) == mostPorts {
			return nil
		}
		conn, err := net.ListenUDP("udp", nil)
		if err != nil {
			return nil
		}
		at, ps.open = len(ps.open), append(ps.open, &port{conn, make(map[netip.AddrPort]chan []byte)})
		go ps.read(ps.open[at])
	}
	ps.open[at].awaiting[to] = answers
	return ps.open[at]
}

func (ps *ports) release(p *port, to netip.AddrPort) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(p.awaiting, to)
}

// read lasts as long as the process.
func (ps *ports) read(p *port) {
	buffer := make([]byte, maxDatagram)
	for {
		n, from, err := p.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			continue // some systems report here that an earlier datagram was refused
		}
		ps.mu.Lock()
		answers := p.awaiting[unmapped(from)]
		ps.mu.Unlock()
		select {
		case answers <- bytes.Clone(buffer[:n]):
		default:
		}
	}
}
