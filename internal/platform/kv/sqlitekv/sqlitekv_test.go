package sqlitekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

var (
	must    = kvtest.Must
	testKey = box.NewKey()
)

// Rows that start with "i" stand for the inbox.
func optionsIn(dir string, disk durable.Disk) Options {
	return Options{
		Key: testKey, Disk: disk, BulkDir: filepath.Join(dir, "bulk"), ReservePath: filepath.Join(dir, "reserve"), AgesPath: filepath.Join(dir, "ages"),
		Expendable: func(key []byte) bool { return key[0] == 'i' },
	}
}

func storeIn(dir string) string { return filepath.Join(dir, "store") }

func create(t testing.TB) (dir string) {
	dir = t.TempDir()
	must(t, Create(storeIn(dir), optionsIn(dir, nil), nil))
	return dir
}

// open leaves checkpoints to the test.
func open(t testing.TB, dir string, disk durable.Disk) *DB {
	t.Helper()
	db, err := Open(storeIn(dir), optionsIn(dir, disk))
	must(t, err)
	db.upkeep.Stop()
	t.Cleanup(func() { db.Close() })
	return db
}

func contents(t testing.TB, db *DB) map[string]string {
	t.Helper()
	rows := make(map[string]string)
	must(t, db.Scan(nil, nil, func(key, value []byte) bool {
		if _, again := rows[string(key)]; again {
			t.Errorf("the scan gave %q twice", key)
		}
		rows[string(key)] = string(value)
		return true
	}))
	return rows
}

func TestAgreesWithAMap(t *testing.T) {
	t.Parallel()
	dir := create(t)
	kvtest.AgreesWithAMap(t, func() kv.Backend { return open(t, dir, nil) })
}

// The first stays in the table, and the second goes to files.
var histories = []kvtest.History{{Keys: 3, Size: 3000}, {Keys: 9, Size: 4000}}

func TestAPowerCutAtAnyStepKeepsWhatWasConfirmed(t *testing.T) {
	t.Parallel()
	cutAtEachStep(t, func(dir string, disk *durabletest.Disk) *DB { return open(t, dir, disk) })
}

func cutAtEachStep(t *testing.T, start func(dir string, disk *durabletest.Disk) *DB) {
	chance := rand.New(rand.NewPCG(1, 2))
	for _, history := range histories {
		dir := create(t)
		disk := durabletest.New(t, dir)
		confirmed, cuts := 0, 0
		disk.Before(func(op, _ string) error {
			if op == "read" || op == "write" && chance.IntN(4) > 0 {
				return nil
			}
			for _, chance := range []*rand.Rand{nil, chance} {
				after := open(t, disk.Cut(chance), durabletest.Hasty{})
				n, err := history.Applied(t, after)
				cuts++
				if err != nil || n < confirmed || !after.Damage().At.IsZero() {
					t.Fatalf("a cut before a %s left %d of %d commits, %v, %+v", op, n, confirmed, err, after.Damage())
				}
				must(t, errors.Join(after.Commit(history.Commit(n+1)), after.Close()))
			}
			return nil
		})
		db := start(dir, disk)
		for n := 1; n <= 5; n++ {
			must(t, db.Commit(history.Commit(n)))
			confirmed = n
			if n%2 == 0 {
				must(t, db.Erase())
			}
		}
		must(t, db.Close())
		t.Logf("%d cuts", cuts)
	}
}

func TestOneFailureAnywherePoisonsNothing(t *testing.T) {
	t.Parallel()
	for _, history := range histories {
		for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
			empty := create(t)
			for step, ops := 1, 1; ops >= step; step++ {
				dir := t.TempDir()
				must(t, os.CopyFS(dir, os.DirFS(empty)))
				disk := durabletest.New(t, dir)
				db := open(t, dir, disk)
				ops = 0
				disk.Before(func(op, _ string) error {
					if op != "look" {
						ops++
						if ops == step {
							return errno
						}
					}
					return nil
				})
				for n := 1; n <= 3; n++ {
					if db.Commit(history.Commit(n)) != nil {
						must(t, db.Commit(history.Commit(n)))
					}
					if n == 2 {
						db.Erase()
					}
				}
				disk.Before(nil)
				after := open(t, disk.Cut(nil), durabletest.Hasty{})
				if n, err := history.Applied(t, after); n != 3 || err != nil || !after.Damage().At.IsZero() {
					t.Fatalf("after %v at step %d the disk has %d commits, %v, %+v", errno, step, n, err, after.Damage())
				}
				must(t, errors.Join(after.Close(), db.Close()))
			}
		}
	}
}

func TestAFullDiskStillDeletesAndThenRecovers(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	photo := kv.Write{Key: []byte("i1"), Value: make([]byte, 2<<20)}
	must(t, db.Commit([]kv.Write{photo}))
	db.keepUp()
	disk.Leave(0)
	if room := db.Room(); room == 0 || room > reserveSize {
		t.Errorf("with only the reserve, the room is %d", room)
	}
	second := kv.Write{Key: []byte("i2"), Value: make([]byte, 1<<20)}
	if err := db.Commit([]kv.Write{second}); !durable.Full(err) {
		t.Fatalf("a write that cannot fit gave %v", err)
	}
	must(t, db.Commit([]kv.Write{{Key: photo.Key}, {Key: []byte("text"), Value: []byte("help")}}))
	must(t, db.Commit([]kv.Write{second}))
	if rows := contents(t, db); len(rows) != 2 || len(rows["i2"]) != 1<<20 {
		t.Errorf("the store has %d rows", len(rows))
	}
}

// The rows are of all sizes and change often, so that SQLite moves them about before they go.
func TestWhatIsDeletedCannotBeRecoveredWithTheKey(t *testing.T) {
	t.Parallel()
	dir, chance := create(t), rand.New(rand.NewPCG(5, 6))
	db := open(t, dir, durabletest.Hasty{})
	live, serial := make(map[string]string), 0
	marks := regexp.MustCompile(`<[0-9]{6}>`)
	for round := range 30 {
		for range 8 {
			writes := make(map[string]kv.Write)
			for range 1 + chance.IntN(60) {
				slot := fmt.Sprintf("%c%03d", "iil"[chance.IntN(3)], chance.IntN(400))
				if _, again := writes[slot]; again {
					continue
				}
				old, present := live[slot]
				key := []byte(slot + old[:min(len(old), 8)]) // a key is as secret as its value
				if present && chance.IntN(3) > 0 {
					delete(live, slot)
					writes[slot] = kv.Write{Key: key}
					continue
				}
				if !present {
					serial++
					old = fmt.Sprintf("<%06d>", serial)
					key = append(key, old...)
				}
				live[slot] = strings.Repeat(old[:8], 1+chance.IntN([]int{10, 10, 60, 60, 600, 6000}[chance.IntN(6)]))
				writes[slot] = kv.Write{Key: key, Value: []byte(live[slot])}
			}
			var list []kv.Write
			for _, w := range writes {
				list = append(list, w)
			}
			must(t, db.Commit(list))
		}
		if round%3 > 0 {
			must(t, db.Erase())
			continue
		}
		must(t, errors.Join(db.Erase(), db.Commit([]kv.Write{{Key: []byte("later"), Value: fmt.Append(nil, round)}})))
		found := make(map[string]bool)
		for _, mark := range marks.FindAll(kvtest.Recover(t, dir, testKey), -1) {
			found[string(mark)] = true
		}
		for _, value := range live {
			if !found[value[:8]] {
				t.Fatalf("the examiner misses %s, which is there", value[:8])
			}
			delete(found, value[:8])
		}
		if len(found) > 0 {
			t.Fatalf("in round %d, %d deleted rows were recovered", round, len(found))
		}
	}
	if marks.Match(kvtest.Recover(t, dir, box.NewKey())) {
		t.Error("rows can be read without the key")
	}
}

func TestTheSpaceComesBack(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	must(t, errors.Join(db.Commit([]kv.Write{{Key: []byte("first"), Value: []byte{1}}}), db.Erase()))
	empty := disk.Used()
	for _, size := range []int{200, 4000, 100_000} {
		var puts, deletions []kv.Write
		for i := range 1_000_000 / size {
			key := fmt.Appendf(nil, "%c%06d", "il"[i%2], i)
			puts, deletions = append(puts, kv.Write{Key: key, Value: make([]byte, size)}), append(deletions, kv.Write{Key: key})
		}
		must(t, errors.Join(db.Commit(puts), db.Erase(), db.Commit(deletions), db.Erase()))
		if disk.Used() != empty {
			t.Errorf("after rows of %d bytes the store takes %d bytes, and at first %d", size, disk.Used(), empty)
		}
	}
}

func TestNothingIsConfirmedIntoFilesThatAreGone(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("open files cannot be removed")
	}
	t.Parallel()
	for name, fault := range map[string]func(dir string) error{
		"removed":  os.RemoveAll,
		"one file": func(dir string) error { return os.Remove(storeIn(dir)) },
		"replaced": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		for _, history := range histories {
			dir := create(t)
			db := open(t, dir, nil)
			must(t, errors.Join(db.Commit(history.Commit(1)), fault(dir)))
			if err := db.Commit(history.Commit(2)); !errors.Is(err, durable.ErrGone) {
				t.Errorf("%s: a commit gave %v", name, err)
			}
		}
	}
}

func TestASnapshotIsOfOneMomentWhileCommitsGoOn(t *testing.T) {
	t.Parallel()
	dir, copied, history := create(t), t.TempDir(), kvtest.History{Keys: 2, Size: 40_000}
	db, n := open(t, dir, nil), 3
	must(t, errors.Join(db.Commit(history.Commit(1)), db.Commit(history.Commit(2)), db.Commit(history.Commit(3))))
	must(t, db.Snapshot(func(path string, file io.Reader) error {
		n++
		must(t, db.Commit(history.Commit(n)))
		db.keepUp()
		to := filepath.Join(copied, strings.TrimPrefix(path, dir))
		data, err := io.ReadAll(file)
		return errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o700), os.WriteFile(to, data, 0o600))
	}))
	if got, err := history.Applied(t, open(t, copied, nil)); got != 3 || err != nil {
		t.Errorf("the snapshot has %d commits, %v", got, err)
	}
	db.keepUp()
	if files, _ := os.ReadDir(db.BulkDir); len(files) != 2*(n+1) { // each value has a second copy
		t.Errorf("%d files are left for %d rows", len(files), n+1)
	}
}

func TestAStoreOnAReadOnlyDiskCanBeRead(t *testing.T) {
	t.Parallel()
	dir, history := create(t), histories[1]
	disk := durabletest.New(t, dir)
	must(t, open(t, dir, disk).Commit(history.Commit(1)))
	dir = disk.Cut(nil)
	disk = durabletest.New(t, dir)
	disk.Before(func(op, _ string) error {
		if op == "look" || op == "read" {
			return nil
		}
		return os.ErrPermission
	})
	db := open(t, dir, disk)
	if n, err := history.Applied(t, db); n != 1 || err != nil || !durable.ReadOnly(db.Commit(history.Commit(2))) {
		t.Errorf("it has %d commits, %v", n, err)
	}
}

func TestAFileThatIsNoStoreOfThisKeyIsLeftAlone(t *testing.T) {
	t.Parallel()
	dir := create(t)
	before, err := os.ReadFile(storeIn(dir))
	must(t, err)
	_, err = Open(storeIn(dir), Options{Key: box.NewKey()})
	if after, _ := os.ReadFile(storeIn(dir)); !errors.Is(err, kv.ErrDamaged) || !bytes.Equal(before, after) {
		t.Errorf("opening gave %v", err)
	}
}
