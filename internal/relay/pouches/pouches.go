// Package pouches answers the pouches that couriers bring. It treats each as a short link of the device that
// signed it (visit.go), and adds that device's waiting mail to the reply (mail.go).
//
// Anybody may bring a pouch again, so all limits fall on the courier, and none on the pouch's maker.
package pouches

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/ingress"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/owner"
)

const (
	// So many pouches may be open for one courier, and for all. Each courier may have one, whatever the others do.
	courierVisits = 64
	allVisits     = 256
	// So many bytes may wait in memory for one courier. Past allBytes, the courier with the most loses its link.
	courierBytes = 8 << 20
	allBytes     = 128 << 20
	// repliesAtOnce bounds those of one courier that are being filled, since each may grow to a megabyte.
	repliesAtOnce = 4
	// leastCost is what opening a pouch is worth in bytes.
	leastCost = 16 << 10
)

// share is one courier's, for pouches and replies together.
var share = pace.Share{OneIn: 1, Ceiling: 1 << 20, Burst: 8 * time.Second}

// Config is what a Counter works with.
type Config struct {
	Node    *node.Node
	Mesh    *mesh.Mesh
	Ingress *ingress.Ingress
	Owner   *owner.Owner
	Mail    *mailbox.Store
	Claims  *claims.Table
	Key     ed25519.PrivateKey
}

// A Counter is where couriers hand in pouches.
type Counter struct {
	Config
	couriers []*courier
	visits   int
}

// A courier is a key that has lately brought pouches. It outlasts its link, or a new link would be a new ration.
type courier struct {
	contact *mesh.Contact
	pipe    *pouch.Pipe
	visits  []*visit
	account pace.Account
}

// New returns a Counter with no couriers.
func New(c Config) *Counter { return &Counter{Config: c} }

// Take takes a piece from an enrolled device, and ignores anybody else's.
func (x *Counter) Take(from *mesh.Contact, f *wire.PouchPiece) {
	if from.Session() == nil {
		return
	}
	c := x.courierOn(from)
	packet, _ := c.pipe.Take(f)
	if packet != nil && packet.Kind == pouch.Carry && len(packet.Copies) == 1 {
		x.admit(c, packet.ID, packet.Copies[0].Sealed)
	}
	x.giveTurns(c)
	x.keepBound()
}

func (x *Counter) courierOn(contact *mesh.Contact) *courier {
	c := lists.Find(x.couriers, func(c *courier) bool { return c.contact.Link().Peer() == contact.Link().Peer() })
	if c == nil {
		c = new(courier)
		x.couriers = append(x.couriers, c)
	}
	if c.contact != contact {
		x.startAfresh(c, contact)
	}
	return c
}

// startAfresh drops what was under way on a courier's last link. It brings those pouches again.
func (x *Counter) startAfresh(c *courier, contact *mesh.Contact) {
	for _, v := range slices.Clone(c.visits) {
		v.end()
	}
	c.contact, c.pipe = contact, pouch.NewPipe(contact.Send, x.Node.Host.Now)
}

func (c *courier) memory() int {
	bytes := c.pipe.Backlog() + c.pipe.Buffered()
	for _, v := range c.visits {
		bytes += v.memory()
	}
	return bytes
}

func (x *Counter) admit(c *courier, id pouch.ID, sealed []byte) {
	now := x.Node.Host.Now()
	crowded := len(c.visits) >= courierVisits || (len(c.visits) > 0 && (x.visits >= allVisits || x.Node.Overloaded()))
	if crowded || c.memory() > courierBytes || c.account.Wait(share, now) > 0 {
		x.Node.Counters.Refused[wire.Busy]++
		c.pipe.Send(&pouch.Packet{Kind: pouch.NoRoom, Set: pouch.Set{ID: id}})
		return
	}
	c.account.Spend(share, now, max(len(sealed), leastCost), share.Ceiling)
	v := &visit{Counter: x, courier: c, id: id, size: len(sealed), load: pouch.Load{Room: pouch.Room}}
	c.visits = append(c.visits, v)
	x.visits++
	v.open(sealed)
}

// giveTurns lets visits fill their replies, as fast as the courier's link takes them.
func (x *Counter) giveTurns(c *courier) {
	places := repliesAtOnce - c.pipe.Backlog()/(pouch.MaxSize/2)
	for _, v := range c.visits {
		if v.state > awaitingTurn {
			places--
		}
	}
	for _, v := range c.visits {
		if v.state == awaitingTurn && places > 0 {
			places--
			v.fill()
		}
	}
}

func (x *Counter) keepBound() {
	total := 0
	for _, c := range x.couriers {
		total += c.memory()
	}
	if total > allBytes {
		c := slices.MaxFunc(x.couriers, func(a, b *courier) int { return cmp.Compare(a.memory(), b.memory()) })
		x.Mesh.HangUp(c.contact)
		x.startAfresh(c, c.contact)
	}
}

// Housekeep forgets the couriers that have gone.
func (x *Counter) Housekeep() {
	x.couriers = slices.DeleteFunc(x.couriers, func(c *courier) bool {
		if c.contact.Session() != nil {
			return false
		}
		x.startAfresh(c, c.contact)
		return c.account.Wait(share, x.Node.Host.Now()) == 0
	})
}
