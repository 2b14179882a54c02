package claims

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
)

// A messageState is what the relay has of the message that a claim names.
type messageState uint8

const (
	absent messageState = iota
	waiting
	// A letter that is refused keeps its blobs, since a restored phone may open it.
	unopened
	acknowledged
	// A converted claim stands alone, since its letter may have been delivered before the conversion.
	notNeeded
)

func (c *claim) hasLetter() bool { return c.message == waiting || c.message == unopened }

// place is that of the claim's message.
func (c *claim) place() mailbox.Place {
	return mailbox.PlaceOf(&c.Route, wire.Ref{Date: c.Date, ID: c.Message})
}

func (t *Table) findMessage(c *claim) messageState {
	letters, ref := t.Mail.Mailbox(c.to()).Pair(c.Route.From), c.place().Ref
	switch {
	case c.Form == wire.Converted:
		return notNeeded
	case letters[0].HoldsMessage(ref):
		return waiting
	case t.messageAck(c) != nil:
		return acknowledged
	case letters[1].HoldsMessage(ref):
		return unopened
	}
	return absent
}

func (t *Table) messageAck(c *claim) *mailbox.Kept {
	if k := t.Mail.Ack(c.to(), c.Route.From, c.Message); k != nil && k.Answer.Kind == wire.Acked {
		return k
	}
	return nil
}

// acksEnding returns nil unless both the message and the claim are acknowledged, and lists their acks in that order.
// With the claim's ack alone, a liar could have the blob deleted and the letter kept. A recipient that was then
// restored would wait for that blob for ever.
func (t *Table) acksEnding(c *claim) (acks []wire.KeptAnswer) {
	if c.message == absent {
		return nil
	}
	own := t.Mail.Ack(c.to(), c.Route.From, c.ref.ID)
	if own == nil {
		return nil
	}
	if c.message != notNeeded {
		message := t.messageAck(c)
		if message == nil {
			return nil
		}
		acks = append(acks, *message.Handed())
	}
	acks = append(acks, *own.Handed())
	// Once a key has lost its name, an ack that does not count may be its thief's.
	mayBeAThiefs := func(k wire.KeptAnswer) bool { return !k.Counts && t.Cards.View(c.Route.To).Excludes(c.Route.ToKey) }
	if slices.ContainsFunc(acks, mayBeAThiefs) {
		return nil
	}
	return acks
}

// PinsAck implements mailbox.Pins.
func (t *Table) PinsAck(to mailbox.Address, from string, id wire.ID) bool {
	return t.bySubject.Of(subject{to, from, id}) != nil
}

// LetterAdded implements mailbox.Observer.
func (t *Table) LetterAdded(q *mailbox.Queue, e mailbox.Entry) {
	t.followRival(subject{q.Mailbox().Address(), q.From(), e.Ref.ID}, q, e.Ref)
	t.followLetter(q, e)
}

// LetterRemoved implements mailbox.Observer.
func (t *Table) LetterRemoved(q *mailbox.Queue, e mailbox.Entry) { t.followLetter(q, e) }

func (t *Table) followLetter(q *mailbox.Queue, e mailbox.Entry) {
	s := subject{q.Mailbox().Address(), q.From(), e.Ref.ID}
	if t.bySubject.Of(s) != nil && !q.HoldsOtherSealing(e.Ref) {
		t.sweep(job{"follow a letter", s}, t.bySubject.At(s), fewClaims, t.followMessage)
	}
}

func (t *Table) followMessage(c *claim) {
	wasNeeded := c.isNeeded()
	t.reviewMessage(c)
	c.audited = false
	switch {
	case !c.short || c.isNeeded() == wasNeeded:
	case wasNeeded:
		t.reviewSoon()
	case !t.Stamps.LacksBlobs():
		t.worsen()
	}
	if c.promised() {
		t.owe(c, t.cellOwed(c))
	}
	t.tryToHold(c)
}

// AnswerChanged implements mailbox.Observer. It is how an owner gives up a claim whose message is here.
func (t *Table) AnswerChanged(k mailbox.Kept) {
	a := &k.Answer
	if a.Kind == wire.FileCame || a.Kind == wire.FileMissed {
		t.followRefused(a.Ref.ID)
	}
	s := subject{mailbox.Address{Name: a.To, Key: a.ToKey}, a.From, a.Ref.ID}
	switch claims := t.bySubject.Of(s); {
	case claims == nil:
	case a.Kind == wire.Refused:
		t.showRefusal(claims[len(claims)-1])
	default:
		t.sweep(job{"follow an ack", s}, t.bySubject.At(s), fewClaims, t.followAcks)
	}
}

func (t *Table) followAcks(c *claim) {
	t.followMessage(c)
	if acks := t.acksEnding(c); acks != nil {
		t.end(c, acks)
		t.followEnd(c, acks)
	}
}

// followRefused tells a sender that a claim for which there was no room needs none.
func (t *Table) followRefused(id wire.ID) {
	c, refused := t.refused.Get(id)
	if !refused {
		return
	}
	t.reviewMessage(c)
	if acks := t.acksEnding(c); acks != nil {
		t.refused.Delete(id)
		t.followEnd(c, acks)
	}
}

// followEnd shows a sender its claim's ack, and lets the recipient be asked about other claims.
func (t *Table) followEnd(c *claim, acks []wire.KeptAnswer) {
	if r := t.recipients[c.Route.To]; r != nil {
		r.questions = pace.Ration{}
	}
	for _, origin := range []*node.Origin{c.origin, c.pouch} {
		if origin != nil {
			t.Reply(*origin, &wire.Delivered{Answer: acks[len(acks)-1].Answer})
		}
	}
}

// isMessageAck reports whether an answer, which may be nil, says that it acknowledges the claim's message.
func (c *claim) isMessageAck(a *wire.Answer) bool {
	return a != nil && a.Kind == wire.Acked && a.Ends(&c.Route, wire.Ref{ID: c.Message})
}

func (c *claim) isOwnAck(a *wire.Answer) bool {
	return a.Kind != wire.Refused && a.Ref.ID == c.ref.ID && a.From == c.Route.From && a.To == c.Route.To && a.ToKey == c.Route.ToKey
}

// signed checks an answer on the loop. It is false for a key that no card bears.
func (t *Table) signed(a *wire.Answer) bool {
	signer := t.Cards.Bearing(a.To, a.ToKey)
	return signer != nil && letter.AnswerSigned(signer.Key, a)
}

// takeAck stores a true ack that has come with a claim, which need not be admitted.
func (t *Table) takeAck(c *claim, a *wire.Answer, came mailbox.Arrival) {
	came.Date, came.Named = c.Date, true
	t.Mail.TakeAnswer(a, came)
	t.reviewMessage(c)
}
