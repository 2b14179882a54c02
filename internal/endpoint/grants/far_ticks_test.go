package grants

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Such a letter may show its recipient nothing that she could delete.
func TestLettersAtTicksThatNoHonestSenderUsesLeaveNoRows(t *testing.T) {
	r, from := newRig(t), roster.Key{1}
	now, whole := wire.DateOf(r.Keeper.Now()), r.grantFor(from)
	var kept []sent
	for _, at := range []wire.Date{now.Add(day), wire.DateOf(r.Roster().Expires).Add(timers.RestoreReach - time.Second)} {
		r.grant(from)
		kept = append(kept, r.write(from, at))
	}
	for i := range letter.Tick(200) {
		l := &wire.Letter{Form: wire.Ticked, Seal: record.Numbered(nil, uint64(letter.TickOf(now.Add(100*day))+i))[3:]}
		r.Host.Random(l.ID[:])
		r.Expect(whole.Has(letter.TickIn(l).Leaf(l.ID)), "the grant lacks that tick")
		r.Erase(from, l, now)
	}
	for i := range wire.Day(timers.SkippedKeyDays) {
		r.calendar.days = append(r.calendar.days, wire.DayOf(now.Time())+1+i)
	}
	r.calendar.pruning = true
	r.calendar.pruneSome()
	r.Run(time.Second)
	left := 0
	record.Each(r.Store, rows.SkippedKeyTable, func(_, _ []byte) { left++ })
	r.Expect(left <= 2, "%d rows are left", left)
	for i, s := range kept {
		r.Expect(r.opens(s), "key %d is pruned", i)
	}
}

func TestAPairThatAWrongTimeLeftFarAheadStillErasesItsKeys(t *testing.T) {
	r, from := newRig(t), roster.Key{1}
	now := wire.DateOf(r.Keeper.Now())
	r.grant(from)
	r.Erase(from, r.write(from, now).Letter, now)
	trueTime := now.Add(-100 * day)
	r.grant(from)
	next := r.write(from, trueTime)
	r.Expect(r.opens(next) && !r.Erase(from, next.Letter, trueTime) && !r.opens(next), "the key stays")
}

func TestKeysThatWereSkippedUnderATimeFromTheFutureGoInTheirTurn(t *testing.T) {
	r, from := newRig(t), roster.Key{1}
	now := wire.DateOf(r.Keeper.Now())
	r.grant(from)
	overtaken := r.write(from, now)
	for _, at := range []wire.Date{now.Add(3000 * day), now} {
		for range 100 {
			r.Erase(from, r.write(from, now).Letter, at)
		}
	}
	pruneOn := func(today wire.Day) {
		r.calendar.days = nil
		for i := range wire.Day(timers.SkippedKeyDays) {
			r.calendar.days = append(r.calendar.days, today+1+i-timers.SkippedKeyDays)
		}
		for r.calendar.pruning = true; r.calendar.pruning; {
			r.calendar.pruneSome()
		}
	}
	pruneOn(wire.DayOf(now.Time()) + timers.SkippedKeyDays)
	r.Expect(r.opens(overtaken), "a key is pruned though nothing shows when it was skipped")
	pruneOn(wire.DayOf(now.Time()) + 2*timers.SkippedKeyDays)
	left := 0
	record.Each(r.Store, rows.SkippedKeyTable, func(_, _ []byte) { left++ })
	r.Expect(left == 0, "%d rows are left", left)
}
