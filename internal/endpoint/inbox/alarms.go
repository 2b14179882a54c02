package inbox

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// takeAlarm lets a call for help ring. An alarm is no message: it is not answered, and its text enters the inbox in its own turn.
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
	if m.Peer = l.From; l.Waited != 0 { // or else its sender lacked the time
		m.WrittenAt = min(l.Written(), in.now())
	}
	in.attribute(&m, address.Of(from))
	if plate, found := m.Fields.Get(label.Nameplate); found {
		in.cards.TakeNameplate(m.Peer, plate)
	}
	in.hooks.Alarm(&m, from.KeyID())
}
