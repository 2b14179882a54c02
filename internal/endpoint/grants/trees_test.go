package grants

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

const day = 24 * time.Hour

var start = wire.DateOf(time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC))

// A rig is both ends in one store. Each sender's grant is filed under a name of its own.
type rig struct {
	*Set
	*envtest.Rig
}

type sent struct {
	from roster.Key
	key  letter.MessageKey
	*wire.Letter
}

func newRig(t *testing.T) rig {
	around := envtest.New(t, 1)
	FirstRows(keytree.Key{1}, around.Store.Put)
	return rig{New(around.Env, nil, nil, Hooks{Changed: func(string) {}}), around}
}

func (r rig) grant(from roster.Key) {
	record.Put(r.Store, grantKey(from.String()), &grantRow{stage: granted, keys: r.grantFor(from)})
}

func (r rig) write(from roster.Key, at wire.Date) sent {
	l := &wire.Letter{Form: wire.Ticked}
	r.Host.Random(l.ID[:])
	key := r.NextKey(wire.Route{To: from.String()}, l.ID, at)
	l.Seal = record.Numbered(nil, uint64(key.Tick))[3:]
	return sent{from, key, l}
}

func (r rig) opens(s sent) bool { return !s.key.IsZero() && r.KeyOf(s.from, s.Letter) == s.key }

func TestLettersInAnyOrderEachLoseOnlyTheirOwnKey(t *testing.T) {
	r := newRig(t)
	var letters []sent
	for i := range 60 {
		from := roster.Key{byte(i % 3)}
		if i%15 < 3 { // each sender goes back now and then, and so uses its ticks again
			r.grant(from)
		}
		letters = append(letters, r.write(from, start))
	}
	r.Chance.Shuffle(len(letters), func(i, j int) { letters[i], letters[j] = letters[j], letters[i] })
	for i, taken := range letters {
		r.Erase(taken.from, taken.Letter, start)
		for j, s := range letters {
			r.Expect(r.opens(s) == (j > i), "after letter %d, letter %d opens: %v", i, j, r.opens(s))
		}
	}
}

func TestALaterGrantGivesNoKeyOfAnEarlierTick(t *testing.T) {
	r, from := newRig(t), roster.Key{1}
	r.grant(from)
	taken := r.write(from, start)
	r.Erase(from, taken.Letter, start)
	r.grant(from)
	next := r.write(from, start.Add(-day))
	r.Expect(next.key.Tick == taken.key.Tick+1 && r.opens(next), "tick %d follows %d", next.key.Tick, taken.key.Tick)
}

// Only a hostile recipient grants so little.
func TestASenderWhoseTicksRunOutGoesOnWithoutKeys(t *testing.T) {
	r, from := newRig(t), roster.Key{1}
	lastTick := r.grantFor(from).After((letter.TickOf(wire.MaxDate) - 1).LastLeaf())
	record.Put(r.Store, grantKey(from.String()), &grantRow{stage: granted, keys: lastTick})
	r.Expect(r.opens(r.write(from, start)), "the last tick has no key")
	r.Expect(r.write(from, start).key.IsZero(), "there is a key after the last tick")
}

func TestAClockThatIsFarAheadUsesUpNoTicks(t *testing.T) {
	r, from := newRig(t), roster.Key{1}
	r.grant(from)
	now := wire.DateOf(r.Keeper.Now())
	for _, wrong := range []wire.Date{now.Add(61 * day), wire.MaxDate} {
		r.Expect(r.write(from, wrong).key.IsZero(), "there is a key for %v", wrong.Time())
	}
	next := r.write(from, now)
	r.Expect(r.opens(next) && next.key.Tick == letter.TickOf(now), "the next tick is %d", next.key.Tick)
}

func TestOnlyKeysThatAreOldAndWereSkippedLongAgoArePruned(t *testing.T) {
	r := newRig(t)
	skipAndTake := func(from roster.Key, sealed, taken time.Duration) (skipped sent) {
		skipped = r.write(from, start.Add(sealed))
		r.Erase(from, r.write(from, start.Add(sealed)).Letter, start.Add(taken))
		return skipped
	}
	var old, kept []sent
	for i := range 80 { // more senders, and more rows of one, than a batch has
		from, ahead := roster.Key{1, byte(i)}, roster.Key{2, byte(i)}
		r.grant(from)
		r.grant(ahead)
		old = append(old, skipAndTake(from, -2*day, -day), skipAndTake(roster.Key{1}, -2*day, -day))
		kept = append(kept, skipAndTake(ahead, 0, -day))
	}
	kept = append(kept, skipAndTake(roster.Key{1, 1}, -2*day, 0), r.write(roster.Key{1, 2}, start.Add(-2*day)))
	for i := range timers.SkippedKeyDays {
		r.calendar.days = append(r.calendar.days, wire.DayOf(start.Time())+wire.Day(i))
	}
	r.calendar.pruning = true
	r.calendar.pruneSome()
	r.Run(time.Second)
	r.Expect(!slices.ContainsFunc(old, r.opens) && !r.calendar.pruning, "old keys are left")
	for i, s := range kept {
		r.Expect(r.opens(s), "key %d of %d is pruned", i, len(kept))
	}
}
