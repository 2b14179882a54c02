package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAnAdoptedSendersMailDoesNotWaitForHerOwnCell(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 6})
	from := n.NewDevice(nameKeptAwayFrom(to), 1)
	n.PublishCards(from.Card)
	from.Start()
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(2*minute, m)
	from.Kill()
	n.ChangeEnroller(false)
	n.Publish()
	n.Run(minute)
	for _, r := range to.Home() {
		r.Kill()
	}
	n.PublishCards(card.Reissue(sim.NetworkName, n.Enroller, from.Card, 1)) // a first card again, as a desk signs it
	n.Run(minute)
	for i, r := range to.Home() {
		from.Home()[i].Kill()
		r.Start()
	}
	n.PublishCards(to.Reissue())
	to.Start()
	n.AwaitReceived(minute, m)
}
