package live

import (
	"net/netip"
	"sync"

	"tideline.example/driftwood/roster"
)

// Behind a reverse proxy or a large NAT, thousands of callers have one address, and a flood from
// there would crowd out the rest. So a caller that has been served before shows a ticket in its first
// packet, and then counts as a source of its own.
//
// Both ends export the ticket from the TLS of their last link, so it is never handed out. It travels as the
// salt of the hello's note (note.go), and is shown once. It only decides a place in line: whoever copies
// one can crowd that one caller, and nobody else.
const (
	ticketSize = saltSize
	maxTickets = 1 << 17
)

func (s session) ticket() []byte {
	state := s.tls.ConnectionState()
	ticket, _ := state.ExportKeyingMaterial("EXPORTER-driftwood-ticket", nil, ticketSize) // TLS 1.3 always can
	return ticket
}

// tickets holds the newest of each caller. Both are cut to a size that is still too long to guess.
type tickets struct {
	mu      sync.Mutex
	callers map[[8]byte][8]byte // by ticket
	newest  map[[8]byte][8]byte // by caller
}

func (t *tickets) add(key roster.Key, ticket []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.callers == nil {
		t.callers, t.newest = make(map[[8]byte][8]byte), make(map[[8]byte][8]byte)
	}
	caller := [8]byte(key[:])
	delete(t.callers, t.newest[caller])
	for other, old := range t.newest {
		if len(t.newest) < maxTickets {
			break
		}
		delete(t.newest, other)
		delete(t.callers, old)
	}
	t.newest[caller], t.callers[[8]byte(ticket)] = [8]byte(ticket), caller
}

// sourceOf returns the source that a hello's note has earned, if any.
func (t *tickets) sourceOf(note []byte) (source, bool) {
	if len(note) < ticketSize {
		return source{}, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	caller, ok := t.callers[[8]byte(note)]
	// No real source has these bits set, since an IPv6 address counts as its network.
	var address [16]byte
	copy(address[8:], caller[:])
	return netip.AddrFrom16(address), ok
}
