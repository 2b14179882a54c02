package receive

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// mostUnfinished bounds what one sender can make this device keep unseen. An honest one has one
// message under way, and one more for each time that it was restored in the middle of another.
const mostUnfinished = 8

// A partial is a message that has parts here. Only its own segment can add to it, or the
// next when that is full: a phone's thief knows the message's id.
type partial struct {
	id      proof.MessageID
	first   wire.SegmentID // in which it began
	segment wire.SegmentID // that brought its latest part
	index   uint64         // of that segment
}

func (m *partial) Code(c *wire.Coder) {
	c.Fixed(m.id[:])
	c.Fixed(m.first[:])
	c.Fixed(m.segment[:])
	c.Uint(&m.index)
}

func (m *partial) prefix() []byte { return append(record.Key(rows.PartTable, m.first[:]), m.id[:]...) }

// unfinished is the partials of one sender.
type unfinished []partial

func (u *unfinished) Code(c *wire.Coder) {
	wire.List(c, (*[]partial)(u), mostUnfinished, (*partial).Code)
}

// assemble keeps a part, and returns the body with the last. So a large message resumes after
// any break, from the part that it had reached.
func (in *Inbox) assemble(seg *inSegment, l *label.OldLabel) (body []byte, whole bool) {
	var open unfinished
	openKey := record.Key(rows.UnfinishedTable, seg.fromKey[:])
	record.Get(in.env.Store, openKey, &open)
	m := partial{id: l.ID, first: seg.id, segment: seg.id, index: seg.index}
	at := slices.IndexFunc(open, func(m partial) bool {
		return m.id == l.ID && (m.segment == seg.id || m.segment == seg.prev && seg.prevLast == wire.MaxSeq && m.index < seg.index)
	})
	if at >= 0 {
		m.first = open[at].first
		open = slices.Delete(open, at, at+1)
	}
	if !l.Last() {
		if len(l.Data) > 0 {
			in.env.Store.Put(record.Numbered(m.prefix(), uint64(l.Part)), l.Data)
		}
		// The lowest index makes way: relays deliver a thief's higher ones after saved mail.
		open = append(open, m)
		slices.SortStableFunc(open, func(a, b partial) int { return cmp.Compare(a.index, b.index) })
		if len(open) > mostUnfinished {
			in.removeParts(&open[0])
			open = open[1:]
		}
		record.Put(in.env.Store, openKey, &open)
		return nil, false
	}
	parts := in.removeParts(&m)
	// What came of it under an earlier sealing would outlast its deletion.
	for at := len(open) - 1; at >= 0 && len(parts) == l.Part; at-- {
		if open[at].id == m.id && open[at].index < m.index {
			in.removeParts(&open[at])
			open = slices.Delete(open, at, at+1)
		}
	}
	record.Put(in.env.Store, openKey, &open)
	if len(parts) != l.Part {
		in.reportGap(seg.from)
		return nil, false
	}
	return slices.Concat(append(parts, l.Data)...), true
}

// removeParts returns what it deletes, in order.
func (in *Inbox) removeParts(m *partial) (parts [][]byte) {
	var keys [][]byte
	in.env.Store.Scan(m.prefix(), nil, func(key, data []byte) bool {
		keys, parts = append(keys, key), append(parts, data)
		return true
	})
	for _, key := range keys {
		in.env.Store.Delete(key)
	}
	return parts
}
