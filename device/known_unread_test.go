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

func TestKnownAMessageThatDamageHasTakenIsNotCountedAsUnread(t *testing.T) {
	known.Bug(t, "A message that disk damage has taken can still count as unread", "count as unread")
	const pageSize = 4096
	n := dt.Start(t, 1)
	dir := n.Folder("bilal")
	bilal := dt.Open(t, dir, device.Options{})
	deliver(t, n.Device("amina"), "bilal", reports(200)...)
	dt.Check(bilal.Close())

	for at := 0; at < int(dt.Must(os.Stat(filepath.Join(dir, "mail.db"))).Size()); at += pageSize {
		spoiled := spoil(t, dir, func(store []byte) { clear(store[at+512:][:512]) })
		parts := dt.Must(devicedir.Folder{Dir: spoiled, Disk: durabletest.Hasty{}}.Open())
		d := dt.Must(device.OpenWith("", device.Options{Offline: true}, seam.Seams{Parts: parts}))
		listed, unread := len(dt.Must(d.Inbox(0, 300))), dt.Must(d.Conversations().Find("amina")).Unread
		dt.Check(d.Close())
		if unread > listed {
			t.Fatalf("after damage at %d, %d messages count as unread, and %d are left", at, unread, listed)
		}
	}
}
