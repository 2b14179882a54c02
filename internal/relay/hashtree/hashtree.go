// Package hashtree is the two-level hash tree by which relays compare their mail and their cards,
// so that a comparison costs about as much as the difference (rule 11).
package hashtree

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A Row is a mailbox or a card.
type Row interface {
	comparable
	// Order is a hash that every relay agrees on. It picks the row's group and bucket.
	Order() uint64
}

// A Tree holds rows in buckets. A change only flags its bucket: sorting and hashing wait until
// someone asks. The zero value is empty.
type Tree[T Row] struct {
	groups [wire.Fanout]*group[T]
}

type group[T Row] struct {
	rows    [wire.Fanout][]T
	digests [wire.Fanout]wire.Digest
	fresh   uint64 // a bit for each bucket whose digest is right
	digest  wire.Digest
}

func placeOf(order uint64) (group, bucket int) {
	return int(order >> 58), int(order >> 52 % wire.Fanout)
}

func (t *Tree[T]) locate(row T) (*group[T], int) {
	index, bucket := placeOf(row.Order())
	g := &t.groups[index]
	if *g == nil {
		*g = new(group[T])
	}
	return *g, bucket
}

// Touch notes that a row's state has changed.
func (t *Tree[T]) Touch(row T) {
	g, bucket := t.locate(row)
	g.fresh &^= 1 << bucket
}

// TouchAll notes that any row's state may have changed.
func (t *Tree[T]) TouchAll() {
	for _, g := range t.groups {
		if g != nil {
			g.fresh = 0
		}
	}
}

// Add takes a row that the tree does not have.
func (t *Tree[T]) Add(row T) {
	g, bucket := t.locate(row)
	g.rows[bucket] = append(g.rows[bucket], row)
	t.Touch(row)
}

// Remove deletes a row.
func (t *Tree[T]) Remove(row T) {
	g, bucket := t.locate(row)
	g.rows[bucket] = lists.Without(g.rows[bucket], row)
	t.Touch(row)
}

// Near is the bucket in which a row with this order would be.
func (t *Tree[T]) Near(order uint64) []T { return t.Bucket(placeOf(order)) }

// Bucket returns rows that stay in place until the tree is next changed or hashed.
func (t *Tree[T]) Bucket(group, bucket int) []T {
	if t.groups[group] == nil {
		return nil
	}
	return t.groups[group].rows[bucket]
}

// All visits every row, in an order that is the same in every replay of a simulation.
func (t *Tree[T]) All(visit func(T) bool) {
	for _, g := range t.groups {
		for bucket := 0; g != nil && bucket < wire.Fanout; bucket++ {
			for _, row := range g.rows[bucket] {
				if !visit(row) {
					return
				}
			}
		}
	}
}

// Hashes describes one group.
type Hashes struct {
	Digest  wire.Digest
	Buckets []wire.Digest // valid until the group is next hashed
	Work    int           // about how many rows had to be hashed
	// Unfinished says that some rows were too much work for one turn, and differ from every other relay's for now.
	Unfinished bool
}

// Hash brings a group's digests up to date. Describe appends a row's state to a text, or nothing
// if the row is not compared.
func (t *Tree[T]) Hash(index int, describe func(T, []byte) []byte) Hashes {
	g := t.groups[index]
	if g == nil {
		return Hashes{Buckets: noDigests[:]}
	}
	work := 0
	if g.fresh != ^uint64(0) {
		var text []byte
		for bucket, rows := range g.rows {
			if g.fresh&(1<<bucket) == 0 {
				slices.SortFunc(rows, func(a, b T) int { return cmp.Compare(a.Order(), b.Order()) })
				text = text[:0]
				for _, row := range rows {
					text = describe(row, text)
				}
				g.digests[bucket] = digestOf(text)
				work += len(rows) + len(text)/64 // a mailbox may have thousands of senders
			}
		}
		g.fresh, g.digest = ^uint64(0), Combine(g.digests[:])
	}
	return Hashes{Digest: g.digest, Buckets: g.digests[:], Work: work}
}

var noDigests [wire.Fanout]wire.Digest

// The digest of nothing is zero, at every level.
func digestOf(text []byte) wire.Digest {
	if len(text) == 0 {
		return wire.Digest{}
	}
	sum := sha256.Sum256(text)
	return wire.Digest(sum[:])
}

// Combine is the digest of the level above.
func Combine(digests []wire.Digest) wire.Digest {
	if slices.Equal(digests, noDigests[:]) {
		return wire.Digest{}
	}
	text := make([]byte, 0, wire.Fanout*len(wire.Digest{}))
	for _, digest := range digests {
		text = append(text, digest[:]...)
	}
	return digestOf(text)
}

// A Table is anything that is compared through a Tree.
type Table interface {
	Hash(group int) Hashes
}

// extraTurns is how often one survey goes on with unfinished groups. Rows that keep changing would never be finished.
const extraTurns = 256

// Survey collects the digests of a table's groups, with pauses so that mail is not held up.
func Survey(h host.Host, table Table, done func([]wire.Digest)) {
	survey(h, table, nil, extraTurns, done)
}

func survey(h host.Host, table Table, digests []wire.Digest, spareTurns int, done func([]wire.Digest)) {
	for budget := 2000; len(digests) < wire.Fanout; {
		if budget <= 0 {
			h.After(timers.Breather, func() { survey(h, table, digests, spareTurns, done) })
			return
		}
		hashes := table.Hash(len(digests))
		if hashes.Unfinished && spareTurns > 0 {
			budget, spareTurns = 0, spareTurns-1
		} else {
			digests, budget = append(digests, hashes.Digest), budget-hashes.Work
		}
	}
	done(digests)
}
