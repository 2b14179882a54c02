// Package claims decides which blobs an owner keeps, and for whom (rules 19 and 20).
//
// A claim is admitted when its blob fits the quotas (quota.go), and held once the whole blob is synced
// and the relay has the claim's letter or that letter's ack. Only a held claim earns a receipt
// (offers.go) or is handed on (custody.go). It ends with its recipient's ack (acks.go), even if its
// file fails (short.go). The ack is kept (keptacks.go) and handed on (handacks.go).
//
// A claim pins its letter's segment. So it is owned, moved, set aside and purged with that mailbox.
package claims

import (
	"cmp"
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
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// Config is what a Table works with.
type Config struct {
	Node   *node.Node
	Mesh   *mesh.Mesh
	Cards  *cards.Directory
	Mail   *mailstore.Store
	Stamps *stamps.Watch
	Files  host.Files
	Key    ed25519.PrivateKey

	Ready       func() bool                      // the relay has caught up (rule 11)
	Serving     func(name string) *mesh.Contact  // the link on which a name is given its mail, or nil
	Reply       func(node.Origin, wire.Frame)    // sends an answer towards a device
	Confirmed   func(*mesh.Peer)                 // a peer has all that it was owed when its courier restarted
	Settled     func() bool                      // others have confirmed what the relay holds, and so have checked its stamp
	OfferLetter func(*mesh.Peer, wire.SegmentID) // a peer lacks a claim's letter, which it may have had before
	AfterPeer   func(*mesh.Peer, func())         // waits until a peer has stored all that it was sent, unless its link ends first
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

	promised int // claims that are held or short
	everHeld uint64
	shortfall
}

type claim struct {
	wire.OldClaim
	held      bool
	short     bool      // it was held, and its file has failed
	offeredAt time.Time // or when it fell short

	id      wire.ClaimID
	order   uint64
	copy    *blobstore.Copy
	charged bool
	lent    bool        // it is past the quotas, so it is neither stored nor held
	owedTo  int         // the cell whose relays must have it, or -1
	origin  node.Origin // the way back to its sender
	heard   bool        // there is one
	asked   bool        // it was refused, and its recipient has just been reminded of it
	notice  host.Alarm
	notices int
}

func (c *claim) Code(coder *wire.Coder) {
	c.OldClaim.Code(coder)
	coder.Flags(&c.held, &c.short)
	coder.Time(&c.offeredAt)
}

// promised reports whether the relay may have given a receipt for the claim.
func (c *claim) promised() bool { return c.held || c.short }

type index[K comparable] map[K][]*claim

func (x index[K]) add(key K, c *claim) { x[key] = append(x[key], c) }

func (x index[K]) remove(key K, c *claim) {
	x[key] = slices.DeleteFunc(x[key], func(other *claim) bool { return other == c })
	if len(x[key]) == 0 {
		delete(x, key)
	}
}

// Load reads the claims, and opens their blobs. The mail must be loaded first.
func Load(config Config) *Table {
	t := &Table{
		Config: config, pairs: proof.NewPairs(config.Key, 1<<10), quotas: newQuotas(config.Mail.Limits()),
		claims: make(map[wire.ClaimID]*claim), byBlob: make(index[wire.Blob]), bySegment: make(index[wire.SegmentID]), byRecipient: make(index[roster.Key]),
		couriers: make(map[*mesh.Peer]*courier), recipients: make(map[roster.Key]*recipient), refused: recent.New[wire.ClaimID, *claim](1 << 10),
	}
	t.short = make(map[*claim]bool)
	t.blobs = blobstore.Open(t.Node, t.Mesh, t.Files, t.limits.DiskReserve, t)
	t.Mail.KeptAcks().LoadNames()
	record.Each(t.Node.Store, node.ClaimTable, func(_, value []byte) {
		c := new(claim)
		record.Read(value, c)
		t.enter(c)
		t.charge(c, true)
	})
	promised := slices.DeleteFunc(t.inOrder(), func(c *claim) bool { return !c.promised() })
	for _, c := range promised {
		c.copy.Promised(c.held)
	}
	for _, c := range promised {
		if c.short {
			t.short[c] = true
		} else if !c.copy.Synced() {
			t.fallShort(c)
		}
	}
	t.promised = len(promised)
	t.blobs.Start()
	for _, c := range t.inOrder() {
		t.tryToHold(c)
	}
	t.followShortfall()
	t.Mail.Pin(t)
	t.Stamps.Include(t)
	return t
}

// Blobs is the store of the claims' blobs.
func (t *Table) Blobs() *blobstore.Store { return t.blobs }

// Promised implements stamps.Claims.
func (t *Table) Promised() (now int, ever uint64) { return t.promised, t.everHeld }

func (t *Table) inOrder() []*claim {
	return slices.SortedFunc(maps.Values(t.claims), byOrder)
}

func byOrder(a, b *claim) int { return cmp.Compare(a.order, b.order) }

func (t *Table) enter(c *claim) {
	t.count++
	c.id, c.order, c.owedTo, c.copy = proof.ClaimID(&c.OldClaim), t.count, -1, t.blobs.Use(c.Blob)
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
	if c.promised() {
		t.promised--
	}
	t.endShort(c)
	c.notice.Stop()
	t.Node.Store.Delete(record.Key(node.ClaimTable, c.id[:]))
	c.copy.Release()
	t.owe(c, -1)
	t.Mail.Unpinned(c.Segment)
}

func (t *Table) letterOf(c *wire.OldClaim) mailstore.LetterState {
	return t.Mail.Letter(c.Segment, c.Seq, c.From, mailstore.Address{Name: c.To, Key: c.ToKey})
}

// tryToHold checks and holds in one turn of the loop, and so in one transaction.
func (t *Table) tryToHold(c *claim) {
	if c.held || !c.short && !t.Node.Owns(c.To) || c.lent && !t.endLoanIfRoom(c) {
		return
	}
	c.copy.Sync()
	if !c.copy.Synced() || t.letterOf(&c.OldClaim) == mailstore.LetterAbsent {
		return
	}
	if !c.short {
		t.promised++
	}
	t.endShort(c)
	c.held = true
	t.everHeld++
	t.save(c)
	t.owe(c, t.Mail.OwedTo(c.Segment))
	t.giveReceipt(c)
	t.noticeLater(c)
}

func (t *Table) state(c *claim) wire.ClaimState {
	switch {
	case c.held:
		return wire.ClaimHeld
	case t.letterOf(&c.OldClaim) == mailstore.LetterAbsent:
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

// GiveUpRoom implements blobstore.Observer. What is set aside goes sooner for room, as letters do.
func (t *Table) GiveUpRoom(bytes int64) (freed int64) {
	for _, c := range t.inOrder() {
		if freed >= bytes {
			break
		}
		sharers := t.byBlob[c.Blob]
		if len(sharers) > 0 && sharers[0] == c && !slices.ContainsFunc(sharers, func(c *claim) bool { return !t.Mail.SetAside(c.Segment) }) {
			freed += c.Blob.Size
			for _, sharer := range slices.Clone(sharers) {
				t.drop(sharer)
			}
		}
	}
	return freed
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
		if c.lent && t.isAskedFor(&c.OldClaim) && !c.copy.Starved(timers.LentLife) {
			c.offeredAt = now
		}
		if t.expired(c, now) {
			t.drop(c)
			continue
		}
		t.tryToHold(c)
		if c.promised() {
			t.charge(c, !t.Mail.SetAside(c.Segment))
			t.owe(c, t.Mail.OwedTo(c.Segment))
		}
	}
	maps.DeleteFunc(t.recipients, func(_ roster.Key, r *recipient) bool { return r.Closed() && t.Serving(r.name) == nil })
	t.sweepAcks()
	t.offerAgain()
	t.followShortfall()
	t.blobs.Housekeep()
	if t.Settled() && !t.Stamps.Lost() {
		t.blobs.Sweep()
	}
}

// expired is true of a held claim only once its letter was purged, or dropped as forged.
func (t *Table) expired(c *claim, now time.Time) bool {
	switch idle := now.Sub(c.offeredAt).Abs(); {
	case c.promised():
		return t.letterOf(&c.OldClaim) == mailstore.LetterAbsent || c.short && t.Node.Outlived(c.offeredAt)
	case c.lent && idle > timers.LentLife:
		return true
	default:
		return idle > timers.AdmittedLife || !t.Node.Owns(c.To) || t.Cards.View(c.To).Gone(c.ToKey)
	}
}
