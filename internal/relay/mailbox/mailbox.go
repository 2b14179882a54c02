package mailbox

import (
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An Address is one device that has borne a name.
type Address struct {
	Name string
	Key  wire.KeyID
}

// A Reader takes a mailbox's letters to its connected device.
type Reader interface {
	// Arrived follows the storing of a letter, which may not be on disk yet. The letter is nil if it must be read.
	Arrived(*Queue, Entry, *wire.Letter)
	// Overdue follows Arrived, for a letter that came by its second way and so is already late.
	Overdue(wire.Ref)
	// SpareCopy follows Arrived or the storing of a young letter, if one way down is enough for it.
	SpareCopy(wire.Ref)
	// CopyAfterAll takes that back, for a letter that is now overdue.
	CopyAfterAll(*Queue, Entry)
	// Removed follows a letter's deletion or refusal. If the queue is now empty, later mail will have another Queue.
	Removed(*Queue, Entry)
	// Resume says that letters which were held back may be delivered.
	Resume(*Queue)

	// TakeYoung stands in for Arrived, and comes just before the storing. It has no effect if it reports that the letter needs a queue.
	TakeYoung(y *Young, behind bool) bool
	// YoungAcked stands in for Removed.
	YoungAcked(*Young)
	// Aged follows a young letter's entering a queue. It must not add, remove or age letters.
	Aged(*Queue, *Young)
}

// A Mailbox is the mail that waits for one device.
type Mailbox struct {
	store    *Store
	address  Address
	order    uint64
	queues   []*Queue // by the sender's name; none is empty
	refused  []*Queue // the same for the letters that the device has refused; see refused.go
	reader   Reader   // set while the device is connected and this relay serves it
	retained int      // see Retain

	tally           // of the letters that wait
	mail      tally // the same without asks and grants, which only the quotas count
	ended     int64 // of its bytes, those from keys that can send no more
	converted int64 // and of the rest, those of converted letters
	placement
	youth
	book *ledger // of its name; nil until it is needed
}

// Mailbox returns nil for a device that has no mail and no reader.
func (s *Store) Mailbox(a Address) *Mailbox { return s.byAddress[a] }

// Address is whose mailbox it is.
func (m *Mailbox) Address() Address { return m.address }

// Bytes is the size of the waiting mail.
func (m *Mailbox) Bytes() int64 { return m.mail.bytes }

// Queues lists the queues by their senders' names. The list is good until a letter comes or goes.
func (m *Mailbox) Queues() []*Queue {
	m.Age()
	return m.queues
}

// Queue returns nil if no letter from the name waits. The mailbox may be nil.
func (m *Mailbox) Queue(from string) *Queue { return m.queue(from, false) }

// Pair is a name's waiting letters and its refused ones. Either may be nil, and so may the mailbox.
func (m *Mailbox) Pair(from string) [2]*Queue {
	return [2]*Queue{m.queue(from, false), m.queue(from, true)}
}

// allQueues yields the queues of waiting letters, and then those of refused ones.
func (m *Mailbox) allQueues(visit func(*Queue) bool) {
	m.Age()
	for _, list := range [...][]*Queue{m.queues, m.refused} {
		for _, q := range list {
			if !visit(q) {
				return
			}
		}
	}
}

func (m *Mailbox) list(refused bool) *[]*Queue {
	if refused {
		return &m.refused
	}
	return &m.queues
}

func (m *Mailbox) queue(from string, refused bool) *Queue {
	if m == nil {
		return nil
	}
	m.AgePair(from)
	list := *m.list(refused)
	if at, found := findQueue(list, from); found {
		return list[at]
	}
	return nil
}

func findQueue(list []*Queue, from string) (at int, found bool) {
	return slices.BinarySearchFunc(list, from, func(q *Queue, from string) int { return strings.Compare(q.from, from) })
}

// queueFrom makes a queue if need be. The caller must then put a letter into it.
func (m *Mailbox) queueFrom(from string, refused bool) *Queue {
	list := m.list(refused)
	at, found := findQueue(*list, from)
	if !found {
		*list = slices.Insert(*list, at, &Queue{to: m, from: from, refused: refused, prefix: prefixOf(m.order, m.address, from)})
	}
	return (*list)[at]
}

func (m *Mailbox) forgetQueue(q *Queue) {
	list := m.list(q.refused)
	at, _ := findQueue(*list, q.from)
	if at < len(*list)/2 { // a backlog is delivered from the front, which must not cost all the rest a move
		copy((*list)[1:], (*list)[:at])
		*list = pace.Shift(*list)
	} else {
		*list = slices.Delete(*list, at, at+1)
	}
	if len(*list) == 0 && cap(*list) > 8 {
		*list = nil
	}
}

// Open gives a mailbox its reader, and makes the mailbox if need be.
func (s *Store) Open(a Address, r Reader) *Mailbox {
	m := s.mailboxAt(a)
	m.Age()
	m.reader = r
	return m
}

// Close takes the mailbox's reader away.
func (m *Mailbox) Close() {
	m.Age()
	m.reader = nil
	m.forgetIfUnused()
}

// mostKeys is how many mailboxes a name may have before uploads to a further key need that key's card. Much walks a name's
// mailboxes, and a sender can make up keys.
const mostKeys = 32

// isOneKeyTooMany is for an upload.
func (s *Store) isOneKeyTooMany(a Address) bool {
	return len(s.mailboxes[a.Name]) >= mostKeys && s.Mailbox(a) == nil && s.cards.Bearing(a.Name, a.Key) == nil
}

// mailboxAt makes a mailbox if need be. A caller that may leave it empty must call forgetIfUnused.
func (s *Store) mailboxAt(a Address) *Mailbox {
	m := s.Mailbox(a)
	if m == nil {
		m = &Mailbox{store: s, address: a, order: a.order(), placement: placement{doubts: cardDoubts}}
		m.locate()
		m.shared = m.shouldShare()
		s.byAddress[a], s.mailboxes[a.Name] = m, append(s.mailboxes[a.Name], m)
		s.tree.Add(m)
	}
	return m
}

// forgetIfUnused forgets a mailbox that has neither mail nor a reader.
func (m *Mailbox) forgetIfUnused() {
	s, name := m.store, m.address.Name
	if m.hasMail() || m.reader != nil || s.Mailbox(m.address) != m {
		return
	}
	m.setAside(nil)
	s.tree.Remove(m)
	delete(s.byAddress, m.address)
	s.mailboxes[name] = slices.DeleteFunc(slices.Clone(s.mailboxes[name]), func(other *Mailbox) bool { return other == m })
	if len(s.mailboxes[name]) == 0 {
		delete(s.mailboxes, name)
	}
}
