package sim

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
)

// The seed cuts a restored sender off for two seconds of its survey, and later loses the acks of its mail.
// A change of timing can move this open bug to another seed.
func TestKnownARestoredSenderSoonPollsAfterAShortBreak(t *testing.T) {
	known.Bug(t, "A short break just after a restore can delay `delivered`", "is received, and its sender does not know")
	Harsh(t, Traced(Config{Seed: 53001604}))
}
