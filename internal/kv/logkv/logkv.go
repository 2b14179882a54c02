// Package logkv is a relay's store as an append-only log, with every key in memory.
//
// A commit is one checksummed record at the end of the newest segment. A full segment gets a hint
// file of its keys, so that a restart need not read its values. Once half of the log is dead, the
// oldest segment's live values are copied to the end and the segment is removed.
package logkv

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/durable"
	"tideline.example/driftwood/internal/kv"
)

const (
	segmentSize  = 64 << 20
	recordHeader = 8 // checksum and length
	entryHeader  = 6 // lengths of key and value; the value's own checksum follows it
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

// A place is where a value lies. A size of zero stands for a deletion.
type place struct{ segment, offset, size uint32 }

// A DB is a kv.Backend.
type DB struct {
	dir     string
	stop    context.CancelFunc
	cleaner sync.WaitGroup

	writing sync.Mutex
	oldest  uint32
	newest  uint32
	head    vfs.File
	end     uint32 // of the newest segment's records
	hints   []byte // for the newest segment
	record  []byte
	live    int64

	mu       sync.RWMutex
	index    *btreemap.BTreeMap[string, place]
	segments map[uint32]vfs.File
}

func (db *DB) path(segment uint32, kind string) string {
	return filepath.Join(db.dir, fmt.Sprintf("%08d.%s", segment, kind))
}

// Open opens the log in dir, or starts one.
func Open(dir string) (*DB, error) {
	db := &DB{dir: dir, index: btreemap.New[string, place](64, strings.Compare), segments: make(map[uint32]vfs.File)}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	names, err := filepath.Glob(filepath.Join(dir, "*.log1"))
	if err != nil {
		return nil, err
	}
	if db.oldest = 1; len(names) > 0 {
		fmt.Sscanf(filepath.Base(names[0]), "%d", &db.oldest)
	}
	db.newest = db.oldest - 1
	for range names {
		db.newest++
		if err := db.load(db.newest); err != nil {
			return nil, kv.Damaged(err)
		}
	}
	if err := db.startSegment(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	db.stop = cancel
	db.cleaner.Go(func() { db.clean(ctx) })
	return db, nil
}

func (db *DB) load(segment uint32) (err error) {
	if db.segments[segment], err = vfs.Default.OpenReadWrite(db.path(segment, "log1"), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	hints, err := db.readHints(segment)
	if errors.Is(err, fs.ErrNotExist) {
		var data []byte
		if data, err = os.ReadFile(db.path(segment, "log1")); err != nil {
			return err
		}
		// The first bad record is the one that a crash tore.
		for at := 0; len(data)-at > recordHeader; {
			end := at + recordHeader + int(order.Uint32(data[at+4:]))
			if end > len(data) || crc32.Checksum(data[at+4:end], castagnoli) != order.Uint32(data[at:]) {
				break
			}
			hints, at = appendHints(hints, data[at:end], uint32(at)), end
		}
		err = errors.Join(db.segments[segment].SyncData(), db.writeHints(segment, hints))
	}
	eachHint(segment, hints, db.apply)
	return err
}

func (db *DB) readHints(segment uint32) ([]byte, error) {
	data, err := os.ReadFile(db.path(segment, "hints1"))
	if err != nil {
		return nil, err
	}
	if n := len(data) - 4; n >= 0 && crc32.Checksum(data[:n], castagnoli) == order.Uint32(data[n:]) {
		return data[:n], nil
	}
	return nil, kv.Damaged(errors.New("a hint file fails its checksum"))
}

func (db *DB) writeHints(segment uint32, hints []byte) error {
	return durable.WriteFile(db.path(segment, "hints1"), order.AppendUint32(hints, crc32.Checksum(hints, castagnoli)), 0o600)
}

// appendHints adds each entry of a record, with its value's offset in place of the value.
func appendHints(hints, record []byte, start uint32) []byte {
	for at := recordHeader; at < len(record); {
		value := at + entryHeader + int(order.Uint16(record[at:]))
		hints = order.AppendUint32(append(hints, record[at:value]...), start+uint32(value))
		at = value + int(order.Uint32(record[at+2:])) + 4
	}
	return hints
}

func eachHint(segment uint32, hints []byte, visit func(key string, at place)) {
	for len(hints) > 0 {
		end := entryHeader + int(order.Uint16(hints))
		visit(string(hints[entryHeader:end]), place{segment, order.Uint32(hints[end:]), order.Uint32(hints[2:])})
		hints = hints[end+4:]
	}
}

func (db *DB) apply(key string, at place) {
	var old place
	if at.size == 0 {
		_, old, _ = db.index.Delete(key)
	} else {
		_, old, _ = db.index.ReplaceOrInsert(key, at)
	}
	db.live += int64(at.size) - int64(old.size)
}

func (db *DB) startSegment() error {
	file, err := vfs.Default.OpenReadWrite(db.path(db.newest+1, "log1"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// With its size and blocks settled beforehand, a sync has less to record.
	err = errors.Join(file.Preallocate(0, segmentSize), os.Truncate(db.path(db.newest+1, "log1"), segmentSize), durable.SyncDir(db.dir))
	db.mu.Lock()
	defer db.mu.Unlock()
	db.newest++
	db.segments[db.newest], db.head, db.end, db.hints = file, file, 0, db.hints[:0]
	return err
}

func (db *DB) read(at place) ([]byte, error) {
	data := make([]byte, at.size+4)
	if _, err := db.segments[at.segment].ReadAt(data, int64(at.offset)); err != nil {
		return nil, kv.Damaged(err)
	}
	if crc32.Checksum(data[:at.size], castagnoli) != order.Uint32(data[at.size:]) {
		return nil, kv.Damaged(errors.New("a value fails its checksum"))
	}
	return data[:at.size], nil
}

// Get implements kv.Backend.
func (db *DB) Get(key []byte) ([]byte, error) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if _, at, ok := db.index.Get(string(key)); ok {
		return db.read(at)
	}
	return nil, nil
}

// Scan implements kv.Backend.
func (db *DB) Scan(from, limit []byte, visit func(key, value []byte) bool) error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	for key, at := range db.index.Ascend(btreemap.GE(string(from)), btreemap.Max[string]()) {
		if limit != nil && key >= string(limit) {
			break
		}
		if value, err := db.read(at); err != nil || !visit([]byte(key), value) {
			return err
		}
	}
	return nil
}

// Commit implements kv.Backend.
func (db *DB) Commit(writes []kv.Write) error {
	db.writing.Lock()
	defer db.writing.Unlock()
	return db.append(writes)
}

func (db *DB) append(writes []kv.Write) error {
	if db.end >= segmentSize {
		if err := errors.Join(db.writeHints(db.newest, db.hints), db.startSegment()); err != nil {
			return err
		}
	}
	record := append(db.record[:0], make([]byte, recordHeader)...)
	for _, w := range writes {
		record = order.AppendUint32(order.AppendUint16(record, uint16(len(w.Key))), uint32(len(w.Value)))
		record = order.AppendUint32(append(append(record, w.Key...), w.Value...), crc32.Checksum(w.Value, castagnoli))
	}
	order.PutUint32(record[4:], uint32(len(record)-recordHeader))
	order.PutUint32(record, crc32.Checksum(record[4:], castagnoli))
	db.record = record
	if _, err := db.head.WriteAt(record, int64(db.end)); err != nil {
		return err
	}
	if err := db.head.SyncData(); err != nil {
		return err
	}
	known := len(db.hints)
	db.hints = appendHints(db.hints, record, db.end)
	db.end += uint32(len(record))
	db.mu.Lock()
	defer db.mu.Unlock()
	eachHint(db.newest, db.hints[known:], db.apply)
	return nil
}

func (db *DB) clean(ctx context.Context) {
	for ctx.Err() == nil {
		db.writing.Lock()
		wasteful := int64(db.newest-db.oldest)*segmentSize > 2*db.live+segmentSize
		db.writing.Unlock()
		if wasteful && db.cleanOldest() == nil {
			continue
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// cleanOldest may forget the segment's deletions, since nothing older is left for them to hide.
func (db *DB) cleanOldest() error {
	hints, err := db.readHints(db.oldest)
	if err != nil {
		return err
	}
	var keys []string
	eachHint(db.oldest, hints, func(key string, at place) {
		db.mu.RLock()
		defer db.mu.RUnlock()
		if _, now, _ := db.index.Get(key); now == at {
			keys = append(keys, key)
		}
	})
	for some := range slices.Chunk(keys, 256) {
		if err := db.copyForward(some); err != nil {
			return err
		}
	}
	db.mu.Lock()
	file := db.segments[db.oldest]
	delete(db.segments, db.oldest)
	db.mu.Unlock()
	db.oldest++
	return errors.Join(file.Close(), os.Remove(db.path(db.oldest-1, "log1")), os.Remove(db.path(db.oldest-1, "hints1")), durable.SyncDir(db.dir))
}

func (db *DB) copyForward(keys []string) error {
	db.writing.Lock()
	defer db.writing.Unlock()
	var writes []kv.Write
	for _, key := range keys {
		if _, at, _ := db.index.Get(key); at.segment == db.oldest {
			value, err := db.read(at)
			if err != nil {
				return err
			}
			writes = append(writes, kv.Write{Key: []byte(key), Value: value})
		}
	}
	return db.append(writes)
}

// Room implements kv.Backend.
func (db *DB) Room() int64 {
	usage, _ := vfs.Default.GetDiskUsage(db.dir)
	return int64(usage.AvailBytes)
}

// Close implements kv.Backend.
func (db *DB) Close() (err error) {
	db.stop()
	db.cleaner.Wait()
	for _, file := range db.segments {
		err = errors.Join(err, file.Close())
	}
	return err
}
