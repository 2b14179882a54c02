package outbox

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// takeAnswer needs no freshness proof and no owner, since only the recipient can sign one. It ignores a key that is
// known to have ended: that may be a thief's, and the mail is then owed to the next phone.
func (o *Outbox) takeAnswer(p *links.Path, a *wire.Answer) {
	m, c := o.awaiting(a)
	if m == nil {
		m = o.withCover(a)
	}
	if m == nil {
		o.parts.Links.Repeated(p)
		return
	}
	holder := o.holderWith(a.To, a.ToKey)
	if holder == nil {
		return
	}
	if !letter.AnswerSigned(holder.Key, a) {
		o.dispute(p, a)
		return
	}
	p.Earned()
	m.left = true
	switch {
	case c != nil && c == m.body() && m.stage < acknowledged:
		c.earlyAck = new(*a)
		o.transmitter.chaseAcks(m.stream, m.pos+1)
	case c != nil:
		o.claimer.takeAck(c, a)
	case a.Kind == wire.Refused && m.stage == acknowledged:
		o.replaceCover(p, m)
	case a.Kind == wire.Refused:
		o.takeRefusal(m)
		o.transmitter.chaseAcks(m.stream, m.pos) // a letter is refused only in its turn, so those before it have their answers
	default:
		o.transmitter.takeAck(p, m, a)
		if body := m.body(); body != nil && body.earlyAck != nil && body.open() {
			o.claimer.takeAck(body, body.earlyAck)
		}
	}
	o.transmitter.proceed(m.stream)
}

// holderWith returns a name's card if that has the key, and otherwise nil.
func (o *Outbox) holderWith(name string, key wire.KeyID) *card.Card {
	if view := o.parts.Cards.View(name); view.Holds(key) {
		return view.Holder
	}
	return nil
}

// awaiting finds the message that awaits an answer, and the claim if the answer is to one.
func (o *Outbox) awaiting(a *wire.Answer) (*message, *claim) {
	m, c := o.subjectOf(a)
	if m == nil || m.stage == written || a.From != o.env.Identity.Name || a.To != m.row.Peer || a.ToKey != m.toKey {
		return nil, nil
	}
	return m, c
}

func (o *Outbox) subjectOf(a *wire.Answer) (*message, *claim) {
	m, c := o.byID[a.Ref.ID], o.claimer.byID[a.Ref.ID]
	switch {
	case a.Kind == wire.Acked, a.Kind == wire.Refused && m != nil && m.ref == a.Ref:
		return m, nil
	case isClaimAck(a) && c != nil && c.open():
		return c.message, c
	}
	return nil, nil
}

func isClaimAck(a *wire.Answer) bool { return a.Kind == wire.FileCame || a.Kind == wire.FileMissed }

// dispute has the owners check a false answer. They take answers on their tags, and would otherwise show it for ever.
func (o *Outbox) dispute(p *links.Path, a *wire.Answer) {
	o.parts.Links.Suspect()
	if link := o.parts.Links.Budget(); link.Wait(budget.Retries) == 0 {
		link.Charge(budget.Retries, o.transmitter.repeat(p, &wire.Dispute{From: a.From, To: a.To, ToKey: a.ToKey, Ref: a.Ref, OfAnswer: true}))
	}
}

// coveredBy lists the messages just before m that its ack proves to be delivered too. One with claims ends the list: its
// owners may need its own ack, and then that of the letter before.
func (s *stream) coveredBy(m *message, ack *wire.Answer) []*message {
	run := s.between(0, m.pos)
	if ack.RunSum == (wire.ID{}) || len(run) == 1 {
		return nil
	}
	first := len(run) - 1
	for first > 0 && run[first].after == run[first-1].ref.ID {
		first--
	}
	sum := run[first].ref.ID
	if before := run[first].beforeAck; before != nil {
		sum = letter.ExtendRun(cmp.Or(before.RunSum, before.Ref.ID), sum)
	}
	for i := first; i < len(run)-1; i++ {
		sum = letter.ExtendRun(sum, run[i+1].ref.ID)
		if len(run[i].claims) > 0 {
			first = i + 1
		}
	}
	if sum != ack.RunSum {
		return nil
	}
	return slices.Clone(run[first : len(run)-1])
}

// acknowledgeCovered ends a message that coveredBy has listed. Nothing needs its own ack, since the next letter ends too.
func (o *Outbox) acknowledgeCovered(m *message) {
	m.stage, m.left = acknowledged, true
	o.advance(m)
}

// acknowledge follows a true ack of a message's letter. The letter that names it keeps the ack, since an owner takes
// that letter only with one of the two.
func (o *Outbox) acknowledge(m *message, ack *wire.Answer) {
	s := m.stream
	switch next := s.after(m.pos); {
	case next == nil || next.after != m.ref.ID:
	case next.toKey == ack.ToKey:
		next.beforeAck = new(*ack)
		next.save(o.env.Store)
	default: // an earlier phone's ack is no answer to a letter for a later one
		o.unseal(s, next.pos)
	}
	if ack.ToKey == m.toKey {
		o.considerAsking(m, ack)
		s.mended = max(s.mended, m.mends)
		if ack.ToKey != s.ackedBy || m.pos > s.ackedPos {
			s.ackedID, s.ackedPos, s.ackedBy, s.ackedWritten = m.ref.ID.Short(), m.pos, ack.ToKey, m.writtenAt
		}
		s.save(o.env.Store)
	}
	o.dequeue(m)
	m.stage, m.beforeAck, m.key = acknowledged, nil, letter.MessageKey{}
	if len(m.claims) > 0 {
		m.ack = new(*ack)
	}
	if s.standing == addressed && s.after(s.confirmed) == nil {
		o.setReason(s, "") // whatever it waited for has come
	}
	o.claimer.start(m)
	o.advance(m)
}
