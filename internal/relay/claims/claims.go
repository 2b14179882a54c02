// Package claims decides which blobs an owner keeps, and for whom (rules 19 and 20).
//
// A claim is admitted when its blob fits the quotas (quota.go), and held once the whole blob is synced
// and the relay has the claim's letter or that letter's ack. Only a held claim earns a receipt
// (offers.go) or is handed on (custody.go). It ends with its recipient's ack (acks.go), which is
// kept (keptacks.go) and handed on (handacks.go).
//
// A claim pins its letter's segment. So it is owned, moved, set aside and purged with that mailbox.
package claims

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// Config is what a Table works with.
type Config struct {
	Node  *node.Node
	Mesh  *mesh.Mesh
	Cards *cards.Directory
	Mail  *mailstore.Store
	Files host.Files
	Key   ed25519.PrivateKey

	Ready       func() bool                      // the relay has caught up (rule 11)
	Serving     func(name string) *mesh.Contact  // the link on which a name is given its mail, or nil
	Reply       func(node.Origin, wire.Frame)    // sends an answer towards a device
	Confirmed   func(*mesh.Peer)                 // a peer has all that it was owed when its courier restarted
	OfferLetter func(*mesh.Peer, wire.SegmentID) // a peer lacks a claim's letter, which it may have had before
	Leeway      func(*mesh.Contact) int64        // multiplies the room for what a link hands in
}

// A Table is all of a relay's claims.
type Table struct {
	Config
	blobs *blobstore.Store
	pairs *proof.Pairs

	claims      map[wire.ClaimID]*claim
	byBlob      index[wire.Blob]
	bySegment   index[wire.SegmentID]
	byRecipient index[roster.Key]
	count       uint64 // of admissions, which gives claims an order
	quotas
	couriers   map[*mesh.Peer]*courier
	recipients map[roster.Key]*recipient
	refused    *recent.Map[wire.ClaimID, *claim] // whose acks may still come
	acks       ackPost
	acksSwept  []byte // the row at which the sweep of old acks goes on

	startedShort bool
}

type claim struct {
	wire.Claim
	held      bool
	offeredAt time.Time

	id      wire.ClaimID
	order   uint64
	copy    *blobstore.Copy
	charged bool
	lent    bool        // it is past the quotas, so it is neither stored nor held
	owedTo  int         // the cell whose relays must have it, or -1
	origin  node.Origin // the way back to its sender
	heard   bool        // there is one
	notice  host.Alarm
	notices int
}

func (c *claim) Code(coder *wire.Coder) {
	c.Claim.Code(coder)
	coder.Flags(&c.held)
	coder.Time(&c.offeredAt)
}

type index[K comparable] map[K][]*claim

func (x index[K]) add(key K, c *claim) { x[key] = append(x[key], c) }

func (x index[K]) remove(key K, c *claim) {
	x[key] = slices.DeleteFunc(x[key], func(other *claim) bool { return other == c })
	if len(x[key]) == 0 {
		delete(x, key)
	}
}

// Load reads the claims, and opens their blobs. The mail must be loaded first.
func Load(config Config) (*Table, error) {
	t := &Table{
		Config: config, pairs: proof.NewPairs(config.Key, 1<<10), quotas: newQuotas(config.Mail.Limits()),
		claims: make(map[wire.ClaimID]*claim), byBlob: make(index[wire.Blob]), bySegment: make(index[wire.SegmentID]), byRecipient: make(index[roster.Key]),
		couriers: make(map[*mesh.Peer]*courier), recipients: make(map[roster.Key]*recipient), refused: recent.New[wire.ClaimID, *claim](1 << 10),
	}
	var err error
	t.blobs, err = blobstore.Open(t.Node, t.Mesh, t.Files, t.limits.DiskReserve, t)
	if err != nil {
		return nil, err
	}
	t.loadAckNames()
	record.Each(t.Node.Store, node.ClaimTable, func(_, value []byte) {
		c := new(claim)
		record.Read(value, c)
		t.enter(c)
		t.charge(c, true)
	})
	for _, c := range t.inOrder() {
		if c.held && !c.copy.WasSynced() {
			t.startedShort = true
			t.unhold(c)
		}
	}
	t.blobs.Sweep()
	for _, c := range t.inOrder() {
		t.tryToHold(c)
	}
	t.Mail.Pin(t)
	return t, nil
}

// Blobs is the store of the claims' blobs.
func (t *Table) Blobs() *blobstore.Store { return t.blobs }

func (t *Table) inOrder() []*claim {
	return slices.SortedFunc(maps.Values(t.claims), func(a, b *claim) int { return int(a.order) - int(b.order) })
}

func (t *Table) enter(c *claim) {
	t.count++
	c.id, c.order, c.owedTo, c.copy = proof.ClaimID(&c.Claim), t.count, -1, t.blobs.Use(c.Blob)
	t.claims[c.id] = c
	t.byBlob.add(c.Blob, c)
	t.bySegment.add(c.Segment, c)
	t.byRecipient.add(c.Recipient, c)
}

func (t *Table) save(c *claim) { record.Put(t.Node.Store, record.Key(node.ClaimTable, c.id[:]), c) }

func (t *Table) drop(c *claim) {
	delete(t.claims, c.id)
	t.byBlob.remove(c.Blob, c)
	t.bySegment.remove(c.Segment, c)
	t.byRecipient.remove(c.Recipient, c)
	t.charge(c, false)
	t.endLoan(c)
	c.notice.Stop()
	t.Node.Store.Delete(record.Key(node.ClaimTable, c.id[:]))
	c.copy.Release()
	t.owe(c, -1)
	t.Mail.Unpinned(c.Segment)
}

func (t *Table) letterOf(c *wire.Claim) mailstore.LetterState {
	return t.Mail.Letter(c.Segment, c.Seq, c.From, mailstore.Address{Name: c.To, Key: c.ToKey})
}

// tryToHold checks and holds in one turn of the loop, and so in one transaction.
func (t *Table) tryToHold(c *claim) {
	if c.held || !t.Node.Owns(c.To) || c.lent && !t.endLoanIfRoom(c) {
		return
	}
	c.copy.Sync()
	if !c.copy.Synced() || t.letterOf(&c.Claim) == mailstore.LetterAbsent {
		return
	}
	c.held = true
	t.save(c)
	t.owe(c, t.Mail.OwedTo(c.Segment))
	t.giveReceipt(c)
	t.noticeLater(c)
}

// unhold follows the loss of a blob, which the other owners can make good.
func (t *Table) unhold(c *claim) {
	c.held, c.offeredAt = false, t.Node.Host.Clock().Wall
	t.save(c)
	t.owe(c, -1)
}

func (t *Table) state(c *claim) wire.ClaimState {
	switch {
	case c.held:
		return wire.ClaimHeld
	case t.letterOf(&c.Claim) == mailstore.LetterAbsent:
		return wire.LacksLetter
	}
	return wire.LacksBlob
}

// BlobSynced implements blobstore.Observer.
func (t *Table) BlobSynced(b wire.Blob) {
	for _, c := range t.byBlob[b] {
		t.tryToHold(c)
	}
}

// BlobDamaged implements blobstore.Observer.
func (t *Table) BlobDamaged(b wire.Blob) {
	for _, c := range t.byBlob[b] {
		t.unhold(c)
		t.fetchFromCell(c, t.Node.Roster().Home(c.To))
	}
}

func (t *Table) fetchFromCell(c *claim, cell int) {
	for _, relay := range t.Node.Roster().Cells[cell].Relays {
		c.copy.FetchIfStalled(relay.Key)
	}
}

// Pinned implements mailstore.Pins.
func (t *Table) Pinned(id wire.SegmentID) bool { return len(t.bySegment[id]) > 0 }

// SegmentSaved implements mailstore.Pins.
func (t *Table) SegmentSaved(id wire.SegmentID) {
	for _, c := range t.bySegment[id] {
		t.tryToHold(c)
	}
}

// Housekeep follows the claims' mailboxes, and drops the claims that have expired.
func (t *Table) Housekeep() {
	now := t.Node.Host.Clock().Wall
	for _, c := range t.inOrder() {
		// A restored sender may have forgotten the blob, and its recipient would ask for ever.
		if c.lent && t.isAskedFor(&c.Claim) && !c.copy.Starved(timers.LentLife) {
			c.offeredAt = now
		}
		if t.expired(c, now) {
			t.drop(c)
			continue
		}
		t.tryToHold(c)
		if c.held {
			t.charge(c, !t.Mail.SetAside(c.Segment))
			t.owe(c, t.Mail.OwedTo(c.Segment))
		}
	}
	maps.DeleteFunc(t.recipients, func(_ roster.Key, r *recipient) bool { return r.Closed() && t.Serving(r.name) == nil })
	t.sweepAcks()
	t.offerAgain()
	t.blobs.Housekeep()
}

// expired is true of a held claim only once its letter was purged, or dropped as forged.
func (t *Table) expired(c *claim, now time.Time) bool {
	switch idle := now.Sub(c.offeredAt).Abs(); {
	case c.held:
		return t.letterOf(&c.Claim) == mailstore.LetterAbsent
	case c.lent && idle > timers.LentLife:
		return true
	default:
		return idle > timers.AdmittedLife || !t.Node.Owns(c.To) || t.Cards.View(c.To).Gone(c.ToKey)
	}
}
