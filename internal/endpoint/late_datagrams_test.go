package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// A device with no path can time its link by nothing else.
func TestLateDatagramsDoNotSlowAQuickLinksSearch(t *testing.T) {
	for _, c := range []struct {
		liars, place int
		blocked      time.Duration
	}{{1, 24, 2 * minute}, {1, 44, 0}, {5, 34, 2 * minute}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			play(t, sim.Config{Cells: 20}, func(s *stage) {
				d, liars, honest := s.from, s.foreign(s.from)[:c.liars], s.foreign(s.from)[c.place]
				lies := func(relay string) bool {
					return slices.ContainsFunc(liars, func(r *sim.Relay) bool { return r.Name == relay })
				}
				d.Layer = filteredHost{
					blocksDial: lies,
					answer:     func(relay string) (time.Duration, bool) { return 4 * second, !lies(relay) },
				}.layer
				s.put(lte, d)
				cut := s.Confine(d, sim.Parties(liars)...)
				s.Run(c.blocked)
				s.hideAtOneRelay(d, honest)
				cut.Heal()
				s.Confine(d, append(sim.Parties(liars), honest)...)
				s.Await("the roster", minute, d.Current)
			})
		})
	}
}
