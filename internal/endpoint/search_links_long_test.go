//go:build long

package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestTheOneHonestRelayOf300IsFoundOnASlowLinkUnderMoreSeeds(t *testing.T) {
	for run := uint64(1); run < 8; run++ {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { plight{}.playOn(s, 100, link{2 * second, 16}) })
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { plight{noDatagrams: true}.playOn(s, 100, link{100 * milli, 256}) })
	}
}

func TestALinkThatFellAsItWasBlockedGetsTheRosterInAMinuteUnderMoreSeeds(t *testing.T) {
	fallAsBlocked(t, 12, 48)
}

func TestALongLinkThatLosesThreeDatagramsGetsTheRosterInAMinuteUnderMoreSeeds(t *testing.T) {
	for run := uint64(16); run < 200; run++ {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { plight{lost: 3, blocked: true}.playOn(s, 20, longAndSlow) })
	}
}
