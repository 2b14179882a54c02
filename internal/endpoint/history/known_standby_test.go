package history

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/internal/testkit/known"
)

// Each standby starts from the same counts, and no owner shows it a stamp of the one before.
func TestKnownEachStandbyGoesOnAboveOneThatNobodyHeardOf(t *testing.T) {
	known.Bug(t, "A second standby's positions can be lower", "the one before had reached")
	rig := envtest.New(t, 1)
	var used uint64
	for range 30 {
		var leapt uint64
		h := New(rig.Env, new(links.Set), rows.LoadCounts(rig.Store), rig.Card, Hooks{Skip: func(bound uint64, _ bool) { leapt = bound }})
		h.Start()
		h.backupHome = h.homeKeys()
		h.BeforePosition()
		if leapt == 0 {
			t.Fatal("it has made no leap")
		} else if leapt < used {
			t.Fatalf("a standby goes on after %d, and the one before had reached %d", leapt, used)
		}
		used = leapt + 1
	}
}
