package pace_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
)

func TestOneLandingThatWasTooQuickMakesNoLinkThin(t *testing.T) {
	const trip = 700 * time.Millisecond
	var w pace.Window
	w.Fit(1<<20, trip*3/2)
	w.Land(w.Launch(100, 0), 10*time.Millisecond)
	w.Land(w.Launch(3000, time.Second), time.Second+trip)
	if w.Launch(3000, 2*time.Second); !w.Open() {
		t.Error("the window takes one letter a round trip")
	}
}
