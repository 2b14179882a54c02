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
	"tideline.example/driftwood/internal/relay/timers"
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
// It is that link's mesh.Session.
type courier struct {
	counter *Counter
	card    []byte
	contact *mesh.Contact
	pipe    *pouch.Pipe
	heardAt time.Duration
	visits  []*visit
	account pace.Account
}

// New returns a Counter with no couriers.
func New(c Config) *Counter { return &Counter{Config: c} }

// Greet makes a link a courier's, in the place of that key's last.
func (x *Counter) Greet(from *mesh.Contact, f *wire.Courier) {
	if from.Session() != nil || from.Role() != mesh.Stranger || !x.Ingress.IsEnrolled(from, f.Card) {
		x.Mesh.HangUp(from)
		return
	}
	c := lists.Find(x.couriers, func(c *courier) bool { return c.contact.Link().Peer() == from.Link().Peer() })
	if c == nil {
		c = &courier{counter: x}
		x.couriers = append(x.couriers, c)
	}
	x.Mesh.HangUp(c.contact)
	c.card, c.contact, c.heardAt = f.Card, from, x.Node.Host.Now()
	c.pipe = pouch.NewPipe(from.Send, x.Node.Host.Now)
	x.Mesh.SetSession(from, c)
}

// Takes reports whether a link is a courier's, and then takes its frame.
func (x *Counter) Takes(from *mesh.Contact, frame wire.Frame) bool {
	c, isCourier := from.Session().(*courier)
	if isCourier {
		c.Receive(frame)
	}
	return isCourier
}

// Receive implements mesh.Session.
func (c *courier) Receive(frame wire.Frame) {
	x := c.counter
	f, isPiece := frame.(*wire.PouchPiece)
	if !isPiece {
		return
	}
	c.heardAt = x.Node.Host.Now()
	packet, _ := c.pipe.Take(f)
	if packet != nil && packet.Kind == pouch.Carry && len(packet.Copies) == 1 {
		x.admit(c, packet.ID, packet.Copies[0].Sealed)
	}
	x.giveTurns(c)
	x.keepBound()
}

// End implements mesh.Session. The courier brings again what was under way.
func (c *courier) End() {
	for _, v := range slices.Clone(c.visits) {
		v.end()
	}
	c.pipe = new(pouch.Pipe)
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
	}
}

// Housekeep hangs up on the couriers that are silent or revoked, and forgets those that have gone.
func (x *Counter) Housekeep() {
	now := x.Node.Host.Now()
	x.couriers = slices.DeleteFunc(x.couriers, func(c *courier) bool {
		if now > c.heardAt+timers.SilentDevice || !x.Ingress.IsEnrolled(c.contact, c.card) {
			x.Mesh.HangUp(c.contact)
		}
		return c.contact.Closed() && c.account.Wait(share, now) == 0
	})
}
