package outbox

import (
	"cmp"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Salvage makes the outbox consistent when any of its rows may be missing or old. It comes before Load.
//
// A message counts as undelivered unless a row says that it has ended, and none that it waits. Each is sealed again under
// its own id, by which a recipient knows one that it has had. One whose text is gone is abandoned when its turn comes.
func (o *Outbox) Salvage() {
	store, found := o.env.Store, make(map[uint64]*message)
	for key, row := range record.Values[rows.Message](store, []byte{rows.OutboxTable}, nil) {
		if pos := record.Number(key); !row.Cancelled && !o.isDelivered(pos, row) {
			found[pos] = &message{pos: pos, waitingRow: waitingRow{salt: row.SaltToSend, unspared: true}}
		}
	}
	record.Each(store, rows.SealedTable, func(row, value []byte) {
		var stored sealedRow
		var l wire.Letter
		record.Read(value, &stored)
		// Spares that are let go twice would leave another message's blob without any.
		m := &message{pos: record.Number(row), waitingRow: waitingRow{salt: stored.salt, unspared: true}}
		if wire.Unmarshal(stored.letter, &l) == nil && l.Form != wire.Converted {
			m.ref, m.toKey, m.writtenAt = wire.Ref{Date: l.Date, ID: l.ID}, l.ToKey, l.Written()
		}
		found[m.pos] = m
	})
	record.Each(store, rows.WaitingTable, func(row, value []byte) {
		m := &message{pos: record.Number(row)}
		record.Read(value, m)
		found[m.pos] = m
	})
	for _, pos := range slices.Sorted(maps.Keys(found)) {
		o.salvage(found[pos])
	}
}

func (o *Outbox) salvage(m *message) {
	store, listed := o.env.Store, false
	m.row, listed = o.rowAt(m.pos)
	m.salt = cmp.Or(m.salt, m.row.SaltToSend)
	if m.hasOnlyItsLetter() { // an older page may have had more
		m.salt, m.key = letter.Salt{}, letter.MessageKey{Tick: m.key.Tick}
	} else if listed && m.salt == (letter.Salt{}) { // under another id it might arrive twice
		m.row.Cancelled, m.row.Lost = true, true
		o.startLife(m.pos, &m.row)
		m.list(store)
	}
	if !listed || m.row.Cancelled {
		store.Delete(rows.PositionKey(rows.WaitingTable, m.pos))
		store.Delete(rows.PositionKey(rows.SealedTable, m.pos))
		return
	}
	switch {
	case m.ref.ID != wire.ID{}:
	case m.row.LongID != wire.ID{}:
		m.ref.ID = m.row.LongID
	case len(m.text(store)) == m.row.TextSize():
		m.name(o.key(), m.text(store))
	default:
		o.env.Host.Random(m.ref.ID[:]) // no text has this id, so the message is abandoned
	}
	if m.row.SaltToSend != m.salt {
		m.list(store)
	}
	m.left = true
	if m.stage < acknowledged {
		m.stage, m.saved = written, false
	}
	if m.stage == written && !m.hasOnlyItsLetter() {
		m.after, m.beforeAck = wire.ID{}, nil
		m.reserveLetter(store, m.row.TextSize())
	}
	m.save(store)
	if s := o.streamTo(m.row.Peer); s.lastDate < m.ref.Date {
		s.lastDate = m.ref.Date
		s.save(store)
	}
}
