package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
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

func TestALostPhonesMailMovesBackToOwnersThatHaveSetItAside(t *testing.T) {
	for name, c := range map[string]struct {
		room               int64
		beforeLoss, atHome time.Duration
	}{
		"and have dropped it for room": {room: 200 << 20},
		"long before the loss":         {room: 1 << 40, beforeLoss: rostertest.MaxLife - day, atHome: 2 * day},
	} {
		t.Run(name, func(t *testing.T) {
			var first []*sim.Relay
			l := leaveMail(t, func(l leftMail) {
				first = l.lost.Home()
				sim.AddHomeFor(l.Network, l.lost)
				l.Publish()
				sim.AwaitSettled(l.Network)
				grow(l.Network, c.beforeLoss)
			})
			for _, room := range []int64{c.room, 1 << 40} {
				for _, r := range first {
					r.Disk.Capacity = room
				}
				l.Run(minute)
			}
			second := l.next.Home()
			l.RetireCell(second[0].Cell)
			l.Publish()
			sim.AwaitSettled(l.Network)
			for _, r := range second {
				r.Destroy()
			}
			grow(l.Network, c.atHome)
			l.expect(t, report.Recovered{Taken: len(l.messages)}, nil)
			sim.AwaitFiles(l.Network, minute, l.photo)
		})
	}
}
