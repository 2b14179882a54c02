package kv

import (
	"bytes"

	"github.com/RaduBerinde/btreemap"
)

// A table maps keys to values, in order.
type table = btreemap.BTreeMap[[]byte, []byte]

func newTable() *table { return btreemap.New[[]byte, []byte](16, bytes.Compare) }

// visitRange visits a table's keys from from up to limit, exclusive and nil for none.
func visitRange(t *table, from, limit []byte, visit func(key, value []byte) bool) {
	upper := btreemap.Max[[]byte]()
	if limit != nil {
		upper = btreemap.LT(limit)
	}
	t.AscendFunc(btreemap.GE(from), upper, visit)
}

// A batch is the last write to each key, nil for a deletion, and the Syncs that wait for them.
type batch struct {
	table   *table
	size    int
	waiters []func()
}

func newBatch() *batch { return &batch{table: newTable()} }

func (b *batch) empty() bool { return b.table.Len() == 0 }

func (b *batch) set(key, value []byte) {
	if _, old, replaced := b.table.ReplaceOrInsert(key, value); replaced {
		b.size -= len(key) + len(old)
	}
	b.size += len(key) + len(value)
}

// absorb moves a later batch into this one.
func (b *batch) absorb(later *batch) {
	visitRange(later.table, nil, nil, func(key, value []byte) bool {
		b.set(key, value)
		return true
	})
	b.waiters = append(b.waiters, later.waiters...)
	later.reset()
}

func (b *batch) reset() {
	b.table.Clear(true)
	clear(b.waiters)
	b.size, b.waiters = 0, b.waiters[:0]
}

func (b *batch) appendWrites(writes []Write) []Write {
	visitRange(b.table, nil, nil, func(key, value []byte) bool {
		writes = append(writes, Write{key, value})
		return true
	})
	return writes
}
