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
)

func TestAMessageThatDamageHasTakenIsNotCountedAsUnread(t *testing.T) {
	t.Parallel()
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
		if unread != listed {
			t.Fatalf("after damage at %d, %d messages count as unread, and %d are left", at, unread, listed)
		}
	}
}

func TestAMessageCountsAsUnreadOnlyWhileItsFileIsThere(t *testing.T) {
	t.Parallel()
	dir := withInbox(t, []byte("First"), noise(60_000), []byte("Third"))
	paths, away := bulkFiles(dir), t.TempDir()
	for _, path := range paths {
		dt.Check(os.Rename(path, filepath.Join(away, filepath.Base(path))))
	}
	d := offlineOn(t, nil, dir)
	expect := func(when string, want int) {
		t.Helper()
		if listed, unread := dt.Must(d.Inbox(0, 10)), dt.Must(d.Conversations().Find("amina")).Unread; unread != want {
			t.Errorf("%s, %d of %d count as unread", when, unread, len(listed))
		}
	}
	expect("while it is away", 2)
	dt.Must(d.Conversations().MarkRead(dt.Context(t), "amina", dt.Must(d.Incoming(1)).Order))
	expect("once the first is read", 1)
	for _, path := range paths {
		dt.Check(os.Rename(filepath.Join(away, filepath.Base(path)), path))
	}
	expect("once it is back", 2)
}
