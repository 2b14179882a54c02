package kv_test

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/kv"
)

// A failingDisk can't read from some row on.
type failingDisk struct {
	kv.Backend
	badRow  uint32
	reading atomic.Int32
}

func (d *failingDisk) Scan(from, limit []byte, visit func(key, value []byte) bool) (failure error) {
	d.reading.Add(1)
	defer d.reading.Add(-1)
	time.Sleep(time.Millisecond)
	err := d.Backend.Scan(from, limit, func(key, value []byte) bool {
		if binary.BigEndian.Uint32(key) >= d.badRow {
			failure = errors.New("a bad block")
		}
		return failure == nil && visit(key, value)
	})
	return errors.Join(err, failure)
}

// A failureLoop notes that the store has failed.
type failureLoop struct{ failed error }

func (*failureLoop) Do(func()) bool   { return false }
func (*failureLoop) Later(func())     {}
func (l *failureLoop) Fail(err error) { l.failed = err }

func TestALongScanGivesEachRowOnceAndStopsOrFailsLikeAShortOne(t *testing.T) {
	synctest.Test(t, scanLong)
}

func scanLong(t *testing.T) {
	const rows = 20_000
	backend := new(diskless.Backend)
	var writes []kv.Write
	for i := range uint32(rows) {
		writes = append(writes, kv.Write{Key: binary.BigEndian.AppendUint32(nil, i), Value: []byte{1}})
	}
	if err := backend.Commit(writes); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ wanted, badRow uint32 }{{rows + 1, rows}, {9000, rows}, {rows, 9000}} {
		loop, disk := new(failureLoop), &failingDisk{Backend: backend, badRow: c.badRow}
		store, visited := kv.New(loop, disk), uint32(0)
		store.Scan(nil, nil, func(key, _ []byte) bool {
			if binary.BigEndian.Uint32(key) != visited {
				t.Fatalf("row %x came in place %d", key, visited)
			}
			visited++
			return visited < c.wanted
		})
		synctest.Wait()
		if fails := c.badRow < rows; fails != (loop.failed != nil) || !fails && visited != min(c.wanted, rows) || disk.reading.Load() != 0 {
			t.Errorf("%+v: %d rows, %d reads still under way, and the error %v", c, visited, disk.reading.Load(), loop.failed)
		}
		store.Close()
	}
}
