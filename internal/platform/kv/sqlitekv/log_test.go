package sqlitekv

import (
	"maps"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

func TestWhatTheLastReleaseAddedToALogIsKept(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	must(t, db.Commit([]kv.Write{noise("i1", 100)}))
	db.writing.Lock()
	db.mu.Lock()
	db.log.age, db.log.headed = 0, false // its frames then bear no age, as those of 2.0.0
	db.mu.Unlock()
	db.writing.Unlock()
	must(t, db.Commit([]kv.Write{noise("i2", 100)}))
	after := open(t, disk.Cut(nil), durabletest.Hasty{})
	if got := contents(t, after); len(got) != 2 || !maps.Equal(got, contents(t, db)) || !after.Damage().At.IsZero() {
		t.Errorf("it has %d rows, and the damage %+v", len(got), after.Damage())
	}
}

func TestABadSectorInTheLastCommitIsReportedAfterAPowerCut(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	db.writing.Lock() // which keeps its upkeep from emptying the log
	must(t, db.commitWrites([]kv.Write{noise("i1", 100)}, 0))
	must(t, db.commitWrites([]kv.Write{noise("i2", 100)}, 0))
	image := disk.Cut(nil)
	db.writing.Unlock()
	got, damage := repaired(t, spoiled(t, image, "store"+LogSuffix, func(data []byte) []byte { clear(data[len(data)-512:]); return data }))
	if got["i1"] == "" || got["i2"] != "" || got["repaired"] == "" || !damage.Unnamed {
		t.Errorf("it has %d rows, and reports %+v", len(got), damage)
	}
}
