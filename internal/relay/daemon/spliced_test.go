package daemon

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/relay/node"
)

func TestAStoreWithMailOfNoSenderIsSetAside(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	db, err := pebblekv.Open(s.path(storeMount), pebblekv.Options{})
	must(t, err)
	var senders []kv.Write
	must(t, db.Scan([]byte{node.SenderTable}, []byte{node.SenderTable + 1}, func(key, _ []byte) bool {
		senders = append(senders, kv.Write{Key: []byte(string(key))})
		return true
	}))
	must(t, db.Commit(senders))
	must(t, db.Close())

	c.restartAll(func(*seat) {})
	s.awaitWhole(3)
	if !exists(s.path(dataDir, asideDir)) {
		t.Error("the store was not set aside")
	}
}

// A crampedDisk has room for a little mail, but not for the copy of a store.
type crampedDisk struct{ vfs.FS }

func (crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: defaultReserve + 1<<20}, nil
}

func TestAHalfCopiedStoreThatIsTooLargeToReadIsLeftAlone(t *testing.T) {
	t.Parallel()
	_, s := savedAlone(t)
	store, away := s.path(storeMount), s.path("away")
	must(t, os.Rename(store, away))
	s.start(nil)
	s.awaitLost()
	s.stop()

	must(t, os.RemoveAll(store))
	must(t, os.Rename(away, store))
	must(t, os.WriteFile(s.path(storeMount, "ballast"), make([]byte, 2<<20), 0o600))
	finish := cutShort(t, s.path(storeMount, "commits-?"))
	d := &daemon{Config: s.config}
	d.FS = vfs.Default
	before := d.lookOfData(nil)
	s.start(crampedDisk{vfs.Default})
	s.awaitLost()
	if after := d.lookOfData(nil); after != before {
		t.Fatalf("the store was\n%s\nand is\n%s", before, after)
	}
	finish()
	s.awaitOwnLetters(3)
}
