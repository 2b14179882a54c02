package pebblekv

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func commitEach(t *testing.T, disk vfs.FS, keys ...string) {
	db := open(t, "store", disk)
	for _, key := range keys {
		kvtest.Must(t, db.Commit([]kv.Write{{Key: []byte(key), Value: []byte("value")}}))
	}
	kvtest.Must(t, db.Close())
}

// swapFile gives a file of the store other contents, and returns the old.
func swapFile(t *testing.T, disk vfs.FS, name string, data []byte) []byte {
	old, err := readFile(disk, disk.PathJoin("store", name))
	kvtest.Must(t, err)
	file, err := disk.Create(disk.PathJoin("store", name), vfs.WriteCategoryUnspecified)
	kvtest.Must(t, err)
	_, err = file.Write(data)
	kvtest.Must(t, errors.Join(err, file.Close()))
	return old
}

func TestALogOfAnEarlierStartIsNotSplicedOn(t *testing.T) {
	disk, lossRow := vfs.NewMem(), []byte("loss")
	commitEach(t, disk, "sender", "letter", "another")
	earlier := swapFile(t, disk, logNames[1], nil)
	swapFile(t, disk, endName, nil)
	commitEach(t, disk, "confirmed")
	swapFile(t, disk, logNames[1], earlier)

	db, err := Open("store", Options{FS: disk, LossRow: lossRow})
	kvtest.Must(t, err)
	defer db.Close()
	for key, want := range map[string]bool{"sender": false, "letter": false, "loss": true} {
		if value, err := db.Get([]byte(key)); err != nil || (value != nil) != want {
			t.Errorf("%s is %q, %v", key, value, err)
		}
	}
}

func TestOnlyAnEndFileThatIsUpToDateShowsAStoreWhole(t *testing.T) {
	disk := vfs.NewMem()
	expect := func(what string, want Condition) {
		if got := Inspect("store", Options{FS: disk}); got != want {
			t.Errorf("%s, the store's condition is %d, not %d", what, got, want)
		}
	}
	commitEach(t, disk)
	expect("before any commit", Complete)
	commitEach(t, disk, "first")
	earlier, err := readFile(disk, disk.PathJoin("store", endName))
	kvtest.Must(t, err)
	commitEach(t, disk)
	swapFile(t, disk, endName, earlier)
	expect("after a start that was killed before it wrote the end", Complete)
	commitEach(t, disk, "letter")
	expect("as it was left", Complete)

	for _, log := range [][]byte{nil, make([]byte, growthStep)} {
		swapFile(t, disk, logNames[1], log)
		for what, end := range map[string][]byte{"empty": nil, "only set to its size": make([]byte, growthStep), "of an earlier start": earlier} {
			swapFile(t, disk, endName, end)
			expect("with a blank log, and an end file that is "+what, ShortLog)
		}
	}
}

// A store of 2.0.0 has no end file.
func TestALogShowsItsEndOnlyIfNoCommitIsCutOff(t *testing.T) {
	for _, valueSize := range []int{10, 2 * blockSize} {
		disk, log := vfs.NewMem(), commitLog{salt: testSalt}
		kvtest.Must(t, log.open(disk, ""))
		for log.logged() < 2*growthStep+blockSize {
			kvtest.Must(t, log.append([]kv.Write{{Key: []byte("key"), Value: bytes.Repeat([]byte{1}, valueSize)}}))
		}
		whole, err := readFile(disk, logNames[0])
		kvtest.Must(t, err)
		passes := func(checkpointed uint64, a, b []byte) bool {
			return hasGrownBySteps(a) && (&commitLog{salt: testSalt, last: checkpointed}).showsItsEnd([2][]byte{a, b})
		}
		if !passes(0, whole, nil) || !passes(log.last, whole, whole) {
			t.Errorf("values of %d: a whole log does not pass", valueSize)
		}
		if passes(log.last, whole, nil) {
			t.Errorf("values of %d: an empty log passes, though the next commit would be in it", valueSize)
		}
		for size := 0; size <= 2*growthStep; size += blockSize {
			sized := append(bytes.Clone(whole[:size]), make([]byte, len(whole)-size)...)
			if passes(0, whole[:size], nil) || passes(0, sized, nil) {
				t.Errorf("values of %d: the first %d bytes pass", valueSize, size)
			}
		}
	}
}
