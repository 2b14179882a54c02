package grants

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A recipient that keeps a sender's keys to spare its disk says so, and answers that sender's asks in the same way until
// it has room. The sender goes on using its grant, so a replayed warning weakens nothing. But it claims no protection
// until it has another.

// noAsker stands for the key of an ask in a warning that is owed unasked.
var noAsker = []byte{0}

// Erase is Trees.Erase, and warns a sender whose key has had to stay.
func (s *Set) Erase(sender roster.Key, l *wire.Letter, now wire.Date) (kept bool) {
	const repeatAfter = time.Minute // since nobody waits for a warning's receipts
	if !s.Trees.Erase(sender, l, now) {
		return false
	}
	next, _ := s.nextWarning.Get(sender)
	key := record.Key(rows.OwedGrantTable, l.From)
	if s.env.Now() >= next && s.crowdsDisk(s.nameOf(sender)) && s.env.Store.Get(key) == nil && hasRoom(s.env) {
		s.nextWarning.Put(sender, s.env.Now()+repeatAfter)
		record.Put(s.env.Store, key, &owedRow{to: l.From, phone: l.FromKey, asker: noAsker})
		s.lookIn(0)
	}
	return true
}

func (s *Set) takeWarning(l *wire.Letter) {
	if row := s.rowFor(l.From, l.FromKey); row.stage == granted {
		row.stage = unasked
		record.Put(s.env.Store, grantKey(l.From), &row)
		s.hooks.Changed(l.From)
	}
}
