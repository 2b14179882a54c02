package sim

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The ledger follows each letter and answer from the wire to the relays' disks. It reads letters with the
// recipients' keys, and takes nothing from what the relays believe of themselves.
type ledger struct {
	pathsSince map[honestPath]time.Duration // see searches.go

	Bearers map[string]*Device // the newest device of each name
	Letters map[wire.Ref]*Letter
	byID    map[wire.ID][]*Letter
	acks    map[wire.ID][]*Ack // one for each key that has answered the id
	boxes   map[[32]byte]*letter.Box
	stolen  map[uint64]bool    // the versions that a thief signed
	cursors map[string]*cursor // by name
	audits  int

	thievesRoutes []wire.Route // of the letters that they have signed
	acceptedCalls []wire.PassageNonce

	slowRelays bool // one has spoken while its clock was behind

	// Lossy is for scripts that go beyond the fault model: relays may then lose saved mail.
	Lossy bool
	losses
	keyLedger
	replyLedger
}

func newLedger() ledger {
	return ledger{
		Bearers: make(map[string]*Device), Letters: make(map[wire.Ref]*Letter), byID: make(map[wire.ID][]*Letter),
		acks: make(map[wire.ID][]*Ack), boxes: make(map[[32]byte]*letter.Box), stolen: make(map[uint64]bool), cursors: make(map[string]*cursor),
	}
}

// A Letter is one sealing of a message that a device has uploaded.
type Letter struct {
	Ref     wire.Ref
	Sent    wire.Letter
	Label   label.Label
	To      *Device
	Message *Message
	*parcel

	arrived bool // this very sealing has come to its recipient
	keyless bool // it has come to a store without the seed, for which it is as good as garbled
	inRun   bool // a copy's ack of the next letter says that it took this one just before
	leftAt  time.Duration
	synced  []*Relay // that have ever had this very sealing on their disks

	witnesses    []*Relay      // those, and liars that have given a receipt for it
	senderHadRun time.Duration // when it got its second, plus the time since that does not count; see noteWaits
	waitedUnder  uint64
	unlinked     bool
}

// A parcel is a message on its way to one phone. Any of its sealings for that phone will bring it there.
type parcel struct {
	saved   bool
	refused bool              // one sealing was, and no sound one has been called saved since
	mended  *Letter           // the sealing that was called saved after a garbled one; it may yet prove keyless
	On      []*Relay          // on whose synced disks it is, once for each sealing
	ever    []*Relay          // or has been
	since   map[*Relay]uint64 // the lowest roster version under which each has had it
	taken   map[*Relay]uint64 // the same, as they wrote it: a hand-off need not wait for the sync
	claims  []*claim
}

func (l *Letter) String() string { return fmt.Sprintf("letter %.2x of %s", l.Ref.Digest, l.Message) }

// Ack is the one that the letter's recipient has sent, or nil.
func (l *Letter) Ack() *Ack { return l.To.Net.ackOf(l.Ref.ID, l.Sent.ToKey) }

func (l *Letter) acknowledged() bool { return l.Ack() != nil }

// wasTaken reports whether its recipient's key has signed for the letter, by itself or in a run.
func (l *Letter) wasTaken() bool { return l.acknowledged() || l.inRun }

// wasGivenUpUnsaved reports whether the letter's sender has given its text up, and no two relays hold that.
func (l *Letter) wasGivenUpUnsaved() bool {
	return l.Message.givenUp && !slices.ContainsFunc(l.claims, func(c *claim) bool { return c.file < 0 && (c.saved || len(c.on) >= 2) })
}

// owed reports whether P2 still depends on a relay keeping the letter.
func (l *Letter) owed() bool { return !l.acknowledged() && !l.Message.Received && !l.To.Revoked }

// An Ack is one key's word on a message or a claim, however often it has signed that.
type Ack struct {
	Sent    []wire.Answer
	On      []*Relay      // on whose synced disks it is
	reached []*world.Disk // or has been
	sentBy  []*world.Disk // the folders that have given it
	witness *witness
	toRelay bool // its signer has sent it to one before it was revoked, or to a liar
	nearby  bool // it was given straight to the sender
	// whileVoid says that it reached some disk after the operator had disowned the enroller of its phone.
	whileVoid bool
}

func (n *Network) ackOf(id wire.ID, key wire.KeyID) *Ack {
	for _, ack := range n.acks[id] {
		if ack.Sent[0].ToKey == key {
			return ack
		}
	}
	return nil
}

// watch sees every frame as it is sent.
func (n *Network) watch(from, to *world.Node, f wire.Frame) {
	switch sender := from.Role.(type) {
	case *Device:
		if member, nearby := to.Role.(*Device); nearby {
			n.watchMembers(sender, member, f)
		} else {
			n.watchDevice(sender, to, f)
		}
	case *Relay:
		n.slowRelays = n.slowRelays || sender.Skew < 0
		if mate, ok := to.Role.(*Relay); ok && mate.Cell == sender.Cell {
			_, finished := f.(*wire.Finished)
			mate.caughtUp = mate.caughtUp || finished
		}
		if finished, ok := f.(*wire.Finished); ok {
			sender.noteSettled(finished.Version)
		}
		if piece, ok := f.(*wire.PouchPiece); ok {
			n.watchReplies(from, to, piece)
		}
		if sender.Honest() {
			n.watchRelay(sender, f)
		} else {
			n.noteLiarsReceipt(sender, f)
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
	case *wire.Bundle:
		for _, upload := range d.unpack(f) {
			n.watchDevice(d, to, upload)
		}
	case *wire.Upload:
		if d.pastExpiry() || d.longPastExpiry() {
			n.Failf("P4: %s uploaded under an expired roster", d)
		}
		d.noteRoute(f.Letter.Route)
		n.enter(d, &f.Letter)
	case *wire.Passing:
		n.watchPassing(d, f)
	case *wire.Offer:
		d.noteRoute(f.Route)
	case *wire.Chunks, *wire.OfferClaim:
		if d.pastExpiry() {
			n.Failf("P4: %s sent a %T under an expired roster", d, f)
		}
		if offer, is := f.(*wire.OfferClaim); is && offer.Cover != nil {
			n.enterCover(d, offer.Cover)
		}
	case *wire.Acknowledge:
		n.enterAnswer(d, f.Answer)
		if ack := n.ackOf(f.Answer.Ref.ID, f.Answer.ToKey); ack != nil {
			r, isRelay := to.Role.(*Relay)
			ack.toRelay = ack.toRelay || !d.Revoked || (isRelay && !r.Honest())
		}
	}
}

// noteRoute remembers which of a name's phones the device is writing to. A restore can take it back to an earlier one.
func (d *Device) noteRoute(route wire.Route) {
	if d.writesTo == nil {
		d.writesTo = make(map[string]wire.KeyID)
	}
	d.writesTo[route.To] = route.ToKey
}

// enter notes a letter as it leaves its sender.
func (n *Network) enter(from *Device, sent *wire.Letter) {
	ref := letter.RefOf(sent)
	if ref.IsKeyLetter() {
		n.enterKeyLetter(from, sent)
		return
	}
	if n.Letters[ref] != nil {
		return
	}
	l := &Letter{Ref: ref, Sent: *sent, leftAt: n.Elapsed()}
	l.To = n.Devices[slices.IndexFunc(n.Devices, func(d *Device) bool { return d.Card.KeyID() == sent.ToKey })]
	text := n.unseal(from, l)
	l.Label, _ = label.Parse(text)
	if i := slices.IndexFunc(n.byID[ref.ID], func(other *Letter) bool { return other.To == l.To }); i >= 0 {
		l.parcel = n.byID[ref.ID][i].parcel
	} else {
		l.parcel = &parcel{since: make(map[*Relay]uint64, 3), taken: make(map[*Relay]uint64, 3)}
		n.enterClaims(from, l)
	}
	l.Message = n.messageIn(from, l)
	l.Message.AfterBreak = sent.Break
	from.checkBreak(l)
	from.checkAgain(l)
	n.add(l)
}

func (n *Network) add(l *Letter) {
	n.Letters[l.Ref], n.byID[l.Ref.ID], l.Message.Letters = l, append(n.byID[l.Ref.ID], l), append(l.Message.Letters, l)
}

func (n *Network) unseal(from *Device, l *Letter) (text []byte) {
	box := n.boxes[l.Sent.Box]
	if box == nil || !box.Fits(&l.Sent) {
		var err error
		box, err = letter.OpenBox(&l.Sent, from.Card, l.To.Identity)
		n.Must(err)
		n.boxes[l.Sent.Box] = box
	}
	_, text, err := n.openWithAnyGrant(box, &l.Sent)
	if err != nil {
		n.Failf("%s sent a letter whose seal or id is false", from)
	}
	return text
}

func (n *Network) messageIn(from *Device, l *Letter) *Message {
	if others := n.byID[l.Ref.ID]; others != nil {
		return others[0].Message
	}
	m := n.Marked(l.Label.Data)
	if body, large := l.Label.Fields.LargeBody(); large && m == nil {
		page := slices.Clone(from.Endpoint.Attachments().Shelf().Page(body.Blob, 0))
		body.Key.Apply(page, 0)
		m = n.Marked(page)
	}
	if l.Label.Fields.Automatic() || (m == nil && from.Unwatched) {
		return from.automatic(l.Sent.To)
	}
	return m.forName(l.Sent.To)
}

// enterAnswer notes an answer as it leaves its signer.
func (n *Network) enterAnswer(d *Device, a wire.Answer) {
	if a.Kind == wire.Refused {
		if l := n.Letters[a.Ref]; l != nil && l.garbled() {
			l.refused = l.mended == nil || l.mended.garbled()
		} else if l != nil && !n.Garbling && !l.wasGivenUpUnsaved() {
			n.Failf("P2: %s refuses %s, which is sound", d, l)
		}
		return
	}
	for _, c := range n.claims[a.Ref.ID] {
		if c.letter.Sent.ToKey == a.ToKey {
			n.checkClaimAck(d, c, a.Kind == wire.FileMissed)
		}
	}
	for _, l := range n.byID[a.Ref.ID] { // a copy may end before its own ack of that letter has left
		if before := n.Letters[l.Sent.After]; before != nil && l.To.Node != d.Node && l.Sent.ToKey == a.ToKey && a.RunSum != (wire.ID{}) {
			before.inRun = true
		}
	}
	ack := n.ackOf(a.Ref.ID, a.ToKey)
	if ack == nil {
		ack = new(Ack)
		n.acks[a.Ref.ID] = append(n.acks[a.Ref.ID], ack)
	}
	if !slices.Contains(ack.Sent, a) {
		ack.Sent = append(ack.Sent, a)
	}
	if !slices.Contains(ack.sentBy, d.Disk) {
		ack.sentBy = append(ack.sentBy, d.Disk)
	}
}
