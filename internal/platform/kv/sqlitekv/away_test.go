package sqlitekv

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

func TestABulkFolderThatIsAwayCostsNoRow(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 0)
	bulk, away := filepath.Join(dir, "bulk"), filepath.Join(dir, "away")
	must(t, os.Rename(bulk, away))
	db := open(t, dir, durabletest.Hasty{})
	written := db.Commit([]kv.Write{noise("iphoto", 100<<10)})
	read := db.Scan(nil, nil, func(_, _ []byte) bool { return true })
	must(t, db.Close())
	if written == nil || read == nil {
		t.Fatalf("without the folder a commit gives %v, and a scan %v", written, read)
	}
	must(t, os.Rename(away, bulk))
	if got, damage := repaired(t, dir); !maps.Equal(got, rows) || !damage.At.IsZero() {
		t.Errorf("%d of %d rows are left, and it reports %+v", len(got), len(rows), damage)
	}
}

func TestAFileThatIsAwayKeepsItsRowThoughTheDamageIsForgotten(t *testing.T) {
	t.Parallel()
	photo := noise("iphoto", 100<<10)
	for name, takeAway := range map[string]func(path string) error{
		"missing":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 4096) },
	} {
		for _, forgotten := range []bool{false, true} {
			dir := create(t)
			db := open(t, dir, durabletest.Hasty{})
			must(t, db.Commit([]kv.Write{photo}))
			path := filepath.Join(dir, filesOf(t, dir)[2])
			file := readFile(t, path)
			must(t, takeAway(path))
			got, err := db.Get(photo.Key)
			if got != nil || err != nil || len(contents(t, db)) > 0 || len(db.Damage().Lost) != 1 {
				t.Fatalf("%s: it gives %d bytes and %v, and reports %+v", name, len(got), err, db.Damage())
			}
			db.writing.Lock()
			err = db.use(func() error { _, err := db.salvage(kv.ErrDamaged); return err })
			db.writing.Unlock()
			if forgotten {
				db.ForgetDamage()
			}
			must(t, errors.Join(err, db.Close(), os.WriteFile(path, file, 0o600)))

			db = open(t, dir, durabletest.Hasty{})
			got, err = db.Get(photo.Key)
			if !bytes.Equal(got, photo.Value) || err != nil || slices.ContainsFunc(db.Damage().Lost, func(key []byte) bool { return bytes.Equal(key, photo.Key) }) {
				t.Errorf("%s, forgotten %v: once it is back it gives %d bytes and %v, and reports %+v", name, forgotten, len(got), err, db.Damage())
			}
		}
	}
}

func TestMiddlingRowsThatCannotBeDoneWithoutNeedNoFile(t *testing.T) {
	t.Parallel()
	dir := create(t)
	db := open(t, dir, durabletest.Hasty{})
	var texts []kv.Write
	for name := 'a'; name <= 'z'; name++ {
		texts = append(texts, noise("text "+string(name), 4<<10))
	}
	must(t, db.Commit(texts))
	must(t, os.RemoveAll(filepath.Join(dir, "bulk")))
	if got := contents(t, db); len(got) != len(texts) {
		t.Errorf("%d of %d rows are left", len(got), len(texts))
	}
}

func TestARowThatCannotBeDoneWithoutWaitsForItsFiles(t *testing.T) {
	t.Parallel()
	for _, givenUp := range []bool{false, true} {
		dir, list := create(t), noise("team", 100<<10)
		db := open(t, dir, durabletest.Hasty{})
		must(t, errors.Join(db.Commit([]kv.Write{list}), db.Close()))
		bulk, away := filepath.Join(dir, "bulk"), filepath.Join(dir, "away")
		must(t, errors.Join(os.Rename(bulk, away), os.Mkdir(bulk, 0o700)))
		db = open(t, dir, durabletest.Hasty{})
		db.Repair = func(*DB) error { return nil }
		if givenUp {
			must(t, os.WriteFile(filepath.Join(bulk, "lost"), nil, 0o600))
		}
		if _, err := db.Get(list.Key); err == nil || errors.Is(err, ErrRestart) != givenUp {
			t.Errorf("given up %v: reading it gives %v", givenUp, err)
		}
		must(t, errors.Join(db.Close(), os.Remove(bulk), os.Rename(away, bulk)))
		if got, _ := repaired(t, dir); (len(got) == 0) != givenUp {
			t.Errorf("given up %v: with the files back it has %d rows", givenUp, len(got))
		}
	}
}

func TestAStoreCoversNoCopyFromBetweenTwoAbsencesOfAFile(t *testing.T) {
	t.Parallel()
	dir := create(t)
	db := open(t, dir, durabletest.Hasty{})
	must(t, db.Commit([]kv.Write{noise("iphoto", 100<<10)}))
	path, away := filepath.Join(dir, filesOf(t, dir)[2]), filepath.Join(dir, "away")
	must(t, errors.Join(os.Rename(path, away), db.Verify(), os.Rename(away, path), db.Verify()))
	whole := db.NameCopy()
	must(t, errors.Join(os.Remove(path), db.Verify()))
	if slices.Contains(db.Covers(), whole) {
		t.Error("the only copy of the file could be replaced")
	}
}
