package device_test

import (
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownADamagedStoreOnAFullDiskCanBeDeletedFrom(t *testing.T) {
	known.Bug(t, "A damaged store on a full disk can only be read", "repairing it needs a disk that takes writes")
	const count = 4000
	dir := spoil(t, withInbox(t, reports(count)...), func(store []byte) {
		for page := range 16 { // some of which hold messages
			clear(store[len(store)/2+page*4096:][:512])
		}
	})
	dt.Check(os.WriteFile(filepath.Join(dir, "mail.reserve"), make([]byte, 1<<20), 0o600))
	disk := durabletest.New(t, dir)
	disk.Leave(0)
	parts, err := devicedir.Folder{Dir: dir, Disk: disk}.Open()
	if err != nil {
		t.Fatal(err)
	}
	d, err := device.OpenWith(dir, device.Options{Offline: true}, seam.Seams{Parts: parts})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if err := d.DeleteThrough(dt.Context(t), count); err != nil {
		t.Error(err)
	}
}
