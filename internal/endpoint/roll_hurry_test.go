package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestMailAfterAStartDoesNotWaitForARollToGather(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		for _, d := range s.Devices {
			d.Kill()
		}
		s.Run(minute)
		s.start(lte, s.from)
		began, m := s.Elapsed(), s.from.Send(s.to, 100)
		var askedAt, answeredAt time.Duration
		count(s, s.from, func(*wire.RollRequest) bool { askedAt = s.Elapsed(); return false })
		count(s, s.from, func(*wire.Roll) bool { answeredAt = s.Elapsed(); return false })
		s.Await("the mail to be saved", 2*second, func() bool { return m.Saved })
		t.Logf("the roll was answered after %v, and the mail saved after %v", answeredAt-began, s.Elapsed()-began)
		if took := answeredAt - askedAt; took <= 0 || took > 2*lte.trip {
			t.Errorf("the roll took %v", took)
		}
	})
}

func TestManyDevicesInAHurryShareTheirRelaysCalls(t *testing.T) {
	play(t, sim.Config{Cells: 2, Devices: 60}, func(s *stage) {
		lastAt, calls := make(map[[2]*world.Node]time.Duration), 0
		sim.Tally(s.Network, func(from, to *world.Node, f wire.Frame) int {
			if _, ok := f.(*wire.RollQuery); ok {
				route := [2]*world.Node{from, to}
				if gap := s.Elapsed() - lastAt[route]; gap < wire.FreshnessWait*9/10 {
					t.Errorf("two calls left %v apart", gap)
				}
				lastAt[route], calls = s.Elapsed(), calls+1
			}
			return 0
		})
		for _, d := range s.Devices {
			s.start(lte, d)
			d.Send(s.to, 100)
			s.Run(50 * milli)
		}
		if calls == 0 {
			t.Error("no call left")
		}
	})
}
