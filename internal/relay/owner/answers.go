package owner

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// RecipientAnswered takes an answer on its signer's own link, and passes it on to the other owners and to the sender.
// It reports whether the answer was news.
func (o *Owner) RecipientAnswered(f *wire.Acknowledge) (news bool) {
	taken := o.mail.TakeAnswer(&f.Answer, mailbox.Arrival{Date: f.Date})
	if taken.New {
		o.passOn(f, taken.Origins)
	}
	return taken.New
}

func (o *Owner) passOn(f *wire.Acknowledge, origins []node.Origin) {
	f.Tags[o.node.Seat()], f.Stalled = wire.Tag{}, o.sync.isStalled(o.node.Host.Now())
	for _, mate := range o.mesh.Cell(o.node.Cell()) {
		if mate != nil {
			mate.Send(f)
		}
	}
	if len(origins) == 0 {
		return
	}
	delivered := &wire.Delivered{Answer: f.Answer}
	if origins[0].Backlog {
		o.replyWithin(origins[0], delivered, timers.LateAnswer)
		return
	}
	o.Reply(origins[0], delivered)
	if o.node.Overloaded() {
		return // nearly every sender has then tried a second way, and its first still works
	}
	// The answer goes back by the sender's other way a moment later. Sent together, both could be lost in one
	// fade of the radio, and TCP would then hold up the next text on every way.
	for _, second := range origins[1:] {
		o.node.Host.After(wire.CopyDelay, func() { o.replyWithin(second, delivered, timers.LateAnswer) })
	}
}

// TakeSpread takes an answer that the owner in a seat passes on. It may have overtaken its letter. The next owner tells the
// sender too, with the next packet that goes that way, so that one owner cannot hold that up. TakeSpread reports whether the
// answer is a true one that this relay had already.
func (o *Owner) TakeSpread(seat int, f *wire.Acknowledge) (repeated bool) {
	a := &f.Answer
	signer := o.cardOf(a.To, a.ToKey)
	if signer == nil || !o.node.Owns(a.To) {
		return false
	}
	pair := o.pairs.With(signer.Key)
	tagged := pair != nil && pair.CheckAnswerTag(a, f.Tags[o.node.Seat()])
	if !tagged && o.checkAnswer(a) != wire.None {
		return false
	}
	taken := o.mail.TakeAnswer(a, mailbox.Arrival{Date: f.Date})
	if len(taken.Origins) == 0 {
		return !taken.New
	}
	way, delivered := taken.Origins[0], &wire.Delivered{Answer: *a}
	switch {
	case o.sparesRepeats(way):
	case f.Stalled:
		o.Reply(way, delivered)
	case way.Backlog:
	case o.node.Seat() == (seat+1)%3:
		o.replyWithin(way, delivered, timers.LateAnswer)
	default:
		o.mesh.ReceiptOnDisk(func() {}) // so that all three disks have it at once
	}
	return !taken.New
}

// cardOf is a verified record that bears one of a name's keys, or nil.
func (o *Owner) cardOf(name string, key wire.KeyID) *card.Card {
	view := o.cards.View(name)
	if view.Holds(key) {
		return view.Holder
	}
	for _, c := range view.Records() {
		if c.HasKey() && c.KeyID() == key {
			return view.Proof(c.Key)
		}
	}
	return nil
}

// maySpendOnSignature rations the slow check, so that a flood of bad tags or of disputes gets no more than this.
func (o *Owner) maySpendOnSignature() bool {
	return o.signatures.Take(o.node.Host.Now(), timers.SignatureCheck, 250)
}

// checkAnswer says Gap if it can't tell, for want of the signer's card.
func (o *Owner) checkAnswer(a *wire.Answer) wire.Reason {
	signer := o.cardOf(a.To, a.ToKey)
	switch {
	case signer == nil:
		return wire.Gap
	case !o.maySpendOnSignature():
		return wire.Busy
	case !letter.AnswerSigned(signer.Key, a):
		return wire.BadProof
	}
	return wire.None
}

// Settle checks a signature that a device disputes. A letter or an answer is taken on its signer's tag, so its
// signer can have a false one stored.
func (o *Owner) Settle(f *wire.Dispute) {
	place := mailbox.Place{To: mailbox.Address{Name: f.To, Key: f.ToKey}, From: f.From, Ref: f.Ref}
	if f.OfAnswer {
		o.settleAnswer(place)
		return
	}
	q := o.mail.Queue(place.To, place.From)
	e, held := q.Find(f.Ref)
	if !held || !o.maySpendOnSignature() {
		return
	}
	if l := q.Read(f.Ref); l != nil && !letter.Signed(e.Sender().Key, l) {
		o.mail.DropFalse(place)
	}
}

func (o *Owner) settleAnswer(place mailbox.Place) {
	for _, k := range []*mailbox.Kept{o.mail.Refusal(place), o.mail.Ack(place.To, place.From, place.Ref.ID)} {
		if k != nil && k.Answer.Ref == place.Ref && o.checkAnswer(&k.Answer) == wire.BadProof {
			o.mail.DropFalseAnswer(&k.Answer)
		}
	}
}
