package mailbox

import (
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// An ack that is copied from another relay has no date, so its letter is looked for only near the front of its queue. If
// it may lie further back, the pair is marked, and all its letters are later looked up among the answers. Comparing would
// not find such a letter if all three owners have it, as they do when a mailbox has moved back.

// markIfLong follows an ack without a date that has ended no letter.
func (s *Store) markIfLong(a *wire.Answer) {
	for _, q := range s.Mailbox(Address{a.To, a.ToKey}).Pair(a.From) {
		if q != nil && q.Len() > undatedSearch {
			route := wire.Route{From: a.From, To: a.To, ToKey: a.ToKey}
			s.node.Store.Put(markKey(route), []byte{1})
			s.matching.again = s.matching.again || s.matching.route == route
		}
	}
}

func markKey(route wire.Route) []byte { return wire.Marshal([]byte{node.UnmatchedTable}, &route) }

// A matching looks through the letters of one marked pair at a time.
type matching struct {
	busy  bool
	route wire.Route
	again bool // that pair has been marked since, so its mark must stay
}

func (s *Store) matchAcks() {
	if !s.matching.busy {
		s.matchPairFrom(nil)
	}
}

func (s *Store) matchPairFrom(from []byte) {
	s.matching = matching{}
	s.node.Store.Scan([]byte{node.UnmatchedTable}, from, func(key, _ []byte) bool {
		record.Read(key[1:], &s.matching.route)
		s.matching.busy = true
		return false
	})
	if s.matching.busy {
		s.matchLater(false, wire.Ref{})
	}
}

// matchLater goes slowly, since an old letter costs a read for each day that has answers.
func (s *Store) matchLater(refused bool, from wire.Ref) {
	s.node.Host.After(10*timers.Breather, func() {
		route := s.matching.route
		q := s.Mailbox(Address{route.To, route.ToKey}).queue(route.From, refused)
		switch next, more := q.matchSome(from); {
		case more:
			s.matchLater(refused, next)
		case !refused:
			s.matchLater(true, wire.Ref{})
		default:
			if !s.matching.again {
				s.node.Store.Delete(markKey(route))
			}
			s.matchPairFrom(append(markKey(route), 0))
		}
	})
}

// matchSome may be called on nil.
func (q *Queue) matchSome(from wire.Ref) (next wire.Ref, more bool) {
	if q == nil {
		return next, false
	}
	entries, next, more := q.readIndex(from, undatedSearch)
	for _, e := range entries {
		q.to.store.applyAnswerTo(q.Place(e.Ref))
	}
	return next, more
}
