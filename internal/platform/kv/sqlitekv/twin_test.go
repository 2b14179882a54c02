package sqlitekv

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

func TestAListOfAgesFromATwinFolderCostsNoRow(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		lead, theirs, ours int
		upgraded           bool
	}{{5, 10, 30, false}, {5, 30, 10, false}, {3, 7, 10, false}, {5, 10, 30, true}, {5, 30, 10, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			dir, _ := filled(t, 0)
			if c.upgraded {
				dropAges(t, dir, nil)
				must(t, os.Remove(filepath.Join(dir, "ages")))
			}
			twin, db := open(t, spoiled(t, dir, "store", slices.Clone), durabletest.Hasty{}), open(t, dir, durabletest.Hasty{})
			for range c.lead {
				age(t, twin, "same", 1)
			}
			if c.upgraded {
				churn(t, twin, "theirs")
			}
			age(t, twin, "theirs", c.theirs)
			must(t, twin.Close())
			age(t, db, "ours", c.ours)
			expectNoLossBeside(t, db, readFile(t, twin.AgesPath))
		})
	}
}

// The pages that a commit reads have the same ages in both folders.
func TestATwinsListIsFoundOutBeforeACommitAddsToIt(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	twin, db := open(t, spoiled(t, dir, "store", slices.Clone), durabletest.Hasty{}), open(t, dir, durabletest.Hasty{})
	count := func(db *DB, n string) {
		must(t, errors.Join(db.Commit([]kv.Write{{Key: []byte("count"), Value: []byte(n)}}), db.Erase()))
	}
	count(twin, "a")
	age(t, twin, "long", 1)
	age(t, db, "long", 1)
	count(db, "a")
	for _, db := range []*DB{twin, db} {
		must(t, db.Commit([]kv.Write{noise("iz", 10)}))
		count(db, "b")
	}
	rows := contents(t, db)
	must(t, errors.Join(twin.Close(), db.Close()))
	dir = spoiled(t, dir, "ages", func([]byte) []byte { return readFile(t, twin.AgesPath) })
	options := optionsIn(dir, durabletest.Hasty{})
	options.Repair = func(*DB) error { return nil }
	db, err := Open(storeIn(dir), options)
	must(t, err)
	count(db, "c")
	must(t, db.Close())
	rows["count"] = "c"
	got, _ := repaired(t, dir)
	if delete(got, "repaired"); !maps.Equal(got, rows) {
		t.Errorf("it has %d of %d rows", len(got), len(rows))
	}
}

// The file is whole as SQLite sees it, since the new row has taken the very pages of the old.
func TestALostWriteGivesNoRowTheBytesOfAnother(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	db := open(t, dir, durabletest.Hasty{})
	age(t, db, "old", 1)
	old := readFile(t, storeIn(dir))
	must(t, db.Commit([]kv.Write{{Key: []byte("iold0")}}))
	age(t, db, "other", 1)
	rows := contents(t, db)
	must(t, db.Close())
	tried := 0
	for at, now := 0, readFile(t, storeIn(dir)); at < min(len(old), len(now)); at += pageSize {
		if bytes.Equal(old[at:][:pageSize], now[at:][:pageSize]) {
			continue
		}
		tried++
		got, damage := repaired(t, spoiled(t, dir, "store", func(data []byte) []byte { copy(data[at:][:pageSize], old[at:]); return data }))
		if value, has := got["iother0"]; has && value != rows["iother0"] || !has && !damage.Unnamed {
			t.Errorf("with the page at %d put back, the row is garbled or silently lost", at)
		}
	}
	if tried < 3 {
		t.Errorf("only %d pages have changed", tried)
	}
}

// The first turn overwrites every page of the last two logs, and the second some older ones.
func TestAKillBeforeATurnOnTheLastReleaseIsNoticedIsNoDamage(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	db := open(t, dir, durabletest.Hasty{})
	age(t, db, "long", 12)
	age(t, db, "last", 1)
	age(t, db, "last", 1)
	age(t, db, "last", 1)
	must(t, db.Close())
	for _, key := range []string{"ilast0", "ilong0"} {
		asLastRelease(t, dir, func(db *DB) { must(t, db.Commit([]kv.Write{noise(key, 9000)})) })
		killed, rows := killedAfter(t, open(t, spoiled(t, dir, "store", slices.Clone), durabletest.Hasty{}), noise("count", 2))
		if got, damage := repaired(t, killed); !maps.Equal(got, rows) || !damage.At.IsZero() {
			t.Errorf("after %s it has %d of %d rows, and reports damage: %v", key, len(got), len(rows), !damage.At.IsZero())
		}
		repaired(t, dir)
	}
}
