package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestKnownANearbyAckThatFullRelaysRefusedIsGivenAgain(t *testing.T) {
	known.Bug(t, "A restored phone can miss a gap in nearby mail", "in vain for the gap")
	o := newOutpost(t, sim.Config{})
	backup := sim.BackUpAndRestart(o.second)
	o.courier.Kill() // or the sender would give it the letter too
	order := o.member.Send(o.second, 100)
	o.Await("the order", minute, func() bool { return order.Received })
	o.member.Destroy()
	o.courier.Start()
	o.Run(minute)
	for _, r := range o.second.Home() {
		r.Disk.Capacity = r.Disk.Used() + 1<<20
	}
	o.trip()
	o.trip()
	for _, r := range o.second.Home() {
		r.Disk.Capacity = world.NewDisk().Capacity
	}
	o.cut.Heal()
	o.Run(5 * minute)
	o.second.Restore(backup)
	o.Await("the gap", 5*minute, func() bool { return len(o.second.Gaps()) > 0 })
}
