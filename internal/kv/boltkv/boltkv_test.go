package boltkv

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/kv"
	"tideline.example/driftwood/internal/kv/kvtest"
)

func open(t testing.TB, dir string) *DB {
	db, err := Open(filepath.Join(dir, "store"))
	kvtest.Must(t, err)
	return db
}

func TestAgreesWithAMap(t *testing.T) {
	dir := t.TempDir()
	kvtest.AgreesWithAMap(t, func() kv.Backend { return open(t, dir) })
}

func TestASecondOpenerIsTurnedAway(t *testing.T) {
	dir := t.TempDir()
	defer open(t, dir).Close()
	if _, err := Open(filepath.Join(dir, "store")); !errors.Is(err, ErrInUse) {
		t.Fatal(err)
	}
}

func TestTheLargestValue(t *testing.T) {
	db := open(t, t.TempDir())
	defer db.Close()
	photo := bytes.Repeat([]byte("photo..."), 1<<20)
	kvtest.Must(t, db.Commit([]kv.Write{{Key: []byte("k"), Value: photo}}))
	if got, err := db.Get([]byte("k")); !bytes.Equal(got, photo) || db.Room() <= 0 {
		t.Fatal(len(got), err, db.Room())
	}
}

func TestDamageIsNoticed(t *testing.T) {
	dir, history := t.TempDir(), kvtest.History{Keys: 10, Size: 100}
	db := open(t, dir)
	for n := range 30 {
		kvtest.Must(t, db.Commit(history.Commit(n+1)))
	}
	kvtest.Must(t, db.Close())
	history.DamageIsNoticed(t, dir, 600, func(dir string) (kv.Backend, error) {
		db, err := Open(filepath.Join(dir, "store"))
		if errors.Is(err, ErrFellBack) {
			return Open(filepath.Join(dir, "store"))
		} else if err != nil {
			return nil, err
		}
		if n, err := history.Applied(t, db); err == nil && n != 30 {
			t.Errorf("the store went back to commit %d without a word", n)
		}
		return db, nil
	})
}

// After a failed sync the kernel may drop the meta page that bbolt goes on from.
func TestACommitDoesNotBuildOnAMetaPageThatWasNeverSynced(t *testing.T) {
	dir, history := t.TempDir(), kvtest.History{Keys: 10, Size: 100}
	db := open(t, dir)
	for n := 1; n <= 3; n++ {
		kvtest.Must(t, db.Commit(history.Commit(n)))
	}
	onDisk := make([]byte, 2*os.Getpagesize())
	_, err := db.file.ReadAt(onDisk, 0)
	kvtest.Must(t, errors.Join(err, db.Commit(history.Commit(4))))
	if db.Commit([]kv.Write{{Value: []byte("stands in for a failure of the last sync")}}) == nil {
		t.Fatal("a row with no key was taken")
	}
	_, err = db.file.WriteAt(onDisk, 0)
	kvtest.Must(t, errors.Join(err, db.Commit(history.Commit(5)), db.Close()))

	db = open(t, dir)
	defer db.Close()
	if n, err := history.Applied(t, db); n != 5 || err != nil {
		t.Errorf("the store holds %d commits: %v", n, err)
	}
}

// written returns the file that some commits leave.
func written(t testing.TB, history kvtest.History, commits int) []byte {
	dir := t.TempDir()
	db := open(t, dir)
	for n := range commits {
		kvtest.Must(t, db.Commit(history.Commit(n+1)))
	}
	kvtest.Must(t, db.Close())
	file, err := os.ReadFile(filepath.Join(dir, "store"))
	kvtest.Must(t, err)
	return file
}

func TestADamagedMetaPageIsReportedOnce(t *testing.T) {
	history, kept := kvtest.History{Keys: 3, Size: 10}, 0
	for page := range 2 {
		file, dir := written(t, history, 5), t.TempDir()
		file[page*os.Getpagesize()+metaSum-1] ^= 1
		kvtest.Must(t, os.WriteFile(filepath.Join(dir, "store"), file, 0o600))
		if _, err := Open(filepath.Join(dir, "store")); !errors.Is(err, ErrFellBack) {
			t.Fatalf("damage to page %d gave %v", page, err)
		}
		db := open(t, dir)
		n, err := history.Applied(t, db)
		kvtest.Must(t, errors.Join(err, db.Close()))
		kept += n
	}
	if kept != 4+5 {
		t.Errorf("the two stores kept %d commits", kept)
	}
}

// The pages of earlier commits stay in the file, with good checksums.
func TestAnOldPageInPlaceOfANewOneIsNoticed(t *testing.T) {
	history, size, path := kvtest.History{Keys: 10, Size: 100}, os.Getpagesize(), filepath.Join(t.TempDir(), "store")
	file := written(t, history, commits)
	pages := len(bytes.TrimRight(file, "\x00"))/size + 1
	for to := 2; to < pages; to++ {
		for from := 2; from < pages; from++ {
			const number = 8 // bytes at the start of a page, which bbolt checks
			damaged := bytes.Clone(file)
			copy(damaged[to*size+number:], file[from*size+number:(from+1)*size])
			wholeOrRefused(t, history, path, damaged)
		}
	}
}

const commits = 6

func wholeOrRefused(t *testing.T, history kvtest.History, path string, file []byte) {
	kvtest.Must(t, os.WriteFile(path, file, 0o600))
	db, err := Open(path)
	if err == nil {
		defer db.Close()
		var n int
		if n, err = history.Applied(t, db); err == nil && n != commits {
			t.Errorf("the store holds %d commits", n)
		}
	}
	if err != nil && !errors.Is(err, kv.ErrDamaged) && !errors.Is(err, ErrFellBack) {
		t.Error(err)
	}
}

// Whatever is written over a part of the file, it holds all of its commits or says that it doesn't.
func FuzzDamage(f *testing.F) {
	history := kvtest.History{Keys: 10, Size: 100}
	file, path := written(f, history, commits), filepath.Join(f.TempDir(), "store")
	pages := len(bytes.TrimRight(file, "\x00"))/os.Getpagesize() + 1
	for page := range pages {
		f.Add(uint8(page), uint16(10), []byte{1})
	}
	f.Fuzz(func(t *testing.T, page uint8, offset uint16, noise []byte) {
		damaged := bytes.Clone(file)
		copy(damaged[int(page)%pages*os.Getpagesize()+int(offset)%os.Getpagesize():], noise)
		wholeOrRefused(t, history, path, damaged)
	})
}
