package index

import (
	"cmp"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
)

// A sent message that is erased on its way stays in the outbox and in its post's tally, but leaves its conversation.
// It comes back there, without its text, only if it is given up.

// Erase follows a change to how far a sent message is erased.
func (x *Index) Erase(pos uint64, before, after *rows.Message) {
	rows.Erased(x.store, rows.OutboxTable).Add(pos)
	was, e := entryOf(rows.OutboxTable, pos, before), entryOf(rows.OutboxTable, pos, after)
	e.order = cmp.Or(e.order, x.oldOrder(e.table, pos))
	p, found := x.post(e.post)
	p.count(&was, -1)
	p.count(&e, 1)
	if found {
		record.Put(x.store, postKey(e.post), &p)
	}
	if e.blank && (!found || p.blank == p.left) {
		x.store.Delete(rows.CopyKey(cmp.Or(e.post, e.id)))
	}
	switch {
	case e.hidden == was.hidden:
	case e.hidden:
		x.unlist(&e, p.shown() == 0)
	default:
		x.list(&e, p.shown() == 1)
		x.tell(e.conversation)
	}
}

// count adds an entry to the post's messages in the outbox, or with -1 takes it away.
func (p *post) count(e *entry, by int64) {
	p.left += by
	if e.hidden {
		p.hidden += by
	}
	if e.blank {
		p.blank += by
	}
}

func (p *post) shown() int64 { return p.left - p.hidden }

// OfPost lists the positions of a post's messages that are in the outbox.
func (x *Index) OfPost(id proof.MessageID) (positions []uint64) {
	x.eachOfPost(id, 0, func(pos uint64) bool {
		positions = append(positions, pos)
		return true
	})
	return positions
}

// Uncancelled counts a post's messages that were not taken back, whether or not they are still in the outbox.
func (x *Index) Uncancelled(id proof.MessageID) int {
	p, _ := x.post(id)
	return int(p.left + p.erased - p.cancelled)
}
