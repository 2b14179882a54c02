// Package index keeps the rows by which mail is found without reading all of it: conversations with
// their read marks and drafts (conversations.go), the order of their messages (timeline.go), and the
// outbox by recipient and by post (outbox.go). It also searches (search.go), and allows for damage (lost.go).
//
// Each row is written and erased in the same transaction as the message that it describes. All but
// read marks and drafts can be built again from the inbox and the outbox (build.go).
package index

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
)

// Hooks read the mail itself. They find only what is on disk.
type Hooks struct {
	Incoming func(pos uint64) (report.Incoming, bool)
	Outgoing func(pos uint64) (report.Outgoing, bool)
	// RollCall says what a sent message is to a roll call.
	RollCall func(*rows.Message) report.RollCallMark
	// Address is the device's own.
	Address func() string
	// LargeBody reads a sent body that is kept as a blob, or returns nil.
	LargeBody func(blob.Secret) []byte
}

// An Index is told of every message that enters or leaves the inbox or the outbox.
type Index struct {
	// Loss is set if the store reports damage.
	Loss func() Loss

	env    *env.Env
	store  host.Store
	counts *rows.Counts
	hooks  Hooks

	untold   map[string][]uint64 // conversations that have changed, with the orders that each has lost
	settling []uint64            // the positions of messages whose delivery is not on disk
	lost     lostUnread
}

// New opens the index. Build must be called before anything else.
func New(env *env.Env, counts *rows.Counts, hooks Hooks) *Index {
	return &Index{env: env, store: env.Store, counts: counts, hooks: hooks}
}

// An entry is what the index needs to know of a message.
type entry struct {
	table        byte
	pos, order   uint64
	id, post     proof.MessageID
	longID       label.PostID
	peer         string
	conversation string // empty for an automatic message
	cancelled    bool   // or abandoned
	abandoned    bool
	hidden       bool // see erased.go
	blank        bool
	own          bool // it is in the inbox, and the user has sent it from another device
}

func entryOf(table byte, pos uint64, m *rows.Message) entry {
	peer := m.Person()
	if m.Lead != 0 {
		peer = m.Peer
	}
	return entry{table, pos, m.Order, m.ID, m.Post, longID(m), peer, m.Conversation(), m.Cancelled, m.Lost, m.Hidden(), m.Blank, table == rows.InboxTable && m.IsOwnCopy()}
}

func longID(m *rows.Message) label.PostID { return m.UsersID() }

func (e *entry) sent() bool { return e.table == rows.OutboxTable }

// isNews reports whether the message counts as unread until it is read.
func (e *entry) isNews() bool { return !e.sent() && !e.own }

// toTeam reports whether the message is one of the letters of a post, which share an entry of its timeline.
func (e *entry) toTeam() bool { return e.sent() && e.conversation != e.peer }

// clock rises with every message, and needs no row of its own.
func (x *Index) clock() uint64 { return x.counts.Inbox() + x.counts.Outbox() }

// Add gives a new message its Order. The caller then stores it.
func (x *Index) Add(table byte, pos uint64, m *rows.Message) {
	m.Order = x.clock()
	e := entryOf(table, pos, m)
	if x.add(&e) && e.sent() { // the inbox has an event of its own
		x.tell(e.conversation)
	}
	m.Order = e.order
}

// add reports whether a conversation has changed.
func (x *Index) add(e *entry) bool {
	first := !e.sent() || x.addSent(e)
	return !e.hidden && x.list(e, first)
}

// list puts a message in its conversation. Of a post to a team, that has only the first.
func (x *Index) list(e *entry, first bool) bool {
	if e.conversation == "" || e.toTeam() && !first {
		return false
	}
	record.Put(x.store, timelineKey(e.conversation, e.order), &place{e.table, e.pos, e.id, e.longID, e.own})
	return x.noteMessage(e)
}

// Remove erases all that the index has of a message, and a sent one's text if it was the last to need it.
// Only its position is kept.
func (x *Index) Remove(table byte, pos uint64, m *rows.Message) {
	rows.Erased(x.store, table).Add(pos)
	e := entryOf(table, pos, m)
	if e.order == 0 {
		e.order = x.oldOrder(table, pos)
		x.store.Delete(oldOrderKey(table, pos))
	}
	if e.conversation == "" && !e.sent() && x.store.Get(timelineKey(e.peer, e.order)) != nil {
		e.conversation = e.peer // a release that could not read it did not know that it is automatic
	}
	if last := !e.sent() || x.removeSent(&e); !e.hidden {
		x.unlist(&e, last)
	}
}

// unlist undoes list. A post to a team goes with its last message.
func (x *Index) unlist(e *entry, last bool) {
	if e.conversation == "" {
		return
	}
	if e.toTeam() && !last {
		x.tell(e.conversation)
		return
	}
	x.store.Delete(timelineKey(e.conversation, e.order))
	x.noteRemoval(e)
	x.tell(e.conversation, e.order)
}

// Changed reports a change to a conversation that is not in the index, such as its contact's key.
func (x *Index) Changed(conversation string) { x.tell(conversation) }

// tell reports a change once it is on disk. Changes that share a commit share an event.
func (x *Index) tell(conversation string, removed ...uint64) {
	if x.untold == nil {
		x.untold = make(map[string][]uint64)
		x.env.Host.After(0, x.tellAll)
	}
	x.untold[conversation] = append(x.untold[conversation], removed...)
}

func (x *Index) tellAll() {
	untold := x.untold
	x.untold = nil
	x.store.Sync(func() {
		for _, id := range slices.Sorted(maps.Keys(untold)) {
			x.env.Notify(report.Event{Kind: report.ConversationChanged, Conversation: id, Removed: untold[id]})
		}
	})
}
