package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownASavedFileOutlivesThePhoneThatTookItsText(t *testing.T) {
	known.Bug(t, "A saved file can be lost with the phone that took its text", "in vain for the saved file")
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := to.Backup()
	to.SetFetchLimit(1)
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(sim.Soon, photo)
	n.AwaitReceived(sim.Soon, photo)
	n.Run(sim.Soon) // The text's ack reaches the owners.
	if to.HasFiles(photo) {
		t.Fatal("the phone fetched the file before it was lost")
	}
	from.Destroy()
	to.Destroy()
	next := to.Replace()
	n.PublishCards(next.Card)
	n.Run(sim.Soon)
	found, err := next.Recover(to, backup)
	if err != nil {
		t.Fatal(err)
	}
	var kept int64
	for _, r := range to.Home() {
		kept += r.BlobBytes()
	}
	t.Logf("the recovery reports %+v, and the owners keep %d bytes of files", found, kept)
	n.Await("the saved file to reach the new phone", 10*minute, func() bool { return next.HasFiles(photo) })
}
