package send

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
)

// Two things make a stream with blobs start afresh: a replacement phone, and damage to a blob.

// revive readies a stream for a replacement phone, which is sent every message whole that the old one had
// not taken whole. Those whose letters were delivered join the stream again, ahead of the rest, and so do those
// that are given.
func (b *enclosures) revive(s *stream, revived []pending) {
	o := b.outbox
	for _, e := range s.enclosures {
		if e.delivered() {
			continue // it only waits for the disk
		}
		if e.header != nil {
			m, _ := b.message(e.pos)
			m.Body = e.text
			revived = append(revived, m)
			o.env.Store.Put(rows.PositionKey(rows.PendingTable, m.pos), []byte{1})
			o.unsaved++
			o.undelivered++
			o.announceRequeued(m.pos)
		}
		b.unbind(e)
	}
	if len(revived) == 0 {
		return
	}
	if len(s.messages) == 0 {
		s.place, o.active = len(o.active), append(o.active, s)
	}
	slices.SortFunc(revived, func(a, b pending) int { return cmp.Compare(a.pos, b.pos) })
	o.refill(s, append(revived, o.takeOut(s)...))
}

// takeOut empties a stream, and returns its messages with their texts. They all count as unsaved.
func (o *Outbox) takeOut(s *stream) []pending {
	messages := s.messages
	for i := range messages {
		m := &messages[i]
		m.Body, _ = o.salvageBody(s, *m)
		for part := range m.Letters() {
			o.env.Store.Delete(s.letterKey(m.Last - part))
		}
		if m.Last <= s.saved {
			o.unsaved++
			o.announceRequeued(m.pos)
		}
	}
	s.messages = nil
	return messages
}

// refill gives messages numbers above all that the stream has used. Renumber must follow.
func (o *Outbox) refill(s *stream, messages []pending) {
	for i := range messages {
		m := &messages[i]
		o.chains.putLetters(s, m.Body)
		m.Last, m.Body = s.numbered, nil
		record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
	}
	s.messages, s.left = messages, s.numbered
}

// endChain is renumber for a stream that has no message left.
func (o *Outbox) endChain(s *stream) {
	for _, seg := range s.segments {
		o.chains.forget(seg)
	}
	o.transmitter.abandonFlights(s, 0)
	s.segments, s.released, s.durable, s.saved, s.delivered = nil, s.numbered, s.numbered, s.numbered, s.numbered
	s.moves = nil
	s.restart(s.numbered)
	s.resealed++
}

// unbindUndelivered comes before a stream's letters take new numbers.
func (b *enclosures) unbindUndelivered(s *stream) {
	for _, e := range s.enclosures {
		if e.header == nil {
			b.unbind(e)
		}
	}
}

// abandon gives up a message whose blob the disk has damaged. Its recipient may be waiting for that as a
// body, so the stream's other messages take a new chain, under their old ids, as they do after a salvage.
func (b *enclosures) abandon(e *enclosure) {
	o, s := b.outbox, e.stream
	m, _ := b.message(e.pos)
	b.withdraw(&m)
	if e.header == nil {
		o.recounts.forget(s)
		o.chains.retire(s, len(s.enclosures) > 0)
		b.unbindUndelivered(s)
		o.refill(s, slices.DeleteFunc(o.takeOut(s), func(other pending) bool { return other.pos == m.pos }))
		o.env.Store.Delete(rows.PositionKey(rows.PendingTable, m.pos))
		o.unsaved--
		o.undelivered--
		if len(s.messages) == 0 {
			o.endChain(s)
			o.deactivate(s)
		} else {
			o.renumber(s)
			o.address(s)
		}
	}
	m.Lost = true
	o.markCancelled(s, &m, func() {})
}
