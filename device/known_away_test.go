package device_test

import (
	"bytes"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownALongTextThatLaterMailHasPassedLeavesOnceItsFilesAreBack(t *testing.T) {
	known.Bug(t, "A long text whose files are away can be abandoned", "the long text is abandoned")
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, bilal, long := n.Folder("amina"), n.Device("bilal"), noise(100_000)
	amina := dt.Open(t, dir, device.Options{Offline: true})
	sent := dt.Must(amina.Send(ctx, "bilal", long, ""))
	dt.Check(amina.Close())
	putBack := takeFilesAway(t, dir)

	amina = dt.Open(t, dir, device.Options{})
	awaitMissingFile(t, amina, sent.Pos)
	deliver(t, amina, "bilal", []byte("Help"))
	dt.Check(amina.Close())
	putBack()

	amina = dt.Open(t, dir, device.Options{})
	if m := dt.Must(amina.Outgoing(sent.Pos)); m.State == device.Abandoned {
		t.Fatal("the long text is abandoned, though its files are back")
	}
	if got := dt.Next(t, bilal, 1).Body; !bytes.Equal(got, long) {
		t.Errorf("the second message has %d bytes", len(got))
	}
}
