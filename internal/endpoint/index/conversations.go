package index

import (
	"encoding/binary"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A summary is a conversation's row. Its numbers are orders, but for unread.
type summary struct {
	rank   uint64 // its place in the list
	last   uint64 // of its newest message
	read   uint64
	unread int64
	wrote  bool // the user has sent something in it
}

func (s *summary) Code(c *wire.Coder) {
	c.Uint(&s.rank)
	c.Uint(&s.last)
	c.Uint(&s.read)
	c.Count(&s.unread)
	c.Flags(&s.wrote)
}

type draft report.Draft

func (d *draft) Code(c *wire.Coder) {
	c.String(&d.Text, report.MaxDraft)
	c.Name(&d.ReplyTo)
	if c.More() {
		wire.Int(c, &d.Unkept, mostUnkept)
	}
	if c.More() {
		c.String(&d.Key, report.MaxKey)
	}
}

const mostUnkept = 1 << 16

func draftKey(id string) []byte { return record.Key(rows.DraftTable, id) }

// rankKey sorts the newest first, since a store scans only upwards.
func rankKey(rank uint64, id string) []byte {
	return append(record.Numbered([]byte{rows.RankTable}, ^rank), id...)
}

func (x *Index) summary(id string) (s summary, found bool) {
	record.Get(x.store, record.Key(rows.ConversationTable, id), &s)
	return s, s.rank != 0
}

// save moves a conversation to a rank. Rank 0 erases it, all but that the user has written to a name.
func (x *Index) save(id string, s summary, rank uint64) {
	if rank != s.rank && s.rank != 0 {
		x.store.Delete(rankKey(s.rank, id))
	}
	if rank != s.rank && rank != 0 {
		x.store.Put(rankKey(rank, id), []byte{1})
	}
	switch key := record.Key(rows.ConversationTable, id); {
	case rank != 0:
		s.rank = rank
		record.Put(x.store, key, &s)
	case s.wrote && !isTeam(id):
		record.Put(x.store, key, &summary{wrote: true})
	default:
		x.store.Delete(key)
	}
}

// noteMessage reports false for a message to a list, if there is no conversation with that recipient.
// It starts none, or one alert would bury all the others.
func (x *Index) noteMessage(e *entry) bool {
	s, found := x.summary(e.conversation)
	if !found && e.post != noPost && !e.toTeam() {
		return false
	}
	s.last, s.wrote = max(s.last, e.order), s.wrote || !e.isNews()
	if e.isNews() && e.order > s.read {
		s.unread++
	}
	x.save(e.conversation, s, max(s.rank, e.order))
	return true
}

func (x *Index) noteRemoval(e *entry) {
	s, found := x.summary(e.conversation)
	if !found {
		return
	}
	if e.isNews() && e.order > s.read {
		s.unread = max(s.unread-1, 0)
	}
	rank := s.rank
	if e.order == s.last {
		s.last = x.newest(e.conversation)
		if !x.isBeingWritten(e.conversation) {
			rank = s.last
		}
	}
	x.save(e.conversation, s, rank)
}

// isBeingWritten reports whether a conversation has a draft or an unsent message, either of which keeps its place in the list.
func (x *Index) isBeingWritten(id string) bool {
	return x.store.Get(draftKey(id)) != nil || x.countUnsent(id) > 0
}

func (x *Index) countUnsent(id string) (n int) {
	for range record.Rows(x.store, rows.NamePrefix(rows.UnsentTable, id), nil) {
		n++
	}
	return n
}

// Lower puts a conversation back where its newest message has it, once nothing is being written there.
func (x *Index) Lower(id string) {
	if s, found := x.summary(id); found && !x.isBeingWritten(id) {
		x.save(id, s, s.last)
	}
	x.tell(id)
}

// Raise puts a conversation at the top of the list, even if it has no message.
func (x *Index) Raise(id string) {
	s, _ := x.summary(id)
	s.last = x.newest(id)
	x.save(id, s, x.clock()+1)
	x.tell(id)
}

// Wrote reports whether the user has sent anything in a conversation.
func (x *Index) Wrote(id string) bool {
	s, _ := x.summary(id)
	return s.wrote
}

// Disown makes Wrote false, for a conversation that the user deletes.
func (x *Index) Disown(id string) {
	if s, _ := x.summary(id); s.wrote {
		s.wrote = false
		x.save(id, s, s.rank)
	}
}

// List returns the ids of the conversations below a rank, the newest first. It goes past limit only
// to keep those of one rank together.
func (x *Index) List(before uint64, limit int) (ids []string) {
	var last uint64
	x.store.Scan([]byte{rows.RankTable}, rankKey(before-1, ""), func(key, _ []byte) bool {
		rank := ^binary.BigEndian.Uint64(key[1:])
		if len(ids) >= limit && rank != last {
			return false
		}
		ids, last = append(ids, string(key[9:])), rank
		return true
	})
	return ids
}

// Conversation fills in what the index knows. One that does not exist is empty.
func (x *Index) Conversation(id string) report.Conversation {
	s, _ := x.summary(id)
	c := report.Conversation{ID: id, Order: s.rank, Read: s.read, Unsent: x.countUnsent(id)}
	record.Get(x.store, draftKey(id), (*draft)(&c.Draft))
	timer := x.Timer(id)
	c.Timer, c.SharedTimer, c.TimerBy = timer.ForSending(), timer.Life, timer.By
	if last := x.Messages(id, 0, 1); len(last) > 0 {
		c.Last = last[0]
	}
	c.Unread = max(int(s.unread)-x.countLostUnread(id, s), 0) // last, since a read may be what finds the damage
	return c
}

// MarkRead moves a conversation's read mark up to an order, and never back.
func (x *Index) MarkRead(id string, through uint64) {
	if x.markRead(id, through) {
		x.tell(id)
	}
}

func (x *Index) markRead(id string, through uint64) (moved bool) {
	s, _ := x.summary(id)
	through = min(through, s.last)
	if through <= s.read {
		return false
	}
	if through == s.last {
		s.unread = 0
	} else {
		for order, p := range x.timeline(id, through+1) {
			if order <= s.read {
				break
			}
			if p.table == rows.InboxTable && !p.own {
				s.unread = max(s.unread-1, 0)
			}
		}
	}
	s.read = through
	x.save(id, s, s.rank)
	return true
}

// SetDraft stores a draft, or erases it if it is empty.
func (x *Index) SetDraft(id string, d report.Draft) error {
	if len(d.Text) > report.MaxDraft {
		return report.ErrLongDraft
	}
	if len(d.Key) > report.MaxKey {
		return report.ErrLongKey
	}
	if _, err := rows.ParseShownID(d.ReplyTo); err != nil && d.ReplyTo != "" {
		return err
	}
	d.Unkept = min(max(d.Unkept, 0), mostUnkept)
	if d.Empty() {
		if x.store.Get(draftKey(id)) != nil {
			x.Tidy(id)
		}
		return nil
	}
	if !x.store.Take(4 * int64(max(len(d.Text), 64<<10))) {
		return report.ErrNoRoom
	}
	record.Put(x.store, draftKey(id), (*draft)(&d))
	if _, found := x.summary(id); found {
		x.tell(id)
	} else {
		x.Raise(id)
	}
	return nil
}

// EndDraft erases a conversation's draft if it is the one that a message was sent from.
func (x *Index) EndDraft(id string, terms report.Terms) {
	var stored draft
	if terms.Key == "" && terms.EndsDraft == "" || !record.Get(x.store, draftKey(id), &stored) {
		return
	}
	if d := report.Draft(stored); d.Tag() == terms.EndsDraft || d.Key != "" && d.Key == terms.Key {
		x.Tidy(id)
	}
}

// Tidy erases a conversation's draft, and the conversation itself if it has nothing else.
func (x *Index) Tidy(id string) {
	x.store.Delete(draftKey(id))
	if _, found := x.summary(id); found {
		x.Lower(id)
	}
}

func (x *Index) newest(id string) uint64 {
	for order := range x.timeline(id, 0) {
		return order
	}
	return 0
}
