// Package mesh keeps a relay's links: who is at the other end of each, and a dialled link to every
// other seated relay. It knows nothing of mail.
package mesh

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// MostBacklog is the backlog past which a relay's link is sent nothing that may be lost. The
// sender's second offer, or a round, makes up for it.
const MostBacklog = 8 << 20

// An Observer follows the links that this relay has dialled to its peers.
type Observer interface {
	// PeerOpened follows the handshake.
	PeerOpened(*Peer)
	// PeerSaidVersion follows the peer's first roster version on a link, and each later one.
	PeerSaidVersion(*Peer)
	// PeerLost follows a broken link.
	PeerLost(*Peer)
}

// A Mesh is all the links of one relay.
type Mesh struct {
	node        *node.Node
	observer    Observer
	incarnation wire.Incarnation // tells this run of the relay from the last

	contacts   map[host.Link]*Contact
	callers    map[roster.Key]*Contact         // the links that other relays have dialled
	arrivals   lists.Map[roster.Key, *Contact] // and those of theirs that have sent nothing yet
	tickets    map[uint64]*Contact
	lastTicket uint64

	yielding bool // see Yield
	peers    []*Peer
	cells    [][3]*Peer // by the roster's cells and seats; nil for this relay
	chores   choreQueue
	lookout  probe.Search
}

// New returns a mesh that dials nobody until Observe and MeetPeers have been called.
func New(n *node.Node) *Mesh {
	m := &Mesh{
		node:     n,
		contacts: make(map[host.Link]*Contact),
		callers:  make(map[roster.Key]*Contact),
		tickets:  make(map[uint64]*Contact),
		// Owners remember tickets, so those of an earlier run must not name the links of this one.
		lastTicket:  n.Chance.Uint64N(1 << 26),
		incarnation: wire.Incarnation{Number: 1 + n.Chance.IntN(wire.MaxIncarnation), Release: wire.NewestProtocol},
	}
	n.Host.Random(m.incarnation.Run[:])
	m.postLookout()
	return m
}

// Observe sets who is told of the peers' links.
func (m *Mesh) Observe(o Observer) { m.observer = o }

// Peers is every other seated relay.
func (m *Mesh) Peers() []*Peer { return m.peers }

// Cell is the relays of a cell, by seat. This relay's own place is nil.
func (m *Mesh) Cell(cell int) [3]*Peer { return m.cells[cell] }
