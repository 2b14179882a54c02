package inbox

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An alarm (wire.Alarm) rings, and is no message: it is not answered, and its text enters the inbox in its own turn. What its sender
// wrote before the call may thus come after it has rung, and is marked so.

// An awaitedCall is the row of a person whose call has rung, and whose text has yet to come.
type awaitedCall struct {
	device  string
	id      wire.ID
	sentMs  int64     // by that device's clock
	written wire.Date // by the relays' time
}

func (v *awaitedCall) Code(c *wire.Coder) {
	c.Name(&v.device)
	c.Fixed(v.id[:])
	c.Count(&v.sentMs)
	v.written.Code(c)
}

func (in *Inbox) takeAlarm(way Way, f *wire.Alarm) {
	l := &f.Letter
	if l.To != in.env.Identity.Name || l.ToKey != in.keyID || !in.allows(item{way: way, id: l.ID, notice: true}) {
		return
	}
	from := in.senderOf(l.Route, f.Card)
	if from == nil {
		way.Account(f, links.Unchecked)
		return
	}
	if !letter.AlarmSigned(from.Key, l) {
		return
	}
	way.Account(f, links.Needed)
	if in.ledger.knows(l.From, l.ID) || l.Date.Add(wire.AlarmLife) < in.now() {
		return
	}
	m, err := in.openBoxed(l, from)
	if err != nil || !readable(&m) || !m.Fields.Has(label.Duty) || !in.env.Store.Take(forSending) || !in.allows(item{id: l.ID}) {
		return
	}
	m.Peer, m.WrittenAt = l.From, min(l.Written(), in.now())
	in.attribute(&m, address.Of(from))
	if plate, found := m.Fields.Get(label.Nameplate); found {
		in.cards.TakeNameplate(m.Peer, plate)
	}
	in.hooks.Alarm(&m, from.KeyID())
	var last awaitedCall
	key := record.Key(rows.AwaitedCallTable, m.Person())
	if record.Get(in.env.Store, key, &last); !m.Fields.Automatic() && m.WrittenAt >= last.written {
		record.Put(in.env.Store, key, &awaitedCall{l.From, l.ID, m.SentMs, m.WrittenAt})
	}
}

// markBeforeCall is for a message that is being taken. A letter that waited may not know the relays' time of its writing, so its own
// device's clock counts too.
func (in *Inbox) markBeforeCall(h *held) {
	if !in.cards.Own().Terms().Role.Duty {
		return
	}
	var call awaitedCall
	m, key := &h.message, record.Key(rows.AwaitedCallTable, address.Of(h.from))
	if !record.Get(in.env.Store, key, &call) {
		return
	}
	written, _ := letter.Writing(h.letter)
	isOlder := written <= call.written || m.Peer == call.device && m.SentMs <= call.sentMs
	if h.ref.ID == call.id || m.Peer == call.device && !isOlder {
		in.env.Store.Delete(key)
	} else {
		m.BeforeCall = isOlder && !m.Fields.Has(label.Duty)
	}
}
