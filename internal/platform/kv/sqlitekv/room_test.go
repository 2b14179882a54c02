package sqlitekv

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func noise(key string, size int) kv.Write {
	w := kv.Write{Key: []byte(key), Value: make([]byte, size)}
	rand.Read(w.Value)
	return w
}

func TestNoCommitsLeaveALogThatCannotBeEmptied(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	db.keepUp()
	disk.Leave(300 << 10)
	var deletions []kv.Write
	for err := error(nil); !durable.Full(err); {
		must(t, err)
		var writes []kv.Write
		for range 40 {
			writes = append(writes, noise(fmt.Sprint("i", len(deletions)), 800))
			deletions = append(deletions, kv.Write{Key: writes[len(writes)-1].Key})
		}
		err = db.Commit(writes)
	}
	disk.Leave(0)
	must(t, errors.Join(db.Commit(deletions), db.Erase()))
	if left := len(contents(t, db)); left > 0 || len(deletions) < 500 {
		t.Errorf("%d of %d rows are left", left, len(deletions))
	}
}

// Every other row goes, so the one transaction would log every page.
func TestACommitThatIsTooLargeForTheLogIsWholeAfterAnyPowerCut(t *testing.T) {
	t.Parallel()
	dir, rows := create(t), manyRows("a")
	db := open(t, dir, durabletest.Hasty{})
	must(t, errors.Join(db.Commit(rows), db.Close()))
	writes := []kv.Write{{Key: []byte("mark"), Value: []byte{1}}}
	for i := 0; i < len(rows); i += 2 {
		writes = append(writes, kv.Write{Key: rows[i].Key})
	}
	disk, chance := durabletest.New(t, dir), mathrand.New(mathrand.NewPCG(3, 4))
	db = open(t, dir, disk)
	disk.Leave(0)
	cuts, midway := 0, 0
	disk.Before(func(op, _ string) error {
		if op != "sync" || chance.IntN(3) > 0 {
			return nil
		}
		image := disk.Cut(chance)
		after := open(t, image, durabletest.Hasty{})
		if cuts++; after.behind() {
			midway++
		}
		for range 2 {
			got := contents(t, after)
			if want := map[bool]int{false: len(rows), true: len(rows)/2 + 1}[got["mark"] != ""]; len(got) != want || !after.Damage().At.IsZero() {
				t.Errorf("a cut has left %d rows, and %+v", len(got), after.Damage())
			}
			must(t, after.Erase())
		}
		must(t, errors.Join(after.Close(), os.RemoveAll(image)))
		return nil
	})
	must(t, db.Commit(writes))
	disk.Before(nil)
	must(t, db.Erase())
	if got := len(contents(t, db)); got != len(rows)/2+1 || midway == 0 {
		t.Errorf("it has %d rows, and %d of %d cuts came midway", got, midway, cuts)
	}
}

func TestRoomThatIsHeldOutlastsAFullDisk(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	db, photo := open(t, dir, disk), noise("i1", 3<<20)
	disk.Leave(5 << 20)
	if db.Hold(6<<20) || !db.Hold(db.Cost(photo)) {
		t.Fatal("it holds what it cannot have, or not what it can")
	}
	disk.Leave(0)
	must(t, db.Commit([]kv.Write{photo}))
}

func TestAProgramThatKeepsWritingCannotTakeTheReserve(t *testing.T) {
	t.Parallel()
	dir, rows := create(t), manyRows("i")
	db := open(t, dir, durabletest.Hasty{})
	must(t, errors.Join(db.Commit(rows), db.Close()))
	disk := durabletest.New(t, dir)
	disk.Leave(0)
	disk.Before(func(op, _ string) error {
		if op == "sync" {
			disk.Leave(0)
		}
		return nil
	})
	for round, count := range []int{1, 1, 1, 200, 200, 1000, 1597} {
		db = open(t, dir, disk)
		writes := []kv.Write{noise(fmt.Sprint("deleted", round), 8)}
		for _, w := range rows[:count] {
			writes = append(writes, kv.Write{Key: w.Key})
		}
		rows = rows[count:]
		must(t, errors.Join(db.Commit(writes), db.Erase()))
		if left := len(contents(t, db)); left != len(rows)+round+1 || !db.Damage().At.IsZero() {
			t.Fatalf("round %d has left %d rows, and %+v", round, left, db.Damage())
		}
		if bytes.Contains(kvtest.Recover(t, dir, testKey), writes[1].Key) {
			t.Errorf("round %d has not erased its row", round)
		}
		must(t, db.Close())
	}
}

// jammed returns a store as release 2.0.0 could leave it: on a full disk, with a log whose pages have no room.
func jammed(t *testing.T) (*DB, []kv.Write) {
	dir, rows := create(t), manyRows("i")
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	db.writing.Lock() // which keeps its upkeep from emptying the log
	defer db.writing.Unlock()
	must(t, db.commitWrites(kv.Sorted(rows), 0))
	dir = disk.Cut(nil)
	must(t, os.Truncate(storeIn(dir), db.main.count*pageSize))
	disk = durabletest.New(t, dir)
	disk.Leave(0)
	return open(t, dir, disk), rows
}

func TestAStoreWhoseLogCannotBeEmptiedCanBeCopied(t *testing.T) {
	t.Parallel()
	db, rows := jammed(t)
	copied := t.TempDir()
	must(t, db.Snapshot(func(path string, file io.Reader) error {
		data, err := io.ReadAll(file)
		return errors.Join(err, os.WriteFile(filepath.Join(copied, filepath.Base(path)), data, 0o600))
	}))
	if got := len(contents(t, open(t, copied, nil))); got != len(rows) {
		t.Errorf("the copy has %d rows", got)
	}
}
