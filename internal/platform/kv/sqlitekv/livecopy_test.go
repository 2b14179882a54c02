package sqlitekv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

func TestACopyOfARunningStoreGivesNoRowTheBytesOfAnother(t *testing.T) {
	t.Parallel()
	copyWhileRunning(t, "store", "store"+LogSuffix, "ages")
}

func TestACopyOfARunningStoreWithoutItsAgesGarblesNoRow(t *testing.T) {
	copyWhileRunning(t, "store", "store"+LogSuffix)
}

// copyWhileRunning takes the files in any order, the first perhaps in two halves. The store runs on between any two steps.
func copyWhileRunning(t *testing.T, names ...string) {
	chance, db := rand.New(rand.NewPCG(1, 2)), open(t, create(t), durabletest.Hasty{})
	must(t, db.AddChecksums())
	db.writing.Lock() // which keeps its upkeep from emptying the log
	defer db.writing.Unlock()
	var keys []string
	sizes := make(map[string]int)
	run := func(commits int) {
		for range commits {
			key := fmt.Sprintf("i%05d", len(sizes))
			keys, sizes[key] = append(keys, key), []int{200, 700, 1400, 2500}[chance.IntN(4)]
			writes := []kv.Write{{Key: []byte(key), Value: []byte(strings.Repeat(key, sizes[key]))}}
			if at := chance.IntN(len(keys)); len(keys) > 40 && keys[at] != key {
				writes, keys = append(writes, kv.Write{Key: []byte(keys[at])}), append(keys[:at], keys[at+1:]...)
			}
			must(t, db.commitWrites(kv.Sorted(writes), 0))
			if chance.IntN(4) == 0 {
				must(t, db.checkpoint())
			}
		}
	}
	run(60)
	kept := 0
	const copies = 100
	for range copies {
		dir := t.TempDir()
		order := chance.Perm(len(names))
		for _, i := range order {
			data := readFile(t, filepath.Join(db.dir(), names[i]))
			if half := len(data) / pageSize / 2 * pageSize; i == 0 && chance.IntN(2) == 0 {
				run(chance.IntN(8))
				data = append(data[:half], readFile(t, db.path)[half:]...)
			}
			must(t, os.WriteFile(filepath.Join(dir, names[i]), data, 0o600))
			run(chance.IntN(8))
		}
		options := optionsIn(dir, durabletest.Hasty{})
		options.Repair = func(db *DB) error { return db.Commit([]kv.Write{{Key: []byte("repaired"), Value: []byte{1}}}) }
		if first, err := Open(storeIn(dir), options); !errors.Is(err, ErrRestart) { // it may stop once
			must(t, err)
			must(t, first.Close())
		}
		got, _ := repaired(t, dir)
		delete(got, "repaired")
		for key, value := range got {
			if kept++; value != strings.Repeat(key, sizes[key]) {
				t.Errorf("in the order %v, %s is garbled", order, key)
			}
		}
	}
	if kept < copies*20 {
		t.Errorf("the copies have only %d rows", kept)
	}
}
