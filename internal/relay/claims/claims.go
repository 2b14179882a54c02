// Package claims decides which blobs an owner keeps, and for whom.
//
// A claim is admitted when its blob fits the quotas (quota.go). It is held once the whole blob is synced and the
// relay has the message's letter or its ack. Only a held claim earns a receipt (offers.go) or is handed on
// (custody.go). It ends when its recipient has acknowledged both it and its message (acks.go), even if its file
// fails (short.go). Those acks are ordinary answers, which package mailbox keeps. Until then the letter stays too (covers.go).
//
// A claim retains its recipient's mailbox. So it is owned, moved, set aside and purged with that.
package claims

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/internal/relay/sweep"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// Config is what a Table works with.
type Config struct {
	Node   *node.Node
	Mesh   *mesh.Mesh
	Cards  *cards.Directory
	Mail   *mailbox.Store
	Stamps *stamps.Watch
	Files  host.Files
	Key    ed25519.PrivateKey

	Ready           func() bool                      // the relay has caught up
	Serving         func(name string) *mesh.Contact  // the link on which a name is given its mail, or nil
	Reply           func(node.Origin, wire.Frame)    // sends an answer towards a device
	Confirmed       func(*mesh.Peer)                 // a peer has all that it was owed when its courier restarted
	Settled         func() bool                      // others have confirmed what the relay holds, and so have checked its stamp
	OfferLetter     func(*mesh.Peer, *mailbox.Queue) // a peer lacks a claim's letter, which it may have had before
	HasTakenLetters func(*mesh.Peer) bool            // a round under this roster has left the peer nothing to take
	AwaitsFiles     func() bool                      // other relays are still handing it some
	Leeway          func(*mesh.Contact) int64        // multiplies the room for what a link hands in
}

// A Table is all of a relay's claims.
type Table struct {
	Config
	mailbox.NoObserver
	blobs *blobstore.Store
	pairs *proof.Pairs

	// A message that is sealed for another key, or under another date, has another claim with the same id.
	claims    map[wire.Ref]*claim
	all       line
	bySubject index[subject] // each claim is under its own id, and its message's
	byBlob    index[wire.Blob]
	byName    index[string] // the recipient's
	bySender  index[roster.Key]
	byHolding index[holding]
	byRoute   map[mailbox.Address]index[wire.Route]
	covers    map[subject]wire.Ref // by message
	count     uint64               // of admissions, which gives claims an order
	sweeps    *sweep.Sweeper[*claim]
	promised  int // claims
	quotas
	couriers   map[*mesh.Peer]*courier
	relisting  bool // some courier awaits the next listing of debts
	recipients map[string]*recipient
	refused    *recent.Map[wire.ID, *claim] // whose acks may still come

	missed []missedFile // the oldest first

	everHeld uint64
	shortfall
}

// A row is what is stored of a claim.
type row struct {
	wire.Claim
	held       bool
	short      bool // it was held, and its file has failed
	body       bool // its blob is said to be a text, and no attachment
	carried    bool // it was last offered in a pouch, so its sender may have no link for weeks
	forked     bool // its message may be in another copy of the recipient's store than the one that answers it
	sender     roster.Key
	offeredAt  time.Time // or when it fell short
	orphanedAt time.Time // when it was found to have neither its message's letter nor that ack, or zero
}

func (r *row) Code(c *wire.Coder) {
	r.Claim.Code(c)
	c.Flags(&r.held, &r.short, &r.body, &r.carried, &r.forked)
	c.Fixed(r.sender[:])
	c.Time(&r.offeredAt)
	c.Time(&r.orphanedAt)
}

// promised reports whether the relay may have given a receipt for the claim.
func (r *row) promised() bool { return r.held || r.short }

func rowKey(ref wire.Ref) []byte { return ref.Append([]byte{node.ClaimTable}) }

type claim struct {
	row
	ref     wire.Ref
	message messageState

	// These are set once it is admitted.
	order   uint64
	box     *mailbox.Mailbox
	copy    *blobstore.Copy
	charged bool
	lent    bool // it is past the quotas, so it is neither stored nor held
	handed  bool // another relay has offered it in this run, so its blob may come though its recipient is gone
	owedTo  int  // the cell whose relays must have it, or -1
	audited bool // the signature on its message's ack has been checked since that last changed

	origin *node.Origin // the way back to its sender, if that has been heard
	pouch  *node.Origin // the same for its latest pouch, which may be a replay, and so is kept apart
	asked  bool         // it was refused, and its recipient has just been reminded of it
	notice host.Alarm

	uncovered bool       // its sender cannot show the letter; see noteCover
	deniedVia roster.Key // the entry relay that has said so
}

func newClaim(terms *wire.Claim, sender roster.Key) *claim {
	return &claim{row: row{Claim: *terms, sender: sender}, ref: letter.ClaimRef(sender, terms)}
}

func (c *claim) to() mailbox.Address { return mailbox.Address{Name: c.Route.To, Key: c.Route.ToKey} }

// Load reads the claims, and opens their blobs. The mail must be loaded first.
func Load(config Config) *Table {
	t := &Table{
		Config: config, pairs: proof.NewPairs(config.Key, 1<<10), quotas: newQuotas(config.Mail.Limits()),
		claims: make(map[wire.Ref]*claim), covers: make(map[subject]wire.Ref),
		couriers: make(map[*mesh.Peer]*courier), recipients: make(map[string]*recipient), refused: recent.New[wire.ID, *claim](1 << 10),
	}
	t.short, t.sweeps = make(map[*mailbox.Mailbox]*shortBox), sweep.New[*claim](t.Node.Host)
	t.byHolding, t.byRoute = make(index[holding]), make(map[mailbox.Address]index[wire.Route])
	t.bySubject, t.byBlob, t.byName, t.bySender = make(index[subject]), make(index[wire.Blob]), make(index[string]), make(index[roster.Key])
	t.blobs = blobstore.Open(t.Node, t.Mesh, t.Files, t.limits.DiskReserve, t)
	for _, stored := range record.Values[row](t.Node.Store, []byte{node.ClaimTable}, nil) {
		c := &claim{row: *stored, ref: letter.ClaimRef(stored.sender, &stored.Claim)}
		c.message = t.findMessage(c)
		t.enter(c)
		t.charge(c, true)
	}
	promised := slices.DeleteFunc(slices.Clone(t.all), func(c *claim) bool { return !c.promised() })
	t.promised = len(promised)
	for _, c := range promised {
		c.copy.Promised(c.held)
	}
	for _, c := range promised {
		if c.short {
			t.countShort(c, 1)
		} else if !c.copy.Synced() {
			t.fallShort(c)
		}
	}
	t.loadMissed()
	t.loadCovers()
	t.blobs.Start()
	for _, c := range slices.Clone(t.all) {
		// A store that was merged may have had the acks in one part, and the claim in the other.
		if acks := t.acksEnding(c); acks != nil {
			t.end(c, acks)
		} else {
			t.tryToHold(c)
		}
	}
	t.followShortfall()
	t.Mail.Pin(t)
	t.Mail.Observe(t)
	t.Stamps.Include(t)
	return t
}

// Blobs is the store of the claims' blobs.
func (t *Table) Blobs() *blobstore.Store { return t.blobs }

// HasPromised implements stamps.Claims.
func (t *Table) HasPromised() bool { return t.promised > 0 }

// EverHeld implements stamps.Claims.
func (t *Table) EverHeld() uint64 { return t.everHeld }

func (t *Table) enter(c *claim) {
	t.Mail.RetainSender(c.Route.From, c.Route.FromKey)
	t.count++
	c.order, c.owedTo, c.copy, c.box = t.count, -1, t.blobs.Use(c.Blob), t.Mail.Retain(c.to())
	t.claims[c.ref] = c
	t.all = append(t.all, c)
	t.bySubject.Add(c.subject(c.ref.ID), c)
	t.bySubject.Add(c.subject(c.Message), c)
	t.byBlob.Add(c.Blob, c)
	t.byName.Add(c.Route.To, c)
	t.bySender.Add(c.sender, c)
	t.byHolding.Add(holding{c.to(), c.Blob}, c)
	if t.byRoute[c.to()] == nil {
		t.byRoute[c.to()] = make(index[wire.Route])
	}
	t.byRoute[c.to()].Add(c.Route, c)
}

func (t *Table) has(c *claim) bool { return t.claims[c.ref] == c }

func (t *Table) save(c *claim) { record.Put(t.Node.Store, rowKey(c.ref), &c.row) }

func (t *Table) drop(c *claim) {
	delete(t.claims, c.ref)
	t.all = t.all.Without(c)
	t.bySubject.Remove(c.subject(c.ref.ID), c)
	t.bySubject.Remove(c.subject(c.Message), c)
	if !t.hasFiles(c.subject(c.Message)) {
		t.deleteCover(c.subject(c.Message))
	}
	t.byBlob.Remove(c.Blob, c)
	t.byName.Remove(c.Route.To, c)
	t.bySender.Remove(c.sender, c)
	t.byHolding.Remove(holding{c.to(), c.Blob}, c)
	t.byRoute[c.to()].Remove(c.Route, c)
	if len(t.byRoute[c.to()]) == 0 {
		delete(t.byRoute, c.to())
	}
	if c.promised() {
		t.promised--
	}
	t.charge(c, false)
	t.endLoan(c)
	t.endShort(c)
	c.notice.Stop()
	t.Node.Store.Delete(rowKey(c.ref))
	c.copy.Release()
	t.owe(c, -1)
	c.box.Release()
}

// cellOwed is the cell whose relays must be given a promised claim, or -1. None would take one that they can't check,
// or whose message is absent.
func (t *Table) cellOwed(c *claim) int {
	if c.message == absent || !t.isProven(c.Route) {
		return -1
	}
	return c.box.OwedTo()
}

func (t *Table) isProven(r wire.Route) bool {
	return t.Mail.SenderCard(r.From, r.FromKey) != nil && !t.Mail.Unproven(r.From, r.FromKey)
}

// tryToHold checks and holds in one turn of the loop, and so in one transaction.
func (t *Table) tryToHold(c *claim) {
	if c.held || (!c.short && !t.Node.Owns(c.Route.To)) || (c.lent && t.roomFor(c, 1) != wire.None) {
		return
	}
	if c.lent {
		t.keep(c)
	}
	c.copy.Sync()
	if !c.copy.Synced() || c.message == absent {
		return
	}
	if !c.short {
		t.promised++
	}
	t.endShort(c)
	c.held = true
	t.everHeld++
	t.save(c)
	t.Stamps.MailStored()
	t.owe(c, t.cellOwed(c))
	t.giveReceipt(c)
	t.noticeLater(c)
}

func (c *claim) state() wire.ClaimState {
	switch {
	case c.message == absent:
		return wire.LacksLetter
	case c.held && c.copy.Synced(): // a claim may hear of its file's failure some turns later
		return wire.ClaimHeld
	}
	return wire.LacksBlob
}

// BlobSynced implements blobstore.Observer.
func (t *Table) BlobSynced(b wire.Blob) {
	t.sweep(job{"hold", b}, t.byBlob.At(b), claimsATurn, t.tryToHold)
}

// GiveUpRoom implements blobstore.Observer. Spare claims go sooner for room, as letters do. It returns what it
// has freed at once, and may free more afterwards.
func (t *Table) GiveUpRoom(bytes int64) (freed int64) {
	freed = t.giveUpMissed(bytes)
	bytes -= freed
	t.sweep(job{what: "make room"}, t.all.Now, claimsATurn, func(c *claim) {
		sharers := firstOf(t.byBlob.Of(c.Blob), fewClaims)
		if bytes <= 0 || !c.box.Spare() || slices.ContainsFunc(sharers, func(c *claim) bool { return !c.box.Spare() }) {
			return
		}
		t.drop(c)
		if t.byBlob.Of(c.Blob) == nil {
			bytes, freed = bytes-c.Blob.Size, freed+c.Blob.Size
		}
	})
	return freed
}

func (t *Table) fetchFromCell(c *claim, cell int) {
	for _, relay := range t.Node.Roster().Cells[cell].Relays {
		c.copy.FetchIfStalled(relay.Key)
	}
}

// Purged implements mailbox.Pins.
func (t *Table) Purged(to mailbox.Address) {
	t.sweep(job{"drop", to}, t.byName.At(to.Name), fewClaims, func(c *claim) {
		if c.to() == to && c.box.SetAside() {
			t.drop(c)
		}
	})
}

// Housekeep follows the claims' mailboxes, and drops the claims that have expired.
func (t *Table) Housekeep() {
	t.sweep(job{what: "tend"}, t.all.Now, claimsATurn, t.tend)
	maps.DeleteFunc(t.recipients, func(name string, r *recipient) bool { return r.Closed() && t.Serving(name) == nil })
	t.expireMissed()
	t.offerAgain()
	t.followShortfall()
	t.blobs.Housekeep()
	if t.Settled() && !t.Stamps.Lost() {
		t.blobs.Sweep()
	}
}

func (t *Table) tend(c *claim) {
	now := t.Node.Host.Clock().Wall
	// A restored sender may have forgotten the blob, and its recipient would ask for ever.
	if c.lent && t.isAskedFor(c) && !c.copy.Starved(timers.LentLife) {
		c.offeredAt = now
	}
	if c.promised() && (c.message == absent) == c.orphanedAt.IsZero() {
		t.noteOrphan(c, now)
	}
	if t.expired(c, now) {
		t.drop(c)
		return
	}
	t.tryToHold(c)
	if c.promised() {
		t.charge(c, !c.box.SetAside())
		t.owe(c, t.cellOwed(c))
	}
}

// noteOrphan follows a promised claim whose message has gone, or has come back. A letter that was dropped may be sealed again.
func (t *Table) noteOrphan(c *claim, now time.Time) {
	c.orphanedAt = time.Time{}
	if c.message == absent {
		c.orphanedAt = now
	}
	t.save(c)
}

// life is how long a claim that is not held outlasts its last offer.
func (r *row) life() time.Duration {
	if r.carried {
		return timers.CarriedLife
	}
	return timers.AdmittedLife
}

func (t *Table) expired(c *claim, now time.Time) bool {
	switch idle := now.Sub(c.offeredAt).Abs(); {
	case c.promised():
		return (c.message == absent && now.Sub(c.orphanedAt) > timers.AdmittedLife) || (c.short && t.Node.Outlived(c.offeredAt))
	case c.lent && idle > timers.LentLife:
		return true
	default:
		return idle > c.life() || !t.Node.Owns(c.Route.To) || (t.Cards.View(c.Route.To).Gone(c.Route.ToKey) && !c.handed)
	}
}
