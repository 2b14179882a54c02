package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A draft has no run for a note to list, and the first header to a name carries no runs.
func TestKnownFirstTextsBehindACancelledOneDoNotComeAgain(t *testing.T) {
	known.Bug(t, "A restored sender can repeat mail to a new phone", "the new phone has")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	texts, backup, cut := queueOffline(n, from, to)
	n.Must(cancel(from, texts[0]))
	cut.Heal()
	awaitAllDelivered(n, texts[1:])
	if got := restoreForReplacement(t, n, from, to, backup); len(got) != 1 {
		t.Errorf("the new phone has %v", got)
	}
}

// The note counts from a message that the backup never had, and the last cancel writes none.
func TestKnownTextsDoNotComeAgainAfterCancelsOfLaterOnes(t *testing.T) {
	known.Bug(t, "A restored sender can repeat mail to a new phone", "the new phone has")
	if got, owed := cancelAroundABackup(t, 3, 1, 3, 5); len(got) != len(owed) {
		t.Errorf("the new phone has %v, want %v", got, owed)
	}
}

// The second salvage can prove no letter of the first's chain, since none has its own id.
func TestKnownTextsDoNotComeAgainAfterTwoSalvages(t *testing.T) {
	known.Bug(t, "A restored sender can repeat mail to a new phone", "the new phone has")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	_, backup, cut := queueOffline(n, from, to)
	from.Unwatched, to.Unwatched = true, true
	for range 2 {
		damaged := sim.BackUpAndRestart(from)
		damaged.Disk.Table()[string(rows.Salvaged.Key())] = []byte{1}
		from.Restore(damaged)
	}
	cut.Heal()
	n.Await("the deliveries", 2*minute, func() bool { return from.Status().Undelivered == 0 })
	if got := restoreForReplacement(t, n, from, to, backup); len(got) != 0 {
		t.Errorf("the new phone has %v", got)
	}
}

// The recipient knew the text by its id, which went back with its store. Its jump passes over runs, and the text comes in another.
func TestKnownARestoredRecipientTakesNoMovedTextFromItsGap(t *testing.T) {
	known.Bug(t, "A restored device can get mail from its gap again", "the restored phone has")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	had, older := len(to.Inbox), sim.BackUpAndRestart(to)
	texts, backup, cut := queueOffline(n, from, to)
	n.Must(cancel(from, texts[0]))
	cut.Heal()
	awaitAllDelivered(n, texts[1:])
	from.Unwatched, to.Unwatched = true, true
	to.Restore(older)
	n.Run(minute)
	from.Restore(backup)
	n.Run(3 * minute)
	for _, m := range to.Endpoint.Inbox(0, 9)[had:] {
		if n.Marked(m.Body) == texts[1] {
			t.Errorf("the restored phone has %s again", texts[1])
		}
	}
}

// The note of the cancel still says that the text is owed, though a later phone has had it.
func TestKnownACancelledTextOfABackupGoesToOnlyOneReplacement(t *testing.T) {
	known.Bug(t, "A restored sender can repeat mail to a new phone", "the third phone has")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	texts, backup, cut := queueOffline(n, from, to)
	n.Must(cancel(from, texts[0]))
	cut.Heal()
	awaitAllDelivered(n, texts[1:])
	if got := restoreForReplacement(t, n, from, to, backup); len(got) != 1 {
		t.Fatalf("the second phone has %v", got)
	}
	if got := restoreForReplacement(t, n, from, n.Bearers[to.Identity.Name], backup); len(got) != 0 {
		t.Errorf("the third phone has %v", got)
	}
}
