package mailbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// An answer outlives its day while it is its key's newest, or a letter or a claim names it, or it may answer a former phone's mail.

// judgeAnswers walks the answers under some prefixes, and says of each whether it is so needed. The answer is nil if its ledger is missing.
func (s *Store) judgeAnswers(prefixes [][]byte, visit func(key []byte, book *ledger, k *Kept, needed bool), done func()) {
	n := &neededAnswers{store: s}
	s.walkSlowly(prefixes, func(key, value []byte) bool {
		k, book := s.readRow(key, value)
		if k != nil && !n.prepare(book, &k.Answer) {
			return false
		}
		visit(key, book, k, k != nil && n.has(book, &k.Answer))
		return true
	}, func() {
		n.forget()
		done()
	})
}

// neededAnswers is asked about one name's answers after another.
type neededAnswers struct {
	store  *Store
	book   *ledger
	listed map[*Queue]bool // those of that name whose namedIDs it uses
	read   int             // letters, since it last asked for a pause
}

// namedIDs has the ids that a queue's letters name as after. It follows the letters that come, and not those that go, so
// it never lacks an id and need never be made afresh.
type namedIDs struct {
	ids   map[wire.ID]bool
	next  wire.Ref // where the listing goes on
	whole bool
	users int
}

// note may be called on nil.
func (n *namedIDs) note(e Entry) {
	if n != nil && !e.After.IsZero() {
		n.ids[e.After.ID] = true
	}
}

// prepare lists what the letters of an answer's pair name. It reports false if that needs another turn.
func (n *neededAnswers) prepare(book *ledger, a *wire.Answer) bool {
	if n.book != book {
		n.forget()
		n.book, n.listed = book, make(map[*Queue]bool)
	}
	for _, q := range n.store.Mailbox(Address{a.To, a.ToKey}).Pair(a.From) {
		if q != nil && !n.list(q) {
			n.read = 0
			return false
		}
	}
	return true
}

func (n *neededAnswers) list(q *Queue) (whole bool) {
	if q.named == nil {
		q.named = &namedIDs{ids: make(map[wire.ID]bool)}
	}
	named := q.named
	if !n.listed[q] {
		n.listed[q] = true
		named.users++
	}
	if named.whole {
		return true
	}
	named.whole = true
	q.Each(named.next, func(e Entry) bool {
		if n.read == rowsATurn {
			named.next, named.whole = e.Ref, false
			return false
		}
		named.note(e)
		n.read++
		return true
	})
	return named.whole
}

func (n *neededAnswers) forget() {
	for q := range n.listed {
		if q.named.users--; q.named.users == 0 {
			q.named = nil
		}
	}
}

// has must follow a prepare that has finished, in the same turn.
func (n *neededAnswers) has(book *ledger, a *wire.Answer) bool {
	s, to := n.store, Address{a.To, a.ToKey}
	for _, q := range s.Mailbox(to).Pair(a.From) {
		if q != nil && q.named.ids[a.Ref.ID] {
			return true
		}
	}
	return a.Serial == s.newestSerial(book, a.ToKey) || s.pins.PinsAck(to, a.From, a.Ref.ID) || s.mayAnswerLostMail(a)
}

// mayAnswerLostMail reports whether mail from an answer's sender is kept for another phone of its name. Only the answer can
// show that this was sent again and taken, and a new owner keeps such mail for longer than the answer's own 30 days.
func (s *Store) mayAnswerLostMail(a *wire.Answer) bool {
	return slices.ContainsFunc(s.mailboxes[a.To], func(m *Mailbox) bool {
		return m.gone && m.address.Key != a.ToKey && (m.retained > 0 || m.queue(a.From, false) != nil || m.queue(a.From, true) != nil)
	})
}
