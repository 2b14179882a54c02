package relay

import (
	"crypto/hmac"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/firstboot"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/roster"
)

// desks carries invitations' redemptions between strangers and enrollers. The relay can neither
// read nor answer them.
type desks struct {
	mesh *mesh.Mesh
	open []*mesh.Contact

	callers *recent.Map[uint64, *pace.Ration] // by ticket

	ticket *firstboot.Ticket // may be nil
	key    roster.Key
}

// Anyone may call, and a desk's link may be thin. These bound what strangers can make it read.
const (
	deskRequestBytes = 4 << 10
	deskBacklog      = 64 << 10 // past it callers are turned away, and ask again
	// One link may call once in callEvery, after a burst.
	callEvery, callBurst = 2 * time.Second, 4
	rememberedCallers    = 1 << 14
)

func (d *desks) pass(c *mesh.Contact, f *wire.Desk, now time.Duration) {
	d.open = slices.DeleteFunc(d.open, (*mesh.Contact).Closed)
	switch {
	case d.ticket != nil && hmac.Equal(f.Payload, d.ticket.Challenge(d.key)):
		// The operator may have lost the answer that this server gave before its first roster.
		c.Send(&wire.Desk{Payload: d.ticket.Proof(d.key)})
	case c.Role() != mesh.Operator:
		d.passRequest(c, f.Payload, now)
	case f.Ticket != 0:
		if to := d.mesh.ByTicket(f.Ticket); to != nil {
			to.Send(&wire.Desk{Payload: f.Payload})
		}
	case !slices.Contains(d.open, c):
		d.open = append(d.open, c)
	}
}

func (d *desks) passRequest(from *mesh.Contact, payload []byte, now time.Duration) {
	if d.callers == nil {
		d.callers = recent.New[uint64, *pace.Ration](rememberedCallers)
	}
	ration, known := d.callers.Get(d.mesh.Ticket(from))
	if !known {
		ration = new(pace.Ration)
		d.callers.Put(d.mesh.Ticket(from), ration)
	}
	allowed, passed := len(payload) <= deskRequestBytes && ration.Take(now, callEvery, callBurst), false
	for _, desk := range d.open {
		if allowed && desk.Role() == mesh.Operator && desk.Link().Backlog() < deskBacklog {
			desk.Send(&wire.Desk{Ticket: d.mesh.Ticket(from), Payload: payload})
			passed = true
		}
	}
	if !passed {
		from.Send(&wire.Desk{})
	}
}
