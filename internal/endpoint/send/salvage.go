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
	o.planSalvagedEndnote(s.to, s.provenRuns())
	o.chains.retire(s, claimsWait)
	for _, seg := range s.segments {
		o.chains.forget(seg)
	}
	s.segments, s.messages = nil, nil
}

// provenRuns lists the runs of a damaged chain, as far as each letter is acknowledged or will be sent again. Any row may
// be missing or old, so a message stands for a letter only if it has that letter's own id.
func (s *stream) provenRuns() (runs []wire.Run) {
	var before wire.Ack // how far the previous segment is accounted for
	for _, seg := range s.segments {
		h, upTo := &seg.header, seg.ack.Acked
		if upTo == 0 && h.PrevLast > 0 && !h.PrevDone && (before.Segment != h.Prev || before.Acked < h.PrevLast) {
			continue
		}
		for _, m := range s.messages[s.firstAfter(seg.reach(upTo)):] {
			if m.Lost || m.Letters() > 1 || upTo == wire.MaxSeq || cmp.Or(m.Letter, m.ID) != seg.key.MessageID(upTo+1) {
				break
			}
			upTo++
		}
		before = wire.Ack{Segment: seg.ack.Segment, Acked: upTo}
		if upTo > seg.ack.Acked {
			var next wire.Header
			next.Follow(seg.ack.Segment, h, upTo)
			runs = next.Runs
		}
	}
	return runs
}

// planSalvagedEndnote waits for Load, and gives up if the new chain has changed by then.
func (o *Outbox) planSalvagedEndnote(to string, former []wire.Run) {
	if former == nil {
		return
	}
	o.env.Host.After(0, func() {
		if s := o.streams[to]; s != nil && s.resealed == 0 && len(s.messages) > 0 {
			o.planEndnote(s, former)
		}
	})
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
