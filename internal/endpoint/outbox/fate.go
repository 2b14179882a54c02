package outbox

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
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

// A ledger is the positions of those messages.
type ledger struct{ store host.Store }

func (l ledger) spans() rows.Spans { return rows.Spans{Store: l.store, Table: rows.DeliveredTable} }

func (l ledger) has(pos uint64) bool { return l.spans().Has(pos) }
func (l ledger) add(pos uint64)      { l.spans().Add(pos) }
func (l ledger) remove(pos uint64)   { l.spans().Remove(pos) }
