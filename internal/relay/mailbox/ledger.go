package mailbox

import (
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A ledger is what the store knows, without the disk, of one name's answers.
type ledger struct {
	hash   nameHash
	newest []newestOfKey // filled as keys are asked about

	// These are stored.
	name    string
	refuses bool        // one of its keys has refused a letter. Few ever do, which halves most searches.
	count   int64       // of answers, as last found, plus those added since. It is stored only now and then.
	floors  []floodMark // see flood.go

	trimming bool
}

type newestOfKey struct {
	key    wire.KeyID
	serial wire.Serial
}

func (l *ledger) Code(c *wire.Coder) {
	c.Name(&l.name)
	c.Flags(&l.refuses)
	c.Count(&l.count)
	wire.List(c, &l.floors, mostFloors, (*floodMark).Code)
}

// ledger returns nil for a name that has given no answer.
func (s *Store) ledger(name string) *ledger { return s.ledgers[s.hashOf(name)] }

func (s *Store) ledgerFor(name string) *ledger {
	hash := s.hashOf(name)
	book := s.ledgers[hash]
	if book == nil {
		book = &ledger{hash: hash, name: name}
		s.ledgers[hash] = book
		s.saveLedger(book)
	}
	return book
}

// ledgerAt is ledgerFor, and quicker if the name's mailbox is not nil.
func (s *Store) ledgerAt(m *Mailbox, name string) *ledger {
	if m == nil {
		return s.ledgerFor(name)
	}
	if m.book == nil {
		m.book = s.ledgerFor(name)
	}
	return m.book
}

func (s *Store) saveLedger(book *ledger) {
	record.Put(s.node.Store, record.Key(node.LedgerTable, book.hash[:]), book)
}

func (s *Store) loadLedgers() {
	record.Each(s.node.Store, node.LedgerTable, func(key, value []byte) {
		book := &ledger{hash: nameHash(key)}
		record.Read(value, book)
		s.ledgers[book.hash] = book
	})
}

// countSaved is how many answers a crash may leave out of a ledger's count.
const countSaved = 256

// countAnswer follows the keeping of an answer.
func (s *Store) countAnswer(book *ledger, a *wire.Answer, isNew bool) {
	firstRefusal := a.Kind == wire.Refused && !book.refuses
	book.refuses = book.refuses || firstRefusal
	if isNew {
		book.count++
	}
	if firstRefusal || (isNew && book.count%countSaved == 0) {
		s.saveLedger(book)
	}
	if book.count > s.limits.answers && !book.trimming {
		book.trimming = true
		s.node.Host.After(0, func() { s.trimFlood(book) })
	}
}
