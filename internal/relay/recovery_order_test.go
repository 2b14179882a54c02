package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The lost phone had an order, and had put its file off. A correction was saved later.
func TestARecoveryKeepsAnAwaitedMessageInItsPlace(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.SetFetchLimit(10_000)
	m := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(minute, m)
	n.AwaitReceived(minute, m)
	n.Run(minute)
	to.Kill()
	backup := to.Backup()
	sim.SaveAndVanish(n, from, to, 1)
	next := replaced(n, to)
	next.Unwatched = true
	next.Start()
	n.Run(minute)
	if got, err := next.Recover(to, backup); got.Taken != 2 || err != nil {
		t.Fatal(got, err)
	}
	if last := next.Endpoint.Inbox(0, 2)[1]; len(last.Attachments) > 0 && !last.Late {
		t.Error("the order is behind its correction, and is not marked late")
	}
}
