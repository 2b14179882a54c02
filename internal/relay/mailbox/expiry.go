package mailbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// expiry is the state of the work that ends old answers.
type expiry struct {
	liveDay    wire.Day // was found within its life since the last housekeeping, which spares most answers the clock
	busy       bool
	pinsLookAt time.Duration // when the pinned answers are next looked through
}

// expired reports whether a day's answers need be kept no longer. Both the wall clock and the roster's date must
// say so, since either may be wrong.
func (s *Store) expired(day wire.Day) bool {
	end := time.Unix((int64(day)+1)*24*60*60, 0).Add(timers.AckLife)
	return s.node.Host.Clock().Wall.After(end) && s.node.Roster().Issued.After(end)
}

// withinLife reports whether answers are kept under a day.
func (s *Store) withinLife(day wire.Day) bool {
	if day != Pinned && day == s.expiry.liveDay {
		return true
	}
	within := !s.expired(day) && int(day) <= int(wire.DayOf(s.node.Keeper.Now()))+1
	if within {
		s.expiry.liveDay = day
	}
	return within
}

// expireAnswers ends the oldest day if it is due, or else now and then looks through the pinned answers.
func (s *Store) expireAnswers() {
	s.expiry.liveDay = Pinned
	if s.expiry.busy {
		return
	}
	due := slices.IndexFunc(s.days, func(day wire.Day) bool { return day != Pinned && s.expired(day) })
	switch now := s.node.Host.Now(); {
	case due >= 0:
		s.endDay(s.days[due])
	case now >= s.expiry.pinsLookAt:
		s.expiry.pinsLookAt = now + timers.PinnedAnswers
		s.reviewPins()
	}
}

func (s *Store) endDay(day wire.Day) {
	s.expiry.busy = true
	needs := neededAnswers{store: s}
	s.walk([][]byte{dayRows(day)}, func(key, value []byte) {
		s.node.Store.Delete(key)
		k, book := s.readRow(key, value)
		if k == nil {
			return
		}
		if needs.has(book, &k.Answer) {
			k.Under = Pinned
			k.join(s.get(book, k.key(book.hash)))
			s.node.Store.Put(k.key(book.hash), k.value())
			s.noteDay(Pinned)
		}
	}, func() {
		s.days = slices.DeleteFunc(slices.Clone(s.days), func(other wire.Day) bool { return other == day })
		s.endSerials()
	})
}

// endSerials deletes the expired rows of the serials' table, but for each key's newest.
func (s *Store) endSerials() {
	s.walk([][]byte{{node.SerialTable}}, func(key, value []byte) {
		var a wire.Answer
		record.Read(value, &a)
		if s.expired(a.Day) && a.Serial < s.newestSerial(s.ledgerFor(a.To), a.ToKey) {
			s.node.Store.Delete(key)
		}
	}, func() { s.expiry.busy = false })
}

func (s *Store) reviewPins() {
	if !slices.Contains(s.days, Pinned) {
		return
	}
	s.expiry.busy = true
	needs := neededAnswers{store: s}
	s.walk([][]byte{dayRows(Pinned)}, func(key, value []byte) {
		if k, book := s.readRow(key, value); k != nil && !needs.has(book, &k.Answer) {
			s.forget(book, k)
		}
	}, func() { s.expiry.busy = false })
}

// neededAnswers finds the answers that must outlive their day. It is asked about one name's after another.
type neededAnswers struct {
	store *Store
	book  *ledger
	named map[*Queue]namedIDs // of that name's queues
}

// namedIDs are the ids that a queue's letters name as after, and that it does not hold.
type namedIDs struct {
	ids     map[wire.ID]bool
	changes uint32 // the queue's, when they were listed
}

func (n *neededAnswers) has(book *ledger, a *wire.Answer) bool {
	if a.Serial == n.store.newestSerial(book, a.ToKey) || n.store.pins.PinsAck(Address{a.To, a.ToKey}, a.Ref.ID) {
		return true
	}
	q := n.store.Queue(Address{a.To, a.ToKey}, a.From)
	if q == nil {
		return false
	}
	if n.book != book {
		n.book, n.named = book, make(map[*Queue]namedIDs)
	}
	named, listed := n.named[q]
	if !listed || named.changes != q.changes {
		named = namedIDs{q.namedAbsent(), q.changes}
		n.named[q] = named
	}
	return named.ids[a.Ref.ID]
}

func (q *Queue) namedAbsent() map[wire.ID]bool {
	ids := make(map[wire.ID]bool)
	var before wire.Ref
	q.Each(wire.Ref{}, func(e Entry) bool {
		if !e.After.IsZero() && e.After != before {
			ids[e.After.ID] = true
		}
		before = e.Ref
		return true
	})
	return ids
}
