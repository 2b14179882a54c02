package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAnIdleDeviceOnAQuickLinkWakesItsRadioSeldom(t *testing.T) {
	for _, cells := range []int{3, 20, 100} {
		t.Run(fmt.Sprint(cells, " cells"), func(t *testing.T) {
			t.Parallel()
			play(t, sim.Config{Cells: 1}, func(s *stage) {
				s.growAround(s.from, cells, 0, nil)
				visits := s.watch(lte, s.from)
				s.Run(2 * minute)
				wakeUps, lastAt := 0, s.Elapsed()
				count(s, s.from, func(wire.Frame) bool {
					if s.Elapsed() > lastAt+5*second {
						wakeUps++
					}
					lastAt = s.Elapsed()
					return false
				})
				s.Run(10 * minute)
				if wakeUps > 16 || len(*visits) > 0 {
					t.Errorf("%d wake-ups and %d visits in ten minutes", wakeUps, len(*visits))
				}
			})
		})
	}
}

// awaitRest waits until a device has left a quick link's time between two keep-alives.
func (s *stage) awaitRest(d *sim.Device) {
	lastAt, gap := s.Elapsed(), time.Duration(0)
	count(s, d, func(*wire.RollRequest) bool {
		lastAt, gap = s.Elapsed(), s.Elapsed()-lastAt
		return false
	})
	s.Await("a long rest", 5*minute, func() bool { return gap > 35*second })
}

// P3. The roster comes out just as the longest rest begins.
func TestTheOneHonestRelayIsFoundAfterAQuickLinksRest(t *testing.T) {
	for _, cells := range []int{3, 20, 100} {
		for _, p := range plights {
			p.rests = true
			t.Run(fmt.Sprint(cells, " cells, ", p.name), func(t *testing.T) { p.play(t, cells, link{100 * milli, 1000}) })
		}
	}
}
