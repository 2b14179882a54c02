package mailstore_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

func TestKnownPairsThatNoLongerWriteTakeNoMemory(t *testing.T) {
	known.Bug(t, "A relay's memory grows with its conversations", "pairs are in memory")
	l := relaytest.New(t)
	for i := range 100 {
		l.Deliver(i/10, i%10, 1)
	}
	l.Machine.Skew = 365 * 24 * time.Hour
	l.World.Run(time.Hour)
	if tally := l.Mail.Tally(); tally.Streams > 0 {
		t.Errorf("after a year, %d pairs are in memory", tally.Streams)
	}
}
