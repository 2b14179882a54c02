package mailstore

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A mailbox is owned by this relay, or is being handed off to another cell, or is set aside.
// Rosters and cards move it between these.

// An aside says since when, and under which key record, a mailbox has been set aside. It is kept
// only in case a thief signed the roster or the card that took it away.
type aside struct {
	since      time.Time
	generation uint64
}

const cardDoubts = uint8(timers.CardDoubt / timers.Housekeeping)

// FollowRoster places every mailbox under a new roster.
func (s *Store) FollowRoster() {
	for _, m := range s.mailboxes {
		m.place()
	}
}

// FollowCard applies a name's new card to the mail from it and to it.
func (s *Store) FollowCard(c *card.Card) {
	s.renewSender(c)
	for _, from := range s.namedSenders[c.Name] {
		s.judgeEnd(from)
	}
	for _, m := range s.namesakes[c.Name] {
		wasLost := m.lost()
		m.place()
		if wasLost && m.mustHandOff() {
			s.observer.HandOffsChanged()
		}
	}
}

// locate works out where a mailbox lives, and whether its device still bears the name.
func (m *Mailbox) locate() {
	m.home = m.store.node.Roster().Home(m.address.Name)
	v := m.store.cards.View(m.address.Name)
	m.revoked = v.Excludes(m.address.Key)
	if v.Holds(m.address.Key) || v.Gone(m.address.Key) {
		m.doubts = 0
	}
}

// lost reports whether the mailbox's device is surely gone, so that its mail is owed to nobody.
func (m *Mailbox) lost() bool { return m.revoked && m.doubts == 0 }

// Lost is lost, for the rounds. What they offer counts as this relay's word (see keptacks).
func (m *Mailbox) Lost() bool { return m.lost() }

func (m *Mailbox) shouldShare() bool { return m.Owned() && !m.lost() }

func (m *Mailbox) mustHandOff() bool { return !m.Owned() && m.aside == nil && len(m.slots) > 0 }

// place follows a new roster or card. A mailbox that is set aside comes back if it is this
// relay's again. It is also handed off anew under a new key record, since a thief may have signed
// the roster under which it left.
func (m *Mailbox) place() {
	wasLost := m.lost()
	m.locate()
	switch {
	case m.aside == nil && m.lost():
		m.putAside()
	case m.aside != nil && !m.lost() && (m.Owned() || wasLost || m.aside.generation != m.store.generation()):
		m.setAside(nil)
	}
	if m.shared != m.shouldShare() {
		m.shared = !m.shared
		if len(m.slots) > 0 {
			m.store.sharingChanged()
		}
	}
}

// generation is that of the key record whose root signed the roster.
func (s *Store) generation() uint64 { return s.node.Version() / roster.Window }

func (m *Mailbox) putAside() {
	m.setAside(&aside{since: m.store.node.Keeper.Now(), generation: m.store.generation()})
}

// setAside also moves the mail to its senders' accounts for what is set aside, or with nil back.
func (m *Mailbox) setAside(a *aside) {
	if (m.aside == nil) == (a == nil) {
		return
	}
	m.chargeSenders(-1)
	m.aside = a
	m.chargeSenders(1)
	if a == nil {
		m.store.node.Store.Delete(m.asideKey())
	} else {
		record.Put(m.store.node.Store, m.asideKey(), a)
	}
}

func (m *Mailbox) chargeSenders(sign int64) {
	for _, slot := range m.slots {
		used := usage{segments: 1} // all that a cold stream has
		if st := m.store.awakeAt(slot); st != nil {
			used = usage{st.bytes, int64(len(st.segments))}
		}
		m.store.pairAt(slot).account().add(used, sign)
	}
}

// HandOffs says, for each cell, whether this relay holds mail that now belongs there.
func (s *Store) HandOffs() []bool {
	cells := make([]bool, len(s.node.Roster().Cells))
	for _, m := range s.mailboxes {
		if m.mustHandOff() {
			cells[m.home] = true
		}
	}
	return cells
}

// BoundFor lists the segments that must be handed off to a cell.
func (s *Store) BoundFor(cell int) (segments []wire.SegmentID) {
	for row := range s.tree.All {
		if p := s.pairAt(row.slot); p.to.home == cell && p.to.mustHandOff() && !p.from.unproven {
			segments = s.appendOffered(segments, row.slot)
		}
	}
	return segments
}

// HandedOff sets aside the mailboxes that a cell has confirmed.
func (s *Store) HandedOff(cell int) {
	for _, m := range s.mailboxes {
		if m.home == cell && m.mustHandOff() {
			m.putAside()
		}
	}
}

// Housekeep must be called once in each timers.Housekeeping, since doubts are counted in calls.
func (s *Store) Housekeep() {
	for _, m := range s.mailboxes {
		if m.revoked && m.aside == nil {
			m.doubts = max(m.doubts, 1) - 1
			m.place()
		}
	}
	s.purge()
	s.keptAcks.Sweep()
}

const purgedATurn = 256

// purge deletes what has been set aside for a roster's longest life, or sooner for room.
func (s *Store) purge() {
	cramped := s.node.Store.Room() < s.limits.DiskReserve
	due := func(m *Mailbox) bool { return m.aside != nil && (cramped || s.node.Outlived(m.aside.since)) }
	anyDue := false
	for _, m := range s.mailboxes {
		anyDue = anyDue || due(m)
	}
	if !anyDue {
		return
	}
	var doomed []*Segment
	for row := range s.tree.All {
		if !due(s.pairAt(row.slot).to) {
			continue
		}
		doomed = append(doomed, s.streamAt(row.slot).segments...)
		if len(doomed) >= purgedATurn {
			s.node.Host.After(10*timers.Breather, s.purge)
			break
		}
	}
	for _, seg := range slices.Backward(doomed) {
		seg.drop()
	}
}
