package index

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
)

// There is no index of words: it would be larger than the mail, and every deletion would have to find
// its traces there. A search reads the mail instead, a little at each turn of the loop.

const stepRows = 1024

// A Search finds the messages that have some words, each in their text or in a file's name.
type Search struct {
	index        *Index
	query        text.Query
	conversation string // or empty for all

	tables []byte                         // that are still to be read
	from   []byte                         // the next key in the first of those
	texts  map[proof.MessageID]text.Query // what each sent text lacks, if it has any of the words
	posts  map[proof.MessageID]bool       // that have been found, so that each is found once
	hits   []hit

	lastLarge proof.MessageID // the last sent text that was read from its blob
}

type hit struct {
	conversation string
	order        uint64
	place
}

// Search starts one. Call Step until it is done, and then Next.
func (x *Index) Search(words, conversation string) *Search {
	return &Search{
		index: x, query: text.NewQuery(words), conversation: conversation,
		tables: []byte{rows.InboxTable, rows.CopyTable, rows.OutboxTable},
		texts:  make(map[proof.MessageID]text.Query), posts: make(map[proof.MessageID]bool),
	}
}

// Step reads some more, and reports whether all has been read.
func (s *Search) Step() (done bool) {
	table, count, size, ended := s.tables[0], 0, 0, true
	s.index.store.Scan([]byte{table}, s.from, func(key, value []byte) bool {
		if count == stepRows || size > pageBytes {
			s.from, ended = key, false
			return false
		}
		count, size = count+1, size+len(value)+s.look(table, key, value)
		return true
	})
	if ended {
		s.tables, s.from = s.tables[1:], nil
	}
	if len(s.tables) > 0 {
		return false
	}
	slices.SortFunc(s.hits, func(a, b hit) int { return cmp.Compare(b.order, a.order) })
	return true
}

func (s *Search) lacking(body []byte) text.Query {
	if !utf8.Valid(body) {
		return s.query
	}
	return s.query.Lacking(string(body))
}

func (s *Search) noteText(id proof.MessageID, body []byte) {
	if lacking := s.lacking(body); len(lacking) < len(s.query) {
		s.texts[id] = lacking
	}
}

func (s *Search) matches(table byte, m *rows.Message) bool {
	lacking, noted := s.texts[cmp.Or(m.Post, m.ID)]
	if table == rows.InboxTable || !noted {
		lacking = s.lacking(m.Body)
	}
	for _, a := range m.Fields.Attachments() {
		lacking = lacking.Lacking(a.Name)
	}
	return len(lacking) == 0 && !m.Kept() && !m.Fields.Automatic()
}

// look returns how many bytes it has read besides the row.
func (s *Search) look(table byte, key, value []byte) (read int) {
	if table == rows.CopyTable {
		s.noteText(proof.MessageID(key[1:]), value)
		return 0
	}
	var m rows.Message
	record.Read(value, &m)
	if m.Erased || m.Conversation() == "" || s.conversation != "" && m.Conversation() != s.conversation {
		return 0
	}
	text := cmp.Or(m.Post, m.ID)
	if body, large := m.Fields.LargeBody(); large && table == rows.OutboxTable && !m.Fields.Automatic() && s.lastLarge != text {
		s.lastLarge, read = text, m.Size
		s.noteText(text, s.index.hooks.LargeBody(body))
	}
	if !s.matches(table, &m) || table == rows.OutboxTable && s.posts[text] {
		return read
	}
	if table == rows.OutboxTable && m.Post != noPost {
		s.posts[m.Post] = true
	}
	pos := record.Number(key)
	if m.Order == 0 {
		m.Order = s.index.oldOrder(table, pos)
	}
	s.hits = append(s.hits, hit{m.Conversation(), m.Order, place{table, pos, m.ID, longID(&m), false}})
	return read
}

// Next returns some of what was found below an order, the newest first, and none only at the end.
func (s *Search) Next(before uint64, limit int) (page []report.Message) {
	for size := 0; len(s.hits) > 0 && len(page) < limit && size < pageBytes; s.hits = s.hits[1:] {
		h := s.hits[0]
		if before != 0 && h.order >= before {
			continue
		}
		if m, found := s.index.message(h.conversation, h.order, h.place); found {
			page, size = append(page, m), size+len(m.Body)
		}
	}
	return page
}
