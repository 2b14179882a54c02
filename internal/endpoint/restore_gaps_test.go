package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// An owner that was cut off brings old mail again, so the lost store's last acks are of messages that the backup has.
func TestAcksOfRepeatsHideNoGap(t *testing.T) {
	for _, c := range []struct{ repeats, lost, restores, gaps int }{{1, 1, 1, 1}, {30, 1, 1, 1}, {3, 0, 1, 0}, {1, 1, 2, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			n.ByCommand = true
			to.Kill()
			old, apart := sim.SendSome(from, to, c.repeats, 100), to.Home()[2]
			n.AwaitSaved(minute, old...)
			n.Run(sim.Soon)
			cut := n.Confine(apart)
			to.Start()
			sim.AwaitDelivered(n, old[len(old)-1])
			backup := sim.BackUpAndRestart(to)
			for range c.lost {
				sim.AwaitDelivered(n, from.Send(to, 100))
			}
			to.Kill()
			fromCell := n.Confine(apart, to)
			cut.Heal()
			to.Start()
			n.Run(minute)
			fromCell.Heal()
			n.Run(3 * minute)

			offline := n.Confine(to)
			for range c.restores {
				to.Restore(backup)
				n.Run(sim.Soon)
				backup = sim.BackUpAndRestart(to)
			}
			offline.Heal()
			n.Run(minute)
			if gaps := to.Gaps(); len(gaps) != c.gaps {
				t.Errorf("the gaps are %v", gaps)
			}
		})
	}
}

func TestAFastClocksAcksAreKept(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Life: 7 * day})
	n.ByCommand = true
	camp := n.NewCamp(to, sim.Bystander(n, from, to))
	backup, cut, stick := sim.BackUpAndRestart(to), camp.Isolate(), new(sim.Stick)
	boot(to, 3*day)
	order := from.Send(to, 100)
	n.AwaitSaved(minute, order)
	for range 3 {
		to.Swap(stick)
		from.Swap(stick)
	}
	sim.AwaitDelivered(n, order)
	boot(to, 0)
	cut.Heal()
	n.Run(minute)
	n.Skip(2 * time.Hour)
	n.Run(5 * minute)

	to.Restore(backup)
	n.Await("the gap", minute, func() bool { return len(to.Gaps()) > 0 })
}
