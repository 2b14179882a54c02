package legacy

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Release 1.0.0 sent a long body in several letters. Their parts wait unseen until the last has come. The rest
// may never come, so parts that stall move into the inbox as an incomplete message, which the user can delete.

const (
	// mostUnfinished bounds what one sender can make this device keep unseen. An honest one has one message under
	// way, and one more for each time that it was restored in the middle of another.
	mostUnfinished = 8

	stalledAfter   = time.Hour
	firstStallLook = 5 * time.Second // which leaves time for the next part of a device that was off
	stallLook      = time.Minute
)

// A partial is a message that has parts here. Only its own segment can add to it, or the next when that is
// full, since a thief of the sender's phone knows the message's id.
type partial struct {
	id      messageID
	first   old.Segment // in which it began
	segment old.Segment // that brought its latest part
	index   uint64      // of that segment
}

func (m *partial) Code(c *wire.Coder) {
	c.Fixed(m.id[:])
	c.Fixed(m.first[:])
	c.Fixed(m.segment[:])
	c.Uint(&m.index)
}

func (m *partial) key(table byte) []byte { return slices.Concat([]byte{table}, m.first[:], m.id[:]) }

// unfinished is the partials of one sender.
type unfinished []partial

func (u *unfinished) Code(c *wire.Coder) {
	wire.List(c, (*[]partial)(u), mostUnfinished, (*partial).Code)
}

// A stallRow goes with each partial.
type stallRow struct {
	from    string
	sentMs  int64
	movedAt time.Time // when its latest part came
	pos     uint64    // of the incomplete message that has its first parts, or 0
	parts   int       // so many
}

func (v *stallRow) Code(c *wire.Coder) {
	c.Name(&v.from)
	c.Count(&v.sentMs)
	c.Time(&v.movedAt)
	c.Uint(&v.pos)
	wire.Int(c, &v.parts, partsOf(label.MaxBody))
}

func (r *Reader) unfinishedOf(sender roster.Key) (open unfinished) {
	record.Get(r.env.Store, record.Key(unfinishedTable, sender[:]), &open)
	return open
}

func (r *Reader) saveUnfinished(sender roster.Key, open unfinished) {
	if key := record.Key(unfinishedTable, sender[:]); len(open) == 0 {
		r.env.Store.Delete(key)
	} else {
		record.Put(r.env.Store, key, &open)
	}
}

// continuedBy finds the partial that a letter goes on with, or gives -1.
func (u unfinished) continuedBy(o *opened) int {
	return slices.IndexFunc(u, func(m partial) bool {
		follows := m.segment == o.header.Prev && o.header.PrevLast == old.MaxNumber && m.index < o.header.Index
		return m.id == o.label.id && (m.segment == o.place.Segment || follows)
	})
}

// read joins the parts that have come, and counts them.
func (r *Reader) read(m *partial) (start []byte, parts int) {
	var stall stallRow
	record.Get(r.env.Store, m.key(stalledTable), &stall)
	if listed, held := inInbox(r.env.Store, stall.pos, m.id); held {
		start, parts = slices.Clone(listed.Body), stall.parts
	}
	r.env.Store.Scan(m.key(partTable), nil, func(_, data []byte) bool {
		start, parts = append(start, data...), parts+1
		return true
	})
	return start, parts
}

// whole is the message that a letter ends, if all its other parts are here. Last is what the letter itself has given.
func (r *Reader) whole(o *opened, sender roster.Key, last *rows.Message) (m *rows.Message, complete bool) {
	m = new(*last)
	if o.label.parts <= 1 || !o.label.isLast() {
		return m, o.label.isLast()
	}
	open := r.unfinishedOf(sender)
	at := open.continuedBy(o)
	if at < 0 {
		return m, false
	}
	start, parts := r.read(&open[at])
	m.Body = append(start, o.label.data...)
	return m, parts == o.label.part
}

func (r *Reader) keepPart(o *opened, sender *card.Card) {
	open := r.unfinishedOf(sender.Key)
	m := partial{id: o.label.id, first: o.place.Segment, segment: o.place.Segment, index: o.header.Index}
	if at := open.continuedBy(o); at >= 0 {
		m.first = open[at].first
		open = slices.Delete(open, at, at+1)
	}
	if len(o.label.data) > 0 {
		r.env.Store.Put(record.Numbered(m.key(partTable), uint64(o.label.part)), o.label.data)
	}
	var stall stallRow
	record.Get(r.env.Store, m.key(stalledTable), &stall)
	stall.from, stall.sentMs, stall.movedAt = sender.Name, o.message.SentMs, r.env.Host.Clock().Wall
	record.Put(r.env.Store, m.key(stalledTable), &stall)

	// The lowest index makes way, since owners deliver a thief's higher ones after saved mail.
	open = append(open, m)
	slices.SortStableFunc(open, func(a, b partial) int { return cmp.Compare(a.index, b.index) })
	if len(open) > mostUnfinished {
		r.erase(&open[0])
		open = open[1:]
	}
	r.saveUnfinished(sender.Key, open)
	r.watchStalls(stallLook)
}

// endParts erases those that came before a message's last.
func (r *Reader) endParts(o *opened, sender roster.Key) {
	open := r.unfinishedOf(sender)
	if at := open.continuedBy(o); at >= 0 {
		r.erase(&open[at])
		r.saveUnfinished(sender, slices.Delete(open, at, at+1))
	}
}

// dropPartsOf erases what has come of a message under another sealing, which would outlast its deletion.
func (r *Reader) dropPartsOf(sender roster.Key, whole *rows.Message) {
	open := r.unfinishedOf(sender)
	left := slices.DeleteFunc(slices.Clone(open), func(m partial) bool {
		if m.id != whole.ID {
			return false
		}
		start, _ := r.read(&m)
		same := bytes.HasPrefix(whole.Body, start)
		if same {
			r.erase(&m)
		}
		return same
	})
	if len(left) < len(open) {
		r.saveUnfinished(sender, left)
	}
}

func (r *Reader) erase(m *partial) {
	var stall stallRow
	record.Get(r.env.Store, m.key(stalledTable), &stall)
	if _, held := inInbox(r.env.Store, stall.pos, m.id); held {
		r.hooks.Remove(stall.pos)
	}
	r.env.Store.Delete(m.key(stalledTable))
	deleteAll(r.env.Store, m.key(partTable))
}

func (r *Reader) allUnfinished() (all unfinished) {
	record.Each(r.env.Store, unfinishedTable, func(_, value []byte) {
		var open unfinished
		record.Read(value, &open)
		all = append(all, open...)
	})
	return all
}

// noteOldPartials starts the wait for those that an earlier release began.
func (r *Reader) noteOldPartials() {
	for _, m := range r.allUnfinished() {
		if r.env.Store.Get(m.key(stalledTable)) == nil {
			stall := stallRow{from: r.segmentRow(m.segment.ID()).from, sentMs: new(oldLabel).sentMs(m.index), movedAt: r.env.Host.Clock().Wall}
			record.Put(r.env.Store, m.key(stalledTable), &stall)
		}
	}
}

func (r *Reader) watchStalls(wait time.Duration) {
	if !r.stalls.IsSet() && !isEmpty(r.env.Store, []byte{partTable}) {
		r.env.After(&r.stalls, wait, r.listStalled)
	}
}

// listStalled moves parts into the inbox if no more have come for a while, although they could have.
func (r *Reader) listStalled() {
	for _, m := range r.allUnfinished() {
		var stall stallRow
		record.Get(r.env.Store, m.key(stalledTable), &stall)
		stalled := r.env.Host.Clock().Wall.Sub(stall.movedAt).Abs() >= stalledAfter && len(r.hooks.Owners()) > 0
		if !stalled || isEmpty(r.env.Store, m.key(partTable)) {
			continue
		}
		start, parts := r.read(&m)
		if !r.env.Store.Take(2 * int64(len(start))) {
			continue
		}
		r.erase(&m)
		stall.parts = parts
		stall.pos = r.hooks.Add(&rows.Message{ID: m.id, Peer: stall.from, SentMs: stall.sentMs, Body: start, Fate: label.Incomplete})
		record.Put(r.env.Store, m.key(stalledTable), &stall)
	}
	r.watchStalls(stallLook)
}
