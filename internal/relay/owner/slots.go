package owner

import (
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// tellOfSibling shows a person's new device to those whose mail waits for her others. Their next question may be hours away.
func (o *Owner) tellOfSibling(c *card.Card) {
	of := address.Of(c)
	if c.Revoked || !c.HasKey() || (of == c.Name && c.Serial <= 1) {
		return
	}
	for slot := 1; slot <= address.Slots; slot++ {
		if name := address.Name(of, slot); name != c.Name {
			for _, origin := range o.mail.SendersTo(name) {
				o.Reply(origin, o.cards.Answer(c.Name))
			}
		}
	}
}

// serveSlots says which devices some addresses have. A relay that may lack a card stays silent.
func (o *Owner) serveSlots(from node.Origin, device roster.Key, f *wire.SlotsRequest) {
	if !o.node.Seated() || !o.mail.KnowsEveryRecord() || !o.cards.HasSlots() {
		return
	}
	if pair := o.pairs.With(device); pair != nil {
		answer := &wire.Slots{Nonce: f.Nonce, Cell: f.Cell, Apart: o.cards.IsApart(), Keys: o.cards.KeysInSlots(f)}
		if len(f.Addresses) > 0 {
			answer.Former = o.cards.FormerDevices(f.Addresses[0])
		}
		answer.Vouches = []wire.Vouch{{Seat: o.node.Seat(), Proof: pair.Slots(f.Addresses, answer)}}
		o.Reply(from, answer)
	}
}
