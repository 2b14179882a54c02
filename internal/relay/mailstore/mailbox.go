package mailstore

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// An Address is one device that has borne a name.
type Address struct {
	Name string
	Key  wire.KeyID
}

// A Reader takes a mailbox's letters to its connected device.
type Reader interface {
	// Arrived follows the storing of a letter, which may not be on disk yet.
	Arrived(seg *Segment, seq, size int)
	// Overdue follows Arrived, for a letter that came by its second way and so is already late.
	Overdue(*Segment)
	// Acknowledged follows a new ack, whichever way it came.
	Acknowledged(*Segment)
	// Resume says that a stream's mail, which was held back, may be delivered.
	Resume(*Stream)
}

// A Mailbox is the mail for one device.
type Mailbox struct {
	store   *Store
	address Address
	number  uint32
	slots   map[uint32]uint32 // every stream's slot, by its sender's number
	streams []*Stream         // those that are not cold
	letters int64
	bytes   int64
	ended   int64  // of those, from keys that can send no more
	reader  Reader // set while the device is connected and this relay serves it

	home    int    // its cell in the roster
	revoked bool   // the name's card is another device's
	doubts  uint8  // rounds of housekeeping that are left before that is believed
	shared  bool   // the owners compare its mail
	aside   *aside // set once it is handed off, or lost
}

// Name is the recipient's name.
func (m *Mailbox) Name() string { return m.address.Name }

// Bytes is the size of the waiting mail.
func (m *Mailbox) Bytes() int64 { return m.bytes }

// Streams lists the streams that are not cold, which include all that have letters.
func (m *Mailbox) Streams() []*Stream { return m.streams }

// Owned reports whether the mailbox's home is this relay's cell.
func (m *Mailbox) Owned() bool { return m.home == m.store.node.Cell() }

// Revoked reports whether the name's card is revoked, or is another device's.
func (m *Mailbox) Revoked() bool { return m.revoked }

// Open gives a mailbox its reader, and makes the mailbox if need be.
func (s *Store) Open(a Address, r Reader) *Mailbox {
	m := s.mailboxAt(a)
	m.reader = r
	return m
}

// Close takes the mailbox's reader away.
func (m *Mailbox) Close() {
	m.reader = nil
	m.release()
}

func (s *Store) mailboxAt(a Address) *Mailbox {
	m := s.mailboxes[a]
	if m == nil {
		m = &Mailbox{store: s, address: a, doubts: cardDoubts}
		s.mailboxes[a], s.namesakes[a.Name] = m, append(s.namesakes[a.Name], m)
		m.locate()
		m.number, m.shared = s.mailboxNumbers.add(m), m.shouldShare()
	}
	return m
}

// release forgets a mailbox that has neither mail nor a reader.
func (m *Mailbox) release() {
	s, name := m.store, m.address.Name
	if len(m.slots) > 0 || m.reader != nil || s.mailboxes[m.address] != m {
		return
	}
	m.setAside(nil)
	delete(s.mailboxes, m.address)
	s.mailboxNumbers.remove(m.number)
	s.namesakes[name] = slices.DeleteFunc(slices.Clone(s.namesakes[name]), func(other *Mailbox) bool { return other == m })
	if len(s.namesakes[name]) == 0 {
		delete(s.namesakes, name)
	}
}

// SendersToRevoked lists the ways back to those who have mail waiting for a name's former phones.
func (s *Store) SendersToRevoked(name string) (origins []node.Origin) {
	for _, m := range s.namesakes[name] {
		for _, st := range m.streams {
			if last := st.segments[len(st.segments)-1]; m.revoked && last.holding.Held != 0 {
				origins = append(origins, last.Origins()...)
			}
		}
	}
	return origins
}
