package sim

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The ledger of rules 19 and 20. It works out each claim from its letter, and follows it to the relays' disks.

type claimLedger struct {
	claims   map[wire.ClaimID][]*claim // several messages may share one that has moved
	byLetter map[*letter][]*claim
	rots
}

type claim struct {
	letter *letter
	blob   wire.Blob
	file   int // its place among the attachments, or -1 for a body
	saved  bool
	acked  bool     // its recipient has sent an ack
	on     []*Relay // whose synced stores say that they hold it
	ever   []*Relay
	rows   []heldRow // a claim that has moved is held under two ids
}

type heldRow struct {
	relay *Relay
	id    wire.ClaimID
}

func (c *claim) String() string { return fmt.Sprintf("blob %d of %s", c.file, c.letter.Message) }

// owed reports whether P2 still depends on a relay keeping the blob.
func (c *claim) owed() bool { return !c.acked && !c.letter.Segment.To.Revoked }

func (n *Network) claimsOf(m *Message) (claims []*claim) {
	for _, l := range m.Letters {
		claims = append(claims, n.byLetter[l]...)
	}
	return claims
}

// watchAll shows every frame to the ledger of letters, and then to this one.
func (n *Network) watchAll(from, to *world.Node, f wire.Frame) {
	n.watch(from, to, f)
	d, isDevice := from.Role.(*Device)
	switch f := f.(type) {
	case *wire.OldUpload:
		if isDevice {
			n.enterClaims(d, n.Segments[f.Segment].Letters[f.Letter.Seq])
		}
	case *wire.Chunks, *wire.OldOfferClaim:
		if offer, isClaim := f.(*wire.OldOfferClaim); isDevice && isClaim {
			n.enterMovedClaim(d, offer.Claim)
		}
		if isDevice && d.pastExpiry() {
			n.Failf("P4: %s sent a %T under an expired roster", d, f)
		}
	case *wire.ClaimAck:
		if !isDevice {
			return
		}
		for _, c := range n.claims[f.Claim] {
			n.checkClaimAck(d, c, f)
			c.acked = true
			n.acknowledge(wire.Ack{Segment: c.letter.Segment.ID, Acked: c.letter.Seq})
		}
	}
}

func (n *Network) enterClaims(from *Device, l *letter) {
	if _, known := n.byLetter[l]; known {
		return
	}
	if n.claims == nil {
		n.claims, n.byLetter = make(map[wire.ClaimID][]*claim), make(map[*letter][]*claim)
	}
	text, _ := l.Segment.Open(&l.Sent)
	read, _ := label.ParseOld(text)
	to := l.Segment.To.Card
	n.byLetter[l] = nil
	for _, b := range read.Fields.Blobs() {
		c := &claim{letter: l, blob: b, file: slices.IndexFunc(read.Fields.Attachments(), func(a label.Attachment) bool { return a.Blob == b })}
		terms := wire.OldClaim{From: from.Key, To: to.Name, ToKey: to.KeyID(), Recipient: to.Key, Subject: wire.Subject{Blob: b, Segment: l.Segment.ID, Seq: l.Seq}}
		n.claims[proof.ClaimID(&terms)], n.byLetter[l] = []*claim{c}, append(n.byLetter[l], c)
	}
}

// enterMovedClaim notes a claim that its sender has tied to a later letter than its own. If that letter names
// the same blob, its own claim has the same id, and earlier messages share it.
func (n *Network) enterMovedClaim(from *Device, terms wire.OldClaim) {
	terms.From = from.Key
	id, s := proof.ClaimID(&terms), n.Segments[terms.Segment]
	if s == nil || s.Letters[terms.Seq] == nil {
		return
	}
	later, known := s.Letters[terms.Seq], n.claims[id]
	for _, m := range n.Messages {
		for _, c := range n.claimsOf(m) {
			switch {
			case c.blob != terms.Blob || c.letter.Segment.Header.ToKey != terms.ToKey || m.From.Key != from.Key || !c.letter.acknowledged():
			case known == nil:
				n.claims[id] = append(n.claims[id], c)
			case later.acknowledged() && m.Number < later.Message.Number && !slices.Contains(known, c):
				n.claims[id] = append(n.claims[id], c)
				c.share(known[0], id)
			}
		}
	}
}

// share credits a claim with the relays that already hold another under one id.
func (c *claim) share(other *claim, id wire.ClaimID) {
	for _, row := range other.rows {
		if row.id == id {
			c.on, c.ever, c.rows = append(c.on, row.relay), append(c.ever, row.relay), append(c.rows, row)
		}
	}
}

// checkClaimAck is rule 20: a phone acknowledges only what it has on disk or has declined, and says that
// it missed something exactly if it has not had it.
func (n *Network) checkClaimAck(d *Device, c *claim, ack *wire.ClaimAck) {
	m := c.letter.Message
	switch {
	case d.Unwatched || c.acked || !slices.Contains(n.Devices, d) || m.From.stolen:
	case ack.Missed && !d.Restored && !m.declined(d, c.file):
		n.Failf("rule 20: %s says that it missed %s, and has neither declined it nor been restored", d, c)
	case !ack.Missed && !d.Restored && m.declined(d, c.file) && !m.Files[c.file].cameTo(d):
		n.Failf("rule 20: %s says that it has %s, which it declined before it had come", d, c)
	case ack.Missed || c.file < 0 || slices.Contains(m.filesHad, fileAt{d, c.file}):
	case !d.Endpoint.Attachments().Shelf().Whole(c.blob) && !d.Restored:
		n.Failf("rule 20: %s acknowledged %s, which it neither has nor has declined", d, c)
	}
}

func (r *Relay) hasSynced(b wire.Blob) bool { return namesBlob(r.Disk.Files().Synced(), b) }

func namesBlob(files []string, b wire.Blob) bool {
	return slices.ContainsFunc(files, func(name string) bool { return strings.HasPrefix(name, hex.EncodeToString(b.ID[:])) })
}

type claimRow struct {
	wire.OldClaim
	held, short bool
}

func (row *claimRow) Code(c *wire.Coder) { row.OldClaim.Code(c); c.Flags(&row.held, &row.short) }

// storedAll shows a relay's synced writes to the ledger of letters, and then to this one.
func (r *Relay) storedAll(key string, value []byte) {
	r.stored(key, value)
	if key[0] != node.ClaimTable {
		return
	}
	id := wire.ClaimID([]byte(key[1:]))
	for _, c := range r.Net.claims[id] {
		r.storedClaim(c, id, value)
	}
}

func (r *Relay) storedClaim(c *claim, id wire.ClaimID, value []byte) {
	c.rows = slices.DeleteFunc(c.rows, func(row heldRow) bool { return row == heldRow{r, id} })
	if !slices.ContainsFunc(c.rows, func(row heldRow) bool { return row.relay == r }) {
		c.on = slices.DeleteFunc(c.on, func(other *Relay) bool { return other == r })
	}
	var row claimRow
	if wire.Unmarshal(value, &row) != nil || !row.held && !row.short {
		return
	}
	if r.Honest() && !c.acked && !r.hasSynced(c.blob) && !r.Net.mayBeLost(c.letter.Message) && row.held && r.lostToRot(c.blob) == nil {
		r.Net.Failf("rule 19: %s holds %s, and has not synced all of it", r, c)
	}
	if r.Honest() && !c.letter.acknowledged() && !slices.Contains(c.letter.ever, r) && !c.letter.Message.From.stolen && r.Machine != nil && !r.hasRowOf(c.letter) {
		r.Net.Failf("rule 19: %s holds %s without its letter", r, c)
	}
	c.on, c.rows = append(c.on, r), append(c.rows, heldRow{r, id})
	if row.held {
		c.ever = append(c.ever, r)
	} else {
		r.findsRot(c.blob)
	}
}

// hasRowOf is for a letter whose write the ledger may be about to see.
func (r *Relay) hasRowOf(l *letter) bool {
	return r.Disk.Table()[string(node.SegmentTable)+string(l.Segment.ID[:])] != nil
}

// checkSavedWithBlobs is rule 7 for a message with claims. All its parts must be with the sender's present owners.
func (n *Network) checkSavedWithBlobs(m *Message, named []string) (hasBlobs bool) {
	claims := n.claimsOf(m)
	if len(claims) == 0 {
		return false
	}
	if m.From.Status().CutOff {
		n.Failf("rule 7: %s is called saved without a good freshness proof", m)
	}
	if n.stolen[m.From.version] {
		return true
	}
	owners := n.ownersAsHeld(m)
	if len(named) < 2 || slices.ContainsFunc(named, func(name string) bool {
		return !slices.ContainsFunc(owners, func(r *Relay) bool { return r.Name == name })
	}) {
		n.Failf("rule 7: %s is called saved by %v, and its owners are %v", m, named, owners)
	}
	last := claims[0].letter
	for _, c := range claims {
		if c.letter.Segment.first.usedAt >= last.Segment.first.usedAt {
			last = c.letter
		}
	}
	last.saved = true
	if last.owed() && !twoAmong(owners, last.ever) {
		n.Failf("rule 7: %s is called saved, and only %v have had its letter", m, last.ever)
	}
	// Each blob may be with another pair of owners, so the names can be those of one blob only.
	vouchers := slices.DeleteFunc(slices.Clone(owners), func(r *Relay) bool { return !slices.Contains(named, r.Name) })
	if !slices.ContainsFunc(n.byLetter[last], func(c *claim) bool { return !c.owed() || twoAmong(vouchers, c.ever) }) {
		n.Failf("rule 7: %s is called saved by %v, who have not both held any of its blobs", m, named)
	}
	for _, c := range n.byLetter[last] {
		c.saved = true
		if c.owed() && !twoAmong(owners, c.ever) {
			n.Failf("rule 20: %s is called saved, and only %v have held %s", m, c.ever, c)
		}
	}
	return true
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
	var owed []*claim
	for _, m := range n.Messages {
		owed = append(owed, slices.DeleteFunc(n.claimsOf(m), func(c *claim) bool { return !c.saved || !c.owed() || n.mayBeLost(m) })...)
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
		unaware := func(r *Relay) bool { return slices.Contains(c.on, r) && r.mayOverlookRot(c.blob) }
		owners := slices.DeleteFunc(c.letter.Segment.To.Home(), func(r *Relay) bool { return r.Honest() && !holds(r) && !unaware(r) })
		if survey.Cells[n.Bundle.Roster.Home(c.letter.Message.To)].Safe && len(owners) < 2 {
			n.Failf("the cell of %s is called safe to burn, and only %v of its relays hold it (it was on %v)\n%s", c, owners, c.ever, n.describe())
		}
	}
}

// owesFiles reports whether a received message's recipient is still owed one of its attachments. A restore
// loses those that were acknowledged after the backup.
func (n *Network) owesFiles(m *Message, to *Device, kept bool) bool {
	for i, a := range to.Attachments(m) {
		claims := slices.DeleteFunc(n.claimsOf(m), func(c *claim) bool { return c.file != i || c.letter.Segment.To != to })
		saved := !n.mayBeLost(m) && slices.ContainsFunc(claims, func(c *claim) bool { return c.saved })
		forgotten := to.Restored && slices.ContainsFunc(claims, func(c *claim) bool { return c.acked })
		if a.State != report.Complete && a.State != report.Declined && (kept || saved) && !forgotten {
			return true
		}
	}
	return false
}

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
