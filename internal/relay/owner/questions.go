package owner

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

const (
	// MostFormerKeys bounds the cost of a question about a name that has had very many phones. The latest are asked about.
	MostFormerKeys = 8
	// earlierSearch bounds the letters that are looked at for one question.
	earlierSearch = 4096
)

// Serving reports whether this relay may speak for a name's mailbox: it owns it, has caught up, and lacks no record.
func (o *Owner) Serving(name string) bool {
	return o.replicator.Ready() && o.cards.Complete() && o.node.Owns(name)
}

// HasAllAnswers reports whether this relay can also say that an answer was never given. It serves mail before that.
func (o *Owner) HasAllAnswers() bool { return o.replicator.HasAllAnswers() }

// LetterTakeover says whether this relay may lack letters of a name's mailbox that others hold.
func (o *Owner) LetterTakeover(name string) wire.Takeover { return o.replicator.LetterTakeover(name) }

// MayGetOldMail reports whether another relay, or a store that comes back, may yet bring letters for a name.
func (o *Owner) MayGetOldMail(name string) bool {
	return o.LetterTakeover(name).Incomplete || o.replicator.Lost() || o.replicator.AwaitsBurned()
}

// MayReply reports whether this relay may answer a question about a name's answers. Whoever gets no reply asks again.
func (o *Owner) MayReply(name string) bool {
	return o.Serving(name) && !o.replicator.AwaitsAnswers(timers.SilentWithoutAnswers)
}

// mayReplyToSender also holds, in the end, for an owner that gives receipts and may lack records. A sender needs two replies before
// it seals for a new phone, so its mail would otherwise wait at a cell that could save it. Such an owner can only count too few acks.
func (o *Owner) mayReplyToSender(name string) bool {
	return o.MayReply(name) || (o.replicator.Ready() && o.node.Owns(name) && !o.replicator.AwaitsAnswers(timers.UnsureWithoutAnswers))
}

// PresentAnswers returns the answers to all of some letters, or nil. It does so only while the key holds its name: a
// sender must be shown that a key has ended, and not what a thief may have signed with it.
func (o *Owner) PresentAnswers(route *wire.Route, refs []wire.Ref) (answers []wire.Answer) {
	if !o.Serving(route.To) || !o.cards.View(route.To).Holds(route.ToKey) {
		return nil
	}
	for _, ref := range refs {
		kept := o.mail.LikelyAnswerTo(mailbox.PlaceOf(route, ref))
		if kept == nil {
			return nil
		}
		answers = append(answers, kept.Answer)
	}
	return answers
}

// serveAsk answers a sender, which asks before it seals its mail for a new key.
func (o *Owner) serveAsk(from node.Origin, device roster.Key, f *wire.Ask) {
	pair := o.pairs.With(device)
	if pair == nil || !o.mayReplyToSender(f.To) {
		return
	}
	o.takeShownAcks(f)
	reply := o.answersTo(f, false)
	reply.Vouches = []wire.Vouch{{Seat: o.node.Seat(), Proof: pair.Reply(f, reply)}}
	o.Reply(from, reply)
}

// takeShownAcks takes those that a sender was given nearby. Like any others, they count only if their key still has its name.
func (o *Owner) takeShownAcks(f *wire.Ask) {
	for _, a := range f.Acks {
		asked := a.From == f.From && a.To == f.To && a.Kind != wire.Refused && o.cards.View(a.To).Holds(a.ToKey)
		if asked && o.cards.Complete() && o.mail.Ack(mailbox.Address{Name: a.To, Key: a.ToKey}, a.From, a.Ref.ID) == nil && o.checkAnswer(&a) == wire.None {
			o.mail.TakeAnswer(&a, mailbox.Arrival{})
		}
	}
}

// ReplyToRecipient answers the device that holds a name, which the relay must be Serving.
func (o *Owner) ReplyToRecipient(to mailbox.Address, f *wire.Ask) *wire.Reply {
	reply, looked := o.answersTo(f, true), 0
	reply.Unsure, reply.Takeover = o.replicator.AwaitsAnswers(timers.UnsureWithoutAnswers), o.LetterTakeover(to.Name)
	if f.Before == 0 {
		return reply
	}
	o.mail.Queue(to, f.From).Each(wire.Ref{}, func(e mailbox.Entry) bool {
		if e.Ref.Date >= f.Before {
			return false
		}
		if o.mayBeTaken(e) && !slices.Contains(f.IDs, e.Ref.ID) && !slices.Contains(f.Done, e.Ref.ID) {
			reply.Earlier = append(reply.Earlier, e.Ref)
		}
		looked++
		return len(reply.Earlier) < wire.MaxEarlier && looked < earlierSearch
	})
	return reply
}

// mayBeTaken reports whether later mail should wait for a letter. A void one may yet be adopted, unless its card took
// the name from the key that has it now, as a thief's does.
func (o *Owner) mayBeTaken(e mailbox.Entry) bool {
	if !e.Void() {
		return true
	}
	holder := o.cards.View(e.Sender().Name).Holder
	return holder == nil || !o.cards.CameAfter(e.Sender(), [8]byte(holder.Key[:]))
}

// answersTo lists the present key's acks of some ids, and the former keys' acks that count. A recipient is shown the others
// too. They may be a thief's, so they hide no message, but they do mark it as a possible repeat.
func (o *Owner) answersTo(f *wire.Ask, toRecipient bool) *wire.Reply {
	reply := &wire.Reply{Question: f.Question}
	add := func(k *mailbox.Kept) {
		if len(reply.Answers) < len(f.IDs)*wire.AnswersToAnID {
			reply.Answers = append(reply.Answers, wire.KeptAnswer{Answer: k.Answer, Counts: k.Counts})
		}
	}
	holder := o.cards.View(f.To).Holder
	for _, c := range o.keysThatAnswered(f.To) {
		signer, before := mailbox.Address{Name: f.To, Key: c.KeyID()}, len(reply.Answers)
		isFormer := holder == nil || c.Key != holder.Key
		for _, id := range f.IDs {
			if k := o.mail.Ack(signer, f.From, id); k != nil && (k.Counts || !isFormer || toRecipient) {
				add(k)
			}
		}
		if isFormer && len(reply.Answers) > before {
			reply.Cards = append(reply.Cards, c.Bytes())
		}
	}
	return reply
}

// keysThatAnswered lists a card for each of a name's keys of which answers are kept, the latest first.
func (o *Owner) keysThatAnswered(name string) (keys []*card.Card) {
	view := o.cards.View(name)
	for _, c := range view.Records() {
		listed := slices.ContainsFunc(keys, func(other *card.Card) bool { return other.Key == c.Key })
		if c.HasKey() && !listed && len(keys) <= MostFormerKeys && o.mail.HasAnswers(mailbox.Address{Name: name, Key: c.KeyID()}) {
			keys = append(keys, view.Proof(c.Key))
		}
	}
	return keys
}
