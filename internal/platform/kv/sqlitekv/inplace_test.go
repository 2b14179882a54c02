package sqlitekv

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// worn returns a closed store whose rows of all sizes have come and gone, and its main file as it was half way.
func worn(t *testing.T, chance *rand.Rand, commits int) (dir string, earlier []byte) {
	dir = create(t)
	db := open(t, dir, durabletest.Hasty{})
	must(t, db.AddChecksums())
	for n := range commits {
		writes, kinds := make(map[string]kv.Write), []string{"i", "l", "iil"}[chance.IntN(3)]
		for range min(4*commits, 40) {
			number := chance.IntN(20 * commits)
			key := fmt.Sprintf("%c%d%s", kinds[chance.IntN(len(kinds))], number, strings.Repeat("k", []int{1500, 30}[min(number%40, 1)]))
			w := kv.Write{Key: []byte(key)}
			if size := []int{0, 0, 10, 10, 100, 100, 100, 100, 300, 300, 1200, 6000}[chance.IntN(12)]; size > 0 {
				w.Value = bytes.Repeat(fmt.Appendf(nil, "%06d", chance.IntN(1e6)), 1+chance.IntN(size))
			}
			writes[key] = w
		}
		for _, key := range slices.Sorted(maps.Keys(writes)) {
			must(t, db.Commit([]kv.Write{writes[key]}))
		}
		if n == commits/2 {
			must(t, db.Erase())
			earlier, _ = os.ReadFile(storeIn(dir))
		}
	}
	must(t, db.Close())
	return dir, earlier
}

// verified opens a store and has it meet all its damage.
func verified(t *testing.T, dir string, disk durable.Disk) *DB {
	t.Helper()
	options := optionsIn(dir, disk)
	options.Repair = func(*DB) error { return nil }
	for {
		db, err := Open(storeIn(dir), options)
		must(t, err)
		db.upkeep.Stop()
		t.Cleanup(func() { db.Close() })
		if err := db.Verify(); !errors.Is(err, ErrRestart) {
			must(t, err)
			return db
		}
	}
}

// crampedDisk refuses a second copy even of a store that would fit into its reserve.
func crampedDisk(t *testing.T, dir string, before func(disk *durabletest.Disk, op string)) *durabletest.Disk {
	must(t, os.WriteFile(optionsIn(dir, nil).ReservePath, make([]byte, reserveSize), 0o600))
	disk := durabletest.New(t, dir)
	disk.Leave(0)
	disk.Before(func(op, path string) error {
		if op == "write" && strings.Contains(path, "store.new") {
			return syscall.ENOSPC
		}
		if before != nil && op != "read" && !strings.HasSuffix(path, "reserve") {
			before(disk, op)
		}
		return nil
	})
	return disk
}

func sameFile(data []byte) []byte { return data }

const pagesPutBack = 5

func someDamage(chance *rand.Rand, earlier []byte, kind int) func([]byte) []byte {
	return func(data []byte) []byte {
		pages := len(data) / pageSize
		switch kind {
		case 0:
			clear(data[chance.IntN(pages)*pageSize:][:512])
		case 1:
			clear(data[:min(sparesRoot, pages-1)*pageSize])
		case 2:
			for range 1 + pages/8 {
				clear(data[chance.IntN(pages)*pageSize:][:512])
			}
		case 3:
			clear(data[pages/4*pageSize : pages*2/3*pageSize])
		case 4:
			return data[:pages*3/4*pageSize]
		case pagesPutBack:
			for range 1 + pages/8 {
				at := chance.IntN(min(pages, len(earlier)/pageSize)) * pageSize
				copy(data[at:], earlier[at:][:pageSize])
			}
		}
		return data
	}
}

// expectSalvaged also requires a spare of each row that needs one, and that all rows can be deleted.
func expectSalvaged(t *testing.T, db *DB, rows map[string]string) {
	t.Helper()
	if got := contents(t, db); !maps.Equal(got, rows) {
		t.Fatalf("it has %d rows, and a salvage with room has %d", len(got), len(rows))
	}
	must(t, db.Erase())
	if lacking, _, err := db.lackingChecksums(0); (len(lacking) > 0 && db.storedFormat == formatChecksum) || err != nil {
		t.Fatalf("%d long rows have no checksum: %v", len(lacking), err)
	}
	var deletions []kv.Write
	spares, err := db.number("SELECT count(*) FROM spares JOIN rows USING (id, key, value)")
	must(t, err)
	for key := range rows {
		deletions = append(deletions, kv.Write{Key: []byte(key)})
		if key[0] != 'i' {
			spares--
		}
	}
	if whole := db.main.coherent(); !whole || spares < 0 || spares > 1 { // the report of damage has one
		t.Fatalf("it has %d spares too many, and is whole: %v", spares, whole)
	}
	must(t, errors.Join(db.Commit(deletions), db.Erase()))
	if left, _ := db.number("SELECT count(*) FROM spares"); left > 1 {
		t.Fatalf("%d spares are left", left)
	}
	must(t, db.Close())
}

func TestARepairOnAFullDiskKeepsWhatOneWithRoomDoes(t *testing.T) {
	t.Parallel()
	chance := rand.New(rand.NewPCG(3, 4))
	for _, commits := range []int{1, 2, 5, 60} {
		dir, earlier := worn(t, chance, commits)
		for kind := range 6 {
			damaged := spoiled(t, dir, "store", someDamage(chance, earlier, kind))
			withRoom := verified(t, spoiled(t, damaged, "store", sameFile), durabletest.Hasty{})
			db := verified(t, damaged, crampedDisk(t, damaged, nil))
			if got, want := db.Damage(), withRoom.Damage(); !slices.EqualFunc(got.Lost, want.Lost, bytes.Equal) || got.Unnamed != want.Unnamed {
				t.Fatalf("damage %d: it names %d lost rows, and a salvage with room %d", kind, len(got.Lost), len(want.Lost))
			}
			if free, _ := db.number("PRAGMA freelist_count"); free > mostFreePages {
				t.Fatalf("damage %d: %d pages are free", kind, free)
			}
			if summed, _ := db.number("SELECT count(*) FROM rows WHERE typeof(value) = 'text'"); summed > 0 && db.storedFormat == formatPlain {
				t.Fatalf("damage %d: an earlier release would take checksums for mail", kind)
			}
			expectSalvaged(t, db, contents(t, withRoom))
		}
	}
}

func TestAPowerCutDuringARepairOnAFullDiskCostsNoRow(t *testing.T) {
	t.Parallel()
	chance := rand.New(rand.NewPCG(5, 6))
	for _, commits := range []int{1, 1, 1, 1, 2, 8} {
		dir, earlier := worn(t, chance, commits)
		for kind := range 6 {
			damaged := spoiled(t, dir, "store", someDamage(chance, earlier, kind))
			rows := contents(t, verified(t, spoiled(t, damaged, "store", sameFile), durabletest.Hasty{}))
			for range 2 { // the second repair is of what a cut has left of the first
				var cuts []string
				must(t, verified(t, damaged, crampedDisk(t, damaged, func(disk *durabletest.Disk, op string) {
					if op == "sync" {
						cuts = append(cuts, disk.Cut(chance))
					}
				})).Close())
				if len(cuts) == 0 {
					break
				}
				damaged = spoiled(t, cuts[chance.IntN(len(cuts))], "store", sameFile)
				for i, cut := range cuts {
					t.Logf("%d commits, damage %d, cut %d of %d", commits, kind, i, len(cuts))
					db := verified(t, cut, crampedDisk(t, cut, nil))
					if db.Damage().At.IsZero() {
						t.Fatal("the damage is no longer reported")
					}
					want := rows
					if kind == pagesPutBack { // only the index showed which of their rows were deleted
						want = contents(t, db)
						maps.Copy(want, rows)
					}
					expectSalvaged(t, db, want)
				}
			}
		}
	}
}

// Release 2.0.0 gave long rows no checksums, so nothing would show that the rest of one is now some other page.
func TestACutRepairOnAFullDiskGivesALostRowNoOtherBytes(t *testing.T) {
	t.Parallel()
	chance, dir := rand.New(rand.NewPCG(7, 8)), create(t)
	db := open(t, dir, durabletest.Hasty{})
	for n := range 12 {
		must(t, db.Commit([]kv.Write{{Key: fmt.Appendf(nil, "i%d", n), Value: bytes.Repeat([]byte{'a' + byte(n)}, 4500)}}))
	}
	must(t, db.Erase())
	pages := db.main.count
	must(t, db.Close())
	for page := range pages {
		damaged := spoiled(t, dir, "store", func(data []byte) []byte { clear(data[page*pageSize:][:512]); return data })
		rows := contents(t, verified(t, spoiled(t, damaged, "store", sameFile), durabletest.Hasty{}))
		var cuts []string
		must(t, verified(t, damaged, crampedDisk(t, damaged, func(disk *durabletest.Disk, op string) {
			if op == "sync" {
				cuts = append(cuts, disk.Cut(chance))
			}
		})).Close())
		for _, cut := range cuts {
			expectSalvaged(t, verified(t, cut, crampedDisk(t, cut, nil)), rows)
		}
	}
}

func TestAFailedWriteDuringARepairOnAFullDiskCostsNoRow(t *testing.T) {
	t.Parallel()
	chance := rand.New(rand.NewPCG(9, 10))
	dir, earlier := worn(t, chance, 4)
	damaged := spoiled(t, dir, "store", someDamage(chance, earlier, 2))
	rows := contents(t, verified(t, spoiled(t, damaged, "store", sameFile), durabletest.Hasty{}))
	for _, failure := range []error{syscall.EIO, syscall.ENOSPC} {
		for good, left := 0, -1; left < 0; good++ {
			dir := spoiled(t, damaged, "store", sameFile)
			disk := crampedDisk(t, dir, nil)
			left = good
			disk.Before(func(op, path string) error {
				if op == "write" && strings.Contains(path, "store.new") {
					return syscall.ENOSPC
				}
				if (op != "write" && op != "sync") || strings.HasSuffix(path, "reserve") {
					return nil
				}
				left--
				if left < 0 {
					return failure
				}
				return nil
			})
			options := optionsIn(dir, disk)
			options.Repair = func(*DB) error { return nil }
			if db, err := Open(storeIn(dir), options); err == nil {
				db.upkeep.Stop()
				db.Verify()
				db.Close()
			}
			db := verified(t, dir, crampedDisk(t, dir, nil))
			if damage := db.Damage(); damage.At.IsZero() {
				t.Fatalf("after %d writes and %v, the damage is no longer reported", good, failure)
			}
			expectSalvaged(t, db, rows)
		}
	}
}
