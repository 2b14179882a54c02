package index

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	// pageBytes ends a page early, so that large messages neither fill memory nor hold up the loop.
	pageBytes = 1 << 20
	// quoteReach is how far back the message that a reply names is looked for.
	quoteReach = 2000
	quoteBytes = 200
)

// A place is a timeline's row.
type place struct {
	table  byte
	pos    uint64
	id     proof.MessageID
	longID label.PostID // the id that users see, unless it is a short one from before release 3
	own    bool         // as in entry
}

func (p *place) Code(c *wire.Coder) {
	wire.Int(c, &p.table, 0xff)
	c.Uint(&p.pos)
	c.Fixed(p.id[:])
	long := p.longID != label.PostID{}
	if c.More() {
		c.Flags(&long, &p.own)
	}
	if long {
		c.Fixed(p.longID[:])
	}
}

// timelineKey sorts the newest first.
func timelineKey(conversation string, order uint64) []byte {
	return record.Numbered(rows.NamePrefix(rows.TimelineTable, conversation), ^order)
}

// timeline yields a conversation's places below an order, the newest first. Order 0 stands for no bound.
func (x *Index) timeline(conversation string, before uint64) iter.Seq2[uint64, place] {
	return func(yield func(order uint64, p place) bool) {
		x.store.Scan(rows.NamePrefix(rows.TimelineTable, conversation), timelineKey(conversation, before-1), func(key, value []byte) bool {
			var p place
			record.Read(value, &p)
			return yield(^record.Number(key), p)
		})
	}
}

// Received yields the positions in the inbox of a conversation's messages, the newest first.
func (x *Index) Received(conversation string) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, p := range x.timeline(conversation, 0) {
			if p.table == rows.InboxTable && !yield(p.pos) {
				return
			}
		}
	}
}

// Messages returns a conversation's messages below an order, the newest first. It may return fewer
// than limit, but none only at the end.
func (x *Index) Messages(conversation string, before uint64, limit int) (page []report.Message) {
	size := 0
	for order, p := range x.timeline(conversation, before) {
		if m, found := x.message(conversation, order, p); found {
			m.Quote = x.quote(&m)
			page, size = append(page, m), size+len(m.Body)
		}
		if len(page) >= limit || size >= pageBytes {
			break
		}
	}
	return page
}

// message finds nothing if it is not on disk yet, or damage has cost it.
func (x *Index) message(conversation string, order uint64, p place) (m report.Message, found bool) {
	m.Conversation, m.Order = conversation, order
	if p.table == rows.InboxTable {
		m.Incoming, found = x.hooks.Incoming(p.pos)
		m.Incoming.Order, m.Body, m.RollCall = order, m.Incoming.Body, m.Incoming.RollCall
		return m, found
	}
	if isTeam(conversation) {
		m.Post, _ = x.Post(p.longID.Short())
		p.pos = cmp.Or(x.FirstOfPost(p.longID.Short()), p.pos)
	}
	m.Outgoing, found = x.hooks.Outgoing(p.pos)
	m.Outgoing.Order, m.Body = order, x.Body(m.Outgoing)
	if row := new(rows.Message); found && !isTeam(conversation) && record.Get(x.store, rows.PositionKey(rows.OutboxTable, p.pos), row) {
		m.RollCall = x.hooks.RollCall(row)
	}
	return m, found
}

func isTeam(conversation string) bool { return strings.Contains(conversation, "@") }

// lookBack finds a message by its id among a conversation's last few before an Order. It returns zero if there is none.
func (x *Index) lookBack(conversation string, before uint64, id []byte) (uint64, place) {
	looked := 0
	for order, p := range x.timeline(conversation, before) {
		if bytes.Equal(id, p.longID[:]) || (bytes.Equal(id, p.id[:]) && !isTeam(conversation)) {
			return order, p
		}
		if looked++; looked == quoteReach {
			break
		}
	}
	return 0, place{}
}

// Shows reports whether one of a conversation's recent messages has an id.
func (x *Index) Shows(conversation string, id []byte) bool {
	order, _ := x.lookBack(conversation, 0, id)
	return order != 0
}

// quote is looked up at each reading, so that nothing of a deleted message stays in its replies.
func (x *Index) quote(reply *report.Message) (q report.Quote) {
	id, err := rows.ParseShownID(reply.Incoming.ReplyTo + reply.Outgoing.ReplyTo)
	if err != nil {
		return q
	}
	var at place
	q.Order, at = x.lookBack(reply.Conversation, reply.Order, id)
	m, found := x.message(reply.Conversation, q.Order, at)
	if q.Order == 0 || !found {
		return report.Quote{}
	}
	files := m.Incoming.Attachments
	q.From, q.HasLocation, q.RollCall = m.Incoming.From, m.Incoming.Location != nil, m.RollCall
	if at.table == rows.OutboxTable {
		q.From, q.HasLocation, files = x.hooks.Address(), m.Outgoing.Location != nil, m.Outgoing.Attachments
	}
	if len(files) > 0 {
		q.FileName, q.FileType = files[0].Name, files[0].Type
	}
	if utf8.Valid(m.Body) {
		q.Text = strings.ToValidUTF8(string(m.Body[:min(len(m.Body), quoteBytes)]), "")
	}
	return q
}

// Positions lists a conversation's messages in the inbox and the outbox, the oldest first.
func (x *Index) Positions(conversation string) (inbox, outbox []uint64) {
	var places []place
	for _, p := range x.timeline(conversation, 0) {
		places = append(places, p)
	}
	for _, p := range slices.Backward(places) {
		switch {
		case p.table == rows.InboxTable:
			inbox = append(inbox, p.pos)
		case isTeam(conversation):
			x.eachOfPost(p.longID.Short(), 0, func(pos uint64) bool {
				outbox = append(outbox, pos)
				return true
			})
		default:
			outbox = append(outbox, p.pos)
		}
	}
	return inbox, outbox
}
