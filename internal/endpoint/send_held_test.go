package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func withTwoRelays(m *sim.Message) bool { return m.Outgoing().Where.Place == report.WithTwoRelays }

// startBesideADeadRelay leaves the sender with a search that waits for one of its home relays.
func (s *stage) startBesideADeadRelay() {
	s.put(satellite, s.from)
	s.wait(s.from.Send(s.to, 100))
	s.to.Kill()
	s.Confine(s.from.Home()[1])
	s.start(satellite, s.from)
}

func TestBesideADeadRelayTheUserSoonKnowsThatTwoRelaysHaveIt(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.startBesideADeadRelay()
		m := s.from.Send(s.to, 100)
		s.Await("word of the receipts", 7*satellite.trip, func() bool { return withTwoRelays(m) })
		if state := m.Outgoing().State; state != report.Queued {
			t.Errorf("it is %v before the search has ended", state)
		}
		s.Await("the search to end", minute, func() bool { return m.Saved })
		if s.Run(second); withTwoRelays(m) {
			t.Error("a saved message still has a place")
		}
	})
}

func TestOneReceiptIsNotShownAsTwo(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.startBesideADeadRelay()
		s.to.Home()[0].Kill()
		s.to.Home()[1].Kill()
		m := s.from.Send(s.to, 100)
		for range 100 {
			if s.Run(second / 2); withTwoRelays(m) {
				t.Fatal("it says that two relays have it")
			}
		}
	})
}

// Rule 17 for a burst, whose texts and copies together exceed what may be unanswered for a repeat.
func TestAPausedLeadCostsNoTextOfABurstARoundTrip(t *testing.T) {
	slow := link{2 * second, 30}
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.quicken()
		s.put(slow, s.from)
		s.wait(s.from.Send(s.to, 140))
		s.Run(minute)
		s.lead(s.from).Pause()
		began, waits := s.Elapsed(), make(map[*sim.Message]time.Duration)
		var burst []*sim.Message
		for step := 0; step < 400; step++ {
			if step%30 == 0 && len(burst) < 4 {
				burst = append(burst, s.from.Send(s.to, 140))
			}
			s.Run(20 * milli)
			for i, m := range burst {
				if !m.Received {
					waits[m] = s.Elapsed() - began - time.Duration(i)*600*milli
				}
			}
		}
		for i, m := range burst {
			if waits[m] > slow.trip*3/4+200*milli {
				t.Errorf("text %d took %v", i, waits[m])
			}
		}
	})
}
