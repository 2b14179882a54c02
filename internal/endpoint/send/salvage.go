package send

import (
	"cmp"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Salvage makes the outbox consistent when any of its rows may be missing. It comes before Load.
//
// Every stream starts afresh, above all the numbers that it has used, and takes its undelivered
// messages again under their old ids, by which a recipient knows any that it has had. The old segments
// are retired, for the sake of a replacement.
func (o *Outbox) Salvage() {
	store := o.env.Store
	streams := make(map[string]*stream)
	var waiting []pending
	claimsWait := make(map[*stream]bool)
	record.Each(store, rows.OutboxTable, func(row, value []byte) {
		m := pending{pos: record.Number(row)}
		record.Read(value, &m.Message)
		s := streams[m.Peer]
		if s == nil {
			s = &stream{to: m.Peer}
			streams[m.Peer] = s
		}
		s.numbered = max(s.numbered, m.Last)
		if !m.Cancelled && o.mayBeUndelivered(s, m) {
			m.Body, m.Lost = o.salvageBody(s, m)
			waiting, s.messages = append(waiting, m), append(s.messages, m)
		}
		claimsWait[s] = claimsWait[s] || store.Get(rows.PositionKey(rows.EnclosureTable, m.pos)) != nil
	})
	names := slices.Sorted(maps.Keys(streams))
	for _, name := range names {
		o.retireSalvaged(streams[name], claimsWait[streams[name]])
	}
	for _, table := range []byte{rows.StreamTable, rows.OutSegmentTable, rows.LetterTable, rows.PendingTable} {
		var keys [][]byte
		record.Each(store, table, func(row, _ []byte) { keys = append(keys, record.Key(table, row)) })
		for _, key := range keys {
			store.Delete(key)
		}
	}
	for _, s := range streams {
		s.saved, s.delivered, s.released = s.numbered, s.numbered, s.numbered
	}
	for _, m := range waiting {
		m.Cancelled = m.Lost
		if !m.Lost {
			o.chains.putLetters(streams[m.Peer], m.Body)
			m.Last = streams[m.Peer].numbered
			store.Put(rows.PositionKey(rows.PendingTable, m.pos), []byte{1})
		}
		m.Body = nil
		record.Put(store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
	}
	for _, name := range names {
		s := streams[name]
		s.backedUp = s.numbered // any of them may have left
		s.save(o.env.Store)
	}
}

// retireSalvaged retires the segments that are left. The one before a lost row would seem to have that one's
// letters too, so a message counts as a segment's only if its guard or its id shows that.
func (o *Outbox) retireSalvaged(s *stream, claimsWait bool) {
	o.chains.loadRetired(s)
	o.chains.load(s)
	s.segments = slices.DeleteFunc(s.segments, func(seg *outSegment) bool { return !seg.sealed })
	if !slices.IsSortedFunc(s.messages, func(a, b pending) int { return cmp.Compare(a.Last, b.Last) }) {
		s.messages = nil // the rows are of different ages
	}
	var placed []pending
	for _, seg := range s.segments {
		seg.count = min(max(seg.count, 0), wire.MaxSeq)
		for _, m := range s.messages[s.firstAfter(seg.base):s.firstAfter(seg.end())] {
			if seq := int(m.Last - seg.base); seq <= len(seg.guards) || seg.key.MessageID(seq) == m.ID {
				placed = append(placed, m)
			}
		}
	}
	s.messages = placed
	o.chains.retire(s, claimsWait)
	for _, seg := range s.segments {
		o.chains.forget(seg)
	}
	s.segments, s.messages = nil, nil
}

// mayBeUndelivered takes any one of three signs.
func (o *Outbox) mayBeUndelivered(s *stream, m pending) bool {
	var stored stream
	return o.env.Store.Get(rows.PositionKey(rows.PendingTable, m.pos)) != nil || o.env.Store.Get(s.letterKey(m.Last)) != nil ||
		record.Get(o.env.Store, record.Key(rows.StreamTable, s.to), &stored) && m.Last > stored.delivered
}

func (o *Outbox) salvageBody(s *stream, m pending) (body []byte, lost bool) {
	for n := m.Last - m.Letters() + 1; n <= m.Last; n++ {
		body = append(body, o.env.Store.Get(s.letterKey(n))...)
	}
	return body, len(body) != m.TextSize()
}
