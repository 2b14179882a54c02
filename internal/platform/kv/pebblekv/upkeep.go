package pebblekv

import (
	"bytes"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	upkeepPeriod   = 2 * time.Second
	leastGarbage   = 16 << 20 // that is worth a compaction
	leastYoung     = 1 << 20  // that is worth a checkpoint
	leastDeletions = 1000
	idleShare      = 32      // an idle store bothers with this much less garbage, and fewer deletions
	tightRoom      = 1 << 30 // below this, any garbage that is worth a compaction gets one
	scrubBytes     = 2 << 20 // in each period
	scrubRest      = time.Hour
)

// keepUp does what no commit asks for: it recovers an idle store, gives space back, and reads
// everything now and then, so that damage is found while the other copies are still sound.
func (db *DB) keepUp(ctx context.Context) {
	ticker := time.NewTicker(upkeepPeriod)
	defer ticker.Stop()
	var lastCommit uint64
	var scrubFrom []byte
	scrubAt := time.Now().Add(scrubRest / 12)
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		db.writing.Lock()
		err := db.reopenIfTripped()
		idle := db.commits.last == lastCommit
		if err == nil {
			db.checkFiles()
			db.ballast.restore()
			db.tidy(idle)
			lastCommit = db.commits.last
		}
		db.writing.Unlock()
		if err != nil {
			continue
		}
		db.reclaim(ctx, idle)
		if time.Now().After(scrubAt) {
			scrubFrom = db.scrub(scrubFrom)
			if scrubFrom == nil {
				scrubAt = time.Now().Add(scrubRest)
			}
		}
	}
}

func least(whenBusy int, idle bool) int {
	if idle {
		return whenBusy / idleShare
	}
	return whenBusy
}

// tidy makes a checkpoint early: an idle relay should not hold memory, and reclaim sees deletions
// only once they are in a table.
func (db *DB) tidy(idle bool) {
	if memory, deletions := db.young.weigh(); idle && memory > leastYoung || deletions > least(leastDeletions, idle) {
		db.startCheckpoint()
	}
}

// reclaim compacts once a third of the store has been deleted, or sooner for room. Pebble compacts to make
// room for writes, so it would leave a delivered backlog on the disk of a quiet relay.
func (db *DB) reclaim(ctx context.Context, idle bool) {
	db.use(func(p *pebble.DB) error {
		metrics := p.Metrics()
		size, garbage := uint64(metrics.Total().TablesSize), metrics.Table.Garbage.PointDeletionsBytesEstimate
		// That estimate leaves out what deletions hide in level 0, which a busy store compacts anyway.
		if metrics.Keys.TombstoneCount > uint64(least(leastDeletions, idle)) && metrics.Ingest.Count == db.checkpoints {
			garbage += uint64(metrics.Levels[0].TablesSize)
		}
		db.checkpoints = metrics.Ingest.Count
		worth := uint64(least(leastGarbage, idle))
		if size > worth && garbage > worth && (garbage > size/3 || db.ballast.room() < tightRoom) {
			db.compact(ctx)
		}
		return nil
	})
}

// compact goes one table of the lowest level at a time, so that it needs little room of its own
// and lets Pebble's compactions in between. Damage that it meets is reported as an event.
func (db *DB) compact(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(db.breaker.Load().intact, cancel)() // it could never finish
	levels, err := db.pebble.SSTables()
	if err != nil {
		return
	}
	from := []byte{0}
	for _, table := range levels[len(levels)-1] {
		to := table.Largest.UserKey
		if bytes.Compare(from, to) < 0 && db.pebble.Compact(ctx, from, to, false) != nil {
			return
		}
		from = append(bytes.Clone(to), 0)
	}
	db.pebble.Compact(ctx, from, []byte("\xff\xff\xff\xff"), false)
}

// scrub reads on from a key, and returns where to go on, or nil at the end.
func (db *DB) scrub(from []byte) (next []byte) {
	read := 0
	db.use(func(p *pebble.DB) error {
		return rowsOf(p)(from, nil, func(key, value []byte) bool {
			read += len(key) + len(value)
			if read > scrubBytes {
				next = bytes.Clone(key)
			}
			return next == nil
		})
	})
	return next
}
