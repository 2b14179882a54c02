package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Letters and answers prove themselves, so a neighbour or a pouch may carry them. Such a path takes the same stored letters
// as a relay would, and changes nothing in how they go to the relays. It can make a message delivered, but never saved.
//
// The caller answers for the roster's expiry. See package members.

// Recipients lists the names for which mail waits.
func (o *Outbox) Recipients() (names []string) {
	for _, s := range o.active {
		names = append(names, s.to)
	}
	return names
}

// HasMailFor reports whether a name has yet to answer any letter or claim.
func (o *Outbox) HasMailFor(name string) bool {
	return o.streams[name] != nil && !o.streams[name].empty()
}

// LettersFor counts the messages whose letters a name has yet to answer.
func (o *Outbox) LettersFor(name string) int {
	if s := o.streams[name]; s != nil {
		return len(s.queue)
	}
	return 0
}

// carriable returns a name's stream if its mail may leave, or nil. It is the one rule for neighbours, couriers and sticks.
func (o *Outbox) carriable(name string) *stream {
	s := o.streams[name]
	if s == nil || s.standing != addressed || o.stopped || o.parts.Cards.Revoked() || o.AwaitsMarks(name) {
		return nil
	}
	return s
}

// SealToCarry seals a name's oldest messages, up to a number. They can be carried after the next sync.
func (o *Outbox) SealToCarry(name string, most int) {
	if s := o.carriable(name); s != nil {
		o.sealAtOnce(s, most)
	}
}

func (o *Outbox) sealAtOnce(s *stream, most int) {
	if s.after(s.sealed) == nil {
		return
	}
	now, guessed := o.dater.atOnce(o.parts.BreakUndated())
	// Nothing is saved in a camp, so each large body would cost the mail behind it a courier's trip. That mail is still not called saved before the body.
	never := func(*message) bool { return false }
	o.sealSome(s, most-len(s.between(0, s.sealed)), never, never, now, guessed)
}

// Carry offers a name's undelivered letters in order, apart from those to be skipped, until take refuses one. A letter
// that it takes can no longer be cancelled. Skip may be nil, and neither may call the outbox, but for Note.
func (o *Outbox) Carry(name string, skip func(wire.Ref) bool, take func(*wire.Upload) bool) {
	s := o.carriable(name)
	if s == nil {
		return
	}
	for _, m := range s.between(0, s.durable) {
		if skip != nil && skip(m.ref) {
			continue
		}
		frame := o.uploadOf(m)
		if frame == nil || !take(frame) {
			return
		}
		m.left = true
		o.blankIfDue(m)
		if m.mayBeCancelled { // a camp has no relay to ask
			m.mayBeCancelled = false
			m.save(o.env.Store)
		}
	}
}

// Claims lists the open claims of a name's letters that have left, in order.
func (o *Outbox) Claims(name string) (open []*wire.OfferClaim) {
	s := o.carriable(name)
	if s == nil {
		return nil
	}
	for _, m := range s.enclosed {
		for _, c := range m.claims {
			if c.open() && m.left && m.stage > written {
				open = append(open, &wire.OfferClaim{Claim: *o.claimer.termsOf(c), Ack: m.ack, Body: c == m.body()})
			}
		}
	}
	return open
}

// TakeCarried takes an answer that came by no link to a relay, and reports false if it is forged. Unless it is from one of
// the recipient's owners, its message is kept after its delivery: see kept.go.
func (o *Outbox) TakeCarried(a *wire.Answer, fromOwner bool) (sound bool) {
	m, c := o.awaiting(a)
	if m == nil {
		return true
	}
	holder := o.holderWith(a.To, a.ToKey)
	if holder == nil {
		return true
	}
	if !letter.AnswerSigned(holder.Key, a) {
		return false
	}
	m.left, m.bypassed = true, true
	if !fromOwner && a.Kind != wire.Refused {
		m.nearbyAcks = append(m.nearbyAcks, *a)
	}
	switch {
	case c != nil:
		o.claimer.takeAck(c, a)
	case a.Kind == wire.Refused:
		o.takeRefusal(m)
	default:
		o.transmitter.forgetFlights(m.stream, m.pos, m.pos)
		o.acknowledge(m, a)
	}
	o.transmitter.proceed(m.stream)
	return true
}

// forgetFlights ends the wait for the receipts of some letters. The link has had no part in that, so nothing is learnt of it.
func (x *transmitter) forgetFlights(s *stream, first, last uint64) {
	from, _ := s.flightOf(first)
	to, _ := s.flightOf(last + 1)
	for _, f := range s.flights[from:to] {
		x.abandon(f)
	}
	s.flights = slices.Delete(s.flights, from, to)
}

// Note stores where the letter with an id has gone. It keeps the furthest place, and the first time there.
func (o *Outbox) Note(id wire.ID, where report.Whereabouts) {
	if m := o.byID[id]; m != nil && m.where.Place < where.Place {
		o.setNote(m, where)
	}
}

// TakeBackNotes follows a pouch that takes the place of the last. A courier has only the letters for which stays is true.
func (o *Outbox) TakeBackNotes(stays func(wire.ID) bool) {
	for _, s := range o.active {
		for _, m := range s.between(0, s.sealed) {
			if m.where.Place == report.WithCourier && !stays(m.ref.ID) {
				o.setNote(m, report.Whereabouts{})
			}
		}
	}
}

func (o *Outbox) setNote(m *message, where report.Whereabouts) {
	m.where = where
	if where.Place == report.AtRelays {
		m.stream.posted = max(m.stream.posted, m.pos)
	}
	m.save(o.env.Store)
	o.announce(m, report.Progressed)
}
