package sqlitekv

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// killedAfter returns a copy of a store that has one commit in its log, and the rows that it should have.
func killedAfter(t *testing.T, db *DB, w kv.Write) (dir string, rows map[string]string) {
	db.writing.Lock() // which keeps its upkeep from emptying the log
	must(t, db.salvaging(func() error { return db.commitWrites([]kv.Write{w}, 0) }))
	dir = spoiled(t, db.dir(), "ages", slices.Clone)
	db.writing.Unlock()
	return dir, contents(t, db)
}

func TestAKillAfterATurnOnTheLastReleaseIsToldFromALostLog(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	db := open(t, dir, durabletest.Hasty{})
	age(t, db, "new", 3)
	must(t, db.Close())
	asLastRelease(t, dir, func(*DB) {})
	dropAges(t, dir, nil)
	killed, rows := killedAfter(t, open(t, dir, durabletest.Hasty{}), noise("ilast", 9000))
	lost := spoiled(t, killed, "store"+LogSuffix, func([]byte) []byte { return nil })
	if got, damage := repaired(t, killed); !maps.Equal(got, rows) || !damage.At.IsZero() {
		t.Errorf("a sound store has %d of %d rows, and reports damage: %v", len(got), len(rows), !damage.At.IsZero())
	}
	if _, damage := repaired(t, lost); !damage.Unnamed {
		t.Error("a lost log is not reported")
	}
}

// expectRows allows a repair, which such a store may be given for no need.
func expectRows(t *testing.T, dir string, want map[string]string) {
	t.Helper()
	got, _ := repaired(t, dir)
	delete(got, "repaired")
	if !maps.Equal(got, want) {
		t.Errorf("a sound store has %d of %d rows, or some are changed", len(got), len(want))
	}
}

// The store is killed after its upgrade, before any page bears an age.
func TestALogThatTheLastReleaseEmptiedCostsNoRowAndALostOneIsReported(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	dropAges(t, dir, nil)
	must(t, os.Remove(filepath.Join(dir, "ages")))
	db := open(t, dir, durabletest.Hasty{})
	db.writing.Lock() // which keeps its upkeep from emptying the log
	for _, w := range []kv.Write{noise("ilast", 9000), noise("count", 2)} {
		must(t, db.commitWrites([]kv.Write{w}, 0))
	}
	emptied, lost := spoiled(t, dir, "ages", slices.Clone), spoiled(t, dir, "store"+LogSuffix, func([]byte) []byte { return nil })
	db.writing.Unlock()

	asLastRelease(t, emptied, func(*DB) {})
	expectRows(t, emptied, contents(t, db))
	if _, damage := repaired(t, lost); !damage.Unnamed {
		t.Error("a lost log is not reported")
	}
}

func TestAStoreWithOneAgedPageKeepsItsRowsIfTheLastReleaseEmptiedTheLog(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	dropAges(t, dir, nil)
	must(t, os.Remove(filepath.Join(dir, "ages")))
	db := open(t, dir, durabletest.Hasty{})
	db.writing.Lock()
	first := make([]byte, pageRoom)
	must(t, db.use(func() error { return db.main.readPage(1, first) }))
	must(t, db.use(func() error { return db.main.writePage(1, first) }))
	must(t, db.use(db.main.sync))
	db.writing.Unlock()
	must(t, db.Close())
	db = open(t, dir, durabletest.Hasty{})
	db.writing.Lock() // which keeps its upkeep from emptying the log
	for _, w := range []kv.Write{noise("ilast", 9000), noise("count", 2)} {
		must(t, db.commitWrites([]kv.Write{w}, 0))
	}
	killed := spoiled(t, dir, "ages", slices.Clone)
	db.writing.Unlock()
	asLastRelease(t, killed, func(*DB) {})
	expectRows(t, killed, contents(t, db))
}

func TestATurnOnTheLastReleaseDoesNotExcuseALogThatItNeverHad(t *testing.T) {
	t.Parallel()
	for name, turn := range map[string]func(dir string) string{
		"closed": func(dir string) string {
			asLastRelease(t, dir, func(db *DB) { churn(t, db, "old") })
			return dir
		},
		"killed, with a longer log of its own": func(dir string) (killed string) {
			asLastRelease(t, dir, func(db *DB) { killed, _ = killedAfter(t, db, noise("iold", 9000)) })
			return killed
		},
	} {
		dir, _ := filled(t, 0)
		killed, _ := killedAfter(t, open(t, dir, durabletest.Hasty{}), noise("count", 2))
		lost := turn(spoiled(t, killed, "store"+LogSuffix, func([]byte) []byte { return nil }))
		if _, damage := repaired(t, lost); !damage.Unnamed {
			t.Errorf("%s: a lost log is not reported", name)
		}
	}
}

func TestAKillWhileTheLastReleasesLogGoesOnIsNoDamage(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	var theirs string
	asLastRelease(t, dir, func(db *DB) { theirs, _ = killedAfter(t, db, noise("iold", 9000)) })
	killed, rows := killedAfter(t, open(t, theirs, durabletest.Hasty{}), noise("count", 2))
	if got, damage := repaired(t, killed); !maps.Equal(got, rows) || !damage.At.IsZero() {
		t.Errorf("a sound store has %d of %d rows, and reports %+v", len(got), len(rows), damage)
	}
}

func TestALostLogIsStillReportedIfTheStartThatFoundItWasCutShort(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	killed, _ := killedAfter(t, open(t, dir, durabletest.Hasty{}), noise("count", 2))
	lost := spoiled(t, killed, "store"+LogSuffix, func([]byte) []byte { return nil })
	options := optionsIn(lost, durabletest.Hasty{})
	options.Repair = func(db *DB) error { return errors.Join(db.trimLog(), db.full()) } // as a commit that fails after its first step
	if _, err := Open(storeIn(lost), options); err == nil {
		t.Fatal("the start was not cut short")
	}
	if got, damage := repaired(t, lost); !damage.Unnamed || got["repaired"] == "" {
		t.Error("the loss is forgotten")
	}
	options.Repair = func(*DB) error { return errors.New("the same loss is repaired again") }
	db, err := Open(storeIn(lost), options)
	must(t, err)
	must(t, db.Close())
}
