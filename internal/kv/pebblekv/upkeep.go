package pebblekv

import (
	"bytes"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	upkeepPeriod = 5 * time.Second
	leastGarbage = 16 << 20 // that is worth a compaction
	scrubBytes   = 4 << 20  // in each period
	scrubRest    = time.Hour
)

// keepUp does what no commit asks for: it recovers an idle store, gives space back, and reads
// everything now and then, so that damage is found while the other copies are still sound.
func (db *DB) keepUp(ctx context.Context) {
	ticker := time.NewTicker(upkeepPeriod)
	defer ticker.Stop()
	var scrubFrom []byte
	scrubAt := time.Now().Add(scrubRest / 12)
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		db.writing.Lock()
		err := db.recover()
		if err == nil {
			db.ballast.restore()
		}
		db.writing.Unlock()
		if err != nil {
			continue
		}
		db.reclaim(ctx)
		if time.Now().After(scrubAt) {
			if scrubFrom = db.scrub(scrubFrom); scrubFrom == nil {
				scrubAt = time.Now().Add(scrubRest)
			}
		}
	}
}

// reclaim compacts once a third of the store has been deleted. Pebble compacts to make room for
// writes, so it would leave a delivered backlog on the disk of a quiet relay.
func (db *DB) reclaim(ctx context.Context) {
	db.use(func(p *pebble.DB) error {
		metrics := p.Metrics()
		size := uint64(metrics.Total().TablesSize)
		if size < leastGarbage {
			return nil
		}
		if garbage := metrics.Table.Garbage.PointDeletionsBytesEstimate; garbage > leastGarbage && garbage > size/3 {
			p.Compact(ctx, []byte{0}, ownKeys, false) // damage is reported as an event
		} else if db.deletions.Load() > 1000 && metrics.Flush.Count == db.flushes {
			db.deletions.Store(0)
			p.AsyncFlush() // deletions are counted only once they are in a table
		}
		db.flushes = metrics.Flush.Count
		return nil
	})
}

// scrub reads on from a key, and returns where to go on, or nil at the end.
func (db *DB) scrub(from []byte) (next []byte) {
	read := 0
	db.Scan(from, nil, func(key, value []byte) bool {
		if read += len(key) + len(value); read > scrubBytes {
			next = bytes.Clone(key)
		}
		return next == nil
	})
	return next
}
