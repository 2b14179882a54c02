package outbox

import (
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Under a grant, a message takes a key of its own as it is first sealed, and keeps that until it is acknowledged.
// See package grants.

// keyFor is zero if the letter goes without one. A message that has left for this phone takes no new key. That might be
// refused too, and the recipient would call a message protected of which a relay has recorded a letter without a key.
func (o *Outbox) keyFor(m *message, route wire.Route, now wire.Date) letter.MessageKey {
	hasLeft := m.left && m.toKey == route.ToKey
	if m.key.IsZero() && !hasLeft {
		m.key = o.parts.Grants.NextKey(route, m.ref.ID, now)
	}
	return m.key
}

// replaceKeys has a message and those behind it sealed afresh. They go together, so that ticks rise along a stream.
func (o *Outbox) replaceKeys(first *message, next func(*message) letter.MessageKey) {
	s := first.stream
	for _, m := range s.queue[search(s.queue, first.pos-1):] {
		if !m.key.IsZero() && !m.hasOnlyItsLetter() {
			m.key = next(m)
			m.save(o.env.Store)
		}
	}
	o.unseal(s, first.pos)
}

func noKey(*message) letter.MessageKey { return letter.MessageKey{} }

func (o *Outbox) freshKey(m *message) letter.MessageKey {
	return o.parts.Grants.NextKey(wire.Route{To: m.row.Peer, ToKey: m.toKey}, m.ref.ID, o.keyTime())
}

// keyTime is a guess while the time is not known, since a letter can leave before then.
func (o *Outbox) keyTime() wire.Date {
	if agreed, known := o.env.Keeper.Agreed(); known {
		return wire.DateOf(agreed)
	}
	return o.dater.guess(o.parts.BreakUndated())
}

// hasStaleKey reports whether a letter has been unsaved for so long that its recipient might prune its key before it came.
func (o *Outbox) hasStaleKey(m *message) bool {
	return !m.key.IsZero() && !m.hasOnlyItsLetter() && m.stage < vouchedFor && m.key.Tick < letter.TickOf(o.keyTime().Add(-timers.StaleKey))
}

// takeRefusal gives up the grant if the letter had a key, since its recipient may have lost her seed. That is no fault of the
// message's, so it does not count towards abandoning that.
func (o *Outbox) takeRefusal(m *message) {
	if m.key.IsZero() {
		o.spoil(m)
		return
	}
	o.env.Log.Warn("a recipient lacks the key of a letter, which is sealed again without one", "to", m.row.Peer, "position", m.pos)
	o.parts.Grants.Drop(m.row.Peer)
	o.replaceKeys(m, noKey)
	o.sealAgain(m)
}

// considerAsking comes before a stream notes an ack. A phone is asked for a grant once it takes a second message, since
// an ask and a grant cost more than a single message does. A roll call causes none, or all who answer would ask its caller.
func (o *Outbox) considerAsking(m *message, ack *wire.Answer) {
	isSecond := m.stream.ackedBy == ack.ToKey || m.after != wire.ID{}
	mayNeedGrant := m.key.IsZero() || m.key.Tick > letter.TickOf(o.keyTime().Add(timers.FarthestTick))
	if mayNeedGrant && isSecond && !m.row.Fields.Automatic() && !m.row.Fields.Urgent() {
		o.parts.Grants.Want(m.row.Peer, ack.ToKey)
	}
}

// Moving reports whether any letter or file is on its way to the owners, or waits for its turn.
func (o *Outbox) Moving() bool {
	x := o.transmitter
	return x.outstanding()+x.inTurn(ordinary) > 0 || o.claimer.uploads.Moving()
}

// isOfKeyLetter reports whether a frame answers an ask or a grant, for which nobody waits.
func isOfKeyLetter(frame wire.Frame) bool {
	switch f := frame.(type) {
	case *wire.Receipts:
		return f.Ref.IsKeyLetter()
	case *wire.Delivered:
		return f.Answer.Ref.IsKeyLetter()
	}
	return false
}
