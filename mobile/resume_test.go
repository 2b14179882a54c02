package mobile

import (
	"os"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAnAppResumesAtItsCursorUnlessThatCouldSkipMail(t *testing.T) {
	n := dt.Start(t, 1)
	bilal, dir := n.Device("bilal"), n.Folder("amina")
	receive := func(phone *Device, text string) *Incoming {
		heard := make(recorder, 1)
		phone.Listen(heard)
		sent := dt.Must(bilal.Send(dt.Context(t), "amina", []byte(text), ""))
		dt.Must(bilal.Wait(dt.Context(t), sent.Pos, device.Delivered))
		return <-heard
	}
	expect := func(phone *Device, what, cursor string, want int64) {
		t.Helper()
		if pos, err := phone.Resume(cursor); pos != want || err != nil {
			t.Errorf("%s gives %d and %v, not %d", what, pos, err, want)
		}
	}

	phone := dt.Must(Open(dir, ""))
	expect(phone, "no cursor", "", 0)
	first := receive(phone, "one")
	dt.Check(phone.Close())
	snapshot := t.TempDir()
	dt.Check(os.CopyFS(snapshot, os.DirFS(dir)))

	phone = dt.Must(Open(dir, ""))
	lost := receive(phone, "two")
	dt.Check(phone.DeleteIncoming(lost.Pos))
	expect(phone, "a deleted message's cursor", lost.Cursor, lost.Pos)
	if _, err := phone.Resume("nonsense"); err == nil {
		t.Error("nonsense was taken for a cursor")
	}
	dt.Must(phone.SyncUntil(in(dt.Patience)))
	dt.Check(phone.Close())
	if _, err := phone.Resume(first.Cursor); err == nil {
		t.Error("a closed device gave a position")
	}

	phone = dt.Must(Open(snapshot, ""))
	defer phone.Close()
	expect(phone, "a cursor past the end", lost.Cursor, 0)
	next := receive(phone, "three")
	expect(phone, "a cursor that both folders had", first.Cursor, first.Pos)
	expect(phone, "the lost folder's cursor", lost.Cursor, 0)
	expect(phone, "a new cursor", next.Cursor, next.Pos)
}
