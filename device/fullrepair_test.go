package device_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestADamagedStoreOnAFullDiskCanBeDeletedFrom(t *testing.T) {
	const count = 4000
	dir := spoil(t, withInbox(t, reports(count)...), func(store []byte) {
		for page := range 16 { // some of which hold messages
			clear(store[len(store)/2+page*4096:][:512])
		}
	})
	dt.Check(os.WriteFile(filepath.Join(dir, "mail.reserve"), make([]byte, 1<<20), 0o600))
	disk := durabletest.New(t, dir)
	disk.Leave(0)
	open := func() *device.Device {
		parts := dt.Must(devicedir.Folder{Dir: dir, Disk: disk}.Open())
		return dt.Must(device.OpenWith(dir, device.Options{Offline: true}, seam.Seams{Parts: parts}))
	}
	d := open()
	err := d.DeleteThrough(dt.Context(t), count)
	if errors.Is(err, sqlitekv.ErrRestart) { // as it must after so much damage on any disk
		d.Close()
		disk.Leave(0)
		d = open()
		if sound := len(dt.Must(d.Inbox(0, count))); sound < count*9/10 {
			t.Errorf("the repair has left %d messages", sound)
		}
		err = d.DeleteThrough(dt.Context(t), count)
	}
	defer d.Close()
	if err != nil {
		t.Fatal(err)
	}
	if left := dt.Must(d.Inbox(0, count)); len(left) > 0 {
		t.Errorf("%d messages are left", len(left))
	}
}
