package mailbox

import (
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// Most texts go to a connected device, and are acknowledged before they are late. Such a letter stays young: it has one row,
// and no queue, index row, summary or place in the hash tree. It ages into an ordinary letter when its reader finds it late,
// when the relay starts, or as soon as anything looks at its pair. So the rest of the relay never meets a young one.
// A pair has either young letters or queues, never both.

const (
	mostYoung       = 1 << 14 // bounds the turn in which all of them age
	mostYoungInABox = 1024    // bounds a search
)

// A Young is a letter that has no queue yet.
type Young struct {
	Entry
	Letter   *wire.Letter
	Follows  *Young // its after, if that was young when this came
	Ended    bool   // it has been acknowledged, or has aged
	Progress YoungProgress

	key     [1 + 8 + len(wire.ID{})]byte
	row     []byte
	origins origins
}

// YoungProgress belongs to the mailbox's Reader.
type YoungProgress struct {
	Pushed  pace.Flight // zero until it is
	Watch   pace.Flight
	HasCopy bool // one is planned for the time at which the watch begins
}

// A youngPlace has all that a search needs, so that it touches no letter but the one that it finds.
type youngPlace struct {
	from uint32 // a hash of the name
	date wire.Date
	*Young
}

// youth is a mailbox's young letters.
type youth struct {
	young        []youngPlace // in the order of their coming
	nurseryPlace int
}

// nursery is all of a store's.
type nursery struct {
	mailboxes []*Mailbox // those that have any
	letters   int
	written   uint64
}

// shortHash is FNV-1a. Names that collide cost only a comparison.
func shortHash(name string) uint32 {
	hash := uint32(2166136261)
	for i := range len(name) {
		hash = (hash ^ uint32(name[i])) * 16777619
	}
	return hash
}

// Young returns a mailbox's young letters by their places, the oldest first, and nil past the last.
func (m *Mailbox) Young(at int) *Young {
	if at >= len(m.young) {
		return nil
	}
	return m.young[at].Young
}

// Youngest returns the last of them, or nil.
func (m *Mailbox) Youngest() *Young { return m.Young(max(len(m.young)-1, 0)) }

// Behind is Queue.Behind for the young letter at a place.
func (m *Mailbox) Behind(at int) bool {
	own := m.young[at]
	for _, p := range slices.Backward(m.young[:at]) {
		if p.from == own.from && p.Letter.From == own.Letter.From {
			return p.Ref != own.After
		}
	}
	return false
}

// youngFrom visits a name's young letters, the latest first.
func (m *Mailbox) youngFrom(name string, visit func(at int, y *Young) bool) {
	from := shortHash(name)
	for at := len(m.young) - 1; at >= 0; at-- {
		if p := &m.young[at]; p.from == from && p.Letter.From == name && !visit(at, p.Young) {
			return
		}
	}
}

// AddYoung is Add for an upload, and also notes the way back to its sender. It reports false, and has no effect, if the letter needs a queue.
// Otherwise the letter is here, or has been acknowledged. IsCopy says that it is already late, unless it is here.
func (s *Store) AddYoung(l *wire.Letter, ref wire.Ref, c *card.Card, origin node.Origin, isCopy bool) (Outcome, bool) {
	m, from := s.Mailbox(Address{l.To, l.ToKey}), s.sender(l.From, l.FromKey)
	if m == nil || m.reader == nil || from == nil || from.card.Key != c.Key {
		return Outcome{}, false
	}
	var last, same, after *Young
	m.youngFrom(l.From, func(_ int, y *Young) bool {
		if last == nil {
			last = y
		}
		switch y.Ref {
		case ref:
			same = y
		case l.After:
			after = y
		}
		return same == nil && (y.Ref.Date > ref.Date || (!l.After.IsZero() && y.Ref.Date > l.After.Date))
	})
	if same != nil {
		same.origins.note(origin)
		return Outcome{}, true
	}
	if last == nil && m.hasQueueFrom(l.From) {
		return Outcome{}, false
	}
	if kept := s.earlierAnswer(l, PlaceOf(&l.Route, ref)); kept != nil {
		return Outcome{Answer: kept}, s.isBelieved(kept) && deletes(&kept.Answer)
	}
	inOrder := l.After.Date < l.Date && (last == nil || (last.from == from && last.Ref.Date < l.Date))
	if isCopy || !inOrder || !isPlainText(l, ref) || !m.hasRoomForYoung(from) || (after == nil && !s.afterIsAcked(l)) {
		return Outcome{}, false
	}
	y := &Young{Entry: Entry{Ref: ref, After: l.After, Size: SizeOf(l), from: from}, Letter: l, Follows: after}
	if !m.reader.TakeYoung(y, last != after) {
		return Outcome{}, false
	}
	y.origins.note(origin)
	m.keepYoung(y)
	return Outcome{New: true}, true
}

func isPlainText(l *wire.Letter, ref wire.Ref) bool {
	return len(l.Seal) <= pace.SmallSealed && !l.Break && !ref.IsKeyLetter() && !(Entry{Ref: ref}).isConverted()
}

func (m *Mailbox) hasQueueFrom(name string) bool {
	_, waits := findQueue(m.queues, name)
	_, refused := findQueue(m.refused, name)
	return waits || refused
}

// hasRoomForYoung leaves to the queues whatever is near a limit, or out of the ordinary.
func (m *Mailbox) hasRoomForYoung(from *sender) bool {
	s, disk := m.store, m.store.node.Store
	return !from.ended && !from.unproven && m.shared && !m.revoked && m.aside == nil && m.retained == 0 && s.Audited() &&
		s.nursery.letters < mostYoung && int64(len(m.young)) < min(mostYoungInABox, s.limits.queueLetters) &&
		from.waiting.bytes < s.limits.SenderBytes && from.waiting.queues < s.limits.senderQueues && m.bytes < s.limits.MailboxBytes &&
		disk.Failing() == nil && disk.Unsynced() <= mostUnsynced && disk.Room() >= s.limits.DiskReserve
}

// afterIsAcked is checkAfter for a pair that has no queue.
func (s *Store) afterIsAcked(l *wire.Letter) bool {
	if l.After.IsZero() {
		return true
	}
	kept := s.AnswerTo(PlaceOf(&l.Route, l.After))
	return kept != nil && kept.Answer.Kind == wire.Acked
}

func (m *Mailbox) keepYoung(y *Young) {
	s, n := m.store, &m.store.nursery
	n.written++
	y.key[0] = node.YoungTable
	binary.BigEndian.PutUint64(y.key[1:], n.written)
	copy(y.key[1+8:], y.Ref.ID[:])
	y.row = letterRow(y.Letter)
	s.node.Store.Insert(y.key[:], y.row)
	s.node.Counters.Stored++
	if len(m.young) == 0 {
		m.nurseryPlace, n.mailboxes = len(n.mailboxes), append(n.mailboxes, m)
	}
	m.young = append(m.young, youngPlace{shortHash(y.Letter.From), y.Ref.Date, y})
	m.countYoung(y, 1)
	for _, o := range s.observers {
		o.YoungAdded()
	}
}

// countYoung charges the same quotas and totals as an ordinary letter does.
func (m *Mailbox) countYoung(y *Young, sign int64) {
	m.store.nursery.letters += int(sign)
	y.from.waiting.bytes += sign * int64(y.Size)
	m.tally.add(tally{1, int64(y.Size)}, sign)
	m.countMail(tally{1, int64(y.Size)}, sign)
}

// endYoung deletes a young letter. Most go from near the front, so the gap is closed from there.
func (m *Mailbox) endYoung(at int) *Young {
	y, n := m.young[at].Young, &m.store.nursery
	copy(m.young[1:], m.young[:at])
	m.young = pace.Shift(m.young)
	if len(m.young) == 0 {
		last := len(n.mailboxes) - 1
		n.mailboxes[m.nurseryPlace], n.mailboxes[last].nurseryPlace = n.mailboxes[last], m.nurseryPlace
		n.mailboxes[last], n.mailboxes = nil, n.mailboxes[:last]
	}
	m.store.node.Store.Delete(y.key[:])
	m.countYoung(y, -1)
	y.Follows, y.Ended = nil, true
	return y
}

// ackYoung is TakeAnswer for the usual ack. It reports false, and has no effect, for any other answer.
func (s *Store) ackYoung(m *Mailbox, book *ledger, a *wire.Answer, date wire.Date) (Taken, bool) {
	if m == nil || a.Kind != wire.Acked {
		return Taken{}, false
	}
	at := slices.IndexFunc(m.young, func(p youngPlace) bool { return p.date == date && p.Ref.ID == a.Ref.ID && p.Letter.From == a.From })
	if at < 0 || !s.withinLife(a.Day) || book.floods(a) || !s.countsNow(a) {
		return Taken{}, false
	}
	y := m.endYoung(at)
	s.keep(book, &Kept{Answer: *a, Under: a.Day, Counts: true}, true)
	s.node.Counters.Acked++
	m.reader.YoungAcked(y)
	return Taken{New: true, Origins: y.origins.known()}, true
}

// pairFor is Pair, but it leaves a name's letters young if the answer ends none of them, as when an ack comes twice or overtakes
// its letter. The mailbox may be nil.
func (m *Mailbox) pairFor(a *wire.Answer, date wire.Date) [2]*Queue {
	if m != nil && len(m.young) > 0 && a.Kind == wire.Acked && date != 0 {
		hasYoung, ends := false, false
		m.youngFrom(a.From, func(_ int, y *Young) bool {
			hasYoung, ends = true, y.Ref.ID == a.Ref.ID
			return !ends
		})
		if hasYoung && !ends {
			return [2]*Queue{}
		}
	}
	return m.Pair(a.From)
}

// AgePair gives a name's young letters their queue.
func (m *Mailbox) AgePair(name string) {
	if len(m.young) == 0 {
		return
	}
	var aging []*Young
	m.youngFrom(name, func(_ int, y *Young) bool { aging = append(aging, y); return true })
	if aging == nil {
		return
	}
	at := 0
	for _, y := range slices.Backward(aging) {
		for m.young[at].Young != y {
			at++
		}
		m.endYoung(at)
	}
	s, q := m.store, m.queueFrom(name, false)
	for _, y := range slices.Backward(aging) {
		s.node.Store.Insert(q.indexKey(y.Ref), q.indexValue(y.Entry, refusal{}))
		s.node.Store.Insert(q.prefix.key(node.LetterBodyTable, y.Ref), y.row)
		q.insert(y.Entry)
		for _, origin := range slices.Backward(y.origins.known()) {
			q.HeardFrom(y.Entry, origin)
		}
		for _, o := range s.observers {
			o.LetterAdded(q, y.Entry)
		}
		m.reader.Aged(q, y)
	}
}

// Age gives all of a mailbox's young letters their queues.
func (m *Mailbox) Age() {
	for len(m.young) > 0 {
		m.AgePair(m.young[0].Letter.From)
	}
}

// AgeAll must come before anything that lists all the mail, places mailboxes or judges senders anew.
func (s *Store) AgeAll() {
	for n := &s.nursery; len(n.mailboxes) > 0; {
		n.mailboxes[len(n.mailboxes)-1].Age()
	}
}

// ageName is AgeAll for the letters from a name and to it.
func (s *Store) ageName(name string) {
	for _, m := range s.mailboxes[name] {
		m.Age()
	}
	if len(s.senders[name]) > 0 {
		for _, m := range slices.Clone(s.nursery.mailboxes) {
			m.AgePair(name)
		}
	}
}

// ageStored gives ordinary rows to the letters that were young when a store last ran.
func ageStored(store host.Store) {
	var rows [][2][]byte
	for key, value := range record.Rows(store, []byte{node.YoungTable}, nil) {
		rows = append(rows, [2][]byte{key, value})
	}
	for _, row := range rows {
		importRow(store, row[1])
		store.Delete(row[0])
	}
}

// importRow returns the address of the letter in a row.
func importRow(store host.Store, row []byte) Address {
	l := new(wire.Letter)
	record.Read(row, l)
	Import(store, l)
	to := Address{l.To, l.ToKey}
	prefix := prefixOf(to.order(), to, l.From)
	store.Delete(prefix.key(node.RefusedTable, letter.RefOf(l))) // after a merge it may be there, and a letter is in one queue only
	return to
}
