package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Once its enroller is disowned, no record says that the lost phone ever had the name. Adoption only proves its mail.
func TestMailForALostPhoneWithAVoidCardIsReported(t *testing.T) {
	for moves := range 4 {
		t.Run(fmt.Sprint(moves), func(t *testing.T) {
			n, from, old := sim.Script(t, sim.Config{Cells: 4})
			old.Destroy()
			n.AwaitSaved(2*minute, from.Send(old, 100))
			from.Destroy()
			n.ChangeEnroller(false)
			n.Publish()
			n.Run(sim.Soon)
			to := old.Replace()
			n.PublishCards(to.Card)
			for range moves {
				n.Run(sim.Soon)
				sim.AddHomeFor(n, to)
				n.Publish()
			}
			n.Run(3 * second)
			n.PublishCards(from.Reissue(), card.Reissue(sim.NetworkName, n.Enroller, old.Card, 0))
			n.Run(minute)
			to.Kill()
			to.Start()
			n.Await("a gap", minute, func() bool { return len(to.Gaps()) == 1 })
		})
	}
}
