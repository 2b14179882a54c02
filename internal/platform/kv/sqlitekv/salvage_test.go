package sqlitekv

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// filled returns a folder as a crash leaves it, with its last commits in the log, and its rows.
func filled(t testing.TB, inLog int) (dir string, rows map[string]string) {
	dir = create(t)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	const commits = 12
	for n := range commits {
		writes := []kv.Write{{Key: []byte("count"), Value: fmt.Append(nil, n)}}
		for i := range 30 {
			size := []int{300, 300, 300, 300, 300, 300, 300, 300, 300, 5000}[i%10]
			if i == 0 && n%4 == 0 || i == 5 && n == 1 {
				size = 40_000
			}
			key := fmt.Sprintf("%c%02d%02d%s", "iiiiil"[i%6], n, i, strings.Repeat("k", 20))
			writes = append(writes, kv.Write{Key: []byte(key), Value: []byte(strings.Repeat(key, size/len(key)))})
		}
		must(t, db.Commit(writes))
		if n == commits-1-inLog {
			must(t, db.Erase())
		}
	}
	return disk.Cut(nil), contents(t, db)
}

func spoiled(t *testing.T, dir, name string, spoil func([]byte) []byte) string {
	clone := t.TempDir()
	must(t, os.CopyFS(clone, os.DirFS(dir)))
	data, err := os.ReadFile(filepath.Join(clone, name))
	must(t, errors.Join(err, os.WriteFile(filepath.Join(clone, name), spoil(data), 0o600)))
	return clone
}

func filesOf(t testing.TB, dir string) []string {
	names := []string{"store", "store" + LogSuffix}
	bulk, err := os.ReadDir(filepath.Join(dir, "bulk"))
	must(t, err)
	for _, entry := range bulk {
		names = append(names, filepath.Join("bulk", entry.Name()))
	}
	return names
}

// filesWithData leaves out the empty mark that a crash may leave beside a bulk file.
func filesWithData(t testing.TB, dir string) []string {
	return slices.DeleteFunc(filesOf(t, dir), func(name string) bool { return strings.HasSuffix(name, pendingSuffix) })
}

func TestAFlippedBitCostsNothingAndIsReported(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 3)
	chance, reported := rand.New(rand.NewPCG(7, 8)), 0
	files := filesWithData(t, dir)
	const rounds = 60
	for round := range rounds {
		bulk := 2 + round/4%(len(files)-2) // each in turn, since nothing reads a second copy while the first is sound
		name := files[[]int{0, 0, 1, bulk}[round%4]]
		clone := spoiled(t, dir, name, func(data []byte) []byte {
			data[chance.IntN(len(data))] ^= 1 << chance.IntN(8)
			return data
		})
		db := open(t, clone, durabletest.Hasty{})
		if got := contents(t, db); !maps.Equal(got, rows) {
			t.Fatalf("a flip in %s left %d of %d rows", name, len(got), len(rows))
		}
		must(t, db.Close())
		if damage := open(t, clone, durabletest.Hasty{}).Damage(); damage.Lost != nil || damage.Unnamed {
			t.Fatalf("a flip in %s is reported as %+v", name, damage)
		} else if !damage.At.IsZero() {
			reported++
		}
	}
	if reported < rounds/2 { // the others fell in spares, which nothing read
		t.Errorf("%d of %d flips were reported", reported, rounds)
	}
}

func TestALostPageCostsOnlyExpendableRowsOfThatPage(t *testing.T) {
	t.Parallel()
	for _, inLog := range []int{0, 2} {
		dir, rows := filled(t, inLog)
		check := func(what, clone string, most int) (lost int) {
			db := open(t, clone, durabletest.Hasty{})
			got := contents(t, db)
			for key := range rows { // which meets a bad page of spares
				if key[0] != 'i' {
					must(t, db.Commit([]kv.Write{{Key: []byte(key), Value: []byte(got[key])}}))
				}
			}
			must(t, db.Close())
			db = open(t, clone, durabletest.Hasty{})
			defer db.Close()
			damage := db.Damage()
			for key, value := range rows {
				named := slices.ContainsFunc(damage.Lost, func(lost []byte) bool { return string(lost) == key })
				if _, kept := got[key]; kept && (named || got[key] != value) || !kept && (!named || key[0] != 'i') {
					t.Fatalf("without %s, %.5s is kept: %v, and named: %v", what, key, kept, named)
				}
			}
			lost = len(rows) - len(got)
			if lost > most || damage.Unnamed || !maps.Equal(got, contents(t, db)) {
				t.Fatalf("without %s, %d rows are lost; unnamed: %v", what, lost, damage.Unnamed)
			}
			return lost
		}
		info, err := os.Stat(storeIn(dir))
		must(t, err)
		lost := 0
		for page := int64(0); page < info.Size()/pageSize; page += 1 + page/20 {
			clone := spoiled(t, dir, "store", func(data []byte) []byte { clear(data[page*pageSize+512:][:512]); return data })
			lost += check(fmt.Sprint("page ", page+1), clone, pageSize/300)
		}
		for _, name := range filesOf(t, dir)[2:] {
			lost += check(name, spoiled(t, dir, name, func(data []byte) []byte { clear(data[:512]); return data }), 1)
		}
		if lost == 0 {
			t.Error("no row was ever lost")
		}
	}
}

func TestWorseDamageIsRepairedOrRefused(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 0)
	clone := spoiled(t, dir, "store", func(data []byte) []byte { return data[:len(data)/2] })
	opened := func(options Options) (*DB, error) {
		db, err := Open(storeIn(clone), options)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { db.Close() })
		return db, db.Scan(nil, nil, func(_, _ []byte) bool { return true })
	}
	options := optionsIn(clone, nil)
	if _, err := opened(options); !errors.Is(err, kv.ErrDamaged) {
		t.Fatalf("with no way to repair it: %v", err)
	}
	options.Repair = func(salvaged *DB) error {
		return salvaged.Commit([]kv.Write{{Key: []byte("repaired"), Value: []byte{1}}})
	}
	db, err := opened(options)
	if errors.Is(err, ErrRestart) {
		db, err = opened(options)
	}
	must(t, err)
	if got := contents(t, db); got["repaired"] == "" || len(got) < len(rows)/3 || !db.Damage().Unnamed {
		t.Errorf("it has %d of %d rows, and reports %+v", len(got), len(rows), db.Damage().Unnamed)
	}
}

func TestCommitsLostFromTheLogAreReported(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 4)
	db := open(t, spoiled(t, dir, "store"+LogSuffix, func(data []byte) []byte { clear(data[1024:][:512]); return data }), nil)
	if count := contents(t, db)["count"]; count != "7" || !db.Damage().Unnamed {
		t.Errorf("it is at commit %s, and reports %+v", count, db.Damage())
	}
}

func TestAStoreThatItsUpkeepHasRepairedTellsItsNextReader(t *testing.T) {
	t.Parallel()
	dir, _ := worn(t, rand.New(rand.NewPCG(1, 2)), 8)
	db := open(t, dir, durabletest.Hasty{})
	db.Repair = func(*DB) error { return nil }
	file := readFile(t, storeIn(dir))
	clear(file[len(file)/8:])
	must(t, os.WriteFile(storeIn(dir), file, 0o600))
	db.Verify()
	if _, err := db.Get([]byte("any")); !errors.Is(err, ErrRestart) {
		t.Errorf("it says %v", err)
	}
}
