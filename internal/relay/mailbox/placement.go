package mailbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A mailbox is owned by this relay, or is being handed off to another cell, or is set aside.
// Rosters and cards move it between these. That of a lost phone is set aside, and yet goes to each new owner
// until it is purged, since the phone's replacement must be told what it has missed (stranded.go), and may fetch that (leftovers.go).
type placement struct {
	home      int        // its cell in the roster
	revoked   bool       // the name's card is revoked, or is another device's
	doubts    uint8      // rounds of housekeeping that are left before that is believed
	gone      bool       // a record says that its key has lost the name, so it was no made-up key
	handedOff bool       // in this run, its present home has confirmed it
	shared    bool       // the owners compare its mail
	aside     *aside     // set once it is handed off, or lost
	notedFor  wire.KeyID // see lastdevice.go
}

// An aside says since when, and under which key record, a mailbox has been set aside. It is kept
// only in case a thief signed the roster or the card that took it away.
type aside struct {
	since      time.Time
	generation uint64
}

func (a *aside) Code(c *wire.Coder) { c.Time(&a.since); c.Uint(&a.generation) }

func (a Address) row(table byte) []byte { return append(record.Key(table, a.Key[:]), a.Name...) }

func (a Address) asideKey() []byte { return a.row(node.AsideTable) }

func (s *Store) loadAsides() {
	record.Each(s.node.Store, node.AsideTable, func(key, value []byte) {
		m := s.mailboxAt(Address{string(key[len(wire.KeyID{}):]), wire.KeyID(key)})
		m.aside = new(aside)
		record.Read(value, m.aside)
		if m.revoked {
			m.doubts = 0
		}
		m.shared = m.shouldShare()
	})
}

const cardDoubts = uint8(timers.CardDoubt / timers.Housekeeping)

// Owned reports whether the mailbox's home is this relay's cell.
func (m *Mailbox) Owned() bool { return m.home == m.store.node.Cell() }

// Lost reports whether the mailbox's device is surely gone, so that only its backup can open its mail.
func (m *Mailbox) Lost() bool { return m.revoked && m.doubts == 0 }

// ForNobody reports whether no record has turned up that gave the mailbox's key its name.
func (m *Mailbox) ForNobody() bool { return m.Lost() && !m.gone }

// SetAside reports whether the mailbox is kept only in case a thief took it away. It may be nil.
func (m *Mailbox) SetAside() bool { return m != nil && m.aside != nil }

// Spare reports whether the mailbox may go for room: its new owners have confirmed it, or no device ever had its key.
// A lost phone's owners have the only copies of its mail.
func (m *Mailbox) Spare() bool { return m.SetAside() && m.OwedTo() < 0 }

// OwedTo is the cell whose relays must be given the mailbox's claims, or -1. The mailbox may be nil.
func (m *Mailbox) OwedTo() (cell int) {
	if m != nil && !m.ForNobody() && (m.shared || m.mustHandOff()) {
		return m.home
	}
	return -1
}

func (m *Mailbox) shouldShare() bool { return m.Owned() && !m.ForNobody() }

func (m *Mailbox) mustHandOff() bool {
	return !m.Owned() && m.hasMail() && (m.aside == nil || (m.gone && !m.handedOff))
}

// FollowRoster places every mailbox under a new roster.
func (s *Store) FollowRoster() {
	s.AgeAll()
	for _, m := range slices.Collect(s.tree.All) {
		m.handedOff = m.handedOff && m.home == s.node.Roster().Home(m.address.Name) && !m.Owned()
		m.place()
		m.forgetIfUnused()
	}
	s.expireRefused() // before they are offered to a relay that has deleted them
}

// FollowCard applies a name's new card to the mail from it and to it.
func (s *Store) FollowCard(c *card.Card) {
	s.ageName(c.Name)
	s.renewSender(c)
	for _, from := range s.senders[c.Name] {
		s.judgeEnd(from)
	}
	for _, m := range s.mailboxes[c.Name] {
		wasLost := m.Lost()
		m.place()
		if wasLost && m.mustHandOff() {
			s.handOffsChanged()
		}
	}
}

// locate works out where a mailbox lives, and whether its device still bears the name.
func (m *Mailbox) locate() {
	m.home = m.store.node.Roster().Home(m.address.Name)
	v := m.store.cards.View(m.address.Name)
	m.revoked, m.gone = v.Excludes(m.address.Key), v.Gone(m.address.Key)
	if m.revoked && !m.gone {
		// The card that gave a lost phone its name may be void. It still shows that there was such a phone, and its mail must move
		// with the mailbox, since adoption may come only once these relays are destroyed.
		m.gone = m.store.cards.Bearing(m.address.Name, m.address.Key) != nil
	}
	if v.Holds(m.address.Key) || m.gone {
		m.doubts = 0
	}
}

// place follows a new roster or card. A mailbox that is set aside comes back if it is this
// relay's again. It is also handed off anew under a new key record, since a thief may have signed
// the roster under which it left.
func (m *Mailbox) place() {
	wasLost := m.Lost()
	m.locate()
	switch {
	case m.Lost() && (m.aside == nil || !wasLost):
		m.setAside(nil) // its time counts from the loss, and not from an earlier hand-off
		m.putAside()
	case m.aside != nil && !m.Lost() && (m.Owned() || wasLost || m.aside.generation != m.store.generation()):
		m.setAside(nil)
	}
	if m.shared != m.shouldShare() {
		m.shared = !m.shared
		if m.hasMail() {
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
	m.chargeAccounts(-1)
	m.aside = a
	m.chargeAccounts(1)
	if a == nil {
		m.store.node.Store.Delete(m.address.asideKey())
	} else {
		record.Put(m.store.node.Store, m.address.asideKey(), a)
	}
}

// HandOffs says, for each cell, whether this relay holds letters that now belong there.
func (s *Store) HandOffs() []bool {
	cells := make([]bool, len(s.node.Roster().Cells))
	for m := range s.tree.All {
		if m.mustHandOff() {
			cells[m.home] = true
		}
	}
	return cells
}

// BoundFor lists the queues that must be handed off to a cell.
func (s *Store) BoundFor(cell int) (queues []*Queue) {
	for m := range s.tree.All {
		if m.home == cell && m.mustHandOff() {
			queues = slices.AppendSeq(queues, m.allQueues)
		}
	}
	slices.SortStableFunc(queues, byRows)
	return queues
}

// HandedOff sets aside the mailboxes that a cell has confirmed.
func (s *Store) HandedOff(cell int) {
	for m := range s.tree.All {
		if m.home == cell && m.mustHandOff() {
			m.putAside()
			m.handedOff = true
		}
	}
}

// resolveDoubts counts down to the moment when a key that no card bears is taken for gone.
func (s *Store) resolveDoubts() {
	for m := range s.tree.All {
		if m.revoked && m.aside == nil {
			m.doubts = max(m.doubts, 1) - 1
			m.place()
		}
	}
}

const purgedATurn = 1024

// outlived is the value of a row in PurgedTable. Release 3.0.0 wrote 1, also when it only needed the room.
const outlived = 2

// hasOutlived reports whether a lost phone's mail has had its whole time here. Its other holders then owe it no more,
// so mail that has gone for any other reason must be taken again.
func (s *Store) hasOutlived(a Address) bool {
	return s.cards.View(a.Name).Gone(a.Key) && slices.Equal(s.node.Store.Get(a.row(node.PurgedTable)), []byte{outlived})
}

// purge deletes what has been set aside for a roster's longest life, and what is spare sooner for room. It may stop after
// any turn, and the mailbox may then come back. So what is left must be whole: a queue goes from its end, and claims after their letters.
func (s *Store) purge() {
	cramped := s.node.Store.Room() < s.limits.DiskReserve
	var doomed []*Mailbox
	for m := range s.tree.All {
		if m.aside != nil && m.gone && m.Owned() {
			m.noteForNextPhone()
		}
		if m.aside != nil && ((cramped && m.Spare()) || s.node.Outlived(m.aside.since)) {
			doomed = append(doomed, m)
		}
	}
	read := 0
	for _, m := range doomed {
		row := m.address.row(node.PurgedTable)
		if m.gone && s.node.Outlived(m.aside.since) && !slices.Equal(s.node.Store.Get(row), []byte{outlived}) {
			if m.Owned() { // a former owner does not hear what the name's phones have taken since
				m.noteStranded()
			}
			s.node.Store.Put(row, []byte{outlived})
		}
		for len(m.queues)+len(m.refused) > 0 {
			if read >= purgedATurn {
				s.node.Host.After(10*timers.Breather, s.purge)
				return
			}
			read += s.purgeStretch((*m.list(len(m.queues) == 0))[0])
		}
		if m.retained > 0 {
			s.pins.Purged(m.address)
		}
	}
}

// purgeStretch deletes some letters if they are the last of their queue, and returns how many it has read. The
// index can only be read forwards, so it marks the start of each stretch on its way to the end, and goes back by those.
func (s *Store) purgeStretch(q *Queue) (read int) {
	var from wire.Ref
	if len(s.purgeMarks) > 0 {
		from = s.purgeMarks[len(s.purgeMarks)-1]
	}
	entries, next, more := q.readIndex(from, purgedATurn)
	if more {
		s.purgeMarks = append(s.purgeMarks, next)
		return len(entries)
	}
	s.purgeMarks = s.purgeMarks[:max(len(s.purgeMarks)-1, 0)]
	for _, e := range slices.Backward(entries) {
		q.remove(e)
	}
	return len(entries)
}
