package owner

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// serveSlots says which devices some addresses have. A relay that may lack a card stays silent.
func (o *Owner) serveSlots(from node.Origin, device roster.Key, f *wire.SlotsRequest) {
	if !o.node.Seated() || !o.mail.KnowsEveryRecord() || !o.cards.HasSlots() {
		return
	}
	if pair := o.pairs.With(device); pair != nil {
		answer := &wire.Slots{Nonce: f.Nonce, Cell: f.Cell, Keys: o.cards.KeysInSlots(f)}
		answer.Vouches = []wire.Vouch{{Seat: o.node.Seat(), Proof: pair.Slots(f.Addresses, answer)}}
		o.Reply(from, answer)
	}
}
