package sqlitekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// repaired opens a store as a device does, and reads it all.
func repaired(t *testing.T, dir string) (rows map[string]string, damage Damage) {
	t.Helper()
	options := optionsIn(dir, durabletest.Hasty{})
	options.Repair = func(db *DB) error { return db.Commit([]kv.Write{{Key: []byte("repaired"), Value: []byte{1}}}) }
	for {
		db, err := Open(storeIn(dir), options)
		must(t, err)
		rows = make(map[string]string)
		err = db.Scan(nil, nil, func(key, value []byte) bool { rows[string(key)] = string(value); return true })
		damage = db.Damage()
		must(t, db.Close())
		if !errors.Is(err, ErrRestart) {
			must(t, err)
			return rows, damage
		}
	}
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

func TestAPageFromAnEarlierMomentIsDamage(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	old, db := readFile(t, storeIn(dir)), open(t, dir, durabletest.Hasty{})
	writes := []kv.Write{{Key: []byte("count"), Value: []byte("later")}}
	for i, key := range slices.Sorted(maps.Keys(contents(t, db))) {
		if i%40 == 1 {
			writes = append(writes, kv.Write{Key: []byte(key)}, kv.Write{Key: []byte(key + "+"), Value: []byte("later")})
		}
	}
	must(t, db.Commit(writes))
	truth := contents(t, db)
	must(t, db.Close())
	noticed := 0
	for at, now := 0, readFile(t, storeIn(dir)); at < min(len(old), len(now)); at += pageSize {
		if bytes.Equal(old[at:][:pageSize], now[at:][:pageSize]) {
			continue
		}
		got, damage := repaired(t, spoiled(t, dir, "store", func(data []byte) []byte { copy(data[at:][:pageSize], old[at:]); return data }))
		if got["repaired"] != "" && damage.Unnamed {
			noticed++
		} else if !maps.Equal(got, truth) {
			t.Fatalf("with the page at %d put back, it has other rows and reports %+v", at, damage)
		}
		delete(got, "repaired")
		for key, value := range got {
			if truth[key] != value {
				t.Errorf("the page at %d has brought back %.5s", at, key)
			}
		}
		for key := range truth {
			named := slices.ContainsFunc(damage.Lost, func(lost []byte) bool { return string(lost) == key })
			if got[key] == "" && (key[0] != 'i' || !named) {
				t.Errorf("the page at %d has cost %.5s, which is named: %v", at, key, named)
			}
		}
	}
	if noticed < 3 {
		t.Errorf("only %d pages were noticed", noticed)
	}
}

func TestALogThatHasLostAnyCommitCallsForRepair(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 4)
	for name, spoil := range map[string]func([]byte) []byte{
		"its start": func(data []byte) []byte { clear(data[1024:][:512]); return data },
		"its end":   func(data []byte) []byte { clear(data[len(data)-512:]); return data },
		"half":      func(data []byte) []byte { return data[:len(data)/2] },
		"all":       func([]byte) []byte { return nil },
	} {
		clone := spoiled(t, dir, "store"+LogSuffix, spoil)
		// A killed program leaves what it has written, synced or not.
		db := open(t, dir, durabletest.Hasty{})
		db.main.ages.noteLogged(db.log.size)
		must(t, os.WriteFile(filepath.Join(clone, "ages"), readFile(t, filepath.Join(dir, "ages")), 0o600))
		if got, damage := repaired(t, clone); got["repaired"] == "" || !damage.Unnamed {
			t.Errorf("a log without %s is at commit %s, and reports %+v", name, got["count"], damage)
		}
	}
}

func TestAnEarlierLogIsNotReplayed(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 3)
	old, db := readFile(t, storeIn(dir)+LogSuffix), open(t, dir, durabletest.Hasty{})
	must(t, errors.Join(db.Erase(), db.Commit([]kv.Write{{Key: []byte("count"), Value: []byte("later")}})))
	truth := contents(t, db)
	must(t, db.Close())
	if got, _ := repaired(t, spoiled(t, dir, "store"+LogSuffix, func([]byte) []byte { return old })); !maps.Equal(got, truth) {
		t.Errorf("it is at commit %s", got["count"])
	}
}

func TestTheAgesThemselvesMayBeLost(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 2)
	for _, spoil := range []func([]byte) []byte{
		func([]byte) []byte { return nil },
		func(data []byte) []byte { clear(data[:512]); return data },
		func(data []byte) []byte { data[600] ^= 1; return data },
	} {
		clone := spoiled(t, dir, "ages", spoil)
		for range 2 {
			if got, damage := repaired(t, clone); !maps.Equal(got, rows) || !damage.At.IsZero() {
				t.Errorf("it has %d of %d rows, and reports %+v", len(got), len(rows), damage)
			}
		}
	}
}

func TestADamagedValueIsAbsentAndNamedEvenWithNoRoom(t *testing.T) {
	t.Parallel()
	dir, photo := create(t), bytes.Repeat([]byte("photo"), 20_000)
	db := open(t, dir, durabletest.Hasty{})
	must(t, errors.Join(db.Commit(append(manyRows("a"), kv.Write{Key: []byte("i1"), Value: photo})), db.Close()))
	dir = spoiled(t, dir, filesOf(t, dir)[2], func(data []byte) []byte { clear(data[8192:][:512]); return data })
	disk := durabletest.New(t, dir)
	disk.Leave(0)
	db = open(t, dir, disk)
	if value, err := db.Get([]byte("i1")); value != nil || err != nil {
		t.Errorf("it gives %d bytes and %v", len(value), err)
	}
	must(t, db.Close())
	db = open(t, dir, disk)
	if lost := fmt.Sprintf("%s", db.Damage().Lost); lost != "[i1]" || len(contents(t, db)) != len(manyRows("a")) || len(filesOf(t, dir)) != 2 {
		t.Errorf("it names %s, and has the files %v", lost, filesOf(t, dir))
	}
}

func TestOneLostFileCostsNoRowThatIsKeptTwice(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 0)
	for _, name := range filesOf(t, dir)[2:] {
		got, _ := repaired(t, spoiled(t, dir, name, func([]byte) []byte { return nil }))
		for key, value := range rows {
			if key[0] != 'i' && got[key] != value {
				t.Errorf("without %s it lacks %.5s", name, key)
			}
		}
	}
}

func TestTheDraftOfARepairThatWasCutShortIsRemoved(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	must(t, os.WriteFile(storeIn(dir)+".new", readFile(t, storeIn(dir)), 0o600))
	must(t, open(t, dir, nil).Erase())
	if _, err := os.Stat(storeIn(dir) + ".new"); err == nil {
		t.Error("it is still there")
	}
}

func TestASnapshotThatOutlastsItsStoreFails(t *testing.T) {
	t.Parallel()
	db := open(t, create(t), nil)
	if err := db.Snapshot(func(string, io.Reader) error { return db.Close() }); err == nil {
		t.Error("it has succeeded")
	}
}

func TestASnapshotThatCannotListItsFilesFails(t *testing.T) {
	t.Parallel()
	db := open(t, create(t), nil)
	must(t, os.WriteFile(db.BulkDir, nil, 0o600))
	if err := db.Snapshot(func(string, io.Reader) error { return nil }); err == nil {
		t.Error("it has succeeded")
	}
}

func TestAStoreThatWasOpenedReadOnlyWritesOnceItCan(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 2)
	disk := durabletest.New(t, dir)
	var writable atomic.Bool
	disk.Before(func(op, _ string) error {
		if op == "look" || op == "read" || writable.Load() {
			return nil
		}
		return os.ErrPermission
	})
	db, write := open(t, dir, disk), []kv.Write{{Key: []byte("later"), Value: []byte{1}}}
	if err := db.Commit(write); !durable.ReadOnly(err) {
		t.Fatal(err)
	}
	writable.Store(true)
	must(t, db.Commit(write))
	if got := contents(t, open(t, disk.Cut(nil), nil)); len(got) != len(rows)+1 {
		t.Errorf("it has %d of %d rows", len(got), len(rows)+1)
	}
}

func TestADamagedPageThatCannotBeRepairedLeavesTheRestReadable(t *testing.T) {
	t.Parallel()
	start, rows := filled(t, 2)
	for _, fault := range []error{syscall.ENOSPC, os.ErrPermission} {
		hit := 0
		for page := 3; page < 40; page += 4 {
			dir := spoiled(t, start, "store", func(data []byte) []byte { clear(data[page*pageSize:][:512]); return data })
			disk := durabletest.New(t, dir)
			var mended atomic.Bool
			disk.Before(func(op, path string) error {
				if mended.Load() || op == "look" || op == "read" || fault == syscall.ENOSPC && !strings.Contains(path, ".new") {
					return nil
				}
				return fault
			})
			db := open(t, dir, disk)
			got := contents(t, db)
			if len(got)+len(db.Damage().Lost) != len(rows) {
				t.Fatalf("with %v it has %d of %d rows, and names %d", fault, len(got), len(rows), len(db.Damage().Lost))
			}
			if db.inMemory {
				hit++
				mended.Store(true)
				if err := db.Commit([]kv.Write{{Key: []byte("count")}}); !errors.Is(err, ErrRestart) {
					t.Errorf("once the disk is well, a commit gives %v", err)
				}
			}
			must(t, db.Close())
			if after, _ := repaired(t, dir); !maps.Equal(after, got) {
				t.Errorf("the real repair leaves %d of %d rows", len(after), len(got))
			}
		}
		if hit == 0 {
			t.Errorf("with %v no page was missed", fault)
		}
	}
}

func TestACommitThatMeetsDamageWithNoRoomIsNeverConfirmedFromMemory(t *testing.T) {
	t.Parallel()
	start, rows := filled(t, 0)
	var writes []kv.Write
	for key := range rows {
		writes = append(writes, kv.Write{Key: []byte(key)})
	}
	dir := spoiled(t, start, "store", func(data []byte) []byte { clear(data[len(data)/2:][:512]); return data })
	disk := durabletest.New(t, dir)
	disk.Before(func(_, path string) error {
		if strings.Contains(path, ".new") {
			return syscall.ENOSPC
		}
		return nil
	})
	if db := open(t, dir, disk); db.Commit(writes) == nil || db.Erase() == nil {
		t.Error("it has confirmed a deletion")
	}
}
