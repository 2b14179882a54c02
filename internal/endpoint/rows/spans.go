package rows

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Spans is a stored set of positions. It has one row for each run of them, so it does not grow with erased mail.
type Spans struct {
	Store host.Store
	Table byte
}

// A span is filed under its last position.
type span struct{ first, last uint64 }

func (s *span) Code(c *wire.Coder) { c.Uint(&s.first); c.Uint(&s.last) }

func (v Spans) key(last uint64) []byte { return PositionKey(v.Table, last) }

// spanOf returns the span that has a position.
func (v Spans) spanOf(pos uint64) (_ span, found bool) {
	for _, s := range record.Values[span](v.Store, []byte{v.Table}, v.key(pos)) {
		return *s, s.first <= pos
	}
	return span{}, false
}

// Has reports whether a position is in the set.
func (v Spans) Has(pos uint64) bool {
	_, found := v.spanOf(pos)
	return found
}

// Put stores a run, which may be empty, and must overlap no other.
func (v Spans) Put(first, last uint64) {
	if first <= last {
		record.Put(v.Store, v.key(last), &span{first, last})
	}
}

// Add puts a position in the set.
func (v Spans) Add(pos uint64) {
	if v.Has(pos) {
		return
	}
	joined, before := span{pos, pos}, span{}
	if after, found := v.spanOf(pos + 1); found {
		joined.last = after.last
	}
	if record.Get(v.Store, v.key(pos-1), &before) {
		joined.first = before.first
		v.Store.Delete(v.key(before.last))
	}
	v.Put(joined.first, joined.last)
}

// Remove takes a position out of the set.
func (v Spans) Remove(pos uint64) {
	if s, found := v.spanOf(pos); found {
		v.Store.Delete(v.key(s.last))
		v.Put(s.first, pos-1)
		v.Put(pos+1, s.last)
	}
}
