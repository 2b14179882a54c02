package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownACancelledTextThatABackupSendsIsMarkedLate(t *testing.T) {
	known.Bug(t, "A cancelled message that a backup sends is not marked late", "is not marked late")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	acquainted(n, from, to)
	texts, backup, cut := queueOffline(n, from, to)
	n.Must(cancel(from, texts[0]))
	cut.Heal()
	n.Await("the second text to be delivered", minute, func() bool { return texts[1].Delivered })

	// The simulation's checks don't know that a restore undoes a cancel.
	from.Unwatched, to.Unwatched = true, true
	from.Restore(backup)
	n.Run(3 * minute)
	inbox := to.Endpoint.Inbox(0, 999)
	last := inbox[len(inbox)-1]
	if n.Marked(last.Body) != texts[0] {
		t.Fatalf("the inbox ends with %v", n.Marked(last.Body))
	}
	if !last.Late {
		t.Error("the first text came after the second, and is not marked late")
	}
}
