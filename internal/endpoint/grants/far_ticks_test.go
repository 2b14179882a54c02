package grants

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/roster"
)

// Each such letter leaves a row, and may show its recipient nothing that she could delete.
func TestKnownKeysAtTicksThatNoHonestSenderUsesArePruned(t *testing.T) {
	known.Bug(t, "A hostile sender can use up disk space for good", `\d{3} rows are left`)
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
		r.Erase(from, l, now, InTurn)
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
