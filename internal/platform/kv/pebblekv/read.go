package pebblekv

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tideline.example/driftwood/internal/platform/kv"
)

// use runs f on the open database.
func (db *DB) use(f func(*pebble.DB) error) error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if damage := db.damage.Load(); damage != nil {
		return *damage
	}
	if db.pebble == nil {
		return errors.New("the store is closed")
	}
	return db.classify(f(db.pebble))
}

// Get implements kv.Backend.
func (db *DB) Get(key []byte) (value []byte, err error) {
	if db.salvage && bytes.Compare(key, stateKey) < 0 { // a scan needs no filter, which may be damaged too
		err = db.Scan(key, append(bytes.Clone(key), 0), func(_, found []byte) bool {
			value = bytes.Clone(found)
			return false
		})
		return value, err
	}
	err = db.use(func(p *pebble.DB) (err error) {
		var found bool
		value, found = db.young.get(key)
		if !found {
			value, err = get(p, key)
		}
		return err
	})
	return value, err
}

func get(p *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := p.Get(key)
	if err == pebble.ErrNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// GetRun implements kv.RunReader.
func (db *DB) GetRun(keys [][]byte) (values [][]byte, err error) {
	err = db.use(func(p *pebble.DB) (err error) {
		values, err = kv.GetLayered(keys, db.young.get, func(rest [][]byte) ([][]byte, error) { return getRun(p, rest) })
		return err
	})
	return values, err
}

// getRun uses one iterator, which finds a key just after the last without searching again.
func getRun(p *pebble.DB, keys [][]byte) ([][]byte, error) {
	limit := append(bytes.Clone(slices.MaxFunc(keys, bytes.Compare)), 0) // or a seek may wade through deletions
	iter, err := p.NewIter(&pebble.IterOptions{LowerBound: slices.MinFunc(keys, bytes.Compare), UpperBound: limit})
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(keys))
	for i := 0; i < len(keys) && iter.Error() == nil; i++ {
		if iter.SeekGE(keys[i]) && bytes.Equal(iter.Key(), keys[i]) {
			value, _ := iter.ValueAndErr() // the iterator keeps the error
			values[i] = bytes.Clone(value)
		}
	}
	return values, iter.Close()
}

// Scan implements kv.Backend.
func (db *DB) Scan(from, limit []byte, visit func(key, value []byte) bool) error {
	if limit == nil || bytes.Compare(limit, stateKey) > 0 {
		limit = stateKey
	}
	if len(from) == 0 {
		from = []byte{0} // Pebble takes no empty bound
	}
	if bytes.Compare(from, limit) >= 0 {
		return nil
	}
	return db.use(func(p *pebble.DB) error {
		if db.salvage {
			return db.young.scanOver(db.aroundHoles, from, limit, visit)
		}
		return db.young.scanOver(rowsOf(p), from, limit, visit)
	})
}

func rowsOf(p *pebble.DB) kv.Source {
	return func(from, limit []byte, visit func(key, value []byte) bool) error {
		iter, err := p.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: limit})
		if err != nil {
			return err
		}
		for ok := iter.First(); ok; ok = iter.Next() {
			if value, err := iter.ValueAndErr(); err != nil || !visit(iter.Key(), value) {
				break
			}
		}
		return iter.Close()
	}
}
