package claims

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// Rule 9 for claims. Each held claim is owed to the relays of one cell: this relay's, or the one to
// which its mailbox has moved. A courier offers a peer what it is owed until the peer holds it, and the
// peer fetches the blobs. A relay is ready without them, but not settled.
//
// A short claim is offered too, to learn of its ack or of a whole copy. It holds up nothing here, since the
// relay says that it lacks mail.

const manifestItems = 256

type courier struct {
	table *Table
	peer  *mesh.Peer

	debts    map[*claim]*debt
	blocking int      // debts from before the last restart
	queue    []*claim // what is left of the pass under way
	offered  []*claim // in the manifest that awaits its answer
	round    uint64   // of that manifest
	passes   int      // in a row that have settled nothing
	next     host.Alarm
	listedAt time.Duration // when every claim last became a debt
}

type debt struct {
	blocking    bool
	since       time.Duration
	lacksLetter bool
}

// Restart implements replicate.Custodian.
func (t *Table) Restart(p *mesh.Peer) {
	old := t.couriers[p]
	x := &courier{table: t, peer: p, debts: make(map[*claim]*debt), listedAt: t.Node.Host.Now()}
	if old != nil {
		old.next.Stop()
		x.round = old.round + 1
	}
	t.couriers[p] = x
	for _, c := range t.claims {
		if c.promised() && t.Mail.OwedTo(c.Segment) == p.Cell() {
			x.debts[c] = &debt{blocking: c.held, since: -timers.Round}
			if c.held {
				x.blocking++
			}
		}
	}
	x.startPass()
}

// Owes implements replicate.Custodian.
func (t *Table) Owes(p *mesh.Peer) bool { return t.couriers[p] == nil || t.couriers[p].blocking > 0 }

// owe follows a change in the cell that must have a claim, which is -1 for none.
func (t *Table) owe(c *claim, cell int) {
	if cell == c.owedTo && cell >= 0 {
		return
	}
	c.owedTo = cell
	for _, p := range t.Mesh.Peers() {
		switch x := t.couriers[p]; {
		case x == nil:
		case p.Cell() == cell:
			x.owe(c)
		default:
			x.settle(c)
		}
	}
}

// offerAgain has cellmates compare all their claims now and then, as they do their letters.
func (t *Table) offerAgain() {
	maps.DeleteFunc(t.couriers, func(p *mesh.Peer, _ *courier) bool { return !slices.Contains(t.Mesh.Peers(), p) })
	for _, p := range t.Mesh.Peers() {
		x, now := t.couriers[p], t.Node.Host.Now()
		if x == nil || p.Cell() != t.Node.Cell() || now < x.listedAt+timers.FullComparison {
			continue
		}
		x.listedAt = now
		for _, c := range t.claims {
			if c.owedTo == p.Cell() {
				x.owe(c)
			}
		}
	}
}

func (x *courier) owe(c *claim) {
	h := x.table.Node.Host
	if x.debts[c] == nil {
		x.debts[c] = &debt{since: h.Now()}
	}
	if x.offered == nil {
		x.next.NoLater(h, h.Now()+timers.Round, x.startPass)
	}
}

func (x *courier) settle(c *claim) {
	d := x.debts[c]
	if d == nil {
		return
	}
	delete(x.debts, c)
	x.passes = 0
	if d.blocking {
		x.blocking--
		if x.blocking == 0 {
			x.table.Node.Host.After(0, func() { x.table.Confirmed(x.peer) })
		}
	}
}

// startPass leaves out young claims, most of which are delivered, or held by all, before long.
func (x *courier) startPass() {
	x.queue, x.offered = nil, nil
	if len(x.debts) == 0 || x.peer.Version() == 0 {
		return // a new link restarts the courier
	}
	for c, d := range x.debts {
		if x.table.Node.Host.Now()-d.since >= timers.Round/2 {
			x.queue = append(x.queue, c)
		}
	}
	slices.SortFunc(x.queue, byOrder)
	x.sendManifest()
}

func (x *courier) sendManifest() {
	t, h := x.table, x.table.Node.Host
	x.round++
	manifest := &wire.ClaimManifest{Round: x.round}
	for x.offered = nil; len(x.queue) > 0 && len(x.offered) < manifestItems; x.queue = x.queue[1:] {
		c := x.queue[0]
		if x.debts[c] == nil {
			continue
		}
		item := wire.HandedClaim{Claim: c.OldClaim}
		// A letter that still waits comes with the rounds of mail. An ack may have been trimmed.
		if x.debts[c].lacksLetter && t.letterOf(&c.OldClaim) == mailstore.LetterAcked {
			seg := t.Mail.Segment(c.Segment)
			item.Opening, item.Ack = seg.ReadOpening(), seg.Ack()
		}
		manifest.Items, x.offered = append(manifest.Items, item), append(x.offered, c)
	}
	if x.offered != nil {
		x.peer.Send(manifest)
		x.next.Set(h, h.Now()+timers.Round, x.startPass)
	} else if len(x.debts) > 0 {
		x.next.Set(h, h.Now()+pace.Backoff(timers.FirstRoundRetry/4, x.passes, timers.Round), x.startPass)
		x.passes++
	}
}

// TakeHoldings takes a peer's answer. Only one under this relay's own version confirms anything.
func (t *Table) TakeHoldings(p *mesh.Peer, f *wire.ClaimHoldings) {
	x := t.couriers[p]
	if x == nil || f.Round != x.round || len(f.Items) != len(x.offered) {
		return
	}
	for i, c := range x.offered {
		switch item := &f.Items[i]; {
		case x.debts[c] == nil:
		case item.State == wire.ClaimAcked:
			t.acknowledge(c, &item.Ack)
		case item.State == wire.ClaimHeld && c.short:
			c.copy.Offered(p.Contact())
		case item.State == wire.ClaimHeld && f.Version == t.Node.Version():
			x.settle(c)
		default:
			x.debts[c].lacksLetter = item.State == wire.LacksLetter
			if item.State == wire.LacksLetter && t.letterOf(&c.OldClaim) == mailstore.LetterWaiting {
				t.OfferLetter(p, c.Segment)
			}
		}
	}
	x.sendManifest()
}

// TakeManifest admits what another relay hands on, and says what this one holds.
func (t *Table) TakeManifest(from *mesh.Contact, f *wire.ClaimManifest) {
	const itemSize, itemsATurn = 1 << 10, 16 // a new one takes a signature's check
	answer := &wire.ClaimHoldings{Round: f.Round, Version: t.Node.Version()}
	for items := range slices.Chunk(f.Items, itemsATurn) {
		t.Mesh.Enqueue(from, len(items)*itemSize, func(done func()) {
			for i := range items {
				answer.Items = append(answer.Items, t.takeHanded(from, &items[i]))
			}
			if len(answer.Items) == len(f.Items) && answer.Version == t.Node.Version() {
				t.Mesh.AnswerOnDisk(from, answer)
			}
			t.Node.Host.After(0, done)
		})
	}
}

// takeHanded does not ask whether the sender is revoked: that stops uploads, not custody. It admits a
// claim only with its letter, which shows that the sender was enrolled.
func (t *Table) takeHanded(from *mesh.Contact, item *wire.HandedClaim) wire.ClaimHolding {
	terms := &item.Claim
	if ack := t.ackOf(terms); ack != nil {
		return wire.ClaimHolding{State: wire.ClaimAcked, Ack: *ack}
	}
	if !t.Node.Owns(terms.To) {
		return wire.ClaimHolding{State: wire.ClaimRefused}
	}
	if item.Opening != nil && item.Ack.Segment == terms.Segment {
		t.Mail.TakeHandedAck(item.Opening, item.Ack)
	}
	c := t.claims[proof.ClaimID(terms)]
	switch {
	case c != nil && !c.lent:
		t.renew(c)
	case t.letterOf(terms) == mailstore.LetterAbsent:
		return wire.ClaimHolding{State: wire.LacksLetter}
	case t.blobs.RoomFor(terms.Blob) != wire.None || !t.roomForHanded(from, terms):
		t.askRecipient(&claim{OldClaim: *terms})
		return wire.ClaimHolding{State: wire.ClaimRefused}
	case !proof.CheckClaim(terms):
		return wire.ClaimHolding{State: wire.ClaimRefused}
	case c != nil:
		t.keep(c)
	default:
		c = t.add(terms)
		t.keep(c)
	}
	c.copy.Offered(from)
	t.tryToHold(c)
	return wire.ClaimHolding{State: t.state(c)}
}

// roomForHanded lets a blob that its recipient asks for past the quotas. It may be a body, and then the
// claims that fill them can end only after it.
func (t *Table) roomForHanded(from *mesh.Contact, c *wire.OldClaim) bool {
	return t.roomFor(c, handOffFactor*t.Leeway(from)) == wire.None || t.isAskedFor(c)
}
