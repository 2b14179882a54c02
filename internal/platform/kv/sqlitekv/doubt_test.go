package sqlitekv

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// churn deletes some rows, and adds others that are longer than a page. It returns all that there then are.
func churn(t *testing.T, db *DB, tag string) map[string]string {
	for i, key := range slices.Sorted(maps.Keys(contents(t, db))) {
		if i%8 == 1 {
			must(t, db.Commit([]kv.Write{{Key: []byte(key)}, noise(fmt.Sprint("i", tag, i), 9000)}))
		}
	}
	return contents(t, db)
}

// asLastRelease uses a store as release 2.0.0 does, which writes no ages.
func asLastRelease(t *testing.T, dir string, use func(*DB)) {
	before, options := readFile(t, storeIn(dir)), optionsIn(dir, durabletest.Hasty{})
	options.AgesPath = ""
	db, err := Open(storeIn(dir), options)
	must(t, err)
	use(db)
	must(t, db.Close())
	dropAges(t, dir, before)
}

// dropAges seals every page again without an age, unless it is as it was before.
func dropAges(t *testing.T, dir string, before []byte) {
	data, file := readFile(t, storeIn(dir)), sealedFile{kind: 'p'}
	for at := 0; at < len(data); at += pageSize {
		if page := data[at:][:pageSize]; at >= len(before) || !bytes.Equal(page, before[at:][:pageSize]) {
			plain, _, err := testKey.Open(nil, page, file.label(int64(at)))
			must(t, err)
			testKey.Seal(page[:0], plain, file.label(int64(at)))
		}
	}
	must(t, os.WriteFile(storeIn(dir), data, 0o600))
}

// After a kill, nothing shows whether that release found the log, so the store must say that it may lack rows.
func TestAStoreThatTheLastReleaseHasUsedSinceIsSound(t *testing.T) {
	t.Parallel()
	uses := map[string]func(*DB){
		"one row": func(db *DB) { must(t, db.Commit([]kv.Write{{Key: []byte("count"), Value: []byte("99")}})) },
		"much":    func(db *DB) { churn(t, db, "old") },
	}
	for name, use := range uses {
		for _, killed := range []bool{false, true} {
			dir, _ := filled(t, 0)
			if killed {
				db := open(t, dir, durabletest.Hasty{})
				db.writing.Lock() // which keeps its upkeep from emptying the log
				must(t, db.commitWrites([]kv.Write{noise("ilast", 9000)}, 0))
				dir = spoiled(t, dir, "ages", slices.Clone)
				db.writing.Unlock()
			}
			var truth map[string]string
			asLastRelease(t, dir, func(db *DB) { use(db); truth = contents(t, db) })
			for range 2 {
				got, damage := repaired(t, dir)
				if killed {
					delete(got, "repaired")
				}
				if !maps.Equal(got, truth) || damage.At.IsZero() == killed || len(damage.Lost) > 0 {
					t.Errorf("%s, killed %v: it has %d of %d rows, and reports damage: %v", name, killed, len(got), len(truth), !damage.At.IsZero())
				}
			}
		}
	}
}

func TestTheFirstWriteAfterAnUpgradeIsMissedIfItIsLost(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 0)
	dropAges(t, dir, nil)
	must(t, os.Remove(filepath.Join(dir, "ages")))
	old, db := readFile(t, storeIn(dir)), open(t, dir, durabletest.Hasty{})
	truth := churn(t, db, "new")
	must(t, db.Close())
	now, tried := readFile(t, storeIn(dir)), 0
	for at := 0; at < len(old) && tried < 12; at += 5 * pageSize {
		if bytes.Equal(old[at:][:pageSize], now[at:][:pageSize]) {
			continue
		}
		tried++
		got, damage := repaired(t, spoiled(t, dir, "store", func(data []byte) []byte { copy(data[at:][:pageSize], old[at:]); return data }))
		if !maps.Equal(got, truth) && !damage.Unnamed {
			t.Errorf("with the page at %d put back, it has other rows and reports nothing", at)
		}
		for key, value := range got {
			if key != "repaired" && value != truth[key] && value != rows[key] {
				t.Errorf("the page at %d has garbled %.5s", at, key)
			}
		}
	}
	if tried == 0 {
		t.Error("no page has changed")
	}
}

func TestAListOfAgesFromAnotherMomentCostsNoRow(t *testing.T) {
	t.Parallel()
	early, _ := filled(t, 0)
	db := open(t, early, durabletest.Hasty{})
	churn(t, db, "first")
	must(t, db.Erase())
	db.writing.Lock() // which keeps its upkeep from emptying the log
	must(t, db.commitWrites([]kv.Write{noise("ilast", 9000)}, 0))
	earlyRows, late := contents(t, db), early
	early = spoiled(t, early, "ages", slices.Clone)
	db.writing.Unlock()
	lateRows := churn(t, db, "second")
	must(t, db.Close())
	for _, c := range []struct {
		dir, agesFrom string
		rows          map[string]string
	}{{late, early, lateRows}, {early, late, earlyRows}} {
		clone := spoiled(t, c.dir, "ages", func([]byte) []byte { return readFile(t, filepath.Join(c.agesFrom, "ages")) })
		got, damage := repaired(t, clone)
		if delete(got, "repaired"); !maps.Equal(got, c.rows) || !damage.Unnamed {
			t.Errorf("it has %d of %d rows, and warns: %v", len(got), len(c.rows), damage.Unnamed)
		}
	}
}

func TestABadSectorAfterTheLastReleasesUseCostsOnlyItsOwnRows(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	var truth map[string]string
	asLastRelease(t, dir, func(db *DB) { truth = churn(t, db, "old") })
	got, _ := repaired(t, spoiled(t, dir, "store", func(data []byte) []byte { clear(data[len(data)-512:]); return data }))
	maps.DeleteFunc(truth, func(key, value string) bool { return got[key] == value || !strings.HasPrefix(key, "iold") })
	if len(truth) > 4 {
		t.Errorf("it has lost %d long rows", len(truth))
	}
}

// The log's pages then point at others that the main file has yet to get.
func TestAMainFileThatIsPutBackUnderALaterLogGarblesNoRow(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 0)
	db := open(t, dir, durabletest.Hasty{})
	maps.Copy(rows, churn(t, db, "first"))
	must(t, db.Erase())
	old := readFile(t, storeIn(dir))
	maps.Copy(rows, churn(t, db, "second"))
	must(t, db.Erase())
	var writes []kv.Write
	for i, key := range slices.Sorted(maps.Keys(contents(t, db))) {
		if strings.HasPrefix(key, "isecond") && i%3 == 0 {
			writes = append(writes, kv.Write{Key: []byte(key)})
		}
	}
	db.writing.Lock() // which keeps its upkeep from emptying the log
	must(t, db.commitWrites(writes, 0))
	clone := spoiled(t, dir, "store", func([]byte) []byte { return old })
	db.writing.Unlock()
	got, damage := repaired(t, clone)
	for key, value := range got {
		if key != "repaired" && value != rows[key] {
			t.Errorf("it has garbled %.12s", key)
		}
	}
	if !damage.Unnamed {
		t.Error("it reports nothing")
	}
}

func TestARepairThatIsCutShortBeforeItDropsTheListCostsNoRow(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 0)
	stale := readFile(t, filepath.Join(dir, "ages"))
	db := open(t, dir, durabletest.Hasty{})
	db.writing.Lock()
	err := db.use(func() error { _, err := db.salvage(kv.ErrDamaged); return err })
	db.writing.Unlock()
	must(t, err)
	clone := spoiled(t, dir, "store", slices.Clone)
	must(t, os.WriteFile(filepath.Join(clone, "ages"), stale, 0o600))
	got, _ := repaired(t, clone)
	if delete(got, "repaired"); !maps.Equal(got, rows) {
		t.Errorf("it has %d of %d rows", len(got), len(rows))
	}
}
