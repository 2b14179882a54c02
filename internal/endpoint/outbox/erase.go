package outbox

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
)

// Delete takes a message that is delivered, cancelled or abandoned out of the outbox. A Sync must follow.
func (o *Outbox) Delete(pos uint64) error {
	row, found := o.rowAt(pos)
	switch {
	case !found || pos > o.synced:
		return report.ErrNoMessage
	case o.waiting[pos] != nil:
		return report.ErrUndelivered
	}
	o.remove(pos, &row)
	return nil
}

// isTransient reports whether a message leaves the outbox as soon as it is delivered.
func isTransient(row *rows.Message) bool {
	return row.Fields.Automatic() && !row.Fields.Has(label.Unread) && !row.Cancelled
}

func (o *Outbox) remove(pos uint64, row *rows.Message) {
	o.env.Store.Delete(rows.PositionKey(rows.OutboxTable, pos))
	if row.Delivered {
		o.ledger().add(pos)
	}
	if s := o.streams[row.Peer]; s != nil && s.keeping != nil {
		o.env.Store.Delete(keptKey(row.Peer, pos))
	}
	o.forgetFate(row)
	for _, blob := range row.Fields.Blobs() {
		o.parts.Shelf.Release(blob)
	}
	o.parts.Index.Remove(rows.OutboxTable, pos, row)
	o.forgetSum(pos, row)
	if row.ExpiresMs != 0 {
		o.parts.Expiry.Remove(row.ExpiresMs, rows.OutboxTable, pos)
	}
}

// planExpiry starts the life of a message that has ended, if it has one. The caller stores the row.
func (o *Outbox) planExpiry(pos uint64, row *rows.Message) {
	if life := row.Fields.Life(); life > 0 {
		row.ExpiresMs = o.parts.Expiry.Begin(life)
		o.parts.Expiry.Add(row.ExpiresMs, rows.OutboxTable, pos)
	}
}

// Expire erases a message whose time is up.
func (o *Outbox) Expire(pos uint64) {
	row, found := o.rowAt(pos)
	if !found {
		return
	}
	o.remove(pos, &row)
	o.env.Store.Sync(func() { o.env.Notify(report.Event{Kind: report.Expired, Outgoing: o.describeRow(pos, &row)}) })
}
