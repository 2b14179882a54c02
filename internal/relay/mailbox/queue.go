package mailbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// An Entry is what the index says of a waiting letter.
type Entry struct {
	Ref   wire.Ref
	After wire.Ref
	Size  int // as the quotas count it

	from     *sender
	gap      *gap // see RefusalBefore and FollowsOrphan; usually nil
	standsIn bool // see standsForConverted
	misdated bool
}

// Sender is the card that proves the letter, even after its device is revoked.
func (e Entry) Sender() *card.Card { return e.from.card }

// FromKey is that card's key.
func (e Entry) FromKey() wire.KeyID { return e.from.id }

// Void reports whether that card's enroller is disowned, so that no recipient would take the letter.
func (e Entry) Void() bool { return e.from.void }

// Unproven reports whether no relay could check that card either. Such a letter is not compared or handed on.
func (e Entry) Unproven() bool { return e.from.unproven }

// A Queue is the letters from one name that wait in a mailbox, in the order of their refs. They may be
// from several of the name's keys, and from several copies of one.
type Queue struct {
	to      *Mailbox
	refused bool // its letters do not wait, but have been refused
	from    string
	prefix  queuePrefix
	last    wire.Ref // no letter sorts above it

	digest  wire.Digest // of the refs that owners compare; zero until it is next worked out
	hashing *hasher     // while that is under way
	named   *namedIDs   // while old answers are being judged; see needed.go

	tally
	shares   []share // one for each key that has written
	removals uint64
	reserved int // letters taken past the quotas, less those that have gone since

	cache

	listing   listing // see summaries.go
	stirred   bool    // it has changed since it was put in line for its summary
	unaudited bool

	// Progress belongs to the mailbox's Reader, which must clear it when it closes.
	Progress any

	earliestOrphans map[wire.Ref]wire.Ref // how far FollowsOrphan has come from each; usually nil
}

// A cache holds the front of a queue's index. A queue starts with all its entries there, so mail that is soon
// delivered is never read from the disk. One that lies idle gives them up.
type cache struct {
	front  []Entry
	unread wire.Ref // while front lacks some entries, it has exactly those that sort below this
	listed bool     // the store will look at it in its housekeeping
	used   bool     // since the last housekeeping
}

const (
	mostCached = 8192 // more than a feed's largest window
	readAhead  = 64
)

// Mailbox is where the queue is.
func (q *Queue) Mailbox() *Mailbox { return q.to }

// From is the senders' name.
func (q *Queue) From() string { return q.from }

// Len counts the letters.
func (q *Queue) Len() int { return int(q.letters) }

// Removals counts the letters that have left. While it stays the same, so does every Entry that the queue has given.
func (q *Queue) Removals() uint64 { return q.removals }

// Bytes is their size.
func (q *Queue) Bytes() int64 { return q.bytes }

// Last is a ref that no letter of the queue sorts above. It is the last letter's, unless that has gone before others.
func (q *Queue) Last() wire.Ref { return q.last }

// Place names one of the queue's letters.
func (q *Queue) Place(ref wire.Ref) Place { return Place{q.to.address, q.from, ref} }

func (q *Queue) disk() host.Store { return q.to.store.node.Store }

func (q *Queue) indexTable() byte {
	if q.refused {
		return node.RefusedTable
	}
	return node.IndexTable
}

func (q *Queue) indexRows() []byte { return q.prefix.rows(q.indexTable()) }

func (q *Queue) indexKey(ref wire.Ref) []byte { return ref.Append(q.indexRows()) }

// indexValue encodes a letter's row in the queue's index. Only a queue of refused letters needs the refusal.
func (q *Queue) indexValue(e Entry, why refusal) []byte {
	to := q.to.address
	row := indexRow{wire.Route{From: q.from, FromKey: e.from.id, To: to.Name, ToKey: to.Key}, e.Size, e.After, e.gap, e.standsIn, e.misdated}
	if q.refused {
		return wire.Marshal(nil, &refusedRow{row, why})
	}
	return row.value()
}

func (q *Queue) allCached() bool { return len(q.front) == q.Len() }

func (q *Queue) search(ref wire.Ref) (at int, found bool) {
	return slices.BinarySearchFunc(q.front, ref, func(e Entry, ref wire.Ref) int { return e.Ref.Compare(ref) })
}

// Find looks a letter up. The queue may be nil.
func (q *Queue) Find(ref wire.Ref) (Entry, bool) {
	if q == nil || ref.Compare(q.last) > 0 {
		return Entry{}, false
	}
	if at, found := q.search(ref); found {
		return q.front[at], true
	}
	if q.allCached() || ref.Compare(q.unread) < 0 {
		return Entry{}, false
	}
	key := q.indexKey(ref)
	value := q.disk().Get(key)
	if value == nil {
		return Entry{}, false
	}
	return q.readEntry(key, value), true
}

func (q *Queue) readEntry(key, value []byte) Entry {
	var row indexRow
	record.Read(value, &row)
	return row.entry(key, q.to.store.sender(row.From, row.FromKey))
}

// Each visits the letters in order, from the first that does not sort below a ref, until visit returns false.
// Visit must not write to the store. The queue may be nil.
func (q *Queue) Each(from wire.Ref, visit func(Entry) bool) {
	if q == nil || from.Compare(q.last) > 0 {
		return
	}
	at, _ := q.search(from)
	entries := q.front[at:]
	more := !q.allCached()
	if from.Compare(q.unread) < 0 {
		from = q.unread
	}
	// The disk is read in runs, and visit is never handed to the store. That keeps callers' closures off the heap.
	for run := 1; ; run = min(8*run, 1024) {
		for _, e := range entries {
			if !visit(e) {
				return
			}
		}
		if !more {
			return
		}
		entries, from, more = q.readIndex(from, run)
	}
}

// readIndex reads some entries from a ref on. If there are more, it also returns the ref of the next.
func (q *Queue) readIndex(from wire.Ref, most int) (entries []Entry, next wire.Ref, more bool) {
	q.disk().Scan(q.indexRows(), q.indexKey(from), func(key, value []byte) bool {
		e := q.readEntry(key, value)
		next, more = e.Ref, len(entries) == most
		if !more {
			entries = append(entries, e)
		}
		return !more
	})
	return entries, next, more
}

// Next is the first letter that sorts above a ref. It reads ahead, for a caller that goes through the queue in order.
func (q *Queue) Next(after wire.Ref) (next Entry, found bool) {
	q.use()
	isPast := len(q.front) == 0 || q.front[len(q.front)-1].Ref.Compare(after) <= 0
	if isPast && !q.allCached() && len(q.front) < mostCached {
		q.fillCache()
	}
	q.Each(after, func(e Entry) bool {
		next, found = e, e.Ref != after
		return !found
	})
	return next, found
}

// Behind reports whether the letter just before a waiting one is another than its after. The recipient then
// asks what else waits, since the two may be from different copies of the sender.
func (q *Queue) Behind(e Entry) (behind bool) {
	var from wire.Ref
	if _, waits := q.Find(e.After); waits {
		from = e.After
	}
	q.Each(from, func(other Entry) bool {
		behind = other.Ref != e.After && other.Ref != e.Ref
		return other.Ref == e.After
	})
	return behind
}

func (q *Queue) fillCache() {
	entries, next, _ := q.readIndex(q.unread, readAhead)
	q.front, q.unread = append(q.front, entries...), next
}

// Read returns nil for a letter that is not there. The letter must not be changed.
func (q *Queue) Read(ref wire.Ref) *wire.Letter { return q.to.store.read(&q.prefix, ref) }

// use keeps the cache for another round of housekeeping.
func (q *Queue) use() {
	q.used = true
	// Most queues hold one letter for a moment, and are never listed.
	if !q.listed && q.Len() > 1 {
		q.listed = true
		q.to.store.cached = append(q.to.store.cached, q)
	}
}

// coolQueues empties the caches that have lain idle for a whole round.
func (s *Store) coolQueues() {
	s.cached = slices.Clone(slices.DeleteFunc(s.cached, func(q *Queue) bool {
		if q.used {
			q.used = false
			return false
		}
		q.cool()
		q.listed = false
		return true
	}))
}

func (q *Queue) cool() {
	if len(q.front) > 0 {
		q.unread = q.front[0].Ref
	}
	q.front = nil
}

// countStored counts a letter that was found at the start. They come in order.
func (q *Queue) countStored(e Entry) {
	if q.Len() == 0 {
		q.unread = e.Ref
	}
	q.last = e.Ref
	q.charge(e, 1)
}

// insert enters a new letter, whose rows the caller writes.
func (q *Queue) insert(e Entry) {
	switch at, _ := q.search(e.Ref); {
	case q.allCached() && at == len(q.front) && at >= mostCached:
		q.unread = e.Ref
	case q.allCached() || e.Ref.Compare(q.unread) < 0:
		q.front = slices.Insert(q.front, at, e)
	}
	if len(q.front) > mostCached {
		q.unread, q.front = q.front[mostCached].Ref, q.front[:mostCached]
	}
	if e.Ref.Compare(q.last) > 0 {
		q.last = e.Ref
	}
	q.charge(e, 1)
	q.use()
	q.changed()
}

// enter follows the writing of a letter's rows. The letter itself may be nil.
func (q *Queue) enter(e Entry, why refusal, l *wire.Letter) {
	s, m := q.to.store, q.to
	q.insert(e)
	q.named.note(e)
	s.dropping[q].judge(e)
	for _, o := range s.observers {
		o.LetterAdded(q, e)
	}
	m.noteArrival()
	if q.refused {
		s.refusals.noteDay(why.day)
	} else if m.reader != nil {
		m.reader.Arrived(q, e, l)
	}
}

// remove deletes a letter, and with the last one the queue.
func (q *Queue) remove(e Entry) {
	q.disk().Delete(q.prefix.key(node.LetterBodyTable, e.Ref))
	q.strike(e)
}

// strike takes a letter out of the queue and its index.
func (q *Queue) strike(e Entry) {
	s, m := q.to.store, q.to
	s.node.Store.Delete(q.indexKey(e.Ref))
	if at, cached := q.search(e.Ref); cached && at == 0 {
		q.front = q.front[1:]
	} else if cached {
		q.front = slices.Delete(q.front, at, at+1)
	}
	q.charge(e, -1)
	q.removals++
	q.reserved = max(q.reserved-1, 0)
	q.changed()
	if q.Len() == 0 {
		q.front = nil
		m.forgetQueue(q)
	}
	for _, o := range s.observers {
		o.LetterRemoved(q, e)
	}
	if m.reader != nil && !q.refused {
		m.reader.Removed(q, e)
	}
	m.forgetIfUnused()
}
