package budget

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/known"
)

// Two replies to a restored device's survey come just after a break, before the link is measured again.
func TestKnownADebtShrinksWhenTheLinkProvesQuick(t *testing.T) {
	known.Bug(t, "A short break just after a restore can delay `delivered`", "polls for acks wait")
	b := New(at(time.Hour), func() {})
	b.Charge(Background, 2*554)
	b.SetRoundTrip(20 * time.Millisecond)
	b.ObserveHandshake(22 * time.Millisecond)
	if wait := b.Wait(Background); wait > 10*time.Second {
		t.Errorf("at %d bytes a second, polls for acks wait %v", b.Rate(), wait)
	}
}
