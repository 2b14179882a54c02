package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// A restored sender seals the same messages again under later dates, so the owners have two chains of letters that do not open.
func TestABacklogThatItsPhoneCannotOpenComesSoonAndLeavesOneGap(t *testing.T) {
	for _, senderRestored := range []bool{false, true} {
		t.Run(fmt.Sprint(senderRestored), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.ByCommand = true
			n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
			to.Kill()
			from.Kill()
			offline := n.Confine(from)
			from.Start()
			backlog := sim.SendSome(from, to, 300, 100)
			backup := sim.BackUpAndRestart(from)
			offline.Heal()
			n.AwaitSaved(minute, backlog...)
			if senderRestored {
				from.Restore(backup)
				n.Run(sim.Soon)
			}
			if !backlog[0].Protected() {
				t.Fatal("the backlog has no keys of its own")
			}
			to.Delay = 100 * milli
			to.LoseTrees()
			began := n.Elapsed()
			n.AwaitReceived(10*minute, backlog...)
			// A round trip for every other message would take longer.
			if took := n.Elapsed() - began; took > 30*second || len(to.Gaps()) > 1 {
				t.Errorf("it took %v, and left %d gaps", took, len(to.Gaps()))
			}
		})
	}
}
