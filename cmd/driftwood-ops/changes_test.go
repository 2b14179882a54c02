package main

import (
	"crypto/rand"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestARosterOfANewRootIsMoreThanARenewal(t *testing.T) {
	cells, _ := rostertest.Cells(rand.Reader, 1)
	live := &roster.Bundle{Roster: &roster.Roster{Version: 7, Cells: cells}}
	for version, want := range map[uint64]bool{8: false, roster.Window + 1: true} {
		if changes := showChanges(&ops.Review{Live: live}, &roster.Roster{Version: version, Cells: cells}); changes != want {
			t.Errorf("version %d counts as a change: %v", version, changes)
		}
	}
}
