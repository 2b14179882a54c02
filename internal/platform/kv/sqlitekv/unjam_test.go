package sqlitekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// jammedByLastRelease leaves 600 rows in a log as release 2.0.0 does: with no age, and no room taken for their pages.
func jammedByLastRelease(t *testing.T, commits int) (dir string, rows map[string]string) {
	return jam(t, create(t), commits)
}

func jam(t *testing.T, dir string, commits int) (_ string, rows map[string]string) {
	options := optionsIn(dir, durabletest.Hasty{})
	options.AgesPath, options.ReservePath = "", ""
	db, err := Open(storeIn(dir), options)
	must(t, err)
	defer db.Close()
	db.writing.Lock() // which keeps its upkeep from emptying the log
	for commit := range commits {
		writes := []kv.Write{noise("count", 8)}
		for i := range 600 / commits {
			writes = append(writes, noise(fmt.Sprintf("i%02d%03d", commit, i), 900))
		}
		must(t, db.commitWrites(writes, 0))
	}
	dir = spoiled(t, dir, "store", func(data []byte) []byte { return data[:db.main.count*pageSize] })
	db.writing.Unlock()
	return dir, contents(t, db)
}

func fullDisk(t *testing.T, dir string) *durabletest.Disk {
	disk := durabletest.New(t, dir)
	disk.Leave(0)
	return disk
}

func expectWhole(t *testing.T, db *DB, rows map[string]string) {
	t.Helper()
	if got := contents(t, db); !maps.Equal(got, rows) || !db.Damage().At.IsZero() {
		t.Fatalf("it has %d of %d rows, and reports %+v", len(got), len(rows), db.Damage())
	}
}

func isMidway(t *testing.T, dir string) bool {
	file, err := os.Open(storeIn(dir) + LogSuffix)
	must(t, err)
	defer file.Close()
	log := sealedFile{File: file, key: &testKey, kind: 'l'}
	header := make([]byte, logHeaderSize)
	_, err = log.read(header, 0)
	return err == nil && bytes.HasPrefix(header, squeezeMark[:])
}

func deleteOne(db *DB) error {
	return errors.Join(db.Commit([]kv.Write{{Key: []byte("i00000")}}), db.Erase())
}

func TestAStoreThatTheLastReleaseJammedDeletesAfterAnyPowerCut(t *testing.T) {
	t.Parallel()
	for _, commits := range []int{10, 60} { // with few spent frames, and with many
		cutPowerWhileUnjamming(t, commits)
	}
}

func cutPowerWhileUnjamming(t *testing.T, commits int) {
	dir, rows := jammedByLastRelease(t, commits)
	disk, chance, midway := fullDisk(t, dir), rand.New(rand.NewPCG(5, 6)), 0
	disk.Before(func(op, _ string) error {
		if op != "sync" && op != "truncate" {
			return nil
		}
		for range 5 {
			image := disk.Cut(chance)
			if isMidway(t, image) {
				midway++
			}
			small := durabletest.New(t, image)
			small.Leave(max(disk.Used()+disk.Free(dir)-small.Used(), 0))
			after := open(t, image, small)
			expectWhole(t, after, rows)
			must(t, errors.Join(deleteOne(after), after.Close(), os.RemoveAll(image)))
		}
		return nil
	})
	db := open(t, dir, disk)
	disk.Before(nil)
	expectWhole(t, db, rows)
	must(t, errors.Join(db.Verify(), deleteOne(db)))
	if midway == 0 {
		t.Error("no cut came midway")
	}
}

func TestAnUnjammingThatMeetsAFailureLosesNoRow(t *testing.T) {
	t.Parallel()
	jammed, rows := jammedByLastRelease(t, 10)
	for failing, reached := 0, true; reached; failing++ {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(jammed)))
		disk, steps := fullDisk(t, dir), 0
		reached = false
		disk.Before(func(op, _ string) error {
			if op == "sync" || op == "truncate" {
				if steps++; steps == failing+1 {
					reached = true
					return syscall.EIO
				}
			}
			return nil
		})
		if db, err := Open(storeIn(dir), optionsIn(dir, disk)); err == nil {
			db.Close()
		}
		disk.Before(nil)
		db := open(t, dir, disk)
		expectWhole(t, db, rows)
		image := disk.Cut(nil)
		must(t, db.Close())
		after := open(t, image, durabletest.Hasty{})
		expectWhole(t, after, rows)
		must(t, errors.Join(after.Close(), os.RemoveAll(image), os.RemoveAll(dir)))
	}
}

func TestAStoreWhoseRoomIsTakenAsItUnjamsCanBeReadAndCopied(t *testing.T) {
	t.Parallel()
	dir, rows := jammedByLastRelease(t, 10)
	disk := fullDisk(t, dir)
	disk.Before(func(string, string) error { disk.Leave(0); return nil })
	for range 2 {
		db, copied := open(t, dir, disk), t.TempDir()
		expectWhole(t, db, rows)
		if err := deleteOne(db); !durable.Full(err) || !db.inMemory {
			t.Errorf("deleting gave %v, and it is in memory: %v", err, db.inMemory)
		}
		must(t, db.Snapshot(func(path string, file io.Reader) error {
			data, err := io.ReadAll(file)
			return errors.Join(err, os.WriteFile(filepath.Join(copied, filepath.Base(path)), data, 0o600))
		}))
		expectWhole(t, open(t, copied, durabletest.Hasty{}), rows)
		must(t, db.Close())
	}
	disk.Before(nil)
	disk.Leave(100 << 10)
	db := open(t, dir, disk)
	expectWhole(t, db, rows)
	must(t, deleteOne(db))
}

func TestAHalfUnjammedStoreDeletesOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	dir, rows := jammedByLastRelease(t, 10)
	disk := fullDisk(t, dir)
	disk.Before(func(string, string) error { disk.Leave(0); return nil })
	db := open(t, dir, disk)
	disk.Before(nil)
	disk.Leave(8 << 20)
	must(t, deleteOne(db))
	delete(rows, "i00000")
	expectWhole(t, open(t, disk.Cut(nil), durabletest.Hasty{}), rows)
}

func TestAnUnjammedStoreKeepsItsRoom(t *testing.T) {
	t.Parallel()
	dir, rows := jammedByLastRelease(t, 100)
	disk := fullDisk(t, dir)
	db := open(t, dir, disk)
	expectWhole(t, db, rows)
	disk.Leave(0)
	must(t, deleteOne(db))
}

// Such a log has no spent frame, so the room must come from elsewhere.
func TestAStoreThatWasJammedInOneCommitDeletesGivenAnyLittleRoom(t *testing.T) {
	t.Parallel()
	const little = 128 << 10
	for _, room := range []struct{ free, reserved int64 }{{0, 0}, {little, 0}, {0, little}} {
		dir, rows := jammedByLastRelease(t, 1)
		must(t, os.WriteFile(filepath.Join(dir, "reserve"), make([]byte, room.reserved), 0o600))
		disk := durabletest.New(t, dir)
		disk.Leave(room.free)
		db := open(t, dir, disk)
		expectWhole(t, db, rows)
		if err := deleteOne(db); (err == nil) != (room.free+room.reserved > 0) {
			t.Errorf("with %+v, deleting gives %v", room, err)
		}
	}
}

func TestAJammedStoreThatIsTooLargeForMemoryCanBeReadAndThenDeletes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, Create(storeIn(dir), Options{Key: testKey, Disk: durabletest.Hasty{}}, func(db *DB) error {
		var writes []kv.Write
		for n := range 64 { // each of which is kept twice
			writes = append(writes, kv.Write{Key: fmt.Append(nil, "large", n), Value: make([]byte, mostInMemory/128)})
		}
		return db.Commit(writes)
	}))
	dir, rows := jam(t, dir, 10)
	disk := fullDisk(t, dir)
	disk.Before(func(op, _ string) error {
		if op != "read" {
			disk.Leave(0)
		}
		return nil
	})
	db := open(t, dir, disk)
	expectWhole(t, db, rows)
	must(t, db.Close())
	disk.Before(nil)
	disk.Leave(128<<10 + mostInMemory/500) // the second part is for its list of ages
	must(t, deleteOne(open(t, dir, disk)))
}
