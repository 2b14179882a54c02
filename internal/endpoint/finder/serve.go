package finder

import (
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A tally is the row of one person's searches in the day that began with her first.
type tally struct {
	since    time.Time // by this device's clock
	searches int
}

func (t *tally) Code(c *wire.Coder) { c.Time(&t.since); wire.Int(c, &t.searches, math.MaxInt32) }

// serve counts a search in the transaction that takes it and queues its answer, so no crash gives one for nothing.
func (s *Set) serve(m *rows.Message, search *note) {
	if s.Outbox.MayKeep(wire.MaxPart, 1) != nil {
		return
	}
	asker := m.Person()
	if s.Cards.IsSeat(m.Peer) {
		asker = m.Peer // each dispatcher is a person
	}
	var t tally
	key, now, answer := record.Key(rows.SearchesTable, asker), s.Env.Host.Clock().Wall, &note{id: search.id, isAnswer: true}
	if record.Get(s.Env.Store, key, &t); now.Sub(t.since).Abs() >= 24*time.Hour {
		t = tally{since: now}
	}
	answer.spent, answer.noList = t.searches >= MostInADay, len(s.heldBook().Entries) == 0
	if !answer.spent && !answer.noList {
		t.searches++
		record.Put(s.Env.Store, key, &t)
		answer.entries, answer.more = s.book.find(search.words)
	} else if s.Outbox.Holds(m.Peer, isRefusal) {
		return // a phone that takes no refusals must not fill the outbox with them
	}
	s.send(m.Peer, answer)
}

func isRefusal(f label.Fields) bool {
	n, found := noteOf(f)
	return found && (n.spent || n.noList)
}
