package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// Nobody tells the device of the break or of its end, and one of its home relays is silent throughout.
func TestMailCrossesSoonAfterALinkReturns(t *testing.T) {
	const returns, oneIn = 32, 8
	for _, l := range []link{lte, {300 * milli, 700}, {700 * milli, 100}, {2 * second, 30}} {
		floor := 3*l.trip + 1750*second/time.Duration(l.kbit*125)
		for away, slack := range map[time.Duration]time.Duration{10 * second: 1250 * milli, 2 * minute: 2250 * milli} {
			t.Run(fmt.Sprint(l.trip, " after ", away), func(t *testing.T) {
				play(t, sim.Config{Cells: 3}, func(s *stage) {
					phone, desk := s.from, s.to
					desk.Delay = milli
					s.put(l, phone)
					s.AwaitReceived(minute, phone.Send(desk, 120), desk.Send(phone, 120))
					s.Confine(phone.Home()[0])
					var waits []time.Duration
					for range returns {
						s.Run(s.Between(2*minute, 3*minute))
						block := s.Confine(phone)
						s.Run(second)
						texts := []*sim.Message{phone.Send(desk, 120), desk.Send(phone, 120)}
						s.Run(s.Between(away*8/10, away))
						block.Heal()
						back := s.Elapsed()
						s.AwaitReceived(2*minute, texts...)
						waits = append(waits, s.Elapsed()-back)
					}
					slices.Sort(waits)
					t.Log(waits)
					if limit := floor*14/10 + slack; waits[returns-returns/oneIn-1] > limit {
						t.Errorf("more than one return in %d took over %v", oneIn, limit)
					}
				})
			})
		}
	}
}
