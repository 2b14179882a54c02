package owner

import (
	"cmp"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

func (o *Owner) serveUpload(from node.Origin, device roster.Key, f *wire.Upload) {
	ref := letter.RefOf(&f.Letter)
	from.Backlog = f.Backlog
	o.reject(from, ref, o.takeUpload(from, device, f, ref))
}

func (o *Owner) takeUpload(from node.Origin, device roster.Key, f *wire.Upload, ref wire.Ref) wire.Reason {
	l := &f.Letter
	if l.Form == wire.Converted {
		return wire.BadProof
	}
	if l.Form == wire.Shared && !o.node.Roster().LettersToMany { // a cellmate might never take it over
		return wire.CatchingUp
	}
	sender, reason := o.uploader(device, f)
	if reason == wire.None {
		reason = o.serves(from, &l.Route)
	}
	if reason == wire.None {
		reason = o.cards.MayUpload(sender)
	}
	place := mailbox.PlaceOf(&l.Route, ref)
	if reason == wire.None {
		reason = o.checkLetter(device, f, place)
	}
	if reason != wire.None {
		return reason
	}

	o.keepFormerAck(l, f.Former)
	outcome, young := o.mail.AddYoung(l, ref, sender, from, f.Copy)
	if !young {
		outcome = o.mail.Add(l, ref, sender, mailbox.ForUploads)
	}
	if outcome.Refused == wire.Gap && f.Before != nil && f.Before.Ends(&l.Route, l.After) {
		// The sender's tag says nothing of the recipient's signature.
		if reason := o.checkAnswer(f.Before); reason != wire.None {
			return reason
		}
		o.mail.TakeAnswer(f.Before, mailbox.Arrival{Date: l.After.Date, Named: true})
		outcome = o.mail.Add(l, ref, sender, mailbox.ForUploads)
	}
	if outcome.New {
		o.stored(from.Entry, l.From)
	}
	o.followHaste(f, place, outcome.New)
	switch {
	case outcome.Refusal != nil:
		o.Reply(from, &wire.Delivered{Answer: outcome.Refusal.Answer})
		return wire.None
	case outcome.Refused != wire.None:
		return outcome.Refused
	case f.Vouched && !outcome.New: // its sender has two receipts
		return wire.None
	case outcome.Answer != nil:
		o.Reply(from, &wire.Delivered{Answer: outcome.Answer.Answer})
		o.tellIfSyncing(from, device, ref)
		return wire.None
	case young:
		o.vouch(from, device, place, termsOf(f))
		return wire.None
	case outcome.New && f.Copy:
		o.mail.CameAsCopy(place)
	}
	o.giveReceipt(from, device, place, termsOf(f))
	return wire.None
}

// followHaste spares a backlog's letter its copies, unless it comes again as a copy. A later text then follows it, or its entry relay has lied.
func (o *Owner) followHaste(f *wire.Upload, place mailbox.Place, isNew bool) {
	if isNew && f.Backlog {
		o.spared.Put(place.Ref.ID, struct{}{})
		o.mail.CameInBacklog(place)
	} else if f.Copy && o.spared.Has(place.Ref.ID) {
		o.spared.Delete(place.Ref.ID)
		o.mail.CopyAfterAll(place)
	}
}

// keepFormerAck comes before the letter is pushed, so that the next phone is shown the ack when it asks. The key must be
// known to have lost its name, or a thief's ack would count.
func (o *Owner) keepFormerAck(l *wire.Letter, a *wire.Answer) {
	if a == nil || a.Kind != wire.Acked || a.From != l.From || a.To != l.To || a.Ref.ID != l.ID || !o.cards.View(a.To).Gone(a.ToKey) {
		return
	}
	if o.mail.Ack(mailbox.Address{Name: a.To, Key: a.ToKey}, a.From, l.ID) == nil && o.checkAnswer(a) == wire.None {
		o.mail.TakeAnswer(a, mailbox.Arrival{})
	}
}

// uploader finds the verified card of the key that a letter is from.
func (o *Owner) uploader(device roster.Key, f *wire.Upload) (*card.Card, wire.Reason) {
	l := &f.Letter
	sender := o.cards.View(l.From).Holder
	if sender == nil || sender.Key != device {
		sender = o.cardOf(l.From, l.FromKey)
	}
	if len(f.Card) > 0 {
		sender = cmp.Or(o.cards.Check(f.Card), sender)
	}
	switch {
	case sender == nil && len(f.Card) == 0:
		return nil, wire.Busy // the card comes with the next try
	case sender == nil || sender.Key != device || sender.Name != l.From || sender.KeyID() != l.FromKey:
		return nil, wire.BadCard
	}
	return sender, wire.None
}

// serves says whether this relay owns a route's mail, and its recipient is still enrolled. A sender
// whose recipient is revoked is shown the card that says so. A relay that may lack a revocation
// can vouch for neither end, so it takes nothing.
func (o *Owner) serves(from node.Origin, route *wire.Route) wire.Reason {
	switch {
	case o.cards.View(route.To).Excludes(route.ToKey):
		o.Reply(from, o.cards.Answer(route.To))
		return wire.RecipientRevoked
	case !o.node.Owns(route.To):
		return wire.NotOwner
	case !o.mail.KnowsEveryRecord():
		return wire.CatchingUp
	}
	return wire.None
}

// checkLetter takes an upload on its tag. It needs the signature only if the sender's roster has other owners than this relay's,
// or once for all the letters of a bundle.
func (o *Owner) checkLetter(device roster.Key, f *wire.Upload, place mailbox.Place) wire.Reason {
	pair := o.pairs.With(device)
	switch {
	case pair != nil && pair.CheckLetterTag(place.Ref, f.Tags[o.node.Seat()]), o.mail.Holds(place):
		return wire.None
	case f.Letter.Form != wire.Shared:
		return o.checkSignature(device, &f.Letter)
	case o.hasOldMate(), o.hasSaid(f.Letter.ToKey, false): // with its tag it is taken, since it may be all that its sender has left
		return wire.TooOld
	}
	signing := sharedSigning{device, letter.SigningOf(&f.Letter)}
	if _, proved := o.shared.Get(signing); proved {
		return wire.None
	}
	reason := o.checkSignature(device, &f.Letter)
	if reason == wire.None {
		o.shared.Put(signing, struct{}{})
	}
	return reason
}

func (o *Owner) checkSignature(device roster.Key, l *wire.Letter) wire.Reason {
	switch {
	case !o.maySpendOnSignature():
		return wire.Busy
	case !letter.Signed(device, l):
		return wire.BadProof
	}
	return wire.None
}

// serveOffer tells a sender what has become of some letters. Any answer goes before the Want, or the sender
// would upload delivered mail again.
func (o *Owner) serveOffer(from node.Origin, device roster.Key, f *wire.Offer) {
	if len(f.Refs) == 0 {
		return
	}
	if reason := o.serves(from, &f.Route); reason != wire.None {
		o.reject(from, f.Refs[0], reason)
		return
	}
	q := o.mail.Queue(mailbox.Address{Name: f.Route.To, Key: f.Route.ToKey}, f.Route.From)
	want := &wire.Want{From: f.Route.From, To: f.Route.To}
	var lastHeld, lastAnswered wire.Ref
	for _, ref := range f.Refs {
		if e, held := q.Find(ref); held && e.Sender().Key == device {
			q.HeardFrom(e, from)
			lastHeld = ref
			if ref == f.Refs[0] && o.node.Roster().LettersToMany && o.isUnreadable(q, ref, f.Route.ToKey) {
				o.reject(from, ref, wire.TooOld)
			}
		} else if kept := o.mail.LikelyAnswerTo(mailbox.PlaceOf(&f.Route, ref)); kept != nil {
			o.Reply(from, &wire.Delivered{Answer: kept.Answer})
			lastAnswered = ref
		} else {
			want.Refs = append(want.Refs, ref)
		}
	}
	if len(want.Refs) > 0 {
		if pair := o.pairs.With(device); pair != nil && f.Nonce != 0 {
			want.Vouches = []wire.Vouch{{Seat: o.node.Seat(), Proof: pair.Want(want, f.Nonce)}}
		}
		o.Reply(from, want)
	}
	if f.Unsaved && !lastHeld.IsZero() {
		o.giveReceipt(from, device, q.Place(lastHeld), terms{})
		o.hurryRepair(q)
	} else if f.Unsaved && !lastAnswered.IsZero() {
		o.tellIfSyncing(from, device, lastAnswered)
	}
}

// hurryRepair is called when a sender retries, and starts to repair the cellmates at once. It does not in
// an overload, when every sender retries and more rounds would only add to the load.
func (o *Owner) hurryRepair(q *mailbox.Queue) {
	if !o.node.Overloaded() && o.repairs.Take(o.node.Host.Now(), timers.FirstRoundRetry, 1) {
		o.replicator.Hurry(q)
	}
}

// giveReceipt waits for the disk even for a letter that was here already, since a write can be
// read before it is synced. A crash before the callback leaves a letter that nobody was promised.
func (o *Owner) giveReceipt(to node.Origin, device roster.Key, place mailbox.Place, asked terms) {
	q := o.mail.Queue(place.To, place.From)
	e, held := q.Find(place.Ref)
	if !held {
		return
	}
	q.HeardFrom(e, to)
	if refusal := q.RefusalBefore(e); refusal != nil {
		o.Reply(to, &wire.Delivered{Answer: *refusal}) // the sender then seals both letters again
		return
	}
	if o.mail.KnowsEveryRecord() && q.Mailbox().Owned() && !q.FollowsOrphan(e) {
		o.vouch(to, device, place, asked)
	}
}

// vouch is for a letter that is here, with all those before it.
func (o *Owner) vouch(to node.Origin, device roster.Key, place mailbox.Place, asked terms) {
	pair := o.pairs.With(device)
	if pair == nil {
		return
	}
	// The proof is made now, while the pair's key is in the processor's cache.
	version := o.node.Version()
	vouch := wire.Vouch{Seat: o.node.Seat(), Version: version}
	if asked.sole && o.cards.IsSole(place.To.Name) && o.cards.IsSole(place.From) {
		vouch.Proof = pair.SoleReceipt(place.Ref, version, o.mesh.Stamps())
	} else {
		vouch.Proof = pair.Receipt(place.Ref, version, o.mesh.Stamps())
	}
	receipts := &wire.Receipts{Ref: place.Ref, Vouches: []wire.Vouch{vouch}}
	receipts.Attests = o.attest(to, asked.copiedVia, device, receipts)
	o.mesh.ReceiptOnDisk(func() {
		if version == o.node.Version() {
			o.Reply(to, receipts)
		} else {
			o.giveReceipt(to, device, place, asked)
		}
	})
	o.tellIfSyncing(to, device, place.Ref)
}

func (o *Owner) reject(to node.Origin, ref wire.Ref, reason wire.Reason) {
	if reason != wire.None {
		o.node.Counters.Refused[reason]++
		o.Reply(to, &wire.Rejected{Ref: ref, Reason: reason})
	}
}
