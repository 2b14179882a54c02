package sqlitekv

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

func TestARowThatWasReadLatelyOutlivesNeitherARollbackNorItsDeletion(t *testing.T) {
	t.Parallel()
	dir, key := create(t), []byte("key")
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	expect := func(want, when string) {
		t.Helper()
		for range 2 { // the second read is from memory, and must not see what the caller did to the first
			got, err := db.Get(key)
			if err != nil || string(got) != want {
				t.Fatalf("%s it reads as %q (%v), and not %q", when, got, err, want)
			}
			clear(got)
		}
	}
	expect("", "at first")
	must(t, db.Commit([]kv.Write{{Key: key, Value: []byte("stored")}}))
	expect("stored", "after a commit")

	failed := false
	disk.Before(func(op, path string) error {
		if failed || op != "sync" || !strings.HasSuffix(path, LogSuffix) {
			return nil
		}
		failed = true
		expect("unsynced", "in the middle of a commit")
		return syscall.EIO
	})
	if err := db.Commit([]kv.Write{{Key: key, Value: []byte("unsynced")}}); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the commit gives %v", err)
	}
	expect("stored", "after a rollback")

	must(t, db.Commit([]kv.Write{{Key: key}}))
	must(t, db.Erase())
	if len(db.conn.recent[string(key)]) > 0 {
		t.Error("an erased row is still kept in memory")
	}
	expect("", "once it is erased")
}
