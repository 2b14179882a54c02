package sqlitekv

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

// A btrfsDisk that is full only overwrites the blocks of pinned files, and cuts or removes files. Another program takes all that is freed.
type btrfsDisk struct {
	durable.Disk
	pinned []fs.FileInfo
	full   bool
}

type btrfsFile struct {
	durable.File
	disk *btrfsDisk
}

func (d *btrfsDisk) Copies(string) bool { return true }

func (d *btrfsDisk) isPinned(file fs.FileInfo) bool {
	return slices.ContainsFunc(d.pinned, func(other fs.FileInfo) bool { return os.SameFile(file, other) })
}

func (d *btrfsDisk) Pin(path string) bool {
	info, err := os.Stat(path)
	if err == nil && info.Size() == 0 {
		d.pinned = append(d.pinned, info)
	}
	return err == nil && d.isPinned(info)
}

func (d *btrfsDisk) Free(dir string) int64 {
	if d.full {
		return 0
	}
	return d.Disk.Free(dir)
}

func (d *btrfsDisk) Rename(from, to string) error {
	if d.full {
		return syscall.ENOSPC
	}
	return d.Disk.Rename(from, to)
}

func (d *btrfsDisk) Open(path string, flag int) (durable.File, error) {
	if _, missing := os.Stat(path); missing != nil && flag&os.O_CREATE != 0 && d.full {
		return nil, syscall.ENOSPC
	}
	file, err := d.Disk.Open(path, flag)
	return btrfsFile{file, d}, err
}

func (f btrfsFile) WriteAt(p []byte, at int64) (int, error) {
	if info, _ := f.Stat(); f.disk.full && (!f.disk.isPinned(info) || at+int64(len(p)) > (info.Size()+pageSize-1)/pageSize*pageSize) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, at)
}

// openPinned lets the store have one quiet moment first.
func openPinned(t *testing.T, dir string, disk *btrfsDisk) *DB {
	db := open(t, dir, disk)
	must(t, errors.Join(db.AddChecksums(), db.Close()))
	return open(t, dir, disk)
}

func TestAFullBtrfsDiskAllowsDeleting(t *testing.T) {
	t.Parallel()
	dir, disk := create(t), &btrfsDisk{Disk: durabletest.Hasty{}}
	db := open(t, dir, durabletest.Hasty{}) // as release 3.0.0, which pins nothing
	var texts []kv.Write
	for i := range 1000 {
		texts = append(texts, noise(fmt.Sprint("i", i), 3000))
	}
	must(t, errors.Join(db.Commit(slices.Clone(texts)), db.Close()))
	must(t, openPinned(t, dir, disk).Close())
	disk.full = true
	left := texts
	for _, count := range []int{0, 1, 1, 8, 990} {
		writes := []kv.Write{noise(fmt.Sprint("trace", len(left), count), 9000)} // so that the first ones grow the store
		for _, text := range left[:count] {
			writes = append(writes, kv.Write{Key: text.Key})
		}
		db, left = open(t, dir, disk), left[count:]
		if db.Room() > 0 {
			t.Error("it promises room that no new row can have")
		}
		must(t, errors.Join(db.Commit(writes), db.Erase(), db.Close()))
	}
	found := kvtest.Recover(t, dir, testKey)
	if slices.ContainsFunc(texts, func(text kv.Write) bool { return bytes.Contains(found, text.Value[:32]) }) {
		t.Error("a deleted row is still in the files")
	}
	if db = open(t, dir, durabletest.Hasty{}); len(contents(t, db)) != 5 || !db.Damage().At.IsZero() {
		t.Errorf("it has %d rows, and reports %+v", len(contents(t, db)), db.Damage())
	}
}

func TestAPowerCutAtAnyStepOfAPinnedStoreKeepsWhatWasConfirmed(t *testing.T) {
	t.Parallel()
	cutAtEachStep(t, func(dir string, disk *durabletest.Disk) *DB { return openPinned(t, dir, &btrfsDisk{Disk: disk}) })
}

func TestAPinnedStoreAgreesWithAMapAcrossSalvages(t *testing.T) {
	t.Parallel()
	dir := create(t)
	kvtest.AgreesWithAMap(t, func() kv.Backend {
		db := openPinned(t, dir, &btrfsDisk{Disk: durabletest.Hasty{}})
		db.writing.Lock()
		defer db.writing.Unlock()
		must(t, db.use(func() error { _, err := db.salvage(kv.ErrDamaged); return err }))
		if !db.pinned.Load() {
			t.Error("the new store is not pinned")
		}
		return db
	})
}
