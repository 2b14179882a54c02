package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The new owners have no ack yet when they are first asked, and the sender writes no more.
func TestADeviceThatIsRestoredWhileItsMailboxMovesReportsItsGaps(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.ByCommand = true
		sim.AwaitDelivered(n, from.Send(to, 100))
		backup := sim.BackUpAndRestart(to)
		sim.AwaitDelivered(n, from.Send(to, 100))
		to.Kill()
		slowUntil := n.Elapsed() + minute
		for _, r := range to.Home() {
			sim.Meddle(r, func(l host.Link, f wire.Frame) {
				if _, isPage := f.(*wire.AnswersPage); isPage && n.Elapsed() < slowUntil {
					n.After(slowUntil-n.Elapsed(), func() { r.Do(func() { l.Send(f) }) })
				} else {
					l.Send(f)
				}
			})
		}
		n.Run(sim.Soon)
		n.RetireCell(to.Home()[0].Cell)
		n.Publish()
		to.Restore(backup)
		for range 60 {
			n.Run(5 * second)
			if restarts {
				to.Kill()
				to.Start()
			}
		}
		if !slices.Equal(gapSenders(to, false), []string{from.Identity.Name}) {
			t.Errorf("restarts %v: the gaps are %+v", restarts, to.Gaps())
		}
	}
}
