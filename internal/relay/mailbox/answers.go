package mailbox

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A Kept is an answer as an owner keeps it.
type Kept struct {
	Answer wire.Answer
	Counts bool     // against a replacement of the device that gave it; see counting.go
	Under  wire.Day // the answer's own day, or Pinned

	witnesses witnesses
}

// Pinned is the day under which an answer is kept outside its own 30 days. It stays there while it is
// needed (needed.go). Owners need not agree on these.
const Pinned wire.Day = 0

// An Arrival is what comes with an answer.
type Arrival struct {
	Date      wire.Date    // of the letter that it answers, or 0 if that is not known
	Named     bool         // a letter or a claim that is about to be added needs it
	CountedBy []roster.Key // relays that have said, each on its own link, that they count it
}

// Taken is what became of an answer that was handed to the store.
type Taken struct {
	New     bool          // it was not kept before, or a letter has ceased to wait
	Origins []node.Origin // the ways back to the sender, the latest first, if a letter has ceased to wait
	Refused wire.Reason   // why it was not kept, if the relay had no room. One that is merely too old has None.
}

// TakeAnswer keeps an answer, and deletes or sets aside the letters that it answers. It is the only way in which a true letter
// ceases to wait at an owner. The caller has checked the answer's tag or signature, and that this relay owns its name.
func (s *Store) TakeAnswer(a *wire.Answer, came Arrival) Taken {
	to := Address{a.To, a.ToKey}
	m := s.Mailbox(to)
	book := s.ledgerAt(m, a.To)
	if taken, wasYoung := s.ackYoung(m, book, a, came.Date); wasYoung {
		return taken
	}
	pair := m.pairFor(a, came.Date)
	q, refused := pair[0], pair[1]
	ended := q.endedBy(a, came.Date)

	k := Kept{Answer: *a, Under: a.Day}
	if !s.withinLife(a.Day) || book.floods(a) {
		k.Under = Pinned
	}
	// The usual answer needs no search for an earlier copy. Its letter waits, and so was not answered when it came.
	// At an owner that lags, half of the answers overtake their letters, but those would replace any copy.
	var old *Kept
	if k.Under == Pinned || ((len(ended) == 0 || m.revoked || !deletes(a)) && !s.outranksAll(book, a)) {
		old = s.get(book, k.key(book.hash))
	}
	if old != nil && k.isLaterThan(old) && !s.mayReplace(old, a) {
		return Taken{}
	}
	changed := k.join(old)
	changed = s.count(&k, came.CountedBy) || changed

	// A thief's ack must not hide from a replacement that its predecessor left mail.
	applies := m != nil && (k.Counts || !m.Lost())
	if !applies {
		ended = nil
	}
	frees := len(ended) > 0 || (applies && len(refused.endedBy(a, came.Date)) > 0)
	var taken Taken
	needed := came.Named
	if k.Under == Pinned && !needed {
		needed = s.pins.PinsAck(to, a.From, a.Ref.ID) || (frees && (refused != nil || q.mayName(ended[0].Ref))) || (!book.floods(a) && s.mayAnswerLostMail(a))
	}
	switch {
	case !changed:
	case k.Under == Pinned && !needed && (book.floods(a) || a.Serial <= s.newestSerial(book, a.ToKey)):
	case old == nil && !frees && !needed && !s.roomForAnswer() && !s.endsClaim(a):
		taken.Refused = wire.DiskFull
	default:
		s.keep(book, &k, old == nil)
		taken.New = old == nil
	}
	if len(ended) > 0 {
		taken.New, taken.Origins = true, q.Origins(ended[0])
	}
	if frees {
		s.apply(a, came.Date)
	} else if applies && changed && a.Kind == wire.Acked && came.Date == 0 {
		s.markIfLong(a)
	}
	return taken
}

// applyAnswerTo is for a letter whose answer may have been kept without finding it.
func (s *Store) applyAnswerTo(p Place) {
	if k := s.AnswerTo(p); k != nil && s.Holds(p) && (k.Counts || !s.Mailbox(p.To).Lost()) {
		s.apply(&k.Answer, p.Ref.Date)
	}
}

// apply deletes or sets aside the letters that an answer ends. It takes several turns of the loop if they are many.
func (s *Store) apply(a *wire.Answer, date wire.Date) {
	if s.setsAside(a) {
		s.setAsideRefused(a)
		return
	}
	more := false
	for _, q := range s.Mailbox(Address{a.To, a.ToKey}).Pair(a.From) {
		ended := q.endedBy(a, date)
		if len(ended) > 0 { // a message is sealed again only if its earlier letter may not open
			s.pins.Acknowledged(q, ended[len(ended)-1].Ref, date != 0)
		}
		for _, e := range ended {
			s.node.Counters.Acked++
			q.remove(e)
		}
		more = more || len(ended) == mostSealings
	}
	if more {
		again := *a
		s.node.Host.After(walkPause, func() { s.apply(&again, date) })
	}
}

// endsClaim reports whether an answer is one of the two that a claim waits for. Those free a blob, so they always have room.
func (s *Store) endsClaim(a *wire.Answer) bool {
	return a.Kind != wire.Refused && s.pins.PinsAck(Address{a.To, a.ToKey}, a.From, a.Ref.ID)
}

// outranksAll reports whether an answer is its key's newest, and counts.
func (s *Store) outranksAll(book *ledger, a *wire.Answer) bool {
	return a.Serial > s.newestSerial(book, a.ToKey) && s.countsNow(a)
}

// endedBy lists up to mostSealings letters that an answer ends. Any that it misses go when they are next pushed or compared.
// The queue may be nil.
func (q *Queue) endedBy(a *wire.Answer, date wire.Date) (ended []Entry) {
	switch {
	case q == nil || (!deletes(a) && !q.to.store.setsAside(a)):
	case a.Kind == wire.Refused:
		if e, held := q.Find(a.Ref); held {
			ended = append(ended, e)
		}
	case date != 0:
		ended = q.sealings(date, a.Ref.ID, mostSealings)
	default:
		ended = q.sealingsInFront(a.Ref.ID)
	}
	return ended
}

// mayName reports whether a later letter may have a ref as its after. If it is not sure, it says yes.
func (q *Queue) mayName(ref wire.Ref) (may bool) {
	looked := 0
	q.Each(ref, func(e Entry) bool {
		looked++
		may = e.After.ID == ref.ID || looked == undatedSearch
		return !may
	})
	return may
}

// join takes in what is already kept under the same key, which may be nil, and reports whether k differs from that.
// Of two answers the later stays, so that owners come to agree.
func (k *Kept) join(old *Kept) (differs bool) {
	if old == nil {
		return true
	}
	ours, theirs, isLater := &k.Answer, &old.Answer, k.isLaterThan(old)
	switch {
	case !isLater:
		*k = *old
	case old.Counts && ours.Kind == theirs.Kind && ours.From == theirs.From:
		k.Counts = true // it says nothing that the earlier one did not
	}
	return isLater
}

func (k *Kept) isLaterThan(old *Kept) bool {
	ours, theirs := &k.Answer, &old.Answer
	return cmp.Or(cmp.Compare(ours.Serial, theirs.Serial), bytes.Compare(ours.Sig[:], theirs.Sig[:])) > 0
}

func (s *Store) keep(book *ledger, k *Kept, isNew bool) {
	s.node.Store.Put(k.key(book.hash), k.value())
	s.noteUndecided(book, k)
	s.noteDay(k.Under)
	endsStretch := s.noteSerial(book, &k.Answer)
	s.recent.note(book.hash, k.Answer.Ref.ID)
	s.countAnswer(book, &k.Answer, isNew || endsStretch)
	s.answerChanged(k)
}

func (s *Store) answerChanged(k *Kept) {
	for _, o := range s.observers {
		o.AnswerChanged(*k)
	}
}

func (s *Store) get(book *ledger, key []byte) *Kept {
	if value := s.node.Store.Get(key); value != nil {
		return new(readAnswer(book.name, key, value))
	}
	return nil
}

// Ack returns a device's answer to the id of a message or a claim, or nil. It prefers one that counts.
func (s *Store) Ack(to Address, from string, id wire.ID) *Kept {
	return s.find(to.Name, from, 0, func(day wire.Day, book *ledger) []byte { return ackKey(day, book.hash, to.Key, id) })
}

// Refusal returns a device's refusal of a letter, or nil.
func (s *Store) Refusal(p Place) *Kept { return s.refusalSince(p, 0) }

// AnswerTo returns the ack or the refusal that ends a letter, or nil.
func (s *Store) AnswerTo(p Place) *Kept { return s.answerSince(p, 0) }

// LikelyAnswerTo is AnswerTo for a letter that can't have been answered before its date, and is much cheaper. If
// it misses an answer, the letter is merely stored, pushed and answered once more. But one that is dated far ahead, as asks
// and grants are, would be missed each time, and could then be handed on for ever.
func (s *Store) LikelyAnswerTo(p Place) *Kept {
	if s.recent.isFarAhead(p.Ref.Date) {
		return s.AnswerTo(p)
	}
	if s.recent.lacks(s.hashOf(p.To.Name), p.Ref) {
		return nil
	}
	return s.answerSince(p, max(wire.DayOf(p.Ref.Date.Time()), 1)-1)
}

func (s *Store) answerSince(p Place, since wire.Day) *Kept {
	ack := s.find(p.To.Name, p.From, since, func(day wire.Day, book *ledger) []byte { return ackKey(day, book.hash, p.To.Key, p.Ref.ID) })
	if ack != nil && ack.Answer.Kind == wire.Acked {
		return ack
	}
	return s.refusalSince(p, since)
}

func (s *Store) refusalSince(p Place, since wire.Day) *Kept {
	if book := s.ledger(p.To.Name); book == nil || !book.refuses {
		return nil
	}
	return s.find(p.To.Name, p.From, since, func(day wire.Day, book *ledger) []byte { return refusalKey(day, book.hash, p.To.Key, p.Ref) })
}

// find looks for one key under each day from the newest back to since, and among the pinned answers.
func (s *Store) find(name, from string, since wire.Day, key func(wire.Day, *ledger) []byte) (found *Kept) {
	book := s.ledger(name)
	if book == nil {
		return nil
	}
	for _, day := range slices.Backward(s.days) {
		if day < since && day != Pinned {
			continue
		}
		s.reads++
		k := s.get(book, key(day, book))
		if k == nil || k.Answer.From != from {
			continue
		}
		if k.Counts {
			return k
		}
		found = cmp.Or(found, k)
	}
	return found
}

func (s *Store) forget(book *ledger, k *Kept) {
	s.node.Store.Delete(k.key(book.hash))
	s.forgetSerial(book, &k.Answer)
	s.answerChanged(k)
}

// Days lists the days that have answers, in order. Pinned may be the first. The list must not be changed.
func (s *Store) Days() []wire.Day { return s.days }

func (s *Store) noteDay(day wire.Day) {
	if at, known := slices.BinarySearch(s.days, day); !known {
		s.days = slices.Insert(slices.Clone(s.days), at, day)
	}
}

func (s *Store) loadDays() {
	for next, more := 0, true; more && next <= 0xffff; {
		more = false
		s.node.Store.Scan([]byte{node.AnswerTable}, dayRows(wire.Day(next)), func(key, _ []byte) bool {
			day := binary.BigEndian.Uint16(key[1:])
			s.days, next, more = append(s.days, wire.Day(day)), int(day)+1, true
			return false
		})
	}
}

// A Cursor is a place among one day's answers. Cursors sort as bytes do, and are the same at every relay.
type Cursor []byte

// CursorAt is the start of a bucket's answers.
func CursorAt(bucket int) Cursor { return binary.BigEndian.AppendUint16(nil, uint16(bucket<<4)) }

// EachAnswer visits a day's answers from a cursor on, bucket by bucket, until visit returns false. They include
// those of names that this relay no longer owns. Visit must not write to the store.
func (s *Store) EachAnswer(day wire.Day, from Cursor, visit func(at Cursor, k *Kept) bool) {
	s.node.Store.Scan(dayRows(day), append(dayRows(day), from...), func(key, value []byte) bool {
		k, _ := s.readRow(key, value)
		return k == nil || visit(key[nameInKey:], k)
	})
}

// readRow reads a row of the answers' table. It returns nil if the name's ledger is missing, as it may be while two stores are being merged.
func (s *Store) readRow(key, value []byte) (*Kept, *ledger) {
	book := s.ledgers[nameHash(key[nameInKey:])]
	if book == nil {
		return nil, nil
	}
	return new(readAnswer(book.name, key, value)), book
}
