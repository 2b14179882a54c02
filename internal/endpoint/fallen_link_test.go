package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P3, for the first row of the threat model's table. No relay has been heard since the fall, so nothing has shown it.
func TestTheOneHonestRelayIsFoundOnALinkThatFellAsTheOthersWereBlocked(t *testing.T) {
	for _, place := range []int{4, 17, 24, 44} {
		play(t, sim.Config{Cells: 1, Seed: uint64(place)}, func(s *stage) {
			d := s.from
			honest := s.growAround(d, 20, 0, nil)
			s.put(lte, d)
			s.Run(time.Duration(place) * second)
			d.Delay, d.Radio.Rate = 800*milli, thinnest.kbit*125
			s.Confine(d, honest)
			s.hideAtOneRelay(d, honest)
			s.Await("the roster on the fallen link", minute, d.Current)
		})
	}
}

// P3, for its second row. A real link loses datagrams in the first too, since blocked dials cost it bytes.
func TestKnownTheOneHonestRelayIsFoundOnALinkThatFellAndLostADatagram(t *testing.T) {
	known.Bug(t, "A link that slows just as it is blocked can miss the minute", "in vain for the burn")
	p := plight{lost: 1, blocked: true, fallsTo: thinnest}
	for run := range uint64(24) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { p.playOn(s, 20, lte) })
	}
}

// P3, for the last row of that table. The order of the dials is drawn by lot, so about half of the runs are in time.
func TestKnownTheOneHonestRelayIsFoundOnALinkThatFellAfterTheLastRoll(t *testing.T) {
	known.Bug(t, "A link that has just slowed can miss the minute", "in vain for the burn")
	p := plight{noDatagrams: true, fallsTo: link{2 * second, 30}}
	for run := range uint64(24) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { p.playOn(s, 20, lte) })
	}
}
