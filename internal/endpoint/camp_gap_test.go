package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The owners have the ack of the first text. That of the second went with the two stores.
func TestAGapIsSuspectedWhenBothEndsOfNearbyMailHaveLostTheirStores(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		a, b := s.Devices[0], s.Devices[1]
		s.awaitShown(report.Delivered, 5*second, a.Send(b, 100))
		s.Run(minute)
		camp := s.NewCamp(a, b)
		s.Run(5 * second)
		backup := b.Snapshot()
		uplink := camp.Isolate()
		s.awaitShown(report.Delivered, minute, a.Send(b, 100))
		a.Destroy()
		s.ByCommand = true
		b.Restore(backup)
		uplink.Heal()
		next := a.Replace()
		s.PublishCards(next.Card)
		s.AwaitReceived(2*minute, next.Send(b, 100))
		if gaps := b.Endpoint.Gaps(); len(gaps) != 1 || !gaps[0].Unsure {
			s.Failf("the gaps are %v", gaps)
		}
	})
}

func TestAGapIsReportedThoughItsNearbyAckReachesTheOwnersAfterTheRestore(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inCamp(t, sim.Config{Cells: 2}, 2, func(s *stage, c *sim.Camp, uplink *sim.Cut) {
			a, b := s.Devices[0], s.Devices[1]
			backup := sim.BackUpAndRestart(b)
			s.awaitShown(report.Delivered, minute, a.Send(b, 100))
			a.CutPower() // so that its upload does not get through when the uplink returns
			s.Run(5 * minute)
			s.ByCommand = true
			b.Restore(backup)
			uplink.Heal()
			s.Sever(a, b)
			s.Run(30 * minute)
			if restarts {
				b.Kill()
			}
			a.Start()
			s.Run(minute)
			b.Start()
			s.Await("the gap", map[bool]time.Duration{false: 10 * minute, true: 20 * second}[restarts], func() bool { return len(b.Gaps()) > 0 })
		})
	}
}
