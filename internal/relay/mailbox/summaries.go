package mailbox

import (
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// A start needs each queue's size and digest, and the index has a row for every letter. So each queue of waiting letters has
// one more row. The commit that changes the queue makes that a mark, which tells a start to read its index. Once the queue has
// rested, the mark becomes a summary. After a start the summaries are checked against the index (audit.go).

// A summary is all that memory must hold of a queue.
type summary struct {
	to     Address
	from   string
	last   wire.Ref
	digest wire.Digest // zero if it would depend on which senders can be proven
	shares []summedShare
}

type summedShare struct {
	key wire.KeyID
	amount
}

func (sum *summary) Code(c *wire.Coder) {
	c.Name(&sum.to.Name)
	c.Fixed(sum.to.Key[:])
	c.Name(&sum.from)
	sum.last.Code(c)
	c.Fixed(sum.digest[:])
	const mostShares = 1 << 30 // more than there can be letters
	wire.List(c, &sum.shares, mostShares, func(s *summedShare, c *wire.Coder) {
		c.Fixed(s.key[:])
		for _, t := range [...]*tally{&s.tally, &s.converted, &s.keyLetters} {
			c.Count(&t.letters)
			c.Count(&t.bytes)
		}
		c.Count(&s.standIns)
	})
}

var (
	mark = []byte{0}
	// allListedRow says that every queue has its row. A store of 4.0.0 has none.
	allListedRow = []byte{node.SummaryTable}
)

// markChanged is for those who write a queue's index while the store is not loaded.
func markChanged(store host.Store, prefix queuePrefix) {
	store.Put(prefix.rows(node.SummaryTable), mark)
}

// A listing is what a queue's row is.
type listing uint8

const (
	unmade   listing = iota // the queue has had no letter yet
	unlisted                // it was found in the index, and may have no row
	marked
	summed
)

// summing is the work of turning marks into summaries.
type summing struct {
	line     []restingQueue // each that is unlisted or marked, once; some have emptied since
	alarm    host.Alarm
	unlisted int
}

type restingQueue struct {
	*Queue
	since time.Duration
}

// unsum follows each change of a queue.
func (q *Queue) unsum() {
	if q.refused {
		return // those are few, and a start reads all their rows
	}
	s := q.to.store
	q.stirred = true
	switch {
	case q.Len() == 0:
		s.node.Store.Delete(q.summaryKey())
	case q.listing == marked:
		return
	case q.listing == unmade:
		s.node.Store.Insert(q.summaryKey(), mark)
		s.awaitRest(q)
	case q.listing == summed:
		s.node.Store.Put(q.summaryKey(), mark)
		s.awaitRest(q)
	default:
		s.node.Store.Put(q.summaryKey(), mark)
	}
	q.setListing(marked)
}

func (q *Queue) summaryKey() []byte { return q.prefix.rows(node.SummaryTable) }

func (q *Queue) setListing(l listing) {
	s := q.to.store
	if q.listing == unlisted {
		s.summing.unlisted--
		s.noteIfAllListed()
	}
	q.listing = l
}

func (s *Store) noteIfAllListed() {
	if s.summing.unlisted == 0 {
		s.node.Store.Put(allListedRow, []byte{1})
	}
}

func (s *Store) awaitRest(q *Queue) {
	w, now := &s.summing, s.node.Host.Now()
	q.stirred, w.line = false, append(w.line, restingQueue{q, now})
	if len(w.line) == 1 {
		w.alarm.Set(s.node.Host, now+timers.QueueRest, s.sumRested)
	}
}

// sumRested takes about a tenth of the loop at most. It counts its work in rows that are read from the disk.
func (s *Store) sumRested() {
	const searchCost, cachedARow = 128, 8
	w, now := &s.summing, s.node.Host.Now()
	next := now + timers.SummingPause
	if s.node.Store.Failing() != nil || s.node.DiskIsBehind() || s.node.Store.Room() < s.limits.DiskReserve/16 {
		w.alarm.Set(s.node.Host, now+timers.QueueRest, s.sumRested)
		return
	}
	for budget := rowsATurn * cachedARow; budget > 0 && len(w.line) > 0 && now >= w.line[0].since+timers.QueueRest; budget-- {
		switch q := w.line[0].Queue; {
		case q.Len() == 0:
		case q.stirred:
			s.awaitRest(q)
		default:
			switch {
			case q.digest != wire.Digest{}:
			case q.allCached():
				budget -= q.hashSome(budget)
			default:
				budget -= cachedARow * (searchCost + q.hashSome(budget/cachedARow+1))
			}
			if q.digest == (wire.Digest{}) {
				continue
			}
			q.sum()
			budget -= cachedARow
		}
		w.line = pace.Shift(w.line)
	}
	if len(w.line) > 0 {
		w.alarm.Set(s.node.Host, max(next, w.line[0].since+timers.QueueRest), s.sumRested)
	}
}

// sum needs the digest. It also frees the entries that a refill would otherwise pile up. A relay that serves keeps them, or
// the next letter of each queue would cost two searches of the disk.
func (q *Queue) sum() {
	sum := summary{to: q.to.address, from: q.from, last: q.last, digest: q.digest}
	for _, s := range q.shares {
		sum.shares = append(sum.shares, summedShare{s.from.id, s.amount})
	}
	if q.hasUnprovenLetters() {
		sum.digest = wire.Digest{}
	}
	record.Put(q.disk(), q.summaryKey(), &sum)
	q.setListing(summed)
	if !q.to.store.ready() {
		q.cool()
	}
}

func (q *Queue) hasUnprovenLetters() bool {
	return slices.ContainsFunc(q.shares, func(s share) bool { return s.from.unproven })
}

// loadWaiting counts the letters that wait.
func (s *Store) loadWaiting() error {
	if s.node.Store.Get(allListedRow) == nil {
		err := s.loadIndex([]byte{node.IndexTable}, nil, func(queuePrefix) bool { return true }, func(q *Queue) {
			q.listing = unlisted
			s.summing.unlisted++
			s.awaitRest(q)
		})
		if err == nil {
			s.noteIfAllListed()
		}
		return err
	}
	var toRead []queuePrefix
	l := summaryLoader{store: s}
	s.node.Store.Scan(allListedRow, append(slices.Clone(allListedRow), 0), func(key, value []byte) bool {
		if prefix := queuePrefix(key[1:]); len(value) == len(mark) || !l.load(prefix, value) {
			toRead = append(toRead, prefix)
		}
		return true
	})
	l.endMailbox()
	s.audit.pending = true
	s.node.Host.After(0, s.auditSummaries)
	return s.loadMarked(toRead)
}

// A summaryLoader makes queues from their summaries, which come one mailbox after another.
type summaryLoader struct {
	store   *Store
	mailbox *Mailbox // whose queues are not in order yet
	sum     summary
	senders []*sender // of its shares
}

// load reports false for a summary that cannot be right.
func (l *summaryLoader) load(prefix queuePrefix, row []byte) bool {
	sum := &l.sum
	sum.shares, l.senders = sum.shares[:0], l.senders[:0]
	if wire.UnmarshalRow(row, sum) != nil || len(sum.shares) == 0 {
		return false
	}
	for _, share := range sum.shares {
		from := l.store.sender(sum.from, share.key)
		if from == nil || share.letters == 0 {
			return false
		}
		l.senders = append(l.senders, from)
	}
	if l.mailbox == nil || l.mailbox.address != sum.to {
		l.endMailbox()
		l.mailbox = l.store.mailboxAt(sum.to)
	}
	m := l.mailbox
	if prefix != prefixOf(m.order, m.address, sum.from) {
		return false
	}
	// No other row has this prefix, so the mailbox has no queue from this name yet.
	q := &Queue{to: m, from: l.senders[0].card.Name, prefix: prefix, last: sum.last, listing: summed, unaudited: true}
	m.queues = append(m.queues, q)
	for i, share := range sum.shares {
		q.chargeAmount(l.senders[i], share.amount, 1)
	}
	if !q.hasUnprovenLetters() {
		q.digest = sum.digest
	}
	return true
}

func (l *summaryLoader) endMailbox() {
	if m := l.mailbox; m != nil {
		slices.SortFunc(m.queues, func(a, b *Queue) int { return strings.Compare(a.from, b.from) })
		m.forgetIfUnused()
	}
}

// loadMarked reads the indexes of some queues, with one search for those that follow each other.
func (s *Store) loadMarked(prefixes []queuePrefix) error {
	for len(prefixes) > 0 {
		first, left := prefixes[0], len(prefixes)
		start := first.rows(node.IndexTable)
		isNext := func(prefix queuePrefix) bool { return len(prefixes) > 0 && prefix == prefixes[0] }
		err := s.loadIndex(start[:mailboxInKey], start, isNext, func(q *Queue) {
			prefixes, q.listing = prefixes[1:], marked
			s.awaitRest(q)
		})
		if err != nil {
			return err
		}
		if len(prefixes) == left { // it has no letters
			s.node.Store.Delete(first.rows(node.SummaryTable))
			prefixes = prefixes[1:]
		}
	}
	return nil
}

// loadIndex counts the rows under a prefix, from a key on, and stops at the first queue that is not wanted. It also hashes
// each queue as it passes. The first comparison would otherwise search the disk once for each.
func (s *Store) loadIndex(rows, start []byte, wanted func(queuePrefix) bool, found func(*Queue)) (failure error) {
	var q *Queue
	var from *sender
	var row refusedRow
	var h hasher
	finishQueue := func() {
		if q != nil {
			q.digest = h.finish()
		}
	}
	refused := rows[0] == node.RefusedTable
	s.node.Store.Scan(rows, start, func(key, value []byte) bool {
		begins := q == nil || queuePrefix(key[1:]) != q.prefix
		if begins && !wanted(queuePrefix(key[1:])) {
			return false
		}
		row = refusedRow{}
		if refused {
			record.Read(value, &row)
			s.refusals.noteDay(row.day)
		} else {
			record.Read(value, &row.indexRow)
		}
		if begins || from.id != row.FromKey || from.card.Name != row.From {
			from = s.sender(row.From, row.FromKey)
		}
		if from == nil {
			failure = ErrNoSender
			return false
		}
		if begins {
			finishQueue()
			q = s.mailboxAt(Address{row.To, row.ToKey}).queueFrom(from.card.Name, refused)
			h.begin(&q.prefix)
			found(q)
		}
		e := row.entry(key, from)
		q.countStored(e)
		h.add(e)
		return true
	})
	finishQueue()
	return failure
}
