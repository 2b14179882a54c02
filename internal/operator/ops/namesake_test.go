package ops

import (
	"crypto/rand"
	"slices"
	"testing"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestANamesakeThatNeverHandedOverHoldsUpNoOther(t *testing.T) {
	b := secondRoster(func(r *roster.Roster) {
		burnSeats(r, 0, 1, 2)
		earlier, _ := rostertest.NewRelay(rand.Reader, "c01-a")
		r.Removed = slices.Insert(r.Removed, 0, roster.Removed{Relay: earlier, Cell: "c01", Version: 1, At: r.Issued})
	})
	witness := sawRemoval(b.Roster.Removed[1])
	removed := surveyOf(b, words{"c01-a": unsettled, "c02-a": witness, "c02-b": witness}).RemovedRelays()
	if removed[0].SafeToDestroy || !removed[1].SafeToDestroy {
		t.Errorf("the first is %s, and the second is %s", removed[0].Fate(), removed[1].Fate())
	}
}

func TestAWriteOffByANameThatTwoRelaysHaveAsksForAKey(t *testing.T) {
	s := Unasked(secondRoster(func(r *roster.Roster) {
		burnSeats(r, 0, 1, 2)
		earlier, _ := rostertest.NewRelay(rand.Reader, "c01-a")
		r.Removed = slices.Insert(r.Removed, 0, roster.Removed{Relay: earlier, Cell: "c01", Version: 1, At: r.Issued})
	}))
	removed := s.RemovedRelays()
	if s.WriteOff([]string{"c01-a"}) == nil {
		t.Error("both are written off")
	}
	if err := s.WriteOff([]string{removed[0].Key.String()}); err != nil || !removed[0].WrittenOff || removed[1].WrittenOff {
		t.Errorf("by its key: %v", err)
	}
}
