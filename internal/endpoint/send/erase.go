package send

import (
	"bytes"
	"crypto/sha256"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A send's key leaves a trace, which outlasts its message. The hash that tells a repeat from another
// message under the same key goes with the message, since a guess could be tested against it.

// cancelledSum takes the hash's place when a cancelled message is deleted.
var cancelledSum = []byte{0}

// sumOf reads a large body only once, however many names it goes to.
func (o *Outbox) sumOf(to string, body []byte, terms report.Terms) []byte {
	if len(body) > wire.MaxPart {
		return plainSum(to+"\x01", o.blobs.digest(body), terms)
	}
	return plainSum(to, body, terms)
}

// plainSum is also what the first release stored, for a body of any size.
func plainSum(to string, body []byte, terms report.Terms) []byte {
	sum := sha256.New()
	sum.Write(append([]byte(to), 0))
	sum.Write(body)
	if terms.Location != nil {
		sum.Write(terms.Location.Field().Value)
	}
	for _, file := range terms.Attachments {
		sum.Write(append(file.Sum[:], file.Name...))
	}
	return sum.Sum(nil)
}

func (o *Outbox) rememberKey(key string, pos uint64, sum []byte) {
	o.env.Store.Put(rows.PositionKey(rows.SentSumTable, pos), sum)
	rows.PutTrace(o.env.Store, rows.SendKey(key), []uint64{pos}, o.env.Keeper.Now(), func(old *rows.Trace) bool {
		return o.env.Store.Get(rows.PositionKey(rows.SentSumTable, old.Positions[0])) != nil
	})
}

// SentUnder reports whether a message was sent under the key.
func (o *Outbox) SentUnder(key string) bool {
	return key != "" && o.env.Store.Get(rows.SendKey(key)) != nil
}

// repeat answers a send whose key is known.
func (o *Outbox) repeat(to string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	var earlier rows.Trace
	record.Get(o.env.Store, rows.SendKey(terms.Key), &earlier)
	pos := earlier.Positions[0]
	sum := o.env.Store.Get(rows.PositionKey(rows.SentSumTable, pos))
	if len(sum) == sha256.Size && !bytes.Equal(sum, o.sumOf(to, body, terms)) && !bytes.Equal(sum, plainSum(to, body, terms)) {
		done(report.Outgoing{}, report.ErrKeyReused)
		return
	}
	o.env.Store.Sync(func() {
		sent, found := o.Find(pos)
		if !found {
			sent = report.Outgoing{Pos: pos, To: to, State: report.Delivered, Size: len(body)}
			if sum != nil { // only a message that was delivered takes its hash along
				sent.State = report.Cancelled
			}
		}
		done(sent, nil)
	})
}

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
	o.blobs.discard(&m)
	o.index.Remove(rows.OutboxTable, m.pos, &m.Message)
	if sumKey := rows.PositionKey(rows.SentSumTable, m.pos); m.Cancelled && o.env.Store.Get(sumKey) != nil {
		o.env.Store.Put(sumKey, cancelledSum)
	} else {
		o.env.Store.Delete(sumKey)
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
