package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// The ledger follows each letter from the wire to the relays' disks. It reads letters with the
// recipients' keys, and takes nothing from what the relays believe of themselves.
type ledger struct {
	Bearers  map[string]*Device // the newest device of each name
	Segments map[wire.SegmentID]*Segment
	stolen   map[uint64]bool // the versions that a thief signed
	byTag    map[tag][]*letter
	cursors  map[string]*cursor // by name
	audits   int

	slowRelays bool // one has spoken while its clock was behind

	// Lossy is for scripts that go beyond the fault model: relays may then lose saved mail.
	Lossy bool
	losses
}

func newLedger() ledger {
	return ledger{
		Bearers: make(map[string]*Device), Segments: make(map[wire.SegmentID]*Segment),
		stolen: make(map[uint64]bool), byTag: make(map[tag][]*letter), cursors: make(map[string]*cursor),
	}
}

type Segment struct {
	ID      wire.SegmentID
	Header  wire.Header
	To      *Device
	Secret  proof.Secret
	Cipher  proof.Cipher
	first   *Segment      // of its chain; mail that is sealed again starts another
	usedAt  time.Duration // when the device itself, and not a copy of it, last uploaded in its chain, or was restored to it
	acked   int           // the highest that its recipient ever sent
	Letters [wire.MaxSeq + 1]*letter
}

// Open returns a letter's label.
func (c *Segment) Open(l *wire.OldLetter) (text []byte, sound bool) {
	inside, sound := proof.FormOf(&c.Header).Open(c.Secret, l.Seq, l.Body)
	return inside.Label, sound
}

// A tag is the end of a sealed body, and tells it from any other.
type tag [16]byte

func tagOf(body []byte) (t tag) {
	copy(t[:], body[max(len(body)-len(t), 0):])
	return t
}

type letter struct {
	Segment *Segment
	Seq     int
	tag     tag
	Sent    wire.OldLetter // as it first left
	content proof.Content
	Message *Message
	leftAt  time.Duration
	saved   bool
	witness *witness          // of its ack
	On      []*Relay          // on whose synced disks it is
	ever    []*Relay          // or has been
	since   map[*Relay]uint64 // the lowest roster version under which each has had it
	taken   map[*Relay]uint64 // the same, as they wrote it: a hand-off need not wait for the sync
}

func (l *letter) String() string { return fmt.Sprintf("letter %d of %s", l.Seq, l.Message) }

func (l *letter) acknowledged() bool { return l.Seq <= l.Segment.acked }

// owed reports whether P2 still depends on a relay keeping the letter.
func (l *letter) owed() bool {
	return !l.acknowledged() && !l.Message.Received && !l.Segment.To.Revoked
}

// watch sees every frame as it is sent.
func (n *Network) watch(from, to *world.Node, f wire.Frame) {
	switch sender := from.Role.(type) {
	case *Device:
		n.watchDevice(sender, to, f)
	case *Relay:
		n.slowRelays = n.slowRelays || sender.Skew < 0
		if mate, ok := to.Role.(*Relay); ok && mate.Cell == sender.Cell {
			_, finished := f.(*wire.Finished)
			mate.caughtUp = mate.caughtUp || finished
		}
		if sender.Honest() {
			n.watchRelay(sender, f)
		}
	}
}

func (n *Network) watchDevice(d *Device, to *world.Node, f wire.Frame) {
	if _, isRelay := to.Role.(*Relay); isRelay && d.Endpoint != nil {
		for _, gone := range d.Endpoint.Bundle().Roster.Removed {
			if gone.Key == to.Key {
				n.Failf("P3: %s wrote a %T to %s, which its own roster has removed", d, f, to)
			}
		}
	}
	switch f := f.(type) {
	case *wire.OldUpload:
		if d.pastExpiry() || d.longPastExpiry() {
			n.Failf("P4: %s uploaded under an expired roster", d)
		}
		n.enter(d, f)
	case *wire.OldAcknowledge:
		n.acknowledge(f.Ack)
	case *wire.Have:
		n.acknowledge(f.Ack)
	}
}

func (n *Network) acknowledge(ack wire.Ack) {
	for c, upTo := n.Segments[ack.Segment], ack.Acked; c != nil && upTo > c.acked; c, upTo = n.Segments[c.Header.Prev], c.Header.PrevLast {
		c.acked = upTo
	}
}

// enter notes a letter as it leaves its sender.
func (n *Network) enter(from *Device, f *wire.OldUpload) {
	c := n.Segments[f.Segment]
	if c == nil {
		if f.Opening == nil {
			n.Failf("%s began a segment without its header", from)
		}
		c = &Segment{ID: f.Segment, Header: f.Opening.Header}
		c.To = n.Devices[slices.IndexFunc(n.Devices, func(d *Device) bool { return d.Card.KeyID() == c.Header.ToKey })]
		proof.SignHeader(from.Identity.Key, f.Segment, &c.Header) // a script may spoil the letter's signature
		secret, err := proof.OpenHeader(f.Segment, c.Header, from.Card, c.To.Identity)
		n.Must(err)
		c.Secret = secret
		c.Cipher, c.first, n.Segments[f.Segment] = secret.Key().Cipher(), c, c
		if prev := n.Segments[c.Header.Prev]; prev != nil {
			c.first = prev.first
		}
	}
	if slices.Contains(n.Devices, from) {
		c.first.usedAt = n.Elapsed()
	}
	seq := f.Letter.Seq
	if known := c.Letters[seq]; known != nil {
		if known.tag != tagOf(f.Letter.Body) {
			n.Failf("rule 13: %s used the number of %s for another text", from, known)
		}
		return
	}
	text, sound := c.Open(&f.Letter)
	if !sound {
		n.Failf("%s sent a letter whose seal or guard is false", from)
	}
	l := &letter{Segment: c, Seq: seq, tag: tagOf(f.Letter.Body), content: proof.ContentOf(f.Segment, &f.Letter), Message: n.Marked(text)}
	l.since, l.taken, l.Sent = make(map[*Relay]uint64, 3), make(map[*Relay]uint64, 3), f.Letter
	read, _ := label.ParseOld(text)
	if body, large := read.Fields.LargeBody(); large && l.Message == nil {
		page := slices.Clone(from.Endpoint.Attachments().Shelf().Page(body.Blob, 0))
		body.Key.Apply(page, 0)
		l.Message = n.Marked(page)
	}
	if read.Fields.Automatic() || l.Message == nil && from.Unwatched {
		l.Message = from.automatic(c.Header.To)
	}
	l.leftAt, l.Message.AfterBreak = n.Elapsed(), read.Fields.Has(label.AfterBreak)
	c.Letters[seq], n.byTag[l.tag], l.Message.Letters = l, append(n.byTag[l.tag], l), append(l.Message.Letters, l)
}

// noteRestoredChains makes a backup's chains the ones in use. Owners may have all their letters, so that no upload shows it.
func (n *Network) noteRestoredChains(backup *world.Disk) {
	for key, row := range backup.Table() {
		if key[0] != rows.OutSegmentTable {
			continue
		}
		for id, c := range n.Segments {
			if bytes.Contains(row, id[:]) {
				c.first.usedAt = n.Elapsed()
			}
		}
	}
}

func (r *Relay) put(key string) {
	if r.Machine != nil {
		r.putUnder[key] = r.Machine.Bundle().Roster.Version
	}
}

// stored follows a relay's synced writes.
func (r *Relay) stored(key string, value []byte) {
	if l := r.Rows[key]; l != nil {
		l.On = slices.DeleteFunc(l.On, func(other *Relay) bool { return other == r })
		delete(r.Rows, key)
	}
	var read wire.OldLetter
	if wire.Unmarshal(value, &read) != nil {
		return
	}
	for _, l := range r.Net.byTag[tagOf(read.Body)] {
		// A sender that crashed before its header was on disk may seal the same letter to a replacement.
		if !strings.Contains(key, string(l.Segment.ID[:])) {
			continue
		}
		r.Rows[key], l.On = l, append(l.On, r)
		if !slices.Contains(l.ever, r) {
			l.ever, l.since[r], l.taken[r] = append(l.ever, r), r.Machine.Bundle().Roster.Version, r.putUnder[key]
		}
		l.taken[r] = min(l.taken[r], r.putUnder[key])
		l.since[r] = min(l.since[r], r.Machine.Bundle().Roster.Version)
	}
}

// watchRelay checks that an honest relay promises only what it has synced.
func (n *Network) watchRelay(r *Relay, f wire.Frame) {
	switch f := f.(type) {
	case *wire.Return:
		n.watchRelay(r, f.Frame)
	case *wire.OldAcknowledge:
		n.noteWitness(r, f.Ack)
	case *wire.OldReceipts:
		c := n.Segments[f.Segment]
		if c == nil || c.Letters[f.Seq] == nil {
			return
		}
		l := c.Letters[f.Seq]
		if synced := l.acknowledged() || slices.Contains(l.ever, r); !synced && r.gave(l, f.Vouches) {
			n.Failf("rule 7: %s gave a receipt for %s before it was on its disk", r, l)
		} else if !r.caughtUp && r.gave(l, f.Vouches) {
			n.Failf("rule 11: %s gave a receipt for %s before a cellmate had finished with it", r, l)
		}
	case *wire.Holdings:
		for _, item := range f.Items {
			c := n.Segments[item.Segment]
			if c == nil { // a script made it up
				continue
			}
			for seq := range item.Held.All {
				if l := c.Letters[seq]; !l.acknowledged() && !slices.Contains(l.ever, r) {
					n.Failf("rule 9: %s vouched for %s before it was on its disk", r, l)
				}
			}
		}
	}
}

// gave reports whether one of the receipts is the relay's own, and not one that it passes on.
func (r *Relay) gave(l *letter, vouches []wire.Vouch) bool {
	_, seat, _ := r.Machine.Bundle().Roster.Find(r.Key)
	return r.owns(l, r.Machine.Bundle()) && slices.ContainsFunc(vouches, func(v wire.Vouch) bool {
		if v.Seat != seat {
			return false
		}
		_, own := proof.NewPairs(r.key, 1).With(l.Message.From.Key).CheckOldReceipt(l.content, v.Version, v.Proof)
		return own
	})
}

// checkSaved is rule 7 at the moment when a sender is told.
func (n *Network) checkSaved(m *Message, names []string) {
	if m.From.Status().CutOff {
		n.Failf("rule 7: %s is called saved without a good freshness proof", m)
	}
	if n.stolen[m.From.version] { // a thief's relays may vouch even for earlier letters that never left
		return
	}
	if len(m.Letters) == 0 {
		n.Failf("rule 7: %s is called saved, and never left its sender", m)
	}
	// A copy of the sender may have sealed the message again, and a restore may bring an earlier sealing back.
	last := m.Letters[0]
	for _, l := range m.Letters {
		if l.Segment.first.usedAt >= last.Segment.first.usedAt {
			last = l
		}
	}
	proofs := []*letter{last}
	if last.saved && m.From.Restored {
		proofs = append(proofs, n.lettersThatCallSaved(last)...)
	}
	for _, l := range m.Letters {
		l.saved = l.saved || l.Segment.first == last.Segment.first
	}
	if !last.owed() {
		return
	}
	held, counted := m.From.Endpoint.Bundle().Roster, 0
	for _, seat := range held.Cells[held.Home(m.To)].Relays {
		r := n.ByKey[seat.Key]
		had := func(l *letter) bool { return slices.Contains(l.ever, r) && l.since[r] <= held.Version }
		if slices.Contains(names, r.Name) && (!r.Honest() || slices.ContainsFunc(proofs, had)) {
			counted++
		}
	}
	if counted < 2 {
		n.Failf("rule 7: %s is called saved by %v, of whom %d are owners that have had it under version %d (%v have had it)", m, names, counted, held.Version, last.ever)
	}
}

// lettersThatCallSaved are the later ones of l's chain. A restored sender has forgotten that it saw
// l saved, and signed so into those, whose receipts prove it to this sender again (rule 8).
func (n *Network) lettersThatCallSaved(l *letter) (later []*letter) {
	for _, m := range n.Messages[l.Message.Number+1:] {
		for _, other := range m.Letters {
			if other.Segment.first == l.Segment.first && m.follows(l.Message) {
				later = append(later, other)
			}
		}
	}
	return later
}

const auditEvery = 500 * time.Millisecond

// audit checks, from now on, that no saved letter is lost, and that every verdict is true.
func (n *Network) audit() {
	n.After(auditEvery, n.audit)
	n.runScripts()
	var safe func(cell int) bool
	var destroyable []*Relay
	for _, m := range n.Messages {
		if !m.Saved || m.Received || n.mayBeLost(m) {
			continue
		}
		if safe == nil {
			survey := n.Survey()
			safe = func(cell int) bool { return survey.Cells[cell].Safe }
			for _, state := range survey.RemovedRelays() {
				if state.SafeToDestroy {
					destroyable = append(destroyable, n.ByKey[state.Key])
				}
			}
		}
		for _, l := range m.Letters {
			if l.saved && l.owed() {
				n.auditLetter(l, safe)
				n.checkDestroyable(l, destroyable)
			}
		}
	}
}

func (r *Relay) owns(l *letter, b *roster.Bundle) bool {
	cell, _, seated := b.Roster.Find(r.Key)
	return seated && cell == b.Roster.Home(l.Message.To)
}

// handedOff reports whether two owners, under some roster since the relay took a letter, have
// had it or lie.
func (n *Network) handedOff(l *letter, from *Relay) bool {
	return slices.ContainsFunc(n.Bundles, func(b *roster.Bundle) bool {
		takers := 0
		for _, seat := range b.Roster.Cells[b.Roster.Home(l.Message.To)].Relays {
			if r := n.ByKey[seat.Key]; !r.Honest() || slices.Contains(l.ever, r) {
				takers++
			}
		}
		return takers >= 2 && b.Roster.Version >= l.taken[from] && !from.owns(l, b)
	})
}

func (n *Network) auditLetter(l *letter, safe func(cell int) bool) {
	if !slices.ContainsFunc(l.On, (*Relay).Honest) {
		n.Failf("P2: %s is saved, and on no honest disk (%v have had it)", l, l.ever)
	}
	for _, r := range l.On {
		if r.Honest() && r.Up() && !r.owns(l, r.Machine.Bundle()) && r.Status().Settled && !n.handedOff(l, r) {
			n.Failf("rule 9: %s has ended its custody of %s, which only %v have had", r, l, l.ever)
		}
	}
	if !safe(n.Bundle.Roster.Home(l.Message.To)) {
		return
	}
	// A liar has spent the cell's one fault, so it may stand for the second copy.
	owners := slices.DeleteFunc(l.Segment.To.Home(), func(r *Relay) bool { return r.Honest() && !slices.Contains(l.On, r) })
	if len(owners) < 2 {
		n.Failf("the cell of %s is called safe to burn, and only %v of its relays hold it (it is on %v, and was on %v)\n%s", l, owners, l.On, l.ever, n.describe())
	}
}

// checkVouchers is rule 7 as the user sees it, which is a sync after the sender's decision.
func (d *Device) checkVouchers(out endpoint.Outgoing) {
	held := d.Endpoint.Bundle().Roster
	owners := held.Cells[held.Home(out.To)].Relays
	for _, name := range out.Relays {
		if !slices.ContainsFunc(owners[:], func(r roster.Relay) bool { return r.Name == name }) {
			d.Net.Failf("rule 7: %s shows a message saved by %s, which is no owner in its roster", d, name)
		}
	}
}
