package grants

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A calendar keeps the two long waits: before a seed may be used, and before skipped keys may go. Both go by the
// relays' time, and only on days when the device is getting its mail.
type calendar struct {
	calendarRow
	env       *env.Env
	trees     *Trees
	connected func() bool
	lookAgain func()

	pruneAt             []byte // the row at which this run goes on, if that is within a tree
	nextLook, nextBatch host.Alarm
}

type calendarRow struct {
	// young says that a recent copy of the folder may lack the seed, and so could not open what was sealed under a grant.
	young      bool
	youngSince wire.Date  // zero until the time is known
	days       []wire.Day // the latest on which the device had two home relays, in order

	pruning   bool
	pruneFrom treeName
}

func (r *calendarRow) Code(c *wire.Coder) {
	c.Flags(&r.young, &r.pruning)
	r.youngSince.Code(c)
	wire.List(c, &r.days, timers.SkippedKeyDays, (*wire.Day).Code)
	c.Uint((*uint64)(&r.pruneFrom))
}

// FirstRows gives the seed to the first store of a new device, as that is made. Every copy of the store then has it, so
// the device grants at once. The seed must be fresh random bytes.
func FirstRows(seed keytree.Key, put func(key, value []byte)) {
	whole := spanRow{keys: keytree.New(seed, seedHeight)}
	put(whole.keys.Last().Append([]byte{rows.SeedTable}), wire.Marshal(nil, &whole))
	put([]byte{rows.CalendarTable}, wire.Marshal(nil, new(calendarRow)))
}

func loadCalendar(env *env.Env, trees *Trees, connected func() bool, lookAgain func()) *calendar {
	c := &calendar{calendarRow: calendarRow{young: true}, env: env, trees: trees, connected: connected, lookAgain: lookAgain}
	record.Get(env.Store, []byte{rows.CalendarTable}, &c.calendarRow)
	return c
}

func (c *calendar) save() { record.Put(c.env.Store, []byte{rows.CalendarTable}, &c.calendarRow) }

// wentBack starts a young seed's wait afresh, since the other store may have drawn another seed.
func (c *calendar) wentBack() {
	if c.young && c.youngSince != 0 {
		c.youngSince = 0
		c.save()
	}
}

// look counts today, if the device has two home relays. A full list grows no more, so a full disk is pruned too.
func (c *calendar) look() {
	now, known := c.env.Keeper.Agreed()
	if !known || !c.connected() {
		return
	}
	c.env.After(&c.nextLook, timers.DayLook, c.lookAgain)
	if today := wire.DayOf(now); !slices.Contains(c.days, today) && (len(c.days) == timers.SkippedKeyDays || hasRoom(c.env)) {
		// Later days were counted under a time that has since been disowned.
		c.days = append(slices.DeleteFunc(c.days, func(day wire.Day) bool { return day > today }), today)
		c.days = c.days[max(len(c.days)-timers.SkippedKeyDays, 0):]
		c.pruning = len(c.days) == timers.SkippedKeyDays
		c.save()
	}
	if c.young && c.youngSince == 0 && hasRoom(c.env) {
		c.ensureSeed()
		c.youngSince = wire.DateOf(now)
		c.save()
	}
	if c.pruning {
		c.nextBatch.NoLater(c.env.Host, c.env.Now()+timers.PrunePause, c.pruneSome)
	}
}

// ensureSeed is for a store that an earlier release made, or that takes the place of a lost one.
func (c *calendar) ensureSeed() {
	for range record.Rows(c.env.Store, []byte{rows.SeedTable}, nil) {
		return
	}
	var seed keytree.Key
	c.env.Host.Random(seed[:])
	FirstRows(seed, c.env.Store.Put)
}

// renewSeed follows a sender that has no tree, because damage has taken that or its part of the seed. The other trees stay.
func (c *calendar) renewSeed() {
	var old [][]byte
	for key := range record.Rows(c.env.Store, []byte{rows.SeedTable}, nil) {
		old = append(old, key)
	}
	for _, key := range old {
		c.env.Store.Delete(key)
	}
	c.ensureSeed()
	c.young, c.youngSince = true, 0
	c.save()
	c.look()
}

// mayGrant reports whether every copy of the folder that is within timers.RestoreReach has the seed.
func (c *calendar) mayGrant() bool {
	now, known := c.env.Keeper.Agreed()
	if c.young && c.youngSince != 0 && known && wire.DateOf(now) > c.youngSince.Add(timers.RestoreReach) && c.connected() {
		c.young = false
		c.save()
	}
	return !c.young
}

// NotBefore is when the device will give its first grant at the earliest, or zero if it gives them.
func (s *Set) NotBefore() time.Time {
	c := s.calendar
	since := c.youngSince.Time()
	if c.youngSince == 0 {
		since = s.env.Keeper.Now()
	}
	if end := since.Add(timers.RestoreReach); c.young && end.After(s.env.Keeper.Now()) {
		return end.UTC().Truncate(time.Second)
	}
	return time.Time{}
}

// pruneSome goes on through the trees. It erases the keys whose ticks lie before all the counted days, and that
// were skipped before those too. A tick that lies ahead stays, however far, since a sender may use it when its time comes.
func (c *calendar) pruneSome() {
	const rowsAtOnce = 64
	for budget := rowsAtOnce; budget > 0 && c.pruning; budget-- {
		c.pruneNext()
	}
	c.save()
	if c.pruning {
		c.env.After(&c.nextBatch, timers.PrunePause, c.pruneSome)
	}
}

// pruneNext deals with one row. The first that must stay ends its tree's turn.
func (c *calendar) pruneNext() {
	key, row := c.nextSkipped()
	if key == nil {
		c.passTree(math.MaxUint64)
		return
	}
	tree, firstDay, today := treeName(binary.BigEndian.Uint64(key[1:])), c.days[0], c.days[len(c.days)-1]
	firstTick := letter.TickOf(wire.Date(0).Add(time.Duration(firstDay) * 24 * time.Hour))
	c.pruneFrom, c.pruneAt = tree, append(slices.Clip(key), 0)
	switch {
	case row.skippedOn > today+1: // under a time that has since been disowned, so its wait begins now
		row.skippedOn = today
		record.Put(c.env.Store, key, row)
	case row.skippedOn < firstDay && letter.Tick(row.keys.Last().High) < firstTick:
		c.env.Store.Delete(key)
		clear(c.trees.counts)
	default:
		c.passTree(tree)
	}
}

func (c *calendar) nextSkipped() (key []byte, row *spanRow) {
	from := c.pruneAt
	if from == nil {
		from = c.pruneFrom.key(rows.SkippedKeyTable)
	}
	for key, row := range record.Values[spanRow](c.env.Store, []byte{rows.SkippedKeyTable}, from) {
		return key, row
	}
	return nil, nil
}

func (c *calendar) passTree(tree treeName) {
	c.pruning, c.pruneFrom, c.pruneAt = tree < math.MaxUint64, tree+1, nil
}
