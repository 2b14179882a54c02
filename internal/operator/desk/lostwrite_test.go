package desk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
)

const pageSize = 4096

// useHastily is Dir.Use without the syncs.
func useHastily(dir string, work func(kv.Backend) error) error {
	options := withAges(dir)
	options.Disk = durabletest.Hasty{}
	return withStore(dir, options, work)
}

func rowsIn(dir string) (map[string]string, error) {
	rows := make(map[string]string)
	return rows, useHastily(dir, func(store kv.Backend) error {
		return store.Scan(nil, nil, func(key, value []byte) bool { rows[string(key)] = string(value); return true })
	})
}

// change adds, rewrites and deletes some rows, of which a few are longer than a page. It returns the ledger's file.
func change(t *testing.T, dir string, chance *rand.Rand) []byte {
	var writes []kv.Write
	for _, n := range chance.Perm(40)[:1+chance.IntN(12)] {
		w := kv.Write{Key: fmt.Append(nil, "row", n)}
		if size := []int{0, 1, 40, 40, 500}[chance.IntN(5)]; size > 0 || writes == nil {
			w.Value = bytes.Repeat(fmt.Appendf(nil, "%016x", chance.Uint64()), max(size, 1))
		}
		writes = append(writes, w)
	}
	kvtest.Must(t, useHastily(dir, func(store kv.Backend) error { return store.Commit(writes) }))
	return must(os.ReadFile(ledgerPath(dir)))
}

func copyOf(t *testing.T, dir string) string {
	clone := t.TempDir()
	kvtest.Must(t, os.CopyFS(clone, os.DirFS(dir)))
	return clone
}

func TestALedgerNoticesAPageThatHasGoneBack(t *testing.T) {
	t.Parallel()
	dir, chance := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	earlier, singles, mended := change(t, dir, chance), 0, 0
	for range 12 {
		later, truth := change(t, dir, chance), must(rowsIn(dir))
		var written []int
		for at := 0; at < min(len(earlier), len(later)); at += pageSize {
			if !bytes.Equal(earlier[at:][:pageSize], later[at:][:pageSize]) {
				written = append(written, at)
			}
		}
		opensWithout := func(lost ...int) bool {
			clone, file := copyOf(t, dir), bytes.Clone(later)
			for _, at := range lost {
				copy(file[at:], earlier[at:][:pageSize])
			}
			kvtest.Must(t, os.WriteFile(ledgerPath(clone), file, 0o600))
			for range 2 { // a refusal must last
				if got, err := rowsIn(clone); err == nil && maps.Equal(got, truth) {
					return true
				} else if !errors.Is(err, kv.ErrDamaged) {
					t.Fatalf("without the writes at %v it reads other rows: %v", lost, err)
				}
			}
			return false
		}
		for _, at := range written {
			if singles++; opensWithout(at) {
				mended++
			}
			opensWithout(at, written[chance.IntN(len(written))])
		}
		opensWithout(written...)
		earlier = later
	}
	if mended*10 < singles*9 { // an index's page that used to hold rows cannot be mended
		t.Errorf("it outlived only %d of %d single lost writes", mended, singles)
	}
}

func TestALedgerThatHasGoneBackWholeSaysSoUntilTheOperatorAgrees(t *testing.T) {
	t.Parallel()
	dir, chance := t.TempDir(), rand.New(rand.NewPCG(3, 4))
	earlier, rows := change(t, dir, chance), must(rowsIn(dir))
	var lostLog string
	kvtest.Must(t, useHastily(dir, func(store kv.Backend) error {
		err := store.Commit([]kv.Write{{Key: []byte("invitation"), Value: []byte("open")}})
		lostLog = copyOf(t, dir)
		return err
	}))
	for _, dir := range []string{dir, lostLog} {
		log := ledgerPath(dir) + sqlitekv.LogSuffix
		kvtest.Must(t, errors.Join(os.WriteFile(ledgerPath(dir), earlier, 0o600), os.Truncate(log, 0)))
		for range 2 {
			if _, err := rowsIn(dir); !errors.Is(err, kv.ErrDamaged) || !strings.Contains(err.Error(), "delete ledger.db-ages and ledger.db-wal") {
				t.Fatalf("it says %v", err)
			}
		}
		kvtest.Must(t, errors.Join(os.Remove(withAges(dir).AgesPath), os.Remove(log)))
		if !maps.Equal(must(rowsIn(dir)), rows) {
			t.Error("it does not go on from the earlier moment")
		}
	}
}

func TestALostWriteToTheListOfAgesCostsALedgerNothing(t *testing.T) {
	t.Parallel()
	dir, chance := t.TempDir(), rand.New(rand.NewPCG(5, 6))
	change(t, dir, chance)
	earlier := must(os.ReadFile(withAges(dir).AgesPath))
	change(t, dir, chance)
	truth := must(rowsIn(dir))
	kvtest.Must(t, os.WriteFile(withAges(dir).AgesPath, earlier, 0o600))
	if !maps.Equal(must(rowsIn(dir)), truth) {
		t.Error("it reads other rows")
	}
}

func TestTheLastReleaseIsShutOutByALedgersFirstWrite(t *testing.T) {
	o := newOffice(t)
	format := func(set ...kv.Write) (stored []byte) {
		must(0, o.first.folder.Use(func(store kv.Backend) error {
			must(0, store.Commit(set))
			stored = must(store.Get([]byte(formatKey)))
			return nil
		}))
		return stored
	}
	o.enrol(o.first, phone("bilal"), false, nil)
	format(kv.Write{Key: []byte(formatKey), Value: []byte(agelessFormat)})
	must(0, transact(o.first.folder, o.Bundle, func(*ledger) error { return nil }))
	if got := string(format()); got != agelessFormat {
		t.Errorf("a command that wrote nothing has made the format %s", got)
	}
	o.enrol(o.first, phone("amina"), false, nil)
	if got := string(format()); got != ledgerFormat {
		t.Errorf("the format is still %s", got)
	}
}
