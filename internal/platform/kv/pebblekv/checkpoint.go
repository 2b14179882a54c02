package pebblekv

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	chance "math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv"
)

const (
	// A checkpoint starts at either of these, or up to a quarter sooner.
	mostLogged = 32 << 20
	mostYoung  = 16 << 20
	// A checkpoint gives way to other work only until the next one is this far towards being due. On
	// a busy core each yield costs it a whole time slice, and commits would end up waiting for it.
	hurryAt = 0.125

	// Each start skips more numbers than a log holds records, and not as many as another copy's start. It lands on
	// a multiple of leap, by which its checkpoint is known.
	leap, mostLeaps = 1 << 20, 1 << 14

	leastDense    = 128 << 10 // that is worth a table of its own
	easySublevels = 16        // in Pebble's level 0, where a read may have to ask each one
	rowsATurn     = 256
	draftName     = "checkpoint" + tableFile
)

// Each checkpoint sets stateKey to the format, the log's salt, and the number of its last commit. The next
// start replays the log from the commit after that.
var (
	stateKey = []byte("\xff\xff\xff")
	format   = []byte("driftwood/1\x00")
	// endKey is set once the log's end file exists. It tells a copy that lacks that file from a store of 2.0.0.
	endKey = []byte("\xff\xff\xffend")

	errNewerFormat = errors.New("the store was written by a newer version: run that version")
)

// resume reads the log and makes a checkpoint of it, since what a killed process or a failed sync
// left readable may not be on the disk. If that fails, the rows stay in memory.
func (db *DB) resume() error {
	if err := db.readState(); err != nil {
		return err
	}
	checkpointed := db.commits.last
	logs := db.fs
	if db.salvage {
		logs = zeroedDisk{logs}
		if err := db.findHoles(); err != nil {
			return err
		}
	}
	err := db.commits.replay(logs, db.dir, func(w kv.Write) { db.young.add(w) })
	hasGap := db.salvage && errors.Is(err, errMissingCommits)
	if err != nil && !hasGap {
		return err
	}
	end, err := db.commits.readEnd(logs, db.dir)
	if err != nil {
		return err
	}
	db.wentBack = hasGap || db.holes != nil || end > db.commits.last || (!db.trustLog && db.mayBeCutShort(checkpointed, end))
	if db.wentBack && db.lossRow != nil {
		db.young.add(kv.Write{Key: db.lossRow, Value: []byte{1}})
	}
	if db.readOnly {
		return nil
	}
	breaker := db.breaker.Load()
	breaker.trial.pass(breaker)
	// The next numbers may be in use: by a torn record, or in another copy of the log, which may yet be put over this one.
	db.commits.last = (db.commits.last/leap + 2 + chance.Uint64N(mostLeaps)) * leap
	db.startCheckpoint()
	db.checkpointing.Wait()
	if breaker.change(func() error { return db.commits.open(db.fs, db.dir) }) && !db.hadEnd {
		db.young.add(kv.Write{Key: endKey, Value: []byte{1}})
		db.startCheckpoint()
		db.checkpointing.Wait()
		db.commits.turn() // so that every start writes the same file first
	}
	return nil
}

func (db *DB) readState() error {
	state, err := get(db.pebble, stateKey)
	if err != nil {
		return err
	}
	end, err := get(db.pebble, endKey)
	if err != nil {
		return err
	}
	db.hadEnd = end != nil
	if state == nil {
		// Pebble takes damage to its manifest for a torn write. The log follows the first checkpoint.
		if _, err := db.fs.Stat(db.fs.PathJoin(db.dir, logNames[0])); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, errMissingCommits)
		}
		db.commits = commitLog{salt: make([]byte, saltSize)}
		rand.Read(db.commits.salt)
		return nil
	}
	state, known := bytes.CutPrefix(state, format)
	if !known || len(state) != saltSize+8 {
		return errNewerFormat
	}
	db.commits = commitLog{salt: state[:saltSize], last: binary.BigEndian.Uint64(state[saltSize:])}
	return nil
}

// checkpointIfDue leaves the exact moment to chance. Cellmates write the same rows, so they would
// otherwise all slow down at once, and a device would have no quick relay to turn to.
func (db *DB) checkpointIfDue() {
	memory, _ := db.young.weigh()
	filled := max(float64(memory)/mostYoung, float64(db.commits.logged())/mostLogged)
	db.hurried.Store(filled > hurryAt)
	if filled > db.dueAt {
		db.startCheckpoint()
	}
}

// startCheckpoint moves the young rows into Pebble while commits go on. It waits for the last
// checkpoint, which slows a load that the disk cannot keep up with. The caller holds db.writing.
func (db *DB) startCheckpoint() {
	db.hurried.Store(true)
	db.checkpointing.Wait()
	db.hurried.Store(false)
	breaker := db.breaker.Load()
	if breaker.err() != nil {
		return
	}
	db.young.freeze()
	db.dueAt = 1 - chance.Float64()/4
	db.commits.turn()
	state := binary.BigEndian.AppendUint64(slices.Concat(format, db.commits.salt), db.commits.last)
	db.checkpointing.Go(func() {
		rows := kv.Sorted(append(db.young.listFrozen(), kv.Write{Key: stateKey, Value: state}))
		// The breaker hides a failure to write the manifest.
		if breaker.change(func() error { return db.ingest(breaker, rows) }) && breaker.err() == nil {
			db.young.release()
			db.letCompactionsCatchUp(breaker.intact)
		}
	})
}

// ingest hands Pebble finished tables, which it takes all together or not at all.
func (db *DB) ingest(breaker *breaker, rows []kv.Write) (err error) {
	defer db.removeDrafts()
	var paths []string
	for i, part := range splitDense(rows) {
		path := db.fs.PathJoin(db.dir, strconv.Itoa(i)+draftName)
		if err := db.writeTable(breaker, path, part); err != nil {
			return err
		}
		paths = append(paths, path)
	}
	if err = db.pebble.Ingest(context.Background(), paths); breaker.err() == nil {
		return db.classify(err) // no write has failed, so a read may have
	}
	return err
}

// removeDrafts also finds those that a crash has left.
func (db *DB) removeDrafts() {
	names, _ := db.fs.List(db.dir)
	for _, name := range names {
		if strings.HasSuffix(name, draftName) {
			db.fs.Remove(db.fs.PathJoin(db.dir, name))
		}
	}
}

// splitDense sets apart the long stretches of rows whose keys start alike, or nearly so. A replacement is filled
// in order of key, so such a table overlaps no other, and Pebble need never rewrite it.
func splitDense(rows []kv.Write) (parts [][]kv.Write) {
	start := func(i int) uint16 {
		var two [2]byte
		copy(two[:], rows[i].Key)
		return binary.BigEndian.Uint16(two[:])
	}
	cut, first, size := 0, 0, 0
	for i := range rows {
		size += len(rows[i].Value)
		if i+1 < len(rows) && rows[i].Key[0] == rows[i+1].Key[0] && start(i+1)-start(i) <= 1 {
			continue
		}
		if size >= leastDense {
			parts, cut = append(parts, rows[cut:first], rows[first:i+1]), i+1
		}
		first, size = i+1, 0
	}
	return slices.DeleteFunc(append(parts, rows[cut:]), func(part []kv.Write) bool { return len(part) == 0 })
}

func (db *DB) writeTable(breaker *breaker, path string, rows []kv.Write) error {
	file, err := breaker.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Written in one go, it would hold up the log's syncs.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: db.options.BytesPerSync})
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), db.options.MakeWriterOptions(0, db.pebble.TableFormat()))
	for i := 0; i < len(rows) && err == nil; i++ {
		if i%rowsATurn == 0 && !db.hurried.Load() {
			runtime.Gosched() // on two cores, a commit would wait out this goroutine's whole time slice
		}
		if row := rows[i]; row.Value == nil {
			err = table.Delete(row.Key)
		} else {
			err = table.Set(row.Key, row.Value)
		}
	}
	return errors.Join(err, table.Close())
}

// letCompactionsCatchUp holds up the next checkpoint, since Pebble takes tables however far behind it
// is. A limit would stop commits for a whole compaction, which can take ten seconds.
func (db *DB) letCompactionsCatchUp(ctx context.Context) {
	excess := max(db.pebble.Metrics().Levels[0].Sublevels-easySublevels, 0)
	select {
	case <-time.After(time.Duration(excess*excess) * time.Millisecond / 2):
	case <-ctx.Done():
	}
}
