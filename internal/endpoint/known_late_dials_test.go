package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P3. The dials are put off to the last moment that suits LTE, which leaves no time for a handshake on the longer link.
// Every seed is late, by one to four seconds.
func TestKnownTheOneHonestRelayIsFoundByDialIfTheRoundTripGrowsAsDatagramsAreBlocked(t *testing.T) {
	known.Bug(t, "A block that cuts UDP as the link slows can cost the minute", "in vain for the burn")
	censored := plight{blocked: true, censored: true, fallsTo: link{2 * second, lte.kbit}}
	for run := range uint64(24) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			censored.begin(s, 20, lte)
			s.from.Radio.Loss = 0.03
			s.Await("the burn", minute, s.from.Current)
		})
	}
}
