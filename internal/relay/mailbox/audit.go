package mailbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A relay serves from its summaries at once, and reads the whole index meanwhile. A queue that differs from its index is
// counted afresh, and offered again. Only a fault in this program could make one differ, but it would hide saved mail for good.

// An audit is that reading.
type audit struct {
	pending bool
	mended  int
	reading *reading // of the queue that it has come to
}

// A reading is what one queue's index holds.
type reading struct {
	prefix queuePrefix
	to     Address
	from   string
	before queueState
	shares []share
	last   wire.Ref
	hasher hasher
}

// A queueState changes whenever a letter comes or goes.
type queueState struct {
	queue    *Queue
	letters  int64
	removals uint64
}

func (s *Store) stateOf(r *reading) queueState {
	if q := s.Queue(r.to, r.from); q != nil {
		return queueState{q, q.letters, q.removals}
	}
	return queueState{}
}

// Audited reports whether all that the store has counted has been checked against its index. Until then the relay must not say
// that others hold all its mail.
func (s *Store) Audited() bool { return !s.audit.pending }

func (s *Store) auditSummaries() {
	a := &s.audit
	s.walk([][]byte{{node.IndexTable}}, s.auditRow, func() {
		s.endReading()
		var rowless []*Queue
		for m := range s.tree.All {
			for _, q := range m.queues {
				if q.unaudited {
					rowless = append(rowless, q)
				}
			}
		}
		for _, q := range rowless {
			s.auditAgain(q.to.address, q.from)
		}
		a.pending = false
		if a.mended > 0 {
			s.node.Log.Error("the summaries of some queues were wrong, and have been made again from the index: please report this", "queues", a.mended)
			s.sharingChanged()
			s.handOffsChanged()
		}
		if s.audited != nil {
			s.audited()
		}
	})
}

func (s *Store) auditRow(key, value []byte) {
	var row indexRow
	record.Read(value, &row)
	r := s.audit.reading
	if r == nil || r.prefix != queuePrefix(key[1:]) {
		s.endReading()
		r = s.beginReading(Address{row.To, row.ToKey}, row.From)
		s.audit.reading = r
	}
	r.add(s, key, &row)
}

func (s *Store) beginReading(to Address, from string) *reading {
	r := &reading{prefix: prefixOf(to.order(), to, from), to: to, from: from}
	r.before = s.stateOf(r)
	r.hasher.begin(&r.prefix)
	return r
}

// add leaves out a letter whose sender's card is missing. Nobody could be given it.
func (r *reading) add(s *Store, key []byte, row *indexRow) {
	e := row.entry(key, s.sender(row.From, row.FromKey))
	if e.from == nil {
		return
	}
	at := slices.IndexFunc(r.shares, func(s share) bool { return s.from == e.from })
	if at < 0 {
		at, r.shares = len(r.shares), append(r.shares, share{from: e.from})
	}
	r.shares[at].amount.add(e.amount(), 1)
	r.last = e.Ref
	r.hasher.add(e)
}

// endReading cannot judge a queue that has changed between two turns of its reading. That is left to the next start.
func (s *Store) endReading() {
	r := s.audit.reading
	s.audit.reading = nil
	if r == nil {
		return
	}
	now := s.stateOf(r)
	if now.queue != nil {
		now.queue.unaudited = false
	}
	if now == r.before && !r.agreesWith(now.queue) {
		s.auditAgain(r.to, r.from)
	}
}

// agreesWith takes nil for a queue that has no letters.
func (r *reading) agreesWith(q *Queue) bool {
	if q == nil {
		return len(r.shares) == 0
	}
	differs := func(read share) bool { own := q.shareOf(read.from); return own == nil || own.amount != read.amount }
	return len(q.shares) == len(r.shares) && !slices.ContainsFunc(r.shares, differs) &&
		r.last.Compare(q.last) <= 0 && (q.digest == wire.Digest{} || q.digest == r.hasher.finish())
}

// auditAgain reads a doubtful queue in one turn, however long it is, and mends it.
func (s *Store) auditAgain(to Address, from string) {
	r := s.beginReading(to, from)
	for key, row := range record.Values[indexRow](s.node.Store, r.prefix.rows(node.IndexTable), nil) {
		r.add(s, key, row)
	}
	if r.agreesWith(r.before.queue) {
		return
	}
	s.audit.mended++
	m := s.mailboxAt(to)
	q := m.queueFrom(from, false)
	counted := slices.Clone(q.shares)
	for _, read := range r.shares {
		q.chargeAmount(read.from, read.amount, 1)
	}
	for _, old := range counted {
		q.chargeAmount(old.from, old.amount, -1)
	}
	q.front, q.unread, q.last, q.unaudited = nil, wire.Ref{}, r.last, false
	q.removals++
	if q.listing == unmade {
		q.listing = summed // or it may be: a row may be there, and it is in no line
	}
	q.changed()
	switch {
	case q.Len() == 0:
		m.forgetQueue(q)
		m.forgetIfUnused()
	case !m.Owned() && !m.Lost():
		m.setAside(nil)
	case m.reader != nil:
		m.reader.Resume(q)
	}
}
