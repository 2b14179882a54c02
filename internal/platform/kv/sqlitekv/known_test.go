package sqlitekv

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownADeletionIsErasedWhileASnapshotIsRead(t *testing.T) {
	known.Bug(t, "Erasure waits for a backup", "can still be recovered")
	dir, secret := create(t), kv.Write{Key: []byte("i1"), Value: []byte("Gate code 4471")}
	db := open(t, dir, nil)
	must(t, db.Commit([]kv.Write{secret}))
	must(t, db.Snapshot(func(string, io.Reader) error {
		must(t, db.Commit([]kv.Write{{Key: secret.Key}}))
		db.keepUp()
		if bytes.Contains(kvtest.Recover(t, dir, testKey), secret.Value) {
			t.Error("it can still be recovered")
		}
		return nil
	}))
}

func TestKnownAStoreThatTheLastReleaseHasUsedSinceIsSound(t *testing.T) {
	known.Bug(t, "Going back to 2.0.0 is taken for damage", "reports damage")
	dir, _ := filled(t, 0)
	ageless := optionsIn(dir, nil)
	ageless.AgesPath = ""
	db, err := Open(storeIn(dir), ageless)
	must(t, err)
	must(t, errors.Join(db.Commit([]kv.Write{{Key: []byte("count"), Value: []byte("later")}}), db.Close()))
	if _, damage := repaired(t, dir); damage.Unnamed {
		t.Error("it reports damage")
	}
}
