package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The survivor has taken mail of the same sender before, so its own acks are among those that the owners could list.
func TestTheCopyThatIsLeftReportsWhatTheOtherTook(t *testing.T) {
	for left := range 2 {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			backup := sim.BackUpAndRestart(to)
			n.Run(minute)
			copies := []*sim.Device{to, to.Copy(backup)}
			survivor, other := copies[left], copies[1-left]
			deliverWithout := func(absent *sim.Device) {
				away, m := n.Confine(absent), from.Send(to, 100)
				n.Await("the other copy to take it", 2*minute, func() bool { return m.Delivered })
				away.Heal()
			}
			n.Run(minute)
			deliverWithout(other)
			n.Run(minute)
			known := len(survivor.Endpoint.Gaps())
			deliverWithout(survivor)
			n.Confine(other)
			n.Await("the gap", 3*minute, func() bool { return len(survivor.Endpoint.Gaps()) > known })
		})
	}
}
