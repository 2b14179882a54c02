package pouches

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A source is where a carrier got a pouch.
type source uint8

const (
	fromMember source = iota
	fromStick
	passing // from a stick, and kept only until the swap ends
)

// A bag is what a carrier has for one member. Each sealed copy is a row of its own, and only their list is in memory.
type bag struct {
	slot                pouch.Slot
	source              source
	since               time.Time // when the pouch came
	postedAt, repliedAt time.Time // as in pouch.Entry
	pouch, replies      listing

	errands   [3]errand     // one for each copy of the pouch
	notBefore time.Duration // for the member's next pouch
	untold    bool          // its member has not been sent the latest replies
	roundEnds time.Duration // when its member is told of the replies so far; zero while no errand is due or under way
}

// A listing is a pouch.Set without its bytes.
type listing struct {
	id     pouch.ID
	copies []listed
}

const mostCopies = len(roster.Cell{}.Relays)

type listed struct {
	relay    roster.Key
	size     int64
	mailless bool
}

func (l *listing) code(c *wire.Coder) {
	c.Fixed(l.id[:])
	wire.List(c, &l.copies, mostCopies, func(one *listed, c *wire.Coder) { c.Fixed(one.relay[:]); c.Count(&one.size) })
}

func (l *listing) size() (bytes int64) {
	for _, one := range l.copies {
		bytes += one.size
	}
	return bytes
}

func (b *bag) Code(c *wire.Coder) {
	c.Fixed(b.slot[:])
	wire.Int(c, &b.source, passing)
	c.Time(&b.since)
	c.Time(&b.postedAt)
	c.Time(&b.repliedAt)
	b.pouch.code(c)
	b.replies.code(c)
	for i := 0; i < len(b.replies.copies) && c.More(); i++ {
		c.Flags(&b.replies.copies[i].mailless)
	}
}

// isAnswered reports whether two relays that still have their seats have replied to the pouch with its member's mail.
func (b *bag) isAnswered(current *roster.Roster) bool {
	withMail := slices.DeleteFunc(slices.Clone(b.replies.copies), func(one listed) bool {
		_, _, seated := current.Find(one.relay)
		return one.mailless || !seated
	})
	return b.replies.id == b.pouch.id && len(withMail) >= 2
}

// lacksReplies reports whether two of the pouch's relays still have their seats, and fewer have replied.
func (b *bag) lacksReplies(current *roster.Roster) bool {
	seated := func(l listing) (count int) {
		for _, one := range l.copies {
			if _, _, found := current.Find(one.relay); found {
				count++
			}
		}
		return count
	}
	return seated(b.pouch) >= 2 && (b.replies.id != b.pouch.id || seated(b.replies) < 2)
}

func (b *bag) key() []byte { return record.Key(rows.BagTable, b.slot[:]) }

// copyKey takes one of the bag's own two listings.
func (b *bag) copyKey(l *listing, relay roster.Key) []byte {
	kind := byte('p')
	if l == &b.replies {
		kind = 'r'
	}
	return slices.Concat([]byte{rows.CarriedTable, kind}, b.slot[:], relay[:])
}

// bags is all that a device carries.
type bags struct {
	env    *env.Env
	all    []*bag
	bySlot map[pouch.Slot]*bag
	bytes  int64

	displaced int // how many have made way for others in this run
}

func loadBags(env *env.Env) *bags {
	bs := &bags{env: env, bySlot: make(map[pouch.Slot]*bag)}
	for _, b := range record.Values[bag](env.Store, []byte{rows.BagTable}, nil) {
		bs.all, bs.bySlot[b.slot], bs.bytes = append(bs.all, b), b, bs.bytes+b.pouch.size()+b.replies.size()
	}
	for _, b := range bs.all {
		if bs.trim(b) { // release 3.0.0 could store too many copies
			bs.save(b)
		}
	}
	bs.dropPassing()
	return bs
}

func (bs *bags) save(b *bag) { record.Put(bs.env.Store, b.key(), b) }

// makeRoom reports whether a bag can take some bytes, of which freed replace others, and leave the disk enough for the device's
// own mail. Anybody can fill a stick with pouches, and no carrier can check them. So the oldest that came from sticks make way.
// If one was real, its member's next pouch repeats it all.
func (bs *bags) makeRoom(b *bag, from source, bytes, freed int64) bool {
	store := bs.env.Store
	if store.Failing() != nil {
		return false
	}
	excess, needsPlace := bs.bytes+bytes-freed-pouch.MaxCarried, bs.bySlot[b.slot] == nil && len(bs.all) >= pouch.MaxEntries
	onDisk := bytes*9/8 + shelf.ForTexts
	fits := store.Take(onDisk)
	if !fits && from != fromMember {
		return false // the swap fails, and the stick keeps all that it has
	} else if !fits {
		excess = max(excess, onDisk-store.Room()) // that room is free by the next try
	}
	doomed := make(map[*bag]bool)
	for i := 0; i < len(bs.all) && (excess > 0 || needsPlace); i++ {
		if other := bs.all[i]; other != b && (other.source == fromStick || (other.source == passing && from == passing)) {
			doomed[other], needsPlace = true, false
			excess -= other.pouch.size() + other.replies.size()
		}
	}
	if excess > 0 || needsPlace {
		return false
	}
	if len(doomed) > 0 {
		bs.drop(func(other *bag) bool { return doomed[other] })
		bs.displaced += len(doomed)
		store.Sync(func() {})
	}
	return fits
}

// keep puts a pouch in the place of its member's last. It returns nil if there is no room, and then changes nothing.
func (bs *bags) keep(slot pouch.Slot, set pouch.Set, from source) *bag {
	b, known := bs.bySlot[slot]
	if !known {
		b = &bag{slot: slot}
	}
	// Only replies make pouches smaller. A courier that had no room left for any would stay full for good.
	var forReplies int64
	if from == fromMember && set.Size() > b.pouch.size() {
		forReplies = min(bs.pouchBytes()+set.Size(), pouch.MaxCarried/4)
	}
	if !bs.makeRoom(b, from, set.Size()+forReplies, b.pouch.size()) {
		return nil
	}
	if !known {
		bs.all, bs.bySlot[slot] = append(bs.all, b), b
	}
	b.source, b.since, b.postedAt = from, bs.env.Keeper.Now(), time.Time{}
	b.startErrands(b.notBefore)
	bs.empty(b, &b.pouch)
	bs.add(b, &b.pouch, set)
	return b
}

// pouchBytes leaves out the replies, which need none of their own.
func (bs *bags) pouchBytes() (bytes int64) {
	for _, b := range bs.all {
		bytes += b.pouch.size()
	}
	return bytes
}

// addReplies reports whether there was room. Those to another pouch go.
func (bs *bags) addReplies(b *bag, set pouch.Set, at time.Time) bool {
	if !bs.makeRoom(b, b.source, set.Size(), 0) {
		return false
	}
	if b.replies.id != set.ID {
		bs.empty(b, &b.replies)
	}
	b.repliedAt, b.untold = at, true
	bs.add(b, &b.replies, set)
	return true
}

func (bs *bags) add(b *bag, l *listing, set pouch.Set) {
	l.id = set.ID
	for _, one := range set.Copies {
		bs.bytes -= l.size()
		l.copies = slices.DeleteFunc(l.copies, func(old listed) bool { return old.relay == one.Relay })
		l.copies = append(l.copies, listed{one.Relay, int64(len(one.Sealed)), one.Mailless})
		bs.bytes += l.size()
		bs.env.Store.Put(b.copyKey(l, one.Relay), one.Sealed)
	}
	bs.trim(b)
	bs.save(b)
}

// trim keeps the newest copies of each listing, since nobody takes a longer set. It reports whether any went.
func (bs *bags) trim(b *bag) (trimmed bool) {
	for _, l := range []*listing{&b.pouch, &b.replies} {
		if extra := len(l.copies) - mostCopies; extra > 0 {
			bs.dropFirst(b, l, extra)
			trimmed = true
		}
	}
	return trimmed
}

func (bs *bags) dropFirst(b *bag, l *listing, count int) {
	for _, one := range l.copies[:count] {
		bs.env.Store.Delete(b.copyKey(l, one.relay))
		bs.bytes -= one.size
	}
	l.copies = l.copies[count:]
}

func (bs *bags) empty(b *bag, l *listing) {
	bs.dropFirst(b, l, len(l.copies))
	*l = listing{}
}

// read leaves out any copy that damage has cost. Its member's next pouch repeats it all.
func (bs *bags) read(b *bag, l *listing, copies ...listed) pouch.Set {
	set := pouch.Set{ID: l.id}
	for _, one := range copies {
		if sealed := bs.env.Store.Get(b.copyKey(l, one.relay)); sealed != nil {
			set.Copies = append(set.Copies, pouch.Copy{Relay: one.relay, Sealed: sealed, Mailless: one.mailless})
		}
	}
	return set
}

func (bs *bags) drop(doomed func(*bag) bool) {
	for b := lists.Find(bs.all, doomed); b != nil; b = lists.Find(bs.all, doomed) {
		bs.empty(b, &b.pouch)
		bs.empty(b, &b.replies)
		bs.env.Store.Delete(b.key())
		delete(bs.bySlot, b.slot)
		bs.all = lists.Without(bs.all, b)
	}
}

func (bs *bags) dropPassing() { bs.drop(func(b *bag) bool { return b.source == passing }) }

// dropOld also goes by when a pouch was first posted, or one would ride on a stick for ever. Replies get the time
// of the longest trip, since their member has had no chance to take them.
func (bs *bags) dropOld() {
	now := bs.env.Keeper.Now()
	bs.drop(func(b *bag) bool {
		oldest := now.Add(-timers.PouchLife)
		if len(b.replies.copies) > 0 {
			oldest = now.Add(-pouch.LongestTrip)
		}
		return b.since.Before(oldest) || (!b.postedAt.IsZero() && b.postedAt.Before(oldest))
	})
}
