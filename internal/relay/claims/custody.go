package claims

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keyring"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/sweep"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// Each held claim is owed to the relays of one cell: this relay's, or the one to
// which its mailbox has moved. A courier offers a peer what it is owed until the peer holds it, and the
// peer fetches the blobs. A relay is ready without them, but not settled.
//
// A short claim is offered too, to learn of its ack or of a whole copy. It holds up nothing here, since the
// relay says that it lacks mail.

const manifestItems, manifestCovers = 128, 256 << 10 // the second in bytes

type courier struct {
	table *Table
	peer  *mesh.Peer

	debts            map[*claim]*debt
	blocking         claimSet  // the debts from before the last restart
	onLostStore      claimSet  // those that the peer holds, but in a store that replaces a lost one
	queue            list.List // the debts; each goes to the back as a pass comes to it
	pass             int
	listing          listing
	awaited          bool          // the first listing took several turns, so the relay must be told when it ends
	listed           bool          // all that it was owed at the restart is among its debts
	offered          []offered     // in the manifest that awaits its answer
	sentAt, patience time.Duration // when that first left, and how long an answer may take
	round            uint64        // of that manifest
	afterLetters     bool          // the peer had by then taken all the letters that it would
	passes           int           // in a row that have settled nothing
	next             host.Alarm
	listedAt         time.Duration // when every claim last became a debt
}

type offered struct {
	*claim
	withKey bool
}

type claimSet map[*claim]bool

// A listing says whether every claim that the peer should have is about to become a debt.
type listing uint8

const (
	notListing listing = iota
	awaitsListing
	beingListed
)

type debt struct {
	claim       *claim
	place       *list.Element // in the queue
	pass        int           // the last that came to it
	since       time.Duration
	lacksLetter bool
	routine     bool // the peer has confirmed the claim before
	hasKey      bool // the peer has admitted it from a manifest that had its letter
}

// Restart implements replicate.Custodian.
func (t *Table) Restart(p *mesh.Peer) {
	old := t.couriers[p]
	x := &courier{table: t, peer: p, patience: timers.Round, debts: make(map[*claim]*debt), blocking: make(claimSet), onLostStore: make(claimSet)}
	if old != nil {
		old.next.Stop()
		x.round = old.round + 1
	}
	t.couriers[p] = x
	t.list(x)
	x.awaited = !x.listed
}

// list makes a debt of each claim that a peer should have. Couriers share one sweep, since a roster restarts them all.
func (t *Table) list(x *courier) {
	x.listing, x.listedAt, t.relisting = awaitsListing, t.Node.Host.Now(), true
	t.listDebts()
}

func (t *Table) listDebts() {
	j := job{what: "list debts"}
	if !t.relisting || t.sweeps.Busy(j) {
		return
	}
	t.relisting = false
	var couriers []*courier
	for _, p := range t.Mesh.Peers() {
		if x := t.couriers[p]; x != nil && x.listing == awaitsListing {
			x.listing, couriers = beingListed, append(couriers, x)
		}
	}
	t.sweeps.Start(sweep.Sweep[*claim]{Job: j, Line: t.all.Now, Visit: t.listDebt, Done: func() {
		for _, x := range couriers {
			x.endListing()
		}
		t.listDebts()
	}}, claimsATurn)
}

func (t *Table) listDebt(c *claim) {
	cell := t.cellOwed(c)
	if !c.promised() || cell < 0 {
		return
	}
	for _, p := range t.Mesh.Cell(cell) {
		x := t.couriers[p]
		if x == nil || x.listing != beingListed {
			continue
		}
		isNew := x.debts[c] == nil
		if x.owe(c); isNew {
			x.debts[c].routine = x.listed
		}
		if !x.listed {
			x.debts[c].since = -timers.Round
		}
		if !x.listed && c.held {
			x.blocking[c] = true
		}
	}
}

func (x *courier) endListing() {
	t := x.table
	x.listing = notListing
	if x.listed || t.couriers[x.peer] != x {
		return
	}
	x.listed = true
	x.startPass()
	if len(x.blocking) == 0 && x.awaited {
		t.Node.Host.After(0, func() { t.Confirmed(x.peer) })
	}
}

// Owes implements replicate.Custodian.
func (t *Table) Owes(p *mesh.Peer) bool {
	x := t.couriers[p]
	return x == nil || !x.listed || len(x.blocking) > 0
}

// OnLostStore implements replicate.Custodian.
func (t *Table) OnLostStore(p *mesh.Peer) bool {
	return t.couriers[p] != nil && len(t.couriers[p].onLostStore) > 0
}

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
		if x := t.couriers[p]; x != nil && p.Cell() == t.Node.Cell() && x.listing == notListing && t.Node.Host.Now() >= x.listedAt+timers.FullComparison {
			t.list(x)
		}
	}
}

func (x *courier) owe(c *claim) {
	h := x.table.Node.Host
	if x.debts[c] == nil {
		d := &debt{claim: c, pass: x.pass, since: h.Now()}
		x.debts[c], d.place = d, x.queue.PushBack(d)
	}
	if x.offered == nil {
		x.next.NoLater(h, h.Now()+timers.Round, x.startPass)
	}
}

func (x *courier) settle(c *claim) {
	if x.debts[c] != nil {
		x.queue.Remove(x.debts[c].place)
		delete(x.debts, c)
		x.passes = 0
		x.strike(x.blocking, c)
		x.strike(x.onLostStore, c)
	}
}

// strike takes a claim out of a set, and reports to the relay if it was the last.
func (x *courier) strike(set claimSet, c *claim) {
	if set[c] && len(set) == 1 {
		x.table.Node.Host.After(0, func() { x.table.Confirmed(x.peer) })
	}
	delete(set, c)
}

func (x *courier) startPass() {
	x.offered = nil
	if len(x.debts) == 0 || x.peer.Version() == 0 {
		return // a new link restarts the courier
	}
	x.pass++
	x.sendManifest()
}

// nextDebt is the first that the pass has not come to, or nil.
func (x *courier) nextDebt() *debt {
	if first := x.queue.Front(); first != nil && first.Value.(*debt).pass != x.pass {
		return first.Value.(*debt)
	}
	return nil
}

// sendManifest leaves out young claims, most of which are delivered, or held by all, before long.
func (x *courier) sendManifest() {
	t := x.table
	x.round, x.afterLetters = x.round+1, t.HasTakenLetters(x.peer)
	manifest, signers := &wire.ClaimManifest{Round: x.round}, keyring.New(t.Cards, nil)
	x.offered = nil
	for looked, covers := 0, 0; x.nextDebt() != nil && len(x.offered) < manifestItems && covers < manifestCovers && looked < claimsATurn; looked++ {
		d := x.nextDebt()
		d.pass = x.pass
		x.queue.MoveToBack(d.place)
		if t.Node.Host.Now()-d.since < timers.Round/2 {
			continue
		}
		c := d.claim
		item := wire.HandedClaim{Claim: c.Claim, Body: c.body, Cover: t.coverToHand(d)}
		withKey := item.Cover != nil || d.hasKey
		if last := len(x.offered) - 1; last >= 0 && x.offered[last].withKey && c.hasLetter() && t.Node.Owns(c.Route.To) && sameMessage(&c.Claim, &x.offered[last].Claim) {
			item.Cover = nil // see shareCovers
		}
		if item.Cover != nil {
			covers += mailbox.SizeOf(item.Cover)
		}
		signers.Add(t.Mail.SenderCard(c.Route.From, c.Route.FromKey))
		// A letter that still waits comes with the rounds of mail. An ack may not have come yet.
		if d.lacksLetter {
			item.Ack = t.messageAck(c).Handed()
		}
		if item.Ack != nil {
			signers.AddSigner(&item.Ack.Answer)
		}
		manifest.Items, x.offered = append(manifest.Items, item), append(x.offered, offered{c, withKey})
	}
	if x.offered != nil {
		manifest.Cards = signers.Bytes()
		x.sentAt = t.Node.Host.Now()
		x.send(manifest)
	} else if x.nextDebt() != nil {
		t.Node.After(&x.next, timers.Breather, x.sendManifest)
	} else if len(x.debts) > 0 {
		t.Node.After(&x.next, pace.Backoff(timers.FirstRoundRetry/4, x.passes, timers.Round), x.startPass)
		x.passes++
	}
}

// send keeps one manifest under way. It goes again under the same number and ever more rarely, so an answer counts however
// late it comes, and repeats never fill a slow link.
func (x *courier) send(manifest *wire.ClaimManifest) {
	x.peer.Send(manifest)
	x.table.Node.After(&x.next, x.patience, func() {
		if len(x.debts) == 0 || x.peer.Version() == 0 {
			x.offered = nil
			return
		}
		x.patience = min(2*x.patience, timers.FullComparison)
		x.send(manifest)
	})
}

// TakeHoldings takes a peer's answer. Only one under this relay's own version confirms anything.
func (t *Table) TakeHoldings(p *mesh.Peer, f *wire.ClaimHoldings) {
	x := t.couriers[p]
	if x == nil || f.Round != x.round || len(f.Items) != len(x.offered) {
		return
	}
	x.patience = min(max(2*(t.Node.Host.Now()-x.sentAt), x.patience/2, timers.Round), timers.FullComparison)
	var shown []shownAcks
	for i, o := range x.offered {
		c, item := o.claim, &f.Items[i]
		if x.debts[c] == nil {
			continue
		}
		x.debts[c].hasKey = o.withKey && (item.State == wire.LacksBlob || item.State == wire.ClaimHeld)
		if item.State == wire.ClaimAcked {
			shown = append(shown, shownAcks{c, item.Acks})
		}
		x.takeHolding(c, item.State, f)
	}
	t.takeShown(p, shown)
	x.sendManifest()
}

// takeHolding takes the peer's word that a claim is acknowledged, since a liar could as well say that it holds it.
func (x *courier) takeHolding(c *claim, state wire.ClaimState, f *wire.ClaimHoldings) {
	t := x.table
	x.debts[c].lacksLetter = state == wire.LacksLetter
	switch {
	case c.box.Lost() && f.Version == t.Node.Version() && state == wire.LacksLetter && c.hasLetter() && x.afterLetters:
		x.settle(c) // the peer has purged that phone's mail
	case state == wire.LacksLetter && c.hasLetter():
		for _, q := range c.box.Pair(c.Route.From) {
			t.OfferLetter(x.peer, q)
		}
	case state == wire.LacksLetter:
		t.audit(c)
	case state == wire.ClaimHeld && c.short:
		c.copy.Offered(x.peer.Contact())
	case c.short, f.Version != t.Node.Version():
	case state == wire.ClaimHeld && f.LostStore && x.peer.Cell() != t.Node.Cell():
		// A claim that is being handed off is still offered, until the peer's store is sound again.
		x.strike(x.blocking, c)
		x.onLostStore[c] = true
	case state == wire.ClaimHeld, state == wire.ClaimAcked:
		x.settle(c)
	}
}

// audit checks the ack that a claim is handed on with. The relay took it on its tag, so its signature may be false,
// and then no peer would ever take the claim.
func (t *Table) audit(c *claim) {
	if c.audited {
		return
	}
	c.audited = true
	if k := t.messageAck(c); k != nil && t.Cards.Bearing(c.Route.To, c.Route.ToKey) != nil && !t.signed(&k.Answer) {
		t.Mail.DropFalseAnswer(&k.Answer)
	}
}

// shownAcks are a peer's reason for not taking a claim.
type shownAcks struct {
	claim *claim
	acks  []wire.KeptAnswer
}

// takeShown ends the claims whose acks this relay has missed.
func (t *Table) takeShown(p *mesh.Peer, shown []shownAcks) {
	const itemSize, itemsATurn = 512, 8
	link := p.Contact()
	for items := range slices.Chunk(shown, itemsATurn) {
		t.Mesh.Enqueue(link, len(items)*itemSize, func(done func()) {
			for _, item := range items {
				if t.has(item.claim) && t.provesEnd(item.claim, item.acks) {
					t.takeEnd(item.claim, item.acks, p.Key())
				}
			}
			t.Node.Host.After(0, done)
		})
	}
}

func (t *Table) provesEnd(c *claim, acks []wire.KeptAnswer) bool {
	if c.message != notNeeded {
		if len(acks) == 0 || !c.isMessageAck(&acks[0].Answer) || !t.signed(&acks[0].Answer) {
			return false
		}
		acks = acks[1:]
	}
	return len(acks) == 1 && c.isOwnAck(&acks[0].Answer) && t.signed(&acks[0].Answer)
}

func (t *Table) takeEnd(c *claim, acks []wire.KeptAnswer, relay roster.Key) {
	switch {
	case t.Node.Owns(c.Route.To):
		for i := range acks {
			t.takeAck(c, &acks[i].Answer, mailbox.HandedBy(&acks[i], relay))
		}
	case t.Cards.View(c.Route.To).Excludes(c.Route.ToKey): // they may be its thief's
	case c.short || c.message != waiting:
		// A relay takes no answers for a mailbox that has moved. A letter that is still here keeps its blob, if it can.
		t.drop(c)
	}
}
