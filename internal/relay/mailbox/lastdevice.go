package mailbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A person may lose her phone, work on her laptop, and then lose that too. Her next phone has the first name, in another cell, and
// no mailbox of that name knows of the mail that only the laptop was sent. So the laptop's owners give that phone's owners notes.

// noteForNextPhone is for a lost device's mailbox that this relay owns.
func (m *Mailbox) noteForNextPhone() {
	s := m.store
	of, slot := address.Split(m.address.Name)
	if slot == 1 || !s.cards.View(m.address.Name).Role().IsSlot() || m.awaitsSenders() {
		return
	}
	holders := s.cards.Slots(of)
	next := holders[0]
	if next == nil || m.notedFor == next.KeyID() || slices.ContainsFunc(holders[1:], func(c *card.Card) bool { return c != nil }) {
		return
	}
	if s.node.Keeper.Now().Sub(next.Terms().Signed).Abs() < timers.SenderAway {
		return
	}
	m.notedFor = next.KeyID()
	budget := strandedSearch
	for q := range m.allQueues {
		for _, share := range q.shares {
			if item, last, stranded := q.stranded(share.from, &budget); stranded && s.wasRevokedAt(of, last.Date.Time()) {
				s.keepNote(wire.StrandedNote{To: of, From: item.From, Key: item.Key, Last: last})
				s.notes.areNew = true
			}
		}
	}
}

// wasRevokedAt reports whether a name had no device at some time. If it had one, that was sent its own copy, of which its owners know.
func (s *Store) wasRevokedAt(name string, at time.Time) bool {
	records := slices.DeleteFunc(s.cards.View(name).Records(), func(c *card.Card) bool { return c.Terms().Signed.After(at) })
	return slices.ContainsFunc(records, func(c *card.Card) bool { return c.Revoked && c.Serial == records[0].Serial })
}

// TakeNewNotes reports whether there have been such notes since the last call.
func (s *Store) TakeNewNotes() bool {
	areNew := s.notes.areNew
	s.notes.areNew = false
	return areNew
}
