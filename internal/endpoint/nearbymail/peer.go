package nearbymail

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/members"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Peer is a link to another device, which has proved its card. Its frames come in order, and nobody else can forge one.
// Peers must be comparable.
type Peer interface {
	Holder() *card.Card
	Send(wire.Frame)
	// Backlog is how many queued bytes have yet to leave.
	Backlog() int
	Close()
	Closed() bool
	// TakesMail reports whether this is the link for the device's mail to that name.
	TakesMail() bool
	// MayCarry reports whether the roster's expiry allows letters to leave now.
	MayCarry() bool
	// Vetted reports whether the peer's key is known to have held its name within some time, or nobody can say. If not, Serve follows.
	Vetted(within time.Duration) bool
	// Relayed reports whether relays carry the link, and check both keys.
	Relayed() bool
	// Runs is how many chunks to ask for at a time, and how many such runs may be on their way.
	Runs() (chunks, atOnce int)
}

// A neighbour is a member of the camp, as a Peer.
type neighbour struct {
	*members.Member
	set *members.Set
}

func (n neighbour) Holder() *card.Card { return n.Card }

func (n neighbour) TakesMail() bool { return n.set.Find(n.Card.Name) == n.Member }

func (neighbour) Relayed() bool { return false }

func (neighbour) Runs() (chunks, atOnce int) { return runChunks, runsAtOnce }

// Ready implements members.Part.
func (x *Exchange) Ready(m *members.Member) { x.Serve(neighbour{m, x.Members}) }

// Received implements members.Part.
func (x *Exchange) Received(m *members.Member, frame wire.Frame) {
	x.Take(neighbour{m, x.Members}, frame)
}

// Left implements members.Part.
func (x *Exchange) Left(m *members.Member) { x.Drop(neighbour{m, x.Members}) }
