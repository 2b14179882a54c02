package send

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
)

// Delete takes a message that is delivered or cancelled out of the outbox. A Sync must follow.
func (o *Outbox) Delete(pos uint64) error {
	m := pending{pos: pos}
	if pos > o.synced || !record.Get(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), &m.Message) {
		return report.ErrNoMessage
	}
	if o.describe(m).State < report.Delivered {
		return report.ErrUndelivered
	}
	o.remove(m)
	return nil
}

func (o *Outbox) remove(m pending) {
	o.env.Store.Delete(rows.PositionKey(rows.OutboxTable, m.pos))
	o.env.Store.Delete(fateKey(m.Peer, m.ID))
	if m.Letter != (proof.MessageID{}) {
		o.env.Store.Delete(fateKey(m.Peer, m.Letter))
	}
	o.blobs.discard(&m)
	o.index.Remove(rows.OutboxTable, m.pos, &m.Message)
	switch keyed := o.env.Store.Get(sumKey(m.pos)) != nil; {
	case keyed && m.Lost:
		o.env.Store.Put(sumKey(m.pos), abandonedSum)
	case keyed && m.Cancelled:
		o.env.Store.Put(sumKey(m.pos), cancelledSum)
	default:
		o.env.Store.Delete(sumKey(m.pos))
	}
	if m.ExpiresMs != 0 {
		o.expiry.Remove(m.ExpiresMs, rows.OutboxTable, m.pos)
	}
}

// planExpiry starts the life of a message that has been delivered or cancelled.
func (o *Outbox) planExpiry(m *pending) {
	if life := m.Fields.Life(); life > 0 {
		m.ExpiresMs = o.expiry.Begin(life)
		record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
		o.expiry.Add(m.ExpiresMs, rows.OutboxTable, m.pos)
	}
}

func (o *Outbox) onWall(sent report.Outgoing) report.Outgoing {
	sent.Expires = o.expiry.OnWall(sent.Expires)
	return sent
}

// Expire erases a message whose time is up.
func (o *Outbox) Expire(pos uint64) {
	m := pending{pos: pos}
	if record.Get(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), &m.Message) {
		o.remove(m)
		o.env.Store.Sync(func() {
			o.env.Notify(report.Event{Kind: report.Expired, Outgoing: o.onWall(m.Outgoing(pos, report.Delivered))})
		})
	}
}
