package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
)

// The notice of an erased text has taken its place, and then the lost phone's backup opens the text itself.
func TestARecoveredTextThatWasErasedPutsNoLaterMailInDoubt(t *testing.T) {
	w := startCrew(t)
	from, to := w.outsider, w.a
	backup := to.Backup()
	to.Kill()
	pos := w.write(from, to, "erased", report.Terms{}).Pos
	w.awaitState(from, pos, report.Saved)
	w.Must(w.deleteSent(from, pos))
	to.Destroy()
	next := to.Replace()
	next.Unwatched = true
	w.PublishCards(next.Card)
	w.awaitState(from, pos, report.Abandoned)
	w.Run(minute)
	if found, err := next.Recover(to, backup); found.Taken != 1 || err != nil {
		t.Fatal(found, err)
	}
	w.write(from, next, "next", report.Terms{})
	for _, text := range []string{"erased", "next"} {
		if in := w.awaitPost(text, next); in.Late || in.OrderUnknown {
			t.Errorf("%q is in its turn, and is marked: %+v", text, in)
		}
	}
}
