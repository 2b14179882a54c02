package index

import (
	"cmp"
	"encoding/hex"
	"math"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

var noPost proof.MessageID

// A post is the row of one text that was sent to many. Other messages may lie between its positions.
type post struct {
	first, last uint64 // positions
	order       uint64
	left        int64 // of its messages, still in the outbox
	erased      int64 // and no longer
	cancelled   int64 // of both, and with those that were abandoned
	abandoned   int64 // of the erased
	hidden      int64 // of those that are left; see erased.go
	blank       int64 // likewise
}

func (p *post) Code(c *wire.Coder) {
	c.Uint(&p.first)
	c.Uint(&p.last)
	c.Uint(&p.order)
	c.Count(&p.left)
	c.Count(&p.cancelled)
	if c.More() {
		c.Count(&p.erased)
	}
	if c.More() {
		c.Count(&p.abandoned)
	}
	if c.More() {
		c.Count(&p.hidden)
		c.Count(&p.blank)
	}
}

func postKey(id proof.MessageID) []byte { return record.Key(rows.PostTable, id[:]) }

func (x *Index) post(id proof.MessageID) (p post, found bool) {
	found = id != noPost && record.Get(x.store, postKey(id), &p)
	return p, found
}

func recipientKey(name string, pos uint64) []byte {
	return record.Numbered(rows.NamePrefix(rows.RecipientTable, name), pos)
}

// addSent reports whether the message is the only one of its post that is shown, or stands alone.
func (x *Index) addSent(e *entry) (first bool) {
	x.store.Put(recipientKey(e.peer, e.pos), []byte{1})
	p, found := x.post(e.post)
	if !found {
		p = post{first: e.pos, order: e.order}
	}
	if e.toTeam() {
		e.order = p.order
	}
	p.first, p.last = min(p.first, e.pos), max(p.last, e.pos)
	p.count(e, 1)
	if e.post != noPost {
		record.Put(x.store, postKey(e.post), &p)
	}
	if e.cancelled {
		x.Cancelled(e.pos, e.post)
	}
	return p.shown() == 1
}

// Cancelled notes that a sent message has been.
func (x *Index) Cancelled(pos uint64, postID proof.MessageID) {
	x.store.Put(rows.PositionKey(rows.CancelledTable, pos), []byte{1})
	if p, found := x.post(postID); found {
		p.cancelled++
		record.Put(x.store, postKey(postID), &p)
	}
}

// removeSent reports whether the message leaves none of its post that is shown, or stood alone.
func (x *Index) removeSent(e *entry) (last bool) {
	x.store.Delete(recipientKey(e.peer, e.pos))
	p, found := x.post(e.post)
	if e.cancelled {
		x.store.Delete(rows.PositionKey(rows.CancelledTable, e.pos))
	}
	p.count(e, -1)
	p.erased++
	if e.abandoned {
		p.abandoned++
	}
	if p.left > 0 {
		record.Put(x.store, postKey(e.post), &p)
	} else if found {
		x.store.Delete(postKey(e.post))
	}
	if p.left <= max(p.blank, 0) {
		x.store.Delete(rows.CopyKey(cmp.Or(e.post, e.id)))
	}
	return p.shown() <= 0
}

// HasPost reports whether any message of a post is in the outbox.
func (x *Index) HasPost(id proof.MessageID) bool {
	_, found := x.post(id)
	return found
}

// FirstOfPost is the position of a post's first message that is not erased, or else of one that was erased and given up, or zero.
func (x *Index) FirstOfPost(id proof.MessageID) (first uint64) {
	x.eachOfPost(id, 0, func(pos uint64) bool {
		var m rows.Message
		if record.Get(x.store, rows.PositionKey(rows.OutboxTable, pos), &m); !m.Hidden() {
			first = pos
		}
		return m.Erased
	})
	return first
}

// FirstGoingOfPost is the position of a post's first message after a position that is neither erased nor cancelled, or zero.
func (x *Index) FirstGoingOfPost(id proof.MessageID, after uint64) (first uint64) {
	x.eachOfPost(id, after, func(pos uint64) bool {
		var m rows.Message
		if record.Get(x.store, rows.PositionKey(rows.OutboxTable, pos), &m); !m.Erased && !m.Cancelled {
			first = pos
		}
		return first == 0
	})
	return first
}

// NextOfPost is FirstOfPost for the post to a team whose first message was at a position.
func (x *Index) NextOfPost(first uint64) (next uint64) {
	rows.Page(x.store, rows.OutboxTable, first-1, math.MaxUint64, 1, func(pos uint64, m *rows.Message) {
		if p, found := x.post(m.Post); found && p.first == first && m.Fields.Has(label.Post) {
			next = pos
		}
	})
	return next
}

// Body is a sent message's text. It is nil for most of those that the first release sent.
func (x *Index) Body(sent report.Outgoing) []byte {
	id, err := rows.ParseID(cmp.Or(sent.Post, sent.ID))
	if err != nil || sent.Erased {
		return nil
	}
	if text := x.store.Get(rows.CopyKey(id)); text != nil || sent.Size == 0 {
		return text
	}
	var m rows.Message
	record.Get(x.store, rows.PositionKey(rows.OutboxTable, sent.Pos), &m)
	if body, large := m.Fields.LargeBody(); large {
		return x.hooks.LargeBody(body)
	}
	return nil
}

// eachOfPost visits the positions of a post's messages, after a position.
func (x *Index) eachOfPost(id proof.MessageID, after uint64, visit func(pos uint64) bool) {
	p, found := x.post(id)
	if !found {
		return
	}
	x.store.Scan([]byte{rows.OutboxTable}, rows.PositionKey(rows.OutboxTable, max(p.first, after+1)), func(key, value []byte) bool {
		var m rows.Message
		record.Read(value, &m)
		pos := record.Number(key)
		return (m.Post != id || visit(pos)) && pos < p.last
	})
}

// positions visits those that end the keys with a prefix, after a position.
func (x *Index) positions(prefix []byte, after uint64, visit func(pos uint64) bool) {
	x.store.Scan(prefix, record.Numbered(slices.Clip(prefix), after+1), func(key, _ []byte) bool { return visit(record.Number(key)) })
}

// Ended notes that a message has been delivered or cancelled. It is shown so only once that is on disk.
func (x *Index) Ended(pos uint64) {
	x.settling = append(x.settling, pos)
	x.store.Sync(func() { x.settling = pace.Shift(x.settling) })
}

// undelivered visits, after a position, every message that may be shown as queued or saved: those with a
// letter or a blob on its way, and those whose delivery is not on disk.
func (x *Index) undelivered(after uint64, visit func(pos uint64) bool) {
	const atOnce = 256
	for {
		next := slices.DeleteFunc(slices.Clone(x.settling), func(pos uint64) bool { return pos <= after })
		end := len(next) + atOnce
		x.positions([]byte{rows.WaitingTable}, after, func(pos uint64) bool {
			next = append(next, pos)
			return len(next) < end
		})
		slices.Sort(next)
		next = slices.Compact(next)
		for _, pos := range next[:min(len(next), atOnce)] {
			after = pos
			if !visit(pos) {
				return
			}
		}
		if len(next) < atOnce {
			return
		}
	}
}

// Post counts how far a post's messages have come. It reads only those that are not delivered.
func (x *Index) Post(id proof.MessageID) (tally report.Post, found bool) {
	p, found := x.post(id)
	if !found {
		return tally, false
	}
	tally = report.Post{ID: hex.EncodeToString(id[:]), Recipients: int(p.left + p.erased), Cancelled: int(p.cancelled)}
	x.undelivered(p.first-1, func(pos uint64) bool {
		switch sent, onDisk := x.hooks.Outgoing(pos); {
		case pos > p.last, onDisk && sent.Post != tally.ID, !onDisk && !x.countsFor(id, pos):
		case sent.State == report.Queued:
			tally.Queued++
			if x.store.Get(rows.PositionKey(rows.CancelledTable, pos)) != nil {
				tally.Cancelled--
			}
		case sent.State == report.Saved:
			tally.Saved++
		case sent.State == report.Abandoned && x.store.Get(rows.PositionKey(rows.CancelledTable, pos)) == nil:
			tally.Cancelled++ // its notice is on its way
			p.abandoned++
		}
		return pos < p.last
	})
	tally.Delivered = max(tally.Recipients-tally.Queued-tally.Saved-tally.Cancelled, 0)
	tally.Cancelled, tally.Abandoned = tally.Cancelled-int(p.abandoned), int(p.abandoned)
	if tally.Cancelled > 0 {
		x.positions([]byte{rows.CancelledTable}, p.first-1, func(pos uint64) bool {
			switch sent, _ := x.hooks.Outgoing(pos); {
			case sent.Post != tally.ID:
			case sent.State == report.Abandoned:
				tally.Cancelled--
				tally.Abandoned++
			case sent.State == report.Delivered: // another of her devices has it
				tally.Cancelled--
				tally.Delivered++
			}
			return pos < p.last
		})
	}
	return tally, true
}

// countsFor reports whether a message is in a post's tally. Other mail may lie between its messages, and one for a further device is in none.
func (x *Index) countsFor(post proof.MessageID, pos uint64) bool {
	var m rows.Message
	return record.Get(x.store, rows.PositionKey(rows.OutboxTable, pos), &m) && m.Post == post && m.Lead == 0
}

// isIn also counts a delivered message as queued while the first of its copies is. The others are then listed by themselves.
func isIn(sent report.Outgoing) func(report.State) bool {
	return func(state report.State) bool {
		return sent.State == state || (state == report.Queued && sent.State == report.Delivered && len(sent.Copies) > 0 && sent.Copies[0].State == state)
	}
}

// SentTo lists the positions of at most so many messages to an address, or with none to anyone, after a position.
func (x *Index) SentTo(address string, after uint64, limit int) (positions []uint64) {
	prefix := []byte{rows.OutboxTable}
	if address != "" {
		prefix = rows.NamePrefix(rows.RecipientTable, address)
	}
	x.positions(prefix, after, func(pos uint64) bool {
		positions = append(positions, pos)
		return len(positions) < limit
	})
	return positions
}

// Sent returns up to limit sent messages that pass a filter, after a position. It reads the narrowest
// index that the filter allows.
func (x *Index) Sent(f report.Filter, after uint64, limit int) (page []report.Outgoing) {
	postID, _ := rows.ParseID(f.Post)
	if after >= x.counts.Outbox() || limit <= 0 {
		return nil
	}
	post, room := hex.EncodeToString(postID[:]), limit
	visit := func(pos uint64) bool {
		sent, found := x.hooks.Outgoing(pos)
		if found && (f.To == "" || sent.To == f.To) && (f.Post == "" || sent.Post == post) && (len(f.States) == 0 || slices.ContainsFunc(f.States, isIn(sent))) {
			page = append(page, sent)
			room--
		}
		return room > 0
	}
	rare := len(f.States) > 0 && !slices.Contains(f.States, report.Delivered)
	switch {
	case f.Post != "":
		x.eachOfPost(postID, after, visit)
	case f.To != "":
		x.positions(rows.NamePrefix(rows.RecipientTable, f.To), after, visit)
	case rare:
		if slices.ContainsFunc(f.States, func(s report.State) bool { return s != report.Cancelled }) {
			x.undelivered(after, visit)
		}
		if slices.Contains(f.States, report.Cancelled) || slices.Contains(f.States, report.Abandoned) {
			room = limit
			x.positions([]byte{rows.CancelledTable}, after, visit)
		}
		slices.SortFunc(page, func(a, b report.Outgoing) int { return cmp.Compare(a.Pos, b.Pos) })
		page = slices.CompactFunc(page, func(a, b report.Outgoing) bool { return a.Pos == b.Pos })
	default:
		x.positions([]byte{rows.OutboxTable}, after, visit)
	}
	return page[:min(len(page), limit)]
}
