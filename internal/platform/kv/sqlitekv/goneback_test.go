package sqlitekv

import (
	"maps"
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
