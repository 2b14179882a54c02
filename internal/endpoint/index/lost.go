package index

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
)

// Damage can take a received message without a word to the index. One whose file is only away may come back, so its
// place in its conversation stays. It is left out of the unread count for as long as it cannot be read.

// A Loss is the store's report of the rows that damage has taken.
type Loss struct {
	At      time.Time // of the latest; zero if there is no report
	Keys    [][]byte  // in order
	Full    bool      // further rows may be lost
	Unnamed bool      // so may rows that the store could not name
}

// MayHaveLost reports whether the store's report may cover a row that reads as absent.
func (x *Index) MayHaveLost(key []byte) bool {
	if x.Loss == nil {
		return false
	}
	loss := x.Loss()
	_, named := slices.BinarySearchFunc(loss.Keys, key, slices.Compare)
	return named || loss.Full || loss.Unnamed
}

// lostUnread remembers, for one report, which unread messages of each conversation it may cover.
type lostUnread struct {
	at       time.Time
	suspects map[string][]entry
}

func (x *Index) countLostUnread(id string, s summary) (n int) {
	if x.Loss == nil || s.unread == 0 {
		return 0
	}
	loss := x.Loss()
	if len(loss.Keys) == 0 {
		return 0
	}
	if !loss.At.Equal(x.lost.at) {
		x.lost = lostUnread{loss.At, make(map[string][]entry)}
	}
	suspects, known := x.lost.suspects[id]
	if !known {
		suspects = x.unreadable(id, s.read, func(key []byte) bool {
			_, named := slices.BinarySearchFunc(loss.Keys, key, slices.Compare)
			return named || loss.Full
		})
		x.lost.suspects[id] = suspects
	}
	for _, e := range suspects {
		if !e.own && e.order > s.read && x.store.Get(timelineKey(id, e.order)) != nil && x.store.Get(rows.PositionKey(e.table, e.pos)) == nil {
			n++
		}
	}
	return n
}

// unreadable lists a conversation's received messages above an order that cannot be read. It tries only those whose rows are suspect.
func (x *Index) unreadable(id string, above uint64, isSuspect func(key []byte) bool) (lost []entry) {
	for order, p := range x.timeline(id, 0) {
		if order <= above {
			break
		}
		if key := rows.PositionKey(p.table, p.pos); p.table == rows.InboxTable && isSuspect(key) && x.store.Get(key) == nil {
			lost = append(lost, entry{table: p.table, pos: p.pos, order: order, conversation: id, own: p.own})
		}
	}
	return lost
}

// ForgetLost erases what a conversation still has of received messages that damage has cost.
func (x *Index) ForgetLost(id string) {
	x.forget(x.unreadable(id, 0, func([]byte) bool { return true }))
}

// ForgetGone is ForgetLost for every conversation, but spares the messages that are only away. It is for a report that was too full to name them all.
func (x *Index) ForgetGone(isGone func(pos uint64) bool) { x.forget(x.received(isGone)) }

// ForgetReceived is Remove for messages that could not be read when they were erased. The positions must be in order.
func (x *Index) ForgetReceived(positions []uint64) {
	erased := rows.Erased(x.store, rows.InboxTable)
	if positions = slices.DeleteFunc(slices.Clone(positions), erased.Has); len(positions) == 0 {
		return
	}
	x.forget(x.received(func(pos uint64) bool {
		_, named := slices.BinarySearch(positions, pos)
		return named
	}))
	for _, pos := range positions {
		erased.Add(pos)
	}
}

// received picks among the received messages of all conversations.
func (x *Index) received(pick func(pos uint64) bool) (picked []entry) {
	for key, p := range record.Values[place](x.store, []byte{rows.TimelineTable}, nil) {
		if p.table == rows.InboxTable && pick(p.pos) {
			picked = append(picked, entry{table: p.table, pos: p.pos, order: ^record.Number(key), conversation: string(key[1 : len(key)-9]), own: p.own})
		}
	}
	return picked
}

func (x *Index) forget(lost []entry) {
	for _, e := range lost {
		x.store.Delete(timelineKey(e.conversation, e.order))
		x.noteRemoval(&e)
		x.tell(e.conversation, e.order)
	}
}
