//go:build !js

package boltfile_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"

	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/boltfile"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

const (
	commits = 12

	// Of bbolt's pages.
	flagsAt, countAt, firstChildAt = 8, 10, 24
	branchFlag                     = 1
)

var (
	large      = kvtest.History{Keys: 10, Size: 100}
	small      = kvtest.History{Keys: 1, Size: 4} // its table has no page of its own
	bucketName = []byte("driftwood/1")
	pageSize   = os.Getpagesize()
)

// written returns a file as the first release left it.
func written(t testing.TB, history kvtest.History) []byte {
	path := filepath.Join(t.TempDir(), "store")
	db, err := bolt.Open(path, 0o600, &bolt.Options{NoSync: true})
	kvtest.Must(t, err)
	for n := 1; n <= commits; n++ {
		kvtest.Must(t, db.Update(func(tx *bolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists(bucketName)
			kvtest.Must(t, err)
			for _, w := range history.Commit(n) {
				if w.Value == nil {
					kvtest.Must(t, bucket.Delete(w.Key))
					continue
				}
				sums := uint64(crc32.ChecksumIEEE(w.Key))<<32 | uint64(crc32.ChecksumIEEE(w.Value))
				kvtest.Must(t, bucket.Put(w.Key, append(binary.BigEndian.AppendUint64(nil, sums), w.Value...)))
			}
			total := uint64(tx.ID())
			bucket.ForEach(func(_, stored []byte) error { total += binary.BigEndian.Uint64(stored); return nil })
			return bucket.SetSequence(total)
		}))
	}
	kvtest.Must(t, db.Close())
	file, err := os.ReadFile(path)
	kvtest.Must(t, err)
	return file
}

func pagesIn(file []byte) int { return len(bytes.TrimRight(file, "\x00"))/pageSize + 1 }

// wholeOrReported reports whether the file was copied whole, and fails if it lost a row without a word.
func wholeOrReported(t *testing.T, history kvtest.History, path string, file []byte) bool {
	t.Helper()
	kvtest.Must(t, os.WriteFile(path, file, 0o600))
	rows := new(diskless.Backend)
	losses, err := boltfile.Copy(path, rows)
	if errors.Is(err, kv.ErrDamaged) || losses.Unnamed || losses.Keys != nil {
		return false
	}
	kvtest.Must(t, err)
	n, err := history.Applied(t, rows)
	if err != nil || n != commits {
		t.Fatalf("%d of %d commits were copied, and no loss is reported: %v", n, commits, err)
	}
	return true
}

func TestALastCommitIsNotLostInSilence(t *testing.T) {
	file, path := written(t, large), filepath.Join(t.TempDir(), "store")
	if !wholeOrReported(t, large, path, file) {
		t.Fatal("a sound file is called damaged")
	}
	for page := range 2 {
		damaged := bytes.Clone(file)
		clear(damaged[page*pageSize:][:512])
		wholeOrReported(t, large, path, damaged)
	}
}

// The pages of earlier commits stay in the file, with good checksums. A branch in its child's place is a loop.
func TestAPageInPlaceOfAnotherIsNoticed(t *testing.T) {
	file, path := written(t, large), filepath.Join(t.TempDir(), "store")
	for to := 2; to < pagesIn(file); to++ {
		for from := 2; from < pagesIn(file); from++ {
			const number = 8 // bytes at the start of a page, which bbolt checks
			damaged := bytes.Clone(file)
			copy(damaged[to*pageSize+number:], file[from*pageSize+number:(from+1)*pageSize])
			wholeOrReported(t, large, path, damaged)
		}
	}
}

func TestASmallTableThatLeadsToItselfIsRefused(t *testing.T) {
	file, path := written(t, small), filepath.Join(t.TempDir(), "store")
	if !wholeOrReported(t, small, path, file) {
		t.Fatal("a sound file is called damaged")
	}
	const bucketHeaderSize = 16
	for _, after := range bytes.SplitAfter(file, bucketName)[1:] {
		page := after[bucketHeaderSize:]
		binary.NativeEndian.PutUint16(page[flagsAt:], branchFlag)
		binary.NativeEndian.PutUint64(page[firstChildAt:], 0)
	}
	if wholeOrReported(t, small, path, file) {
		t.Error("it was copied")
	}
}

func FuzzDamage(f *testing.F) {
	files, path := map[kvtest.History][]byte{large: written(f, large), small: written(f, small)}, filepath.Join(f.TempDir(), "store")
	for page := range pagesIn(files[large]) {
		f.Add(page%2 == 0, uint8(page), uint16(countAt), []byte{1})
	}
	f.Fuzz(func(t *testing.T, isLarge bool, page uint8, offset uint16, noise []byte) {
		history := map[bool]kvtest.History{true: large, false: small}[isLarge]
		damaged := bytes.Clone(files[history])
		copy(damaged[int(page)%pagesIn(damaged)*pageSize+int(offset)%pageSize:], noise)
		wholeOrReported(t, history, path, damaged)
	})
}
