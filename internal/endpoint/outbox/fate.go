package outbox

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Damage can take any row, so a message is called delivered only if a row says so. That is the message's own row, or
// else the ledger, which has the delivered messages that are erased and those that an earlier release delivered.

// WasDelivered reports whether the message at a position is known to have been, also if it has since been erased.
func (o *Outbox) WasDelivered(pos uint64) bool {
	row, _ := o.rowAt(pos)
	return o.waiting[pos] == nil && o.isDelivered(pos, &row)
}

func (o *Outbox) isDelivered(pos uint64, row *rows.Message) bool {
	return row.Delivered || (!row.Cancelled && o.ledger().has(pos))
}

func (o *Outbox) ledger() ledger { return ledger{o.env.Store} }

// A ledger is a stored set of positions. It has one row for each span of them, so it does not grow with erased mail.
type ledger struct{ store host.Store }

// A span is filed under its last position.
type span struct{ first, last uint64 }

func (s *span) Code(c *wire.Coder) { c.Uint(&s.first); c.Uint(&s.last) }

func spanKey(last uint64) []byte { return rows.PositionKey(rows.DeliveredTable, last) }

// spanOf returns the span that has a position.
func (l ledger) spanOf(pos uint64) (_ span, found bool) {
	for _, s := range record.Values[span](l.store, []byte{rows.DeliveredTable}, spanKey(pos)) {
		return *s, s.first <= pos
	}
	return span{}, false
}

func (l ledger) has(pos uint64) bool {
	_, found := l.spanOf(pos)
	return found
}

func (l ledger) put(s span) {
	if s.first <= s.last {
		record.Put(l.store, spanKey(s.last), &s)
	}
}

func (l ledger) add(pos uint64) {
	if l.has(pos) {
		return
	}
	joined, before := span{pos, pos}, span{}
	if after, found := l.spanOf(pos + 1); found {
		joined.last = after.last
	}
	if record.Get(l.store, spanKey(pos-1), &before) {
		joined.first = before.first
		l.store.Delete(spanKey(before.last))
	}
	l.put(joined)
}

func (l ledger) remove(pos uint64) {
	if s, found := l.spanOf(pos); found {
		l.store.Delete(spanKey(s.last))
		l.put(span{s.first, pos - 1})
		l.put(span{pos + 1, s.last})
	}
}
