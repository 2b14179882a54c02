package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/rows"
)

// DeleteSent erases a sent message, and calls done once that is on disk.
func (e *Endpoint) DeleteSent(pos uint64, done func(error)) {
	e.outbox.BeforeDeleting(pos, func() {
		err := e.outbox.Delete(pos)
		e.env.Store.Sync(func() { done(err) })
	})
}

// HiddenReceived lists the positions of the timed messages in the inbox that have expired if the device's clock is right.
func (e *Endpoint) HiddenReceived() []uint64 { return e.expiry.Hidden(rows.InboxTable) }

// HiddenSent is the same for the outbox.
func (e *Endpoint) HiddenSent() []uint64 { return e.expiry.Hidden(rows.OutboxTable) }

func (e *Endpoint) expire(table byte, pos uint64) {
	if table == rows.InboxTable {
		e.inbox.Expire(pos)
	} else {
		e.outbox.Expire(pos)
	}
}
