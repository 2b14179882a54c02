package lend

import (
	"errors"
	"net"
	"sync"

	"tideline.example/driftwood/internal/platform/gate"
)

// A carrier bills whole IP packets, and most of a device's are small. These estimate what goes with the bytes that a gate sees.
const (
	segmentBytes = 1400 // of data in a full packet
	packetBytes  = 92   // its headers, and the ack that most packets get
	dialBytes    = 330  // to open a connection, and to close it

	bridgeDialBytes = 5000 // a web site's TLS handshake
	recordBytes     = 22   // and the second layer of TLS on each packet
)

var errSpent = errors.New("the loan has ended, or its share of today's cap is used up")

// overBridge marks a connection that the lender has made through one of its own bridges.
type overBridge struct{ net.Conn }

// Admit implements gate.Toll. A dial is charged even if it fails.
func (a *account) Admit(e gate.Entrance) (release func(), admitted bool) {
	a.lock()
	name, granted := a.names[e]
	if !granted || (a.links[name] == 0 && len(a.links) >= MaxBorrowers) {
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
	if !a.charge(e, dialBytes) {
		release()
		return nil, false
	}
	return release, true
}

// Meter implements gate.Toll.
func (a *account) Meter(e gate.Entrance, conn net.Conn) net.Conn {
	m := &metered{Conn: conn, account: a, entrance: e, perPacket: packetBytes}
	if _, bridged := conn.(overBridge); bridged {
		m.perPacket += recordBytes
		a.charge(e, bridgeDialBytes) // if that is refused, so is the first write
	}
	return m
}

type metered struct {
	net.Conn
	account   *account
	entrance  gate.Entrance
	perPacket int
}

func (m *metered) charge(bytes int) bool {
	return m.account.charge(m.entrance, bytes+m.perPacket*max((bytes+segmentBytes/2)/segmentBytes, 1))
}

func (m *metered) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	if n > 0 && !m.charge(n) {
		return 0, errSpent
	}
	return n, err
}

func (m *metered) Write(p []byte) (int, error) {
	if !m.charge(len(p)) {
		return 0, errSpent
	}
	return m.Conn.Write(p)
}
