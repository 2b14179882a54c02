package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestARemovedRelayCannotHandInDeliveredMailAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	burned, away := to.Home()[0], n.Confine(to)
	var messages []*sim.Message
	for range 5 {
		messages = append(messages, from.Send(to, 100))
		n.AwaitSaved(sim.Soon, messages...)
		n.Run(2 * second)
		from.Kill()
		from.Start()
	}
	n.Run(sim.Soon)
	burned.Kill()
	n.Burn(burned)
	n.Publish()
	away.Heal()
	n.AwaitReceived(minute, messages...)
	n.Run(2 * minute)
	to.Kill()
	burned.Start()
	n.Never("an owner took delivered mail", 2*minute, func() bool {
		return to.Home()[0].Status().Queued+to.Home()[1].Status().Queued+to.Home()[2].Status().Queued > 0
	})
	if !burned.Status().Settled {
		t.Error("the burned relay has not handed over")
	}
}
