package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P3, for the table's row with no UDP. An idle device measures its uplink by nothing but its handshakes.
func TestWelcomesThatComeARoundTripLateDoNotSlowTheSearch(t *testing.T) {
	for seed := range uint64(32) {
		play(t, sim.Config{Cells: 1, Seed: seed}, func(s *stage) {
			d, l := s.from, link{2 * second, 30}
			honest := s.growAround(d, 20, 0, nil)
			d.NoDatagrams = true
			for _, r := range d.Home() {
				welcomed := false
				s.taps[r].Speak = func(to host.Link, f wire.Frame) {
					if _, welcomes := f.(*wire.Welcome); welcomes && to.Peer() == d.Key && !welcomed {
						welcomed = true
						s.After(l.trip, func() { r.Do(func() { to.Send(f) }) })
					} else {
						to.Send(f)
					}
				}
			}
			s.put(l, d)
			s.Confine(d, honest)
			s.hideAtOneRelay(d, honest)
			s.Await("the roster", minute, d.Current)
		})
	}
}
