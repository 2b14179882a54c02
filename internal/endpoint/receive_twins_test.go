package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestTwoCopiesOfADeviceAreFoundWithoutAStorm(t *testing.T) {
	for name, backUp := range map[string]func(*sim.Device) sim.Backup{"at rest": sim.BackUpAndRestart, "while it runs": (*sim.Device).Snapshot} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			twin := to.Copy(backUp(to))
			n.Await("both copies and the operator to be told", minute, func() bool {
				return to.Status().Copied && twin.Status().Copied && to.Home()[0].Status().CopiedDevices == 1
			})
			n.Run(minute)
			hellos := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
				if hello, ok := f.(*wire.Hello); ok && hello.Card != nil {
					return 1
				}
				return 0
			})
			photos := sim.SendSome(from, to, 10, 100_000)
			n.Run(5 * minute)
			if *hellos > 0 || !photos[9].Delivered {
				t.Errorf("they connected %d times, and the last photo is delivered: %v", *hellos, photos[9].Delivered)
			}
			if got := len(to.Inbox) + len(twin.Endpoint.Inbox(0, 99)); got != len(photos) {
				t.Errorf("the two have %d of %d", got, len(photos))
			}
			twin.Destroy()
			n.AwaitReceived(minute+sim.Soon, from.Send(to, 100))
			n.PublishCards(to.Revoke())
			n.Run(sim.Soon)
			if to.Home()[0].Status().CopiedDevices != 0 {
				t.Error("a revoked device still counts as copied")
			}
		})
	}
}

func TestMailFindsTheLivingCopyAmongDeadOnes(t *testing.T) {
	for survivor := range 3 {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		backup := sim.BackUpAndRestart(to)
		copies := []*sim.Device{to, to.Copy(backup), to.Copy(backup)}
		n.Run(minute)
		for i, c := range copies {
			if i != survivor {
				n.Confine(c)
			}
		}
		m := from.Send(to, 100)
		n.Await("the living copy to acknowledge it", minute+sim.Soon, func() bool { return m.Delivered })
	}
}
