package owner

import (
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// maySpendOnSignature rations the slow check. An upload needs it only if its sender's roster has
// other owners than this relay's, and a flood of bad tags gets no more than this.
func (o *Owner) maySpendOnSignature() bool {
	return o.signatures.Take(o.node.Host.Now(), timers.SignatureCheck, 250)
}

// segmentFrom finds the segment that a sender names, or drafts it from its opening. Tagged says
// that the sender's tag covers the opening, so the header signature need not be checked now.
func (o *Owner) segmentFrom(device roster.Key, id wire.SegmentID, opening *wire.Opening, tagged bool) (*mailstore.Segment, wire.Reason) {
	if seg := o.mail.Segment(id); seg != nil {
		if seg.Stream().Sender().Key != device {
			return nil, wire.BadProof
		}
		return seg, wire.None
	}
	if opening == nil {
		return nil, wire.Gap
	}
	shown := o.cards.Check(opening.Card)
	if shown == nil || shown.Key != device {
		return nil, wire.BadCard
	}
	if !tagged && !o.maySpendOnSignature() {
		return nil, wire.Busy
	}
	if proof.SegmentID(shown.Name, device, &opening.Header) != id || !tagged && !proof.CheckHeader(id, &opening.Header, shown) {
		return nil, wire.BadProof
	}
	return o.mail.Draft(id, &opening.Header, shown), wire.None
}

// serves says whether this relay owns the segment and its recipient is still enrolled. A sender
// whose recipient is revoked is shown the card that says so.
func (o *Owner) serves(from node.Origin, seg *mailstore.Segment) wire.Reason {
	switch m := seg.Stream().Mailbox(); {
	case m.Revoked():
		o.reply(from, o.cards.Answer(m.Name()))
		return wire.RecipientRevoked
	case !m.Owned():
		return wire.NotOwner
	}
	seg.HeardFrom(from)
	return wire.None
}

func (o *Owner) takeUpload(from node.Origin, device roster.Key, f *wire.OldUpload) wire.Reason {
	content := proof.ContentOf(f.Segment, &f.Letter)
	pair := o.pairs.With(device)
	tagged := pair != nil && pair.CheckOldUpload(content, f, o.node.Seat())
	if f.Opening != nil {
		f.Opening.Header.HeaderSignature = proof.HeaderSignatureOf(content, &f.Letter)
	}
	seg, reason := o.segmentFrom(device, f.Segment, f.Opening, tagged)
	if seg == nil {
		return reason
	}
	defer seg.Release()
	if reason := o.serves(from, seg); reason != wire.None {
		return reason
	}
	if reason := o.cards.MayUpload(seg.Stream().Sender()); reason != wire.None {
		return reason
	}
	seg.Recall(f.Opening)
	switch l := &f.Letter; {
	case l.Seq <= seg.Acked():
		o.showAck(from, seg.Ack())
	case seg.Held().Has(l.Seq):
		if held, _ := seg.Content(l.Seq); held != content {
			seg.Doubt()
		}
		o.receiptForHeld(from, seg, l.Seq)
	case seg.MayHaveTrimmed(f):
		return wire.Gap
	case !tagged && !o.maySpendOnSignature():
		return wire.Busy
	case !tagged && !proof.CheckLetter(device, f.Segment, content, l):
		return wire.BadProof
	case !tagged && seg.LacksLetterBefore(f):
		// The sender has other owners in mind, and they may be gone with the letters that it calls saved.
		return wire.Gap
	default:
		if reason := seg.Add(f.Opening, l); reason != wire.None {
			return reason
		}
		seg.RememberContent(l.Seq, content)
		if f.Copy {
			seg.CameAsCopy()
		}
		o.giveReceipt(from, seg, l.Seq, content)
	}
	return wire.None
}

func (o *Owner) takeOffer(from node.Origin, device roster.Key, f *wire.OldOffer) wire.Reason {
	if f.Opening == nil && o.mail.Segment(f.Segment) == nil {
		if !o.node.Owns(f.To) {
			return wire.NotOwner
		}
		o.answerForAbsent(from, device, f)
		return wire.None
	}
	seg, reason := o.segmentFrom(device, f.Segment, f.Opening, false)
	if seg == nil {
		return reason
	}
	defer seg.Release()
	if m := seg.Stream().Mailbox(); m.Revoked() && f.Nonce != 0 {
		o.recount(from, device, f, seg)
		return wire.None
	}
	if reason := o.serves(from, seg); reason != wire.None {
		return reason
	}
	seg.TakeAck(f.Opening, f.Ack)
	seg.Doubt()
	if seg.Acked() > f.Acked {
		o.showAck(from, seg.Ack())
	}
	if lacking := f.Held &^ seg.Covered(); lacking != 0 {
		o.want(from, device, f, lacking)
	}
	if last := (f.Unsaved & seg.Held()).Last(); last > 0 {
		o.receiptForHeld(from, seg, last)
		o.hurryRepair(seg)
	}
	return wire.None
}

// answerForAbsent answers the offer of a segment that is not stored. Any ack goes before the Want, or the sender
// would upload delivered mail again.
func (o *Owner) answerForAbsent(to node.Origin, device roster.Key, offer *wire.OldOffer) {
	kept, lacking := o.mail.KeptAck(offer.Segment), offer.Held
	if offer.Nonce != 0 {
		lacking = ^wire.Numbers(0) // it may be for a recount
	}
	if kept.Acked > 0 && offer.Nonce != 0 && o.cards.View(offer.To).Excludes(kept.ToKey) {
		o.reply(to, o.cards.Answer(offer.To)) // as in recount
		lacking &^= wire.UpTo(kept.Acked)
	}
	if kept.Acked > offer.Acked {
		o.showAck(to, kept.Ack)
	}
	// What the kept ack leaves out may have moved to a later segment, whose header says so.
	if kept.Acked <= offer.Acked || offer.Held&^wire.UpTo(kept.Acked) != 0 {
		o.showForgotten(to, device, offer, func(*mailstore.Segment) bool { return true })
	}
	// The pair's last ack tells the sender of all before it, and is the only one that a new owner has.
	if offer.Nonce != 0 {
		for _, seg := range o.mail.LastAckedFrom(device, offer.To, false) {
			o.showAck(to, seg.Ack())
		}
	}
	o.want(to, device, offer, lacking)
}

// hurryRepair is called when a sender retries, and starts to repair the cellmates at once. It does not in
// an overload, when every sender retries and more rounds would only add to the load.
func (o *Owner) hurryRepair(seg *mailstore.Segment) {
	if !o.node.Overloaded() && o.repairs.Take(o.node.Host.Now(), timers.FirstRoundRetry, 1) {
		o.replicator.Hurry(seg.Stream())
	}
}

// recount tells a sender how far a phone had got when it was revoked or replaced, so that only the rest is
// sent again. The card goes first: it tells the sender what the other answers mean.
//
// The sender treats any letter that the Want leaves out as acknowledged. So the Want lists every letter
// after the ack. Listing only those offered would let the entry relay drop letters, by changing the offer.
func (o *Owner) recount(to node.Origin, device roster.Key, offer *wire.OldOffer, seg *mailstore.Segment) {
	o.reply(to, o.cards.Answer(seg.Stream().Mailbox().Name()))
	o.showForgotten(to, device, offer, func(last *mailstore.Segment) bool { return seg.AfterAck() || last.Stream() != seg.Stream() })
	ack := seg.TrustedAck()
	if ack.Acked > offer.Acked {
		o.showAck(to, ack)
	}
	o.want(to, device, offer, ^wire.UpTo(ack.Acked))
}

// showForgotten is for a restored sender, which may offer what a lost phone acknowledged long ago.
func (o *Owner) showForgotten(to node.Origin, device roster.Key, offer *wire.OldOffer, mayCover func(*mailstore.Segment) bool) {
	pair := o.pairs.With(device)
	if pair == nil || offer.Nonce == 0 {
		return
	}
	for _, seg := range o.mail.LastAckedFrom(device, offer.To, true) {
		if !mayCover(seg) {
			continue
		}
		f := &wire.OldDelivered{Ack: seg.TrustedAck(), Opening: &wire.Opening{Header: seg.ReadOpening().Header}}
		f.Vouch = wire.Vouch{Seat: o.node.Seat(), Proof: pair.OldWant(f.Rest(), offer.Nonce)}
		o.reply(to, f)
	}
}

func (o *Owner) want(to node.Origin, device roster.Key, offer *wire.OldOffer, letters wire.Numbers) {
	want := &wire.OldWant{Segment: offer.Segment, Letters: letters}
	if pair := o.pairs.With(device); pair != nil && offer.Nonce != 0 {
		want.Vouches = []wire.Vouch{{Seat: o.node.Seat(), Proof: pair.OldWant(want, offer.Nonce)}}
	}
	o.reply(to, want)
}

func (o *Owner) receiptForHeld(to node.Origin, seg *mailstore.Segment, seq int) {
	if content, ok := seg.Content(seq); ok {
		o.giveReceipt(to, seg, seq, content)
	}
}

// giveReceipt waits for the disk even for a letter that was here already, since a write can be
// read before it is synced. A crash before the callback leaves a letter that nobody was promised.
func (o *Owner) giveReceipt(to node.Origin, seg *mailstore.Segment, seq int, content proof.Content) {
	pair := o.pairs.With(seg.Stream().Sender().Key)
	if pair == nil || !o.replicator.Ready() || !seg.Stream().Mailbox().Owned() {
		return
	}
	// The proof is made now, while the pair's key is in the processor's cache.
	version := o.node.Version()
	vouch := wire.Vouch{Seat: o.node.Seat(), Version: version, Proof: pair.OldReceipt(content, version, o.mesh.Stamps())}
	receipts := &wire.OldReceipts{Segment: seg.ID(), Seq: seq, Vouches: []wire.Vouch{vouch}}
	o.mesh.ReceiptOnDisk(func() {
		if version == o.node.Version() {
			o.reply(to, receipts)
		} else {
			o.giveReceipt(to, seg, seq, content)
		}
	})
}
