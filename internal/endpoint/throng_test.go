package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// No relay has carried a bundle here, as none has that takes the lead later.
func TestAThrongComesWithoutCardsUntilTheDeviceLacksSome(t *testing.T) {
	for _, hasCards := range []bool{true, false} {
		n := sim.New(t, sim.Config{Seed: *sim.FirstSeed, Cells: 2, Devices: 301})
		desk, others := n.Devices[0], n.Devices[1:]
		if hasCards {
			awaitEachDelivered(n, desk.SendToAll(others, 20))
		}
		desk.Kill()
		for _, r := range desk.Home() {
			r.Kill()
			r.Start()
			n.Run(10 * second)
		}
		var replies []*sim.Message
		for _, d := range others {
			replies = append(replies, d.Send(desk, 20))
		}
		n.Run(minute)
		var letters, cards int
		sim.Tally(n, func(_, node *world.Node, f wire.Frame) int {
			if deliver, ok := f.(*wire.Deliver); ok && node == desk.Node {
				letters, cards = letters+1, cards+min(len(deliver.Card), 1)
			}
			return 0
		})
		sim.Radio(desk, 64, 300*time.Millisecond)
		desk.Start()
		n.AwaitReceived(2*minute, replies...)
		if t.Logf("%d letters and %d cards", letters, cards); (hasCards && cards > len(others)/2) || letters > len(others)*5/4 {
			t.Errorf("too many, for %d senders", len(others))
		}
	}
}
