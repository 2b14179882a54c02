package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Two relays are filled with different records, which neither can take from the other.
func TestAStolenEnrollerFillsOnlyItsShareOfARelay(t *testing.T) {
	const share, signed = 1024, 1200
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	filled, junk := n.Relays[:2], n.NewDevice("junk", 1)
	junk.Destroy()
	// The devices' first answers come meanwhile.
	rows := func(r *sim.Relay) (count int) {
		for key := range r.Disk.Table() {
			if key[0] != node.AnswerTable && key[0] != node.SerialTable {
				count++
			}
		}
		return count
	}
	before := rows(filled[0])
	apart := n.Block(func(from, to *world.Node) bool { return n.ByKey[from.Key] != nil && n.ByKey[to.Key] != nil })
	for i, r := range filled {
		var records []*card.Card
		for serial := range signed {
			records = append(records, card.Reissue(sim.NetworkName, n.Enroller, junk.Card, uint64(2+i*signed+serial)))
		}
		for batch := range slices.Chunk(records, wire.MaxBatch/2) {
			n.PublishCardsVia([]*sim.Relay{r}, batch...)
		}
	}
	n.Run(sim.Soon)
	apart.Heal()
	n.Run(minute)
	if grown := rows(filled[0]) - before; grown < share || grown > share+20 {
		t.Errorf("the relay keeps %d more rows", grown)
	}
	sent := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if cards, ok := f.(*wire.Cards); ok {
			return len(cards.Cards)
		}
		return 0
	})
	n.Run(minute)
	if *sent > 0 {
		t.Errorf("the relays sent %d records in a quiet minute", *sent)
	}
	sim.AwaitDelivered(n, from.Send(to, 100))
}
