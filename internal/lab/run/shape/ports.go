package shape

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// A real device has a machine's ports and open files to itself. The thousands in one of the lab's processes share them.
const (
	// mostPorts is also how many datagrams may await one relay's answer. Any more are lost.
	mostPorts = 1024
	// So many connections may await their SYN-ACKs: in all, and then to each address. Any more wait for those. A dial that
	// waits here can be stuck behind others' lost packets, as no real device's is, so the first limit is the larger.
	mostConnecting, mostConnectingToOne = 4000, 32

	// answerTime is how long the lab's real network may take to answer a datagram.
	answerTime  = 4 * time.Second
	maxDatagram = 1500
)

var (
	sharedPorts  ports
	connecting   = make(chan struct{}, mostConnecting)
	connectingTo sync.Map // a semaphore for each address
)

// openSocket keeps a relay that is slow to accept from using up the process's open files.
func (l *Link) openSocket(ctx context.Context, network, address string) (net.Conn, error) {
	if l.Namespace != nil { // there the wait may be this device's own link
		return l.Namespace.Dial(ctx, network, address)
	}
	stored, _ := connectingTo.LoadOrStore(address, make(chan struct{}, mostConnectingToOne))
	turns := stored.(chan struct{})
	select {
	case turns <- struct{}{}:
	case connecting <- struct{}{}:
		turns = connecting
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-turns }()
	return DialerFrom(l.Source).DialContext(ctx, network, address)
}

// ports are the UDP sockets of a process. Answers are sealed, so only its source says which datagram one belongs to.
// Each socket therefore awaits one answer from each relay at most. They share no lock, since in a busy process
// whoever holds one may wait seconds to run again.
type ports struct {
	byAddress, bySource sync.Map // each relay's *peer
	sockets             [mostPorts]struct {
		opening sync.Once
		conn    *net.UDPConn // nil if it could not be opened
	}
}

type peer struct {
	at       netip.AddrPort
	awaiting [mostPorts]atomic.Pointer[chan []byte] // by socket
}

// exchange returns nil if no answer comes.
func (ps *ports) exchange(from netip.Addr, address string, request []byte) []byte {
	to, err := ps.peerAt(address)
	if err != nil {
		return nil
	}
	answers := make(chan []byte, 1)
	for i := range to.awaiting {
		conn := ps.socket(i)
		if conn == nil || !to.awaiting[i].CompareAndSwap(nil, &answers) {
			continue
		}
		defer to.awaiting[i].Store(nil)
		conn.WriteMsgUDPAddrPort(request, From(from), to.at)
		select {
		case answer := <-answers:
			return answer
		case <-time.After(answerTime):
			return nil
		}
	}
	return nil
}

func (ps *ports) peerAt(address string) (*peer, error) {
	known, ok := ps.byAddress.Load(address)
	if !ok {
		found, err := net.ResolveUDPAddr("udp", address)
		if err != nil {
			return nil, err
		}
		at := unmapped(found.AddrPort())
		known, _ = ps.bySource.LoadOrStore(at, &peer{at: at})
		ps.byAddress.Store(address, known)
	}
	return known.(*peer), nil
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

func (ps *ports) socket(i int) *net.UDPConn {
	s := &ps.sockets[i]
	s.opening.Do(func() {
		conn, err := net.ListenUDP("udp", nil)
		if err == nil {
			s.conn = conn
			go ps.read(i, conn)
		}
	})
	return s.conn
}

// read lasts as long as the process.
func (ps *ports) read(i int, conn *net.UDPConn) {
	buffer := make([]byte, maxDatagram)
	for {
		n, source, err := conn.ReadFromUDPAddrPort(buffer)
		from, known := ps.bySource.Load(unmapped(source))
		if err != nil || !known {
			continue // some systems report here that an earlier datagram was refused
		}
		if answers := from.(*peer).awaiting[i].Load(); answers != nil {
			select {
			case *answers <- bytes.Clone(buffer[:n]):
			default:
			}
		}
	}
}
