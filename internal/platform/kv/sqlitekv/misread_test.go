package sqlitekv

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// A misreadDisk gives zeros for a stretch of one file, which is sound.
type misreadDisk struct {
	durabletest.Hasty
	path        string
	from, until int64
}

func (d misreadDisk) Open(path string, flag int) (durable.File, error) {
	file, err := d.Hasty.Open(path, flag)
	if err != nil || path != d.path {
		return file, err
	}
	return misreadFile{file, d}, nil
}

type misreadFile struct {
	durable.File
	disk misreadDisk
}

func (f misreadFile) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(p, at)
	if from, until := max(f.disk.from-at, 0), min(f.disk.until-at, int64(n)); from < until {
		clear(p[from:until])
	}
	return n, err
}

func TestAnOpeningThatFailsOnAMisreadErasesNothing(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	for n := range 12 {
		must(t, db.Commit([]kv.Write{noise(fmt.Sprint("a", n), 900), noise(fmt.Sprint("i", n), 900), noise("index", 40<<10)}))
		if n == 8 {
			must(t, db.Erase()) // the rest stays in the log
		}
	}
	want, failures := contents(t, db), 0
	for _, name := range []string{"store", "store" + LogSuffix} {
		info, err := os.Stat(filepath.Join(dir, name))
		must(t, err)
		for from := int64(0); from < info.Size(); from += 2 * pageSize {
			for _, until := range []int64{from + pageSize, info.Size()} {
				cut := disk.Cut(nil)
				misread, err := Open(storeIn(cut), optionsIn(cut, misreadDisk{path: filepath.Join(cut, name), from: from, until: until}))
				if err == nil {
					misread.Close()
					continue
				}
				failures++
				if got := contents(t, open(t, cut, durabletest.Hasty{})); !maps.Equal(got, want) {
					t.Errorf("bytes %d to %d of %s were misread (%v), and %d of %d rows are left", from, until, name, err, len(got), len(want))
				}
			}
		}
	}
	if failures == 0 {
		t.Error("no opening failed")
	}
}

// withoutInodes has room for bytes, and for no further file or folder.
type withoutInodes struct{ durabletest.Hasty }

func (d withoutInodes) Open(path string, flag int) (durable.File, error) {
	if _, err := os.Stat(path); err != nil && flag&os.O_CREATE != 0 {
		return nil, syscall.ENOSPC
	}
	return d.Hasty.Open(path, flag)
}

func (withoutInodes) Mkdir(string) error { return syscall.ENOSPC }

func TestADiskWithoutInodesTakesLargeValuesAndDeletions(t *testing.T) {
	t.Parallel()
	for _, hasBulkDir := range []bool{false, true} {
		dir := create(t)
		db := open(t, dir, durabletest.Hasty{})
		earlier := noise("i earlier", 100)
		if hasBulkDir {
			earlier = noise("i earlier", 100<<10)
		}
		must(t, errors.Join(db.Commit([]kv.Write{earlier}), db.Close()))

		db = open(t, dir, withoutInodes{})
		photo, text := noise("i photo", 256<<10), noise("long text", 2<<20)
		must(t, errors.Join(db.Commit([]kv.Write{photo, text}), db.Commit([]kv.Write{{Key: earlier.Key}}), db.Erase(), db.Close()))
		got := contents(t, open(t, dir, durabletest.Hasty{}))
		if len(got) != 2 || got["i photo"] != string(photo.Value) || got["long text"] != string(text.Value) {
			t.Errorf("it has %d rows, or other bytes", len(got))
		}
	}
}
