package relay_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A new relay may be the one from which a new cell gets its own names.
func TestANewRelayVouchesOnlyWithEveryCard(t *testing.T) {
	const names = 600
	n, from, _ := sim.Script(t, sim.Config{Cells: 4})
	var cards []*card.Card
	for i := range names {
		cards = append(cards, card.Issue(sim.NetworkName, n.Enroller, &card.Request{Name: fmt.Sprint("absent", i), Key: from.Card.Key, Suite: from.Card.Suite}, 1))
	}
	for batch := range slices.Chunk(cards, wire.MaxBatch) {
		n.PublishCards(batch...)
	}
	n.Run(minute)

	all, vouched := from.Home()[0].Status().Cards, 0
	sim.Tally(n, func(source, _ *world.Node, f wire.Frame) int {
		if offered, ok := f.(*wire.RecordsOffered); ok && offered.Complete && slices.Index(n.Relays, n.ByKey[source.Key]) >= 12 {
			vouched++
			n.After(0, func() {
				if has := n.ByKey[source.Key].Status().Cards; has != all {
					n.Failf("%s vouches with %d of %d cards", source.Name, has, all)
				}
			})
		}
		return 0
	})
	n.Burn(from.Home()[0])
	n.AddCell("")
	n.AddCell("")
	n.Publish()
	sim.AwaitSettled(n)
	n.Run(minute) // each new relay then offers its cards to another
	if vouched == 0 {
		t.Error("no new relay vouched")
	}
}
