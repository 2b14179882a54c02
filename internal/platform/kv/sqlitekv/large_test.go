//go:build long

package sqlitekv

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// This is for a 32-bit build, which cannot map such a file: GOARCH=386.
func TestAStoreGrowsPast2GiB(t *testing.T) {
	dir := create(t)
	options := optionsIn(dir, durabletest.Hasty{})
	options.BulkDir = ""
	db, err := Open(storeIn(dir), options)
	must(t, err)
	key := func(n uint32) []byte { return binary.BigEndian.AppendUint32([]byte{'i'}, n) }
	value := func(n uint32) []byte { return bytes.Repeat(key(n), 200_000) }
	const rows = 2200
	for n := range uint32(rows) {
		must(t, db.Commit([]kv.Write{{Key: key(n), Value: value(n)}}))
	}
	must(t, db.Close())
	if info, _ := os.Stat(storeIn(dir)); info.Size() <= 1<<31 {
		t.Fatalf("the store has only %d bytes", info.Size())
	}
	db = open(t, dir, nil)
	must(t, db.Commit([]kv.Write{{Key: key(0)}}))
	for _, n := range []uint32{1, rows - 1} {
		if got, err := db.Get(key(n)); !bytes.Equal(got, value(n)) {
			t.Errorf("row %d has changed: %v", n, err)
		}
	}
}

// SQLite never writes the page at byte 2^30.
func TestAStorePast1GiBHasNoBadPage(t *testing.T) {
	dir := create(t)
	options := optionsIn(dir, durabletest.Hasty{})
	options.BulkDir = ""
	db, err := Open(storeIn(dir), options)
	must(t, err)
	defer db.Close()
	for n := range uint32(1080) {
		must(t, db.Commit([]kv.Write{{Key: binary.BigEndian.AppendUint32([]byte{'i'}, n), Value: make([]byte, 1_000_000)}}))
		must(t, db.Erase())
	}
	must(t, db.Verify())
	db.writing.Lock()
	defer db.writing.Unlock()
	wreck := &wreck{store: db, ahead: make(map[int64]bool)}
	must(t, wreck.survey())
	if db.main.count <= lockPage || db.salvaged > 0 || wreck.bad > 0 || db.main.takeCensus().unreadable {
		t.Errorf("of %d pages %d count as bad, after %d salvages", db.main.count, wreck.bad, db.salvaged)
	}
}
