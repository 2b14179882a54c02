package desk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownALedgerNoticesAPageThatHasGoneBack(t *testing.T) {
	known.Bug(t, "A desk cannot tell that its disk has lost a write", "it reads the old row")
	const pageSize, rowsAt = 4096, 2 * 4096
	path, key := filepath.Join(t.TempDir(), "ledger.db"), []byte("row")
	write := func(value string) []byte {
		db, err := openLedger(path)
		kvtest.Must(t, err)
		kvtest.Must(t, errors.Join(db.Commit([]kv.Write{{Key: key, Value: []byte(value)}}), db.Close()))
		file, err := os.ReadFile(path)
		kvtest.Must(t, err)
		return file
	}
	earlier, later := write("old"), write("new")
	copy(later[rowsAt:], earlier[rowsAt:][:pageSize])
	kvtest.Must(t, os.WriteFile(path, later, 0o600))
	db, err := openLedger(path)
	if err != nil {
		return
	}
	defer db.Close()
	if value, _ := db.Get(key); string(value) == "old" {
		t.Error("it reads the old row")
	}
}
