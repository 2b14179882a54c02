package sqlitekv

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// A falteringDisk fails the reads that a test picks, and has lost nothing.
type falteringDisk struct {
	durable.Disk
	fails func(path string, at int64) error
}

type falteringFile struct {
	durable.File
	fails func(at int64) error
}

func (d falteringDisk) Open(path string, flag int) (durable.File, error) {
	file, err := d.Disk.Open(path, flag)
	if err != nil {
		return nil, err
	}
	return falteringFile{file, func(at int64) error { return d.fails(path, at) }}, nil
}

func (f falteringFile) ReadAt(p []byte, at int64) (int, error) {
	if err := f.fails(at); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, at)
}

func unchanged(data []byte) []byte { return data }

func TestReadsThatFailForAWhileCostNoRow(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 2)
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ETIMEDOUT} {
		for first := int64(0); first < 400; first += 1 + first/2 {
			for _, count := range []int64{3, 45} {
				t.Run(fmt.Sprint(int(errno), "/", first, "/", count), func(t *testing.T) {
					t.Parallel()
					var reads atomic.Int64
					disk := falteringDisk{durabletest.Hasty{}, func(string, int64) error {
						if n := reads.Add(1); first < n && n <= first+count {
							return errno
						}
						return nil
					}}
					clone := spoiled(t, dir, "store", unchanged)
					if db, err := Open(storeIn(clone), optionsIn(clone, disk)); err == nil {
						db.Scan(nil, nil, func(_, _ []byte) bool { return true })
						db.Close()
					}
					if got := contents(t, open(t, clone, durabletest.Hasty{})); !maps.Equal(got, rows) {
						t.Errorf("%d of %d rows are left", len(got), len(rows))
					}
				})
			}
		}
	}
}

func TestALogOfWhichNothingReadsIsKept(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 2)
	disk := falteringDisk{durabletest.Hasty{}, func(path string, _ int64) error {
		if path == storeIn(dir)+LogSuffix {
			return syscall.EIO
		}
		return nil
	}}
	if db, err := Open(storeIn(dir), optionsIn(dir, disk)); err == nil {
		db.Close()
	}
	if got := contents(t, open(t, dir, durabletest.Hasty{})); !maps.Equal(got, rows) {
		t.Errorf("%d of %d rows are left", len(got), len(rows))
	}
}

func TestAPageThatNeverReadsAgainIsGivenUp(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 0)
	var salvaged atomic.Bool
	db := open(t, dir, renamingDisk{falteringDisk{durabletest.Hasty{}, func(path string, at int64) error {
		if path == storeIn(dir) && at == 2*pageSize && !salvaged.Load() { // the root of the rows
			return syscall.EIO
		}
		return nil
	}}, &salvaged})
	if got := contents(t, db); !maps.Equal(got, rows) || !salvaged.Load() {
		t.Errorf("%d of %d rows are left, and salvaged is %v", len(got), len(rows), salvaged.Load())
	}
}

type renamingDisk struct {
	durable.Disk
	renamed *atomic.Bool
}

func (d renamingDisk) Rename(from, to string) error {
	d.renamed.Store(true)
	return d.Disk.Rename(from, to)
}

func withoutBulkReads(dir string) durable.Disk {
	return falteringDisk{durabletest.Hasty{}, func(path string, _ int64) error {
		if filepath.Dir(path) == filepath.Join(dir, "bulk") {
			return syscall.EIO
		}
		return nil
	}}
}

func TestASalvageKeepsTheRowOfAFileThatItCannotRead(t *testing.T) {
	t.Parallel()
	dir, text := create(t), noise("itext", 100<<10)
	db := open(t, dir, withoutBulkReads(dir))
	must(t, db.Commit([]kv.Write{text}))
	db.writing.Lock()
	err := db.use(func() error { _, err := db.salvage(kv.ErrDamaged); return err })
	db.writing.Unlock()
	must(t, errors.Join(err, db.Close()))
	if got := contents(t, open(t, dir, durabletest.Hasty{})); got["itext"] != string(text.Value) {
		t.Error("the row is gone")
	}
}

func TestAFileThatCannotBeReadForALongWhileKeepsItsRow(t *testing.T) {
	t.Parallel()
	dir, text := create(t), noise("itext", 100<<10)
	db := open(t, dir, withoutBulkReads(dir))
	must(t, db.Commit([]kv.Write{text}))
	if got := contents(t, db); len(got) > 0 || len(db.Damage().Lost) != 1 {
		t.Errorf("it lists %d rows, and reports %+v", len(got), db.Damage())
	}
	must(t, db.Snapshot(func(_ string, contents io.Reader) error { _, err := contents.Read(make([]byte, 1000)); return err }))
	must(t, db.Close())
	if got := contents(t, open(t, dir, durabletest.Hasty{})); got["itext"] != string(text.Value) {
		t.Error("the row is gone")
	}
}

func TestManyFilesThatCannotBeReadAreWaitedForOnce(t *testing.T) {
	t.Parallel()
	const files = 20
	dir := create(t)
	db := open(t, dir, durabletest.Hasty{})
	for i := range files {
		must(t, db.Commit([]kv.Write{noise(fmt.Sprint("itext", i), 40<<10)}))
	}
	must(t, db.Close())
	synctest.Test(t, func(t *testing.T) {
		db, began := open(t, dir, withoutBulkReads(dir)), time.Now()
		if got := contents(t, db); len(got) > 0 || len(db.Damage().Lost) != files || time.Since(began) > 4*time.Second {
			t.Errorf("after %v it lists %d rows, and reports %d", time.Since(began), len(got), len(db.Damage().Lost))
		}
	})
	if got := contents(t, open(t, dir, durabletest.Hasty{})); len(got) != files {
		t.Errorf("%d rows are left", len(got))
	}
}
