package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Each false claim takes a question and a piece to refute: 335 bytes up, so 76 s for 57 at 250 bytes a second.
func TestKnownAThinLinkAmongLiarsGetsTheRosterInAMinute(t *testing.T) {
	known.Bug(t, "Some searches do not fit the minute at 2 kbit/s", "in vain for the roster")
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		d, honest := s.from, s.foreign(s.from)[4]
		s.put(thinnest, d)
		s.Confine(d, sim.Parties(s.Seated())...)
		for _, r := range s.Seated() {
			if r != honest {
				r.Turn("freeze", "forge")
			}
		}
		s.Burn(d.Home()[0])
		s.Publish(honest)
		s.Await("the roster", minute, d.Current)
	})
}

// A handshake is 1,150 bytes up, so 57 of them take over four minutes.
func TestKnownAThinLinkWithoutDatagramsFindsTheOneHonestRelayInAMinute(t *testing.T) {
	known.Bug(t, "Some searches do not fit the minute at 2 kbit/s", "in vain for the roster")
	for _, place := range []int{4, 24, 44} {
		play(t, sim.Config{Cells: 20}, func(s *stage) {
			s.from.NoDatagrams = true
			s.put(thinnest, s.from)
			s.publishToOne(s.from, s.foreign(s.from)[place])
			change(s, s.from.Home(), func(*wire.Roll) bool { return false })
			s.Await("the roster", minute, s.from.Current)
		})
	}
}

// A pass over 60 relays takes 10 to 12 s at 2 kbit/s.
func TestKnownAThinLinkThatLosesThreeDatagramsGetsTheRosterInAMinute(t *testing.T) {
	known.Bug(t, "Some searches do not fit the minute at 2 kbit/s", "in vain for the roster")
	for _, place := range []int{4, 24, 44} {
		play(t, sim.Config{Cells: 20}, func(s *stage) {
			d, honest, toLose := s.from, s.foreign(s.from)[place], 0
			d.Layer = filteredHost{
				blocksDial: func(string) bool { return false },
				answer:     func(string) (time.Duration, bool) { toLose--; return 0, toLose >= 0 },
			}.layer
			s.put(thinnest, d)
			s.publishToOne(d, honest)
			s.Confine(d, honest)
			toLose = 3
			s.Await("the roster", minute, d.Current)
		})
	}
}

func TestKnownADeviceThatKeepsRestartingOnAThinLinkGetsTheRosterInAMinute(t *testing.T) {
	known.Bug(t, "Some searches do not fit the minute at 2 kbit/s", "in vain for the roster")
	playRestarts(t, thinnest, false, 12*second, 5*second)
}
