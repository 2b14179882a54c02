package lend

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/gate"
)

// A carrier bills whole IP packets, and most of a device's are small. These estimate what goes with the bytes that a gate sees.
const (
	segmentBytes = 1400 // of data in a full packet
	packetBytes  = 92   // its headers, and the ack that most packets get
	dialBytes    = 330  // to open a connection, and to close it

	ipv4HeaderBytes, ipv6HeaderBytes = 52, 72 // with TCP's

	bridgeDialBytes = 5000 // a web site's TLS handshake
	recordBytes     = 22   // and the second layer of TLS on each packet
)

const (
	// depositBytes is held for each open link, since about so much is still on its way when one is cut off.
	depositBytes = 1500
	// After a lost packet, the system sends and takes others while a link neither reads nor writes. So a link is counted
	// again at this pace, while its cost grows and for some time after each full packet.
	recountPause, recountTime = 100 * time.Millisecond, 30 * time.Second
	// Where the system gives no count, this share is added for the packets that it repeats. A full link needed 15%.
	repeatedShare = 6
)

var errSpent = errors.New("the loan has ended, or its share of today's cap is used up")

// overBridge marks a connection that the lender has made through one of its own bridges.
type overBridge struct{ net.Conn }

// Admit implements gate.Toll. A dial is charged even if it fails.
func (a *account) Admit(e gate.Entrance) (release func(), admitted bool) {
	a.lock()
	name, granted := a.names[e]
	if !granted || (a.links[name] == 0 && len(a.links) >= maxBorrowers) {
		a.mu.Unlock()
		return nil, false
	}
	a.links[name]++
	a.mu.Unlock()
	release = sync.OnceFunc(func() {
		a.lock()
		defer a.mu.Unlock()
		a.links[name]--
		if a.links[name] == 0 {
			delete(a.links, name)
		}
	})
	if !a.allows(e) {
		release()
		return nil, false
	}
	a.add(e, dialBytes)
	return release, true
}

// Meter implements gate.Toll.
func (a *account) Meter(e gate.Entrance, conn net.Conn) net.Conn {
	m := &metered{Conn: conn, account: a, entrance: e, perPacket: packetBytes, estimate: dialBytes, charged: dialBytes}
	if bridged, is := conn.(overBridge); is {
		conn = bridged.Conn
		m.perPacket += recordBytes
		m.estimate += bridgeDialBytes
	}
	for carried, is := conn.(egress.Carried); is; carried, is = conn.(egress.Carried) {
		conn = carried.Carrier
	}
	m.socket, _ = conn.(*net.TCPConn)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recount = time.AfterFunc(recountPause, func() {
		if !m.charge(0) {
			m.Conn.Close()
		}
	})
	return m
}

// A metered connection costs its estimate or the system's own count, whichever is higher. Only the
// system knows what it has sent twice, which on a full link can be a tenth of all.
type metered struct {
	net.Conn
	socket    *net.TCPConn // nil if an app's dialer hides it
	account   *account
	entrance  gate.Entrance
	perPacket int

	mu                      sync.Mutex
	estimate, cost, charged int64
	recount                 *time.Timer
	busyAt                  time.Time
	inOrder                 traffic // as it was when the bytes received last grew
	ended                   bool
}

// traffic is the system's count for a socket. It is zero if there is none.
type traffic struct {
	sent, received, packets int64
	early                   int64 // packets that came behind a lost one; their bytes count as received only when that has come
}

// counted is zero if the system does not say.
func (m *metered) counted() (total int64) {
	if m.socket == nil {
		return 0
	}
	raw, err := m.socket.SyscallConn()
	if err != nil {
		return 0
	}
	headers := int64(ipv4HeaderBytes)
	if m.socket.RemoteAddr().(*net.TCPAddr).IP.To4() == nil {
		headers = ipv6HeaderBytes
	}
	raw.Control(func(fd uintptr) { // a socket that is closed counts nothing more
		t := socketTraffic(fd)
		if t.received > m.inOrder.received {
			m.inOrder = t
		}
		total = t.sent + t.received + headers*t.packets + segmentBytes*(t.early-m.inOrder.early)
	})
	return total
}

// charge follows so many bytes, and reports whether the connection may go on.
func (m *metered) charge(bytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ended {
		return false
	}
	if bytes > 0 {
		m.estimate += int64(bytes + m.perPacket*max((bytes+segmentBytes/2)/segmentBytes, 1))
	}
	owed := m.settleLocked(depositBytes)
	if owed >= segmentBytes {
		m.busyAt = time.Now()
	}
	if owed > 0 || time.Since(m.busyAt) < recountTime {
		m.recount.Reset(recountPause)
	}
	m.ended = !m.account.allows(m.entrance)
	if m.ended && m.socket != nil {
		m.socket.SetLinger(0) // or the system would go on sending what it has taken
	}
	return !m.ended
}

// settleLocked brings the account up to the connection's cost and a deposit, and returns what that has added.
func (m *metered) settleLocked(deposit int64) int64 {
	m.cost = max(m.cost, m.estimate, cmp.Or(m.counted(), m.estimate+m.estimate/repeatedShare))
	owed := m.cost + deposit - m.charged
	m.charged += owed
	m.account.add(m.entrance, owed)
	return owed
}

func (m *metered) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	if n > 0 && !m.charge(n) {
		return n, errSpent
	}
	return n, err
}

func (m *metered) Write(p []byte) (int, error) {
	n, err := m.Conn.Write(p)
	if n > 0 && !m.charge(n) {
		return n, errSpent
	}
	return n, err
}

// Close gives the deposit back, unless the connection was cut off.
func (m *metered) Close() error {
	m.mu.Lock()
	if !m.ended {
		m.ended = true
		m.settleLocked(0)
	}
	m.recount.Stop()
	m.mu.Unlock()
	return m.Conn.Close()
}
