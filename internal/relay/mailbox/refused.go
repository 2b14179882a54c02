package mailbox

import (
	"encoding/binary"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A refusal says only that one store of a device can't open a letter. A backup may still have the key. So the letter
// moves to a second queue of its pair, which is compared, handed on and charged to its sender as the first is, but is not
// delivered. It leaves that when its message is acknowledged, when the device recalls the refusal, or when the refusal expires.

// A refusal is what is kept with a refused letter of the answer that put it there.
type refusal struct {
	serial wire.Serial
	day    wire.Day
}

// A refusedRow stands in place of a refused letter's indexRow.
type refusedRow struct {
	indexRow
	refusal
}

func (r *refusedRow) Code(c *wire.Coder) { r.indexRow.Code(c); r.serial.Code(c); r.day.Code(c) }

// refusals is the state of the work on refused letters.
type refusals struct {
	recalls  map[Address]*recall
	oldest   wire.Day // no letter was refused before it; zero if none is known to be kept
	expiring bool
}

// A recall is a device's word that it no longer stands by its refusals up to a serial. Each greeting repeats it.
type recall struct {
	through wire.Serial
	walking bool
}

// deletes reports whether an answer makes its letters needless. An ask or a grant is refused once it has been read.
func deletes(a *wire.Answer) bool {
	return a.Kind == wire.Acked || (a.Kind == wire.Refused && a.Ref.IsKeyLetter())
}

// setsAside reports whether an answer is a refusal that still holds.
func (s *Store) setsAside(a *wire.Answer) bool {
	r := s.refusals.recalls[Address{a.To, a.ToKey}]
	return a.Kind == wire.Refused && !deletes(a) && !s.expired(a.Day) && (r == nil || a.Serial > r.through)
}

// StandingRefusal returns a device's refusal of a letter if that still holds, and otherwise nil.
func (s *Store) StandingRefusal(p Place) *wire.Answer {
	if k := s.Refusal(p); k != nil && s.setsAside(&k.Answer) {
		return &k.Answer
	}
	return nil
}

// refusalOf does not believe a day that has yet to come, or a device could have its mail kept for ever.
func (s *Store) refusalOf(a *wire.Answer) refusal {
	return refusal{a.Serial, min(a.Day, wire.DayOf(s.node.Keeper.Now())+1)}
}

func (r *refusals) noteDay(day wire.Day) {
	if r.oldest == 0 || day < r.oldest {
		r.oldest = day
	}
}

// setAsideRefused follows a refusal that holds. Of two refusals of one letter the later stays.
func (s *Store) setAsideRefused(a *wire.Answer) {
	q, e := s.locate(Place{Address{a.To, a.ToKey}, a.From, a.Ref})
	if q == nil {
		return
	}
	if !q.refused {
		q.move(e, s.refusalOf(a))
		return
	}
	if row := q.rowOf(e); row != nil && row.serial < a.Serial {
		row.refusal = s.refusalOf(a)
		record.Put(s.node.Store, q.indexKey(e.Ref), row)
	}
}

// rowOf reads the row of a refused letter. It returns nil if the store has found damage.
func (q *Queue) rowOf(e Entry) *refusedRow {
	row := new(refusedRow)
	if !record.Get(q.disk(), q.indexKey(e.Ref), row) {
		return nil
	}
	return row
}

// move takes a letter to its pair's other queue. The letter's own row stays where it is.
func (q *Queue) move(e Entry, why refusal) {
	other := q.to.queueFrom(q.from, !q.refused)
	other.reserved += min(q.reserved, 1)
	q.disk().Put(other.indexKey(e.Ref), other.indexValue(e, why))
	other.enter(e, why, nil)
	q.strike(e)
}

// Recall lets the letters wait again that a device has refused with a serial up to the given one, and has such
// refusals set nothing aside from now on. If that takes several turns of the loop, it calls done after the last.
func (s *Store) Recall(to Address, through wire.Serial, done func()) {
	r := s.refusals.recalls[to]
	if r == nil && through == 0 {
		return
	}
	if r == nil {
		r = new(recall)
		s.refusals.recalls[to] = r
	}
	rises := through > r.through
	r.through = max(r.through, through) // anybody can bring an old pouch, with its old greeting
	if rises && !r.walking {
		s.bringBack(to, r, done)
	}
}

func (s *Store) bringBack(to Address, r *recall, done func()) {
	through, paused := r.through, r.walking
	r.walking = true
	s.eachRefused(binary.BigEndian.AppendUint64([]byte{node.RefusedTable}, to.order()), func(q *Queue, e Entry, why refusal) {
		if q.to.address == to && why.serial <= through {
			q.move(e, refusal{})
		}
	}, func() {
		if r.through > through {
			s.bringBack(to, r, done)
			return
		}
		r.walking = false
		if paused {
			done()
		}
	})
	paused = true
}

// HasRecalled reports whether a letter that waits for a device may be one that it once refused.
func (s *Store) HasRecalled(to Address) bool { return s.refusals.recalls[to] != nil }

// Recalling reports whether some of a device's refused letters have yet to come back. Its later mail must not overtake those.
func (s *Store) Recalling(to Address) bool {
	r := s.refusals.recalls[to]
	return r != nil && r.walking
}

// expireRefused deletes the letters whose refusals have expired. Those bear their day, so all relays delete the same.
func (s *Store) expireRefused() {
	r := &s.refusals
	if r.expiring || r.oldest == 0 || !s.expired(r.oldest) {
		return
	}
	r.expiring, r.oldest = true, 0
	s.eachRefused([]byte{node.RefusedTable}, func(q *Queue, e Entry, why refusal) {
		if s.expired(why.day) {
			q.remove(e)
		} else {
			r.noteDay(why.day)
		}
	}, func() { r.expiring = false })
}

func (s *Store) eachRefused(prefix []byte, visit func(*Queue, Entry, refusal), done func()) {
	s.walk([][]byte{prefix}, func(key, value []byte) {
		var row refusedRow
		record.Read(value, &row)
		visit(s.Mailbox(Address{row.To, row.ToKey}).queue(row.From, true), row.entry(key, s.sender(row.From, row.FromKey)), row.refusal)
	}, done)
}
