package sqlitekv

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/binary"
	"io"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// A transaction's log has every page that it touches, so deleting thousands of rows may need megabytes.
// When that does not fit, the commit's writes are first stored as one small row, its intent, and are
// confirmed by that. They then reach their pages a few at a time, and the intent goes last. Until then
// they are the backlog, which reads see over the pages, and which the next start takes up again.

var intentKeys = append(slices.Clip(ownKeys), "intent"...)

func isIntent(key []byte) bool { return bytes.HasPrefix(key, intentKeys) }

// An intent is the writes, each as two lengths, a key and a value, all compressed. No value is empty.
func packIntent(writes []kv.Write) []byte {
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	for _, w := range writes {
		packer.Write(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(w.Key))), uint64(len(w.Value))))
		packer.Write(w.Key)
		packer.Write(w.Value)
	}
	packer.Close()
	return packed.Bytes()
}

func unpackIntent(packed []byte) (writes []kv.Write, err error) {
	data, err := io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
	for rest := bytes.NewBuffer(data); err == nil && rest.Len() > 0; {
		keySize, keyErr := binary.ReadUvarint(rest)
		valueSize, valueErr := binary.ReadUvarint(rest)
		if err = cmp.Or(keyErr, valueErr); err != nil {
			break
		}
		w := kv.Write{Key: rest.Next(int(keySize))}
		if valueSize > 0 {
			w.Value = rest.Next(int(valueSize))
		}
		writes = append(writes, w)
	}
	return writes, err
}

// loadBacklog is for a caller that holds both locks, or is alone.
func (db *DB) loadBacklog() error {
	db.backlog.Clear(0)
	db.intents = nil
	var writes []kv.Write
	var unpacked error
	err := db.scanPages(intentKeys, append(slices.Clip(intentKeys), 0xff), func(key, value []byte) bool {
		var more []kv.Write
		more, unpacked = unpackIntent(value)
		db.intents, writes = append(db.intents, bytes.Clone(key)), append(writes, more...)
		return unpacked == nil
	})
	db.setBacklog(writes)
	return cmp.Or(err, unpacked)
}

// setBacklog takes writes in their order. The caller holds both locks.
func (db *DB) setBacklog(writes []kv.Write) {
	db.backlog.Clear(0)
	cost := int64(0)
	for _, w := range writes {
		db.backlog.Set(kv.Write{Key: w.Key, Value: w.Value})
		cost += db.Cost(w)
	}
	db.backlogCost.Store(cost)
}

func (db *DB) behind() bool { return db.backlog.Len() > 0 || len(db.intents) > 0 }

// commitInSteps succeeds once the intent is on disk, even if some of it has to wait for room.
func (db *DB) commitInSteps(writes []kv.Write) error {
	var number uint64
	if len(db.intents) > 0 {
		number = binary.BigEndian.Uint64(db.intents[len(db.intents)-1][len(intentKeys):]) + 1
	}
	intent := kv.Write{Key: binary.BigEndian.AppendUint64(slices.Clip(intentKeys), number), Value: packIntent(writes)}
	var growth int64
	err := db.salvaging(func() error {
		if err := db.checkpoint(); err != nil {
			return err
		}
		return db.use(func() (err error) { growth, err = db.growthBy(writes); return err })
	})
	if err == nil && growth > 0 {
		err = db.mayGrow(growth+int64(len(intent.Value)), workingRoom/2)
	}
	if err != nil {
		return err
	}
	if err := db.salvaging(func() error { return db.commitWrites([]kv.Write{intent}, workingRoom/2) }); err != nil {
		return err
	}
	db.mu.Lock()
	db.intents = append(db.intents, intent.Key)
	db.setBacklog(append(db.backlog.AppendRows(nil), writes...))
	db.mu.Unlock()
	if err := db.drain(true); !durable.Full(err) {
		return err
	}
	return nil
}

// growthBy is about how much more the rows would take after some writes. It may be negative.
func (db *DB) growthBy(writes []kv.Write) (growth int64, err error) {
	for _, w := range writes {
		const perRow = 16
		var change int64
		if w.Value != nil {
			change = int64(2*len(w.Key) + len(w.Value) + perRow)
		}
		err := db.conn.query("SELECT value, file FROM rows WHERE key = ?", func(old *sqlite3.Stmt) bool {
			where := locator{Length: int64(len(old.ColumnRawBlob(0)))}
			if old.ColumnType(1) != sqlite3.NULL {
				binary.Decode(old.ColumnRawBlob(0), binary.BigEndian, &where)
			}
			change -= int64(2*len(w.Key)+perRow) + where.Length
			return false
		}, w.Key)
		if err != nil {
			return 0, err
		}
		if !db.expendable(w.Key) {
			change *= 2
		}
		growth += change
	}
	return growth, nil
}

// drain moves the backlog into the pages. Deletions go first, since they make room for the rest.
func (db *DB) drain(tight bool) error {
	if !db.behind() {
		return nil
	}
	left := kv.Sorted(db.backlog.AppendRows(nil))
	slices.SortStableFunc(left, func(a, b kv.Write) int { return min(len(a.Value), 1) - min(len(b.Value), 1) })
	defer db.use(func() error { db.setBacklog(left); return nil })
	const firstStep, longestStep = 64, 4096
	for step := firstStep; len(left) > 0; {
		some := left[:min(step, len(left))]
		switch err := db.commitWhole(some, tight); {
		case err == nil:
			left, step = left[len(some):], min(step+step/4+1, longestStep)
		case tight && durable.Full(err) && len(some) > 1 && db.main != nil:
			step = len(some) / 2
		default:
			return err
		}
	}
	var done []kv.Write
	for _, key := range db.intents {
		done = append(done, kv.Write{Key: key})
	}
	err := db.commitWhole(done, tight)
	if err == nil {
		db.intents = nil
	}
	return err
}
