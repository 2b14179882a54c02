// Package keptacks keeps acks, of letters and of claims alike, after the mail that they name is gone.
//
// Only its own ack proves that something was delivered. So an owner keeps each one on its disk for
// timers.AckLife, and shows it to whoever offers that mail again. words.go says which acks count against
// a replacement phone.
package keptacks

import (
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

const (
	mostEach   = 1 << 20 // rows for one account, where a segment takes two: far more than a sender may have undelivered
	sweptATurn = 2048
)

// A Book bounds the rows that hold acks. Each is charged to an account, whose oldest row makes way.
type Book struct {
	node    *node.Node
	most    uint64
	serials *recent.Map[account, uint64] // of each account's newest row
	swept   []byte                       // the entry at which the sweep goes on
	homes   homes
}

// An account is the start of a device's key, or of a relay's.
type account [8]byte

// New reads nothing yet.
func New(n *node.Node) *Book {
	return &Book{node: n, most: mostEach, serials: recent.New[account, uint64](1 << 14), homes: homes{cells: make(map[string]int)}}
}

// An entry's key is its account, its serial and the key of its row. Serials are stored inverted, so
// that an account's newest entry comes first.
const entryPrefix = 1 + len(account{}) + 8

func (a account) prefix() []byte { return record.Key(node.AckOrderTable, a[:]) }

func (a account) entry(serial uint64) []byte {
	return record.Numbered(a.prefix(), math.MaxUint64-serial)
}

type entry struct{ at time.Time }

func (e *entry) Code(c *wire.Coder) { c.Time(&e.at) }

// Keep stores a row for an ack that was first taken at some time. A row that is there already keeps its age.
func (b *Book) Keep(payer roster.Key, key []byte, row wire.Layout, at time.Time) {
	store, a := b.node.Store, account(payer[:])
	if store.Get(key) == nil {
		serial := b.newest(a) + 1
		b.serials.Put(a, serial)
		record.Put(store, append(a.entry(serial), key...), &entry{at})
		if serial > b.most {
			b.dropFrom(a, serial-b.most)
		}
	}
	record.Put(store, key, row)
}

func (b *Book) newest(a account) uint64 {
	serial, known := b.serials.Get(a)
	if !known {
		b.node.Store.Scan(a.prefix(), nil, func(key, _ []byte) bool {
			serial = math.MaxUint64 - record.Number(key[:entryPrefix])
			return false
		})
	}
	return serial
}

// dropFrom deletes an account's rows with one serial. Stores that were merged may have two.
func (b *Book) dropFrom(a account, serial uint64) {
	var entries [][]byte
	b.node.Store.Scan(a.entry(serial), nil, func(key, _ []byte) bool {
		entries = append(entries, key)
		return true
	})
	b.drop(entries)
}

func (b *Book) drop(entries [][]byte) {
	for _, key := range entries {
		b.node.Store.Delete(slices.Clone(key[entryPrefix:]))
		b.node.Store.Delete(key)
	}
}

// Expired reports whether an ack that was taken at some time need be kept no longer. Both the wall clock and
// the roster's date must say so, since either may be wrong.
func (b *Book) Expired(at time.Time) bool {
	end := at.Add(timers.AckLife)
	return b.node.Host.Clock().Wall.After(end) && b.node.Roster().Issued.After(end)
}

// Sweep looks at the next few rows, and deletes those that have expired.
func (b *Book) Sweep() {
	var old [][]byte
	from, looked := b.swept, 0
	b.swept = nil
	b.node.Store.Scan([]byte{node.AckOrderTable}, from, func(key, value []byte) bool {
		var e entry
		record.Read(value, &e)
		if b.Expired(e.at) {
			old = append(old, key)
		}
		looked++
		if looked == sweptATurn {
			b.swept = key
		}
		return looked < sweptATurn
	})
	b.drop(old)
}
