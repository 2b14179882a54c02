package budget

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
)

func at(now time.Duration) func() time.Duration { return func() time.Duration { return now } }

// An answer that waited while the phone slept took a minute, which says nothing of the link.
func TestASleepHoldsUpNoHandshakeForLong(t *testing.T) {
	b := New(at(time.Hour), func() {})
	b.BeginTurn(true)
	b.SetRoundTrip(time.Minute)
	if wait := b.HomeTurn(false, false) - time.Hour; wait > 20*time.Second || b.RoundTrip() > timers.LongestTrip {
		t.Errorf("the next waits %v, and the round trip is %v", wait, b.RoundTrip())
	}
}

func TestALinkThatSlowsIsMeasuredAgain(t *testing.T) {
	retimed := 0
	b := New(at(time.Hour), func() { retimed++ })
	b.SetRoundTrip(20 * time.Millisecond)
	b.ObserveHandshake(22 * time.Millisecond)
	fast := b.Rate()
	for range 2 {
		b.ObserveUpload(pace.Flight{Size: 300}, 2*time.Second)
	}
	if retimed == 0 || b.Rate() != fast {
		t.Errorf("slow texts had it timed %d times, and took the rate from %d to %d", retimed, fast, b.Rate())
	}
	b.SetRoundTrip(2500 * time.Millisecond)
	if !b.ObserveTrain(166, 660*time.Millisecond, true) || !b.Thin() || b.Rate() > 300 {
		t.Errorf("at 2 kbit/s the rate is %d", b.Rate())
	}
}
