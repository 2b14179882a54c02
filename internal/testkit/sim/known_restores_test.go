package sim

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
)

// The seed restores two devices 45 times in a minute. A change to what seeds draw needs another such seed.
func TestKnownMailComesSoonAfterDozensOfRestores(t *testing.T) {
	known.Bug(t, "Dozens of restores in a row hold mail up", "is not received")
	Harsh(t, Config{Seed: 73007170})
}

func TestKnownSavedMailKeepsItsOrderThroughQuickRestores(t *testing.T) {
	known.Bug(t, "Quick restores of a sender can reorder its mail", "which was sent under the same name once that was saved")
	Harsh(t, Config{Seed: 78009450})
}
