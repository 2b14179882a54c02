package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster/rostertest"
)

func TestNoWrongClockPurgesWhatIsSetAside(t *testing.T) {
	const far = rostertest.MaxLife + 2*day
	for name, skews := range map[string][2]time.Duration{"ahead afterwards": {0, far}, "behind at the hand-off": {-far, 0}} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			to.Kill()
			m := sim.SaveAndVanish(n, from, to, 1)[0]
			former := to.Home()
			setClocks := func(skew time.Duration) {
				for _, r := range former {
					r.Skew = skew
				}
			}
			setClocks(skews[0])
			sim.AddHomeFor(n, to)
			n.Publish()
			sim.AwaitSettled(n)
			setClocks(skews[1])
			n.Never("a former owner purged the letter", 3*minute, func() bool {
				return slices.ContainsFunc(former, func(r *sim.Relay) bool { return !r.Holds(m) })
			})
		})
	}
}
