package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// Relays can call a renewal current only once they hold it.
func TestMailLeavesSoonAfterARenewalThatReachedTheDeviceFirst(t *testing.T) {
	for _, cells := range []int{1, 3} {
		play(t, sim.Config{Cells: cells, Life: 10 * minute}, func(s *stage) {
			s.from.Skew = -30 * second // so it is the home relays that tell it of the expiry
			for range 4 {
				s.Run(s.Bundle.Roster.Expires.Sub(s.Time()) + minute)
				s.Renew()
				s.from.Import(s.Bundle)
				s.Await("the renewal", second, s.from.Current)
				s.AwaitSaved(8*second, s.from.Send(s.to, 100))
			}
		})
	}
}

// P4: with these clocks wrong too, a true expiry looks like a glitch that was put right. The device still counts its own running time.
func TestClocksTurnedBackHereAndAtHomeGainOnlyTheTimeThatTheRosterTookToCome(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 2, Life: 20 * minute})
	n.Renew()
	n.Run(30 * second)
	n.Publish()
	n.Run(20*minute + 30*second)
	d.Skew = -day
	for _, r := range n.Seated() {
		r.Skew = -day
	}
	n.Never("the device could send again", 3*minute, func() bool { return d.Status().CanSend })
	if !refusesAsExpired(n, d, to) {
		t.Error("it took a message")
	}
}
