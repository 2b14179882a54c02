package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
)

// The first release stored no order in a message. Writing each again would copy every body, so those
// orders have a table of their own. Its row without a name says that the index has been built.
var builtKey = []byte{rows.OldOrderTable}

func oldOrderKey(table byte, pos uint64) []byte {
	return record.Numbered([]byte{rows.OldOrderTable, table}, pos)
}

func (x *Index) oldOrder(table byte, pos uint64) uint64 {
	order, _ := binary.Uvarint(x.store.Get(oldOrderKey(table, pos)))
	return order
}

// Build makes the index, in one transaction, if the store has none or has been salvaged. Mail from
// before there were read marks counts as read.
func (x *Index) Build(salvaged bool) {
	x.shareOldTimers()
	if !salvaged && x.store.Get(builtKey) != nil {
		return
	}
	read := make(map[string]uint64)
	for key, s := range record.Values[summary](x.store, []byte{rows.ConversationTable}, nil) {
		read[string(key[1:])] = s.read
	}
	var posts []postRow
	for key, p := range record.Values[post](x.store, []byte{rows.PostTable}, nil) {
		posts = append(posts, postRow{proof.MessageID(key[1:]), *p})
	}
	x.clear()
	var old uint64
	for _, e := range x.allEntries() {
		if e.order == 0 {
			old++
			e.order, read[e.conversation] = old, max(read[e.conversation], old)
			x.store.Put(oldOrderKey(e.table, e.pos), binary.AppendUvarint(nil, old))
		}
		x.add(&e.entry)
	}
	for _, former := range posts {
		x.countMissing(former)
	}
	var drafted []string
	record.Each(x.store, rows.DraftTable, func(id, _ []byte) { drafted = append(drafted, string(id)) })
	record.Each(x.store, rows.UnsentTable, func(row, _ []byte) { drafted = append(drafted, string(row[:bytes.IndexByte(row, 0)])) })
	for _, id := range drafted {
		x.Raise(id)
	}
	for _, id := range x.List(0, math.MaxInt) {
		x.markRead(id, read[id])
	}
	x.store.Put(builtKey, []byte{1})
}

type postRow struct {
	id proof.MessageID
	post
}

// countMissing keeps a post's messages in its tally though their rows are gone, or it would seem to have reached
// everyone. Those that damage has taken count as abandoned.
func (x *Index) countMissing(former postRow) {
	p, found := x.post(former.id)
	if !found {
		return
	}
	lost := max(former.left-p.left, 0)
	p.erased, p.abandoned = former.erased+lost, former.abandoned+lost
	p.cancelled = max(p.cancelled+p.abandoned, former.cancelled+lost)
	record.Put(x.store, postKey(former.id), &p)
}

func (x *Index) clear() {
	var keys [][]byte
	for _, table := range []byte{rows.ConversationTable, rows.RankTable, rows.TimelineTable, rows.OldOrderTable, rows.RecipientTable, rows.CancelledTable, rows.PostTable} {
		record.Each(x.store, table, func(row, _ []byte) { keys = append(keys, record.Key(table, row)) })
	}
	for _, key := range keys {
		x.store.Delete(key)
	}
}

type dated struct {
	entry
	sentMs int64
}

// allEntries merges the inbox and the outbox by the time of sending. Each keeps its own order, whatever
// the clocks said. Each conversation is merged by itself, so that one wrong clock misplaces no other.
func (x *Index) allEntries() (all []dated) {
	for _, table := range []byte{rows.OutboxTable, rows.InboxTable} {
		latest := make(map[string]int64)
		for key, m := range record.Values[rows.Message](x.store, []byte{table}, nil) {
			e := entryOf(table, record.Number(key), m)
			latest[e.conversation] = max(latest[e.conversation], m.SentMs)
			all = append(all, dated{e, latest[e.conversation]})
		}
	}
	slices.SortStableFunc(all, func(a, b dated) int { return cmp.Compare(a.sentMs, b.sentMs) })
	return all
}
