package sim

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
)

// The ledger of files. It works out each claim from its letter, and follows it to the relays' disks.

type claimLedger struct {
	claims map[wire.ID][]*claim // one for each phone that the message is sealed to
	rots
}

type claim struct {
	id     wire.ID
	letter *Letter
	blob   wire.Blob
	file   int // its place among the attachments, or -1 for a body
	saved  bool
	on     []*Relay // whose synced stores say that they hold it
	ever   []*Relay

	unreadable time.Duration // for how long one honest owner at most has held it, and no honest relay could read it
	lostTwice  bool          // one of its two copies has rotted, and the other relay has turned or lost its disk
}

func (c *claim) String() string { return fmt.Sprintf("blob %d of %s", c.file, c.letter.Message) }

// acked reports whether the recipient has sent an ack.
func (c *claim) acked() bool { return c.letter.To.Net.ackOf(c.id, c.letter.Sent.ToKey) != nil }

// owed reports whether P2 still depends on a relay keeping the blob.
func (c *claim) owed() bool { return !c.acked() && !c.letter.To.Revoked }

func (c *claim) mayBeLost() bool { return c.lostTwice || c.letter.To.Net.mayBeLost(c.letter.Message) }

func (n *Network) claimsOf(m *Message) (claims []*claim) {
	for _, l := range m.Letters {
		if len(l.claims) > 0 && l.claims[0].letter == l {
			claims = append(claims, l.claims...)
		}
	}
	return claims
}

// enterClaims takes a message's first letter to a phone.
func (n *Network) enterClaims(from *Device, l *Letter) {
	if n.claims == nil {
		n.claims = make(map[wire.ID][]*claim)
	}
	fields := l.Label.Fields
	for _, b := range fields.Blobs() {
		c := &claim{id: letter.ClaimID(from.Key, l.Ref.ID, b), letter: l, blob: b}
		c.file = slices.IndexFunc(fields.Attachments(), func(a label.Attachment) bool { return a.Blob == b })
		n.claims[c.id], l.claims = append(n.claims[c.id], c), append(l.claims, c)
	}
}

// checkClaimAck fails unless a phone acknowledges only what it has on disk or has declined, and says that
// it missed something exactly if it has not had it.
func (n *Network) checkClaimAck(d *Device, c *claim, missed bool) {
	m := c.letter.Message
	switch {
	case d.Unwatched || c.acked() || !slices.Contains(n.Devices, d) || m.From.stolen || n.formerPhoneAcked(c):
	case missed && !m.declined(d, c.file):
		n.Failf("P2: %s says that it missed %s, and has not declined it", d, c)
	case !missed && !d.Restored && m.declined(d, c.file) && !m.Files[c.file].cameTo(d):
		n.Failf("files: %s says that it has %s, which it declined before it had come", d, c)
	case missed || c.file < 0 || slices.Contains(m.filesHad, fileAt{d, c.file}):
	case !d.Endpoint.Attachments().Shelf().Whole(c.blob) && !d.Restored:
		n.Failf("files: %s acknowledged %s, which it neither has nor has declined", d, c)
	}
}

// formerPhoneAcked reports whether a replacement may pass over the claim, since one other phone has answered for the whole message.
func (n *Network) formerPhoneAcked(c *claim) bool {
	ackedAll := func(other *claim) bool {
		return other != c && !slices.ContainsFunc(other.letter.claims, func(part *claim) bool { return !part.acked() })
	}
	return !slices.Contains(c.letter.To.Inbox, c.letter.Message) && slices.ContainsFunc(n.claims[c.id], ackedAll)
}

func (r *Relay) hasSynced(b wire.Blob) bool { return r.Disk.Files().IsSynced(blobstore.FileName(b)) }

// claimRow is the start of a relay's row for a claim.
type claimRow struct {
	wire.Claim
	held, short bool
}

func (row *claimRow) Code(c *wire.Coder) { row.Claim.Code(c); c.Flags(&row.held, &row.short) }

func (n *Network) claimInRow(key string, value []byte) (*claim, claimRow) {
	var row claimRow
	for id := range idsIn(key) {
		for _, c := range n.claims[id] {
			if wire.Unmarshal(value, &row) == nil && row.Route == c.letter.Sent.Route && row.Blob == c.blob {
				return c, row
			}
		}
	}
	return nil, row
}

func (r *Relay) storedClaim(key string, value []byte) {
	c, row := r.Net.claimInRow(key, value)
	if c == nil || (!row.held && !row.short) {
		return
	}
	if r.Honest() && !c.acked() && !r.hasSynced(c.blob) && !r.Net.mayBeLost(c.letter.Message) && row.held && r.lostToRot(c.blob) == nil {
		r.Net.Failf("files: %s holds %s, and has not synced all of it", r, c)
	}
	// A claim outlasts a letter that is refused, so a disk that is being moved may have it alone.
	outlasted := r.mounting && slices.ContainsFunc(c.letter.Message.Letters, (*Letter).garbled)
	if r.Honest() && !outlasted && !c.letter.acknowledged() && !slices.Contains(c.letter.ever, r) && !c.letter.Message.From.stolen && r.Machine != nil && !r.hasRowOf(c.letter) {
		r.Net.Failf("files: %s holds %s without its letter", r, c)
	}
	r.claimRows[key], c.on = c, append(c.on, r)
	if row.held {
		c.ever = append(c.ever, r)
	} else {
		r.findsRot(c.blob)
	}
}

// hasRowOf is for a letter whose write the ledger may be about to see.
func (r *Relay) hasRowOf(l *Letter) bool {
	for key, value := range r.Disk.Table() {
		if held := r.Net.letterInRow(key, value); held != nil && held.parcel == l.parcel {
			return true
		}
	}
	return false
}

// checkSavedWithBlobs is checkSaved for a message with claims. All its parts must be with the sender's present owners.
func (n *Network) checkSavedWithBlobs(l *Letter, named []string) {
	m := l.Message
	owners := n.ownersAsHeld(m)
	if len(named) < 2 || slices.ContainsFunc(named, func(name string) bool {
		return !slices.ContainsFunc(owners, func(r *Relay) bool { return r.Name == name })
	}) {
		n.Failf("P2: %s is called saved by %v, and its owners are %v", m, named, owners)
	}
	if l.owed() && !twoAmong(owners, l.ever) {
		n.Failf("P2: %s is called saved, and only %v have had its letter", m, l.ever)
	}
	// Each blob may be with another pair of owners, so the names can be those of one blob only.
	vouchers := slices.DeleteFunc(slices.Clone(owners), func(r *Relay) bool { return !slices.Contains(named, r.Name) })
	if !slices.ContainsFunc(l.claims, func(c *claim) bool { return !c.owed() || twoAmong(vouchers, c.ever) }) {
		n.Failf("P2: %s is called saved by %v, who have not both held any of its blobs", m, named)
	}
	for _, c := range l.claims {
		c.saved = true
		if c.owed() && !twoAmong(owners, c.ever) {
			n.Failf("P2: %s is called saved, and only %v have held %s", m, c.ever, c)
		}
	}
}

// ownersAsHeld lists a message's owners in its sender's roster.
func (n *Network) ownersAsHeld(m *Message) (owners []*Relay) {
	held := m.From.Endpoint.Bundle().Roster
	for _, seat := range held.Cells[held.Home(m.To)].Relays {
		owners = append(owners, n.ByKey[seat.Key])
	}
	return owners
}

// twoAmong reports whether two of the owners are liars or among some relays.
func twoAmong(owners, relays []*Relay) bool {
	return len(slices.DeleteFunc(slices.Clone(owners), func(r *Relay) bool { return r.Honest() && !slices.Contains(relays, r) })) >= 2
}

// auditClaims checks, from now on, that no saved blob is lost, and that the verdicts allow for blobs.
func (n *Network) auditClaims() {
	n.After(auditEvery, n.auditClaims)
	if n.asleep {
		return
	}
	var owed []*claim
	for _, m := range n.Messages {
		owed = append(owed, slices.DeleteFunc(n.claimsOf(m), func(c *claim) bool { return !c.saved || !c.owed() || c.mayBeLost() })...)
	}
	if len(owed) == 0 {
		return
	}
	survey := n.Survey()
	var destroyable []*Relay
	for _, state := range survey.RemovedRelays() {
		if state.SafeToDestroy {
			destroyable = append(destroyable, n.ByKey[state.Key])
		}
	}
	for _, c := range owed {
		holds := func(r *Relay) bool { return r.Honest() && slices.Contains(c.on, r) && r.hasSynced(c.blob) }
		if !slices.ContainsFunc(c.on, func(r *Relay) bool { return holds(r) && !slices.Contains(destroyable, r) }) {
			n.Failf("P2: %s is saved, and on no honest disk that is to stay (it is on %v, and was on %v)", c, c.on, c.ever)
		}
		hasKey := func(l *Letter) bool {
			return l.To == c.letter.To && slices.ContainsFunc(l.On, func(r *Relay) bool { return r.Honest() && !slices.Contains(destroyable, r) })
		}
		if c.file >= 0 && !slices.ContainsFunc(c.letter.Message.Letters, hasKey) {
			n.Failf("P2: %s is saved, and the letter with its key is on no honest disk that is to stay", c)
		}
		holdingOwners := slices.DeleteFunc(c.letter.To.Home(), func(r *Relay) bool { return !holds(r) })
		if !slices.ContainsFunc(c.on, func(r *Relay) bool { return holds(r) && !r.Disk.FilesUnreadable }) && len(holdingOwners) < 2 {
			c.unreadable += auditEvery
		}
		unaware := func(r *Relay) bool { return slices.Contains(c.on, r) && r.mayOverlookRot(c.blob) }
		owners := slices.DeleteFunc(c.letter.To.Home(), func(r *Relay) bool { return r.Honest() && !holds(r) && !unaware(r) })
		if survey.Cells[n.Bundle.Roster.Home(c.letter.Message.To)].Safe && len(owners) < 2 {
			n.Failf("the cell of %s is called safe to burn, and only %v of its relays hold it (it was on %v)\n%s", c, owners, c.ever, n.describe())
		}
	}
}

// owesFiles reports whether a received message's recipient is still owed one of its attachments. A restore
// loses those that were acknowledged after the backup. A recovery cannot bring those that a former phone acknowledged, and must show them as lost.
func (n *Network) owesFiles(m *Message, to *Device, kept bool) bool {
	for i, a := range to.Attachments(m) {
		claims := slices.DeleteFunc(n.claimsOf(m), func(c *claim) bool { return c.file != i || c.letter.To != to })
		saved := slices.ContainsFunc(claims, func(c *claim) bool { return c.saved && !c.mayBeLost() })
		forgotten := to.Restored && slices.ContainsFunc(claims, func(c *claim) bool { return c.acked() })
		if len(claims) == 0 && a.State == report.Lost {
			forgotten = to.recoveredWithout(m, i)
		}
		if a.State != report.Complete && a.State != report.Declined && (kept || saved) && !forgotten {
			return true
		}
	}
	return false
}

// HoldsClaims reports whether the relay's synced disk has any claim that it has vouched for.
func (r *Relay) HoldsClaims() bool { return len(r.claimRows) > 0 }

// BlobBytes is the size of the relay's files of blobs.
func (r *Relay) BlobBytes() (total int64) {
	sizes, _ := r.Disk.Files().Sizes()
	for _, size := range sizes {
		total += size
	}
	return total
}

// Blobs are those that the message's letters have named so far.
func (m *Message) Blobs() (blobs []wire.Blob) {
	for _, c := range m.From.Net.claimsOf(m) {
		blobs = append(blobs, c.blob)
	}
	return blobs
}
