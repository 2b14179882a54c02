package outbox

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Converted message is one that an earlier release had not delivered.
type Converted struct {
	Pos     uint64
	Message rows.Message // as it is to be stored and sealed. Its LongID stays zero, so it keeps the id that it has shown.
	Text    []byte       // what its letter carries of the body
	Salt    letter.Salt
	ToKey   wire.KeyID // that it was sealed to, AnyKey, or zero

	Saved    bool // it is shown as saved, and stays so unless its recipient is replaced
	Left     bool // it can no longer be cancelled
	Unspared bool // Shelf.Sent has been called for its blobs
}

// AnyKey marks a draft, which a lost copy of the store may have sealed to any key that its recipient has had. Its
// stream waits as for a replacement, and the inquiry brings the cards of those keys.
var AnyKey = wire.KeyID{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

func (m *message) isDraft() bool { return m.toKey == AnyKey }

// placeDrafts completes the labels of a stream's drafts. That changes their ids, which have not left the device.
func (o *Outbox) placeDrafts(s *stream, to *card.Card) {
	drafts := slices.DeleteFunc(s.all(), func(m *message) bool { return !m.isDraft() })
	if len(drafts) == 0 {
		return
	}
	var stored []*rows.Message
	for _, m := range drafts {
		stored = append(stored, &m.row)
	}
	former := s.inquiry.cards
	slices.SortStableFunc(former, func(a, b *card.Card) int { return cmp.Compare(b.Serial, a.Serial) })
	o.parts.PlaceDrafts(s.to, stored, append([]*card.Card{to}, former...))
	for _, m := range drafts {
		text := m.text(o.env.Store)
		delete(o.byID, m.ref.ID)
		m.insert(o.env.Store, text, m.name(o.key(), text))
		for _, c := range m.claims {
			o.claimer.forget(c)
		}
		o.claimer.track(m)
	}
}

// noteCards keeps the true cards of a reply, one for each former key.
func (q *inquiry) noteCards(f *wire.Reply, r *roster.Roster) {
	for _, data := range f.Cards {
		c, err := card.Parse(data)
		if err != nil || c.Name != q.stream.to || c.KeyID() == q.next {
			continue
		}
		if !slices.ContainsFunc(q.cards, func(kept *card.Card) bool { return kept.KeyID() == c.KeyID() }) && c.Verify(r) == nil {
			q.cards = append(q.cards, c)
		}
	}
}

// Convert writes the rows of a converted message, whose blobs the shelf must hold already. The next Load finds it, and
// its letter is marked as a possible repeat. Convert may be called again for the same message.
func Convert(store host.Store, sender roster.Key, old Converted) {
	m := &message{pos: old.Pos, row: old.Message, waitingRow: waitingRow{
		salt: old.Salt, toKey: old.ToKey, saved: old.Saved, left: old.Left || old.Saved, unspared: old.Unspared,
	}}
	if len(old.Text) > 0 {
		store.Put(m.copyKey(), old.Text)
	}
	m.insert(store, old.Text, m.name(sender, old.Text))
}
