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

// withinLife reports whether answers are kept under a day. A phone that has no relay's time may date them as far ahead as its
// roster lasts.
func (s *Store) withinLife(day wire.Day) bool {
	if day != Pinned && day == s.expiry.liveDay {
		return true
	}
	now := s.node.Keeper.Now()
	lead := min(max(s.node.Roster().Expires.Sub(now), 0), timers.AckLife)
	within := !s.expired(day) && int(day) <= int(wire.DayOf(now.Add(lead)))+1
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
	s.judgeAnswers([][]byte{dayRows(day)}, func(key []byte, book *ledger, k *Kept, needed bool) {
		s.node.Store.Delete(key)
		if needed {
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
	s.judgeAnswers([][]byte{dayRows(Pinned)}, func(_ []byte, book *ledger, k *Kept, needed bool) {
		if k != nil && !needed {
			s.forget(book, k)
		}
	}, func() { s.expiry.busy = false })
}
