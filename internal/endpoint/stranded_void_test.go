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

// The cell is replaced before the adoption, and its old relays are destroyed as soon as they are called safe to destroy.
func TestMailForALostPhoneWithAVoidCardOutlivesItsOwners(t *testing.T) {
	for _, senderIsVoid := range []bool{false, true} {
		t.Run(fmt.Sprint(senderIsVoid), func(t *testing.T) {
			n, from, old := sim.Script(t, sim.Config{Cells: 2})
			old.Destroy()
			n.AwaitSaved(2*minute, from.Send(old, 100))
			from.Destroy()
			n.ChangeEnroller(false)
			n.Publish()
			n.Run(sim.Soon)
			to := old.Replace()
			n.PublishCards(to.Card)
			if !senderIsVoid {
				n.PublishCards(from.Reissue())
			}
			n.Run(sim.Soon)
			owners := to.Home()
			n.ReplaceCell(owners[0].Cell)
			n.Publish()
			n.Run(minute)
			for _, state := range n.Survey().RemovedRelays() {
				if !state.SafeToDestroy {
					t.Errorf("%s waits for the adoption", n.ByKey[state.Key])
				}
			}
			sim.DestroyAll(owners)
			n.PublishCards(from.Reissue(), card.Reissue(sim.NetworkName, n.Enroller, old.Card, 0))
			n.Await("a gap", 2*minute, func() bool { return len(to.Gaps()) == 1 })
			sim.AwaitSettled(n)
		})
	}
}
