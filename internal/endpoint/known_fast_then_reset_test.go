package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownRelaysSaveALifeFromAFastClockThatIsThenReset(t *testing.T) {
	known.Bug(t, "A fast clock that a reboot then resets can erase timed messages early", "is erased, though the device reached [23] relays")
	rebootAfterAFastClock(t, -60*day)
}

func TestRelaysSaveALifeFromAFastClockThatIsThenRight(t *testing.T) { rebootAfterAFastClock(t, 0) }

// rebootAfterAFastClock boots a device offline with a fast clock, and then online with the given skew.
func rebootAfterAFastClock(t *testing.T, skew time.Duration) {
	n, from, to := timed(t, day)
	deliverTimed(n, from, to)
	cut := n.Confine(to)
	boot(to, 2*day)
	n.Run(10 * second)
	cut.Heal()
	boot(to, skew)
	n.Run(5 * minute)
	reached := len(to.Status().Connected)
	// With a right clock, a message that was only hidden is shown again.
	boot(to, 0)
	if n.Run(minute); copiesLeft(from, to) != 2 {
		t.Fatalf("a message with most of its life left is erased, though the device reached %d relays", reached)
	}
}
