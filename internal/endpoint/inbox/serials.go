package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Every answer has a higher serial than the last, and each start leaps over a random stretch of them. So two copies of a
// store soon use different serials. If this one is shown its own key's answer with a serial that it leapt over, or has
// not reached, another copy has run: the store went back.

const (
	// mostLeaps is how many stay open while an owner is out of reach.
	mostLeaps = 8
	// mostUnused is how many stretches of unused serials a store remembers.
	mostUnused = 16
	// A leap ends at a random place among so many serials past the clock's. That is about a second's worth.
	leapSpread = 1 << 20
	// A thief can sign any serial. No leap goes above this one, which leaves more than a device can use.
	highestLeap = wire.MaxSerial - 1<<48
)

// serials numbers a store's answers.
type serials struct {
	store   host.Store
	twinned func() bool // see History.Twinned

	last  wire.Serial // the highest that has been used or leapt over
	noted wire.Serial // the device knows that other stores may have used any serial up to this one
	leaps []leap      // that some owner has yet to clear, the oldest first
	// A start's id lets the owners tell a restart from a second copy.
	current, previous wire.StartID
	// unused lists the latest stretches that it has leapt over, the oldest first. An answer from inside one is another store's.
	unused []wire.Leap

	startedAt uint64      // the inbox's position; not stored
	leaptTo   wire.Serial // the end of this run's latest leap; not stored
	unsaved   bool
}

type leap struct {
	wire.Leap
	position  uint64       // of the inbox, when the leap was made
	clearedBy []roster.Key // owners that have no answer from inside it
}

func (s *serials) Code(c *wire.Coder) {
	s.last.Code(c)
	s.noted.Code(c)
	c.Fixed(s.current[:])
	wire.List(c, &s.leaps, wire.MaxLeaps, func(l *leap, c *wire.Coder) {
		l.Leap.Code(c)
		c.Uint(&l.position)
		wire.List(c, &l.clearedBy, len(roster.Cell{}.Relays), func(key *roster.Key, c *wire.Coder) { c.Fixed(key[:]) })
	})
	if c.More() {
		wire.List(c, &s.unused, mostUnused, (*wire.Leap).Code)
	}
}

func loadSerials(store host.Store) *serials {
	s := &serials{store: store}
	record.Get(store, []byte{rows.SerialTable}, s)
	return s
}

func (s *serials) save() {
	s.unsaved = false
	record.Put(s.store, []byte{rows.SerialTable}, s)
}

// next gives out a serial. Flush and a sync must come before it leaves, or a crash would look like a rollback.
func (s *serials) next() wire.Serial {
	s.last, s.unsaved = s.last+1, true
	return s.last
}

func (s *serials) flush() {
	if s.unsaved {
		s.save()
	}
}

func (s *serials) leapPast(serial wire.Serial, now wire.Date, chance host.Chance) {
	first := s.last + 1
	s.last = max(s.last, min(max(serial, wire.Serial(now)), highestLeap)) + 1 + wire.Serial(chance.Uint64N(leapSpread))
	s.leaptTo = s.last
	s.noteUnused(wire.Leap{First: first, Last: s.last})
}

// noteUnused forgets no stretch while a twin may be using it. It makes room by joining the two with the fewest serials between
// them. This store's acks there then pass for the twin's, which can cost an unsure gap but hides none.
func (s *serials) noteUnused(l wire.Leap) {
	s.unused = append(s.unused, l)
	usedBefore := func(i int) wire.Serial { return s.unused[i].First - s.unused[i-1].Last - 1 }
	at := len(s.unused) - 1
	switch {
	case at > 0 && usedBefore(at) == 0:
	case len(s.unused) <= mostUnused:
		return
	case !s.twinned():
		s.unused = slices.Delete(s.unused, 0, 1)
		return
	default:
		for i := len(s.unused) - 2; i > 0; i-- {
			if usedBefore(i) < usedBefore(at) {
				at = i
			}
		}
	}
	s.unused[at-1].Last = s.unused[at].Last
	s.unused = slices.Delete(s.unused, at, at+1)
}

// forgetUnused drops the stretches that ended before a date.
func (s *serials) forgetUnused(before wire.Date) {
	s.unused = slices.DeleteFunc(s.unused, func(l wire.Leap) bool { return l.Last < wire.Serial(before) })
	s.save()
}

// start makes this start's id and leap.
func (s *serials) start(now wire.Date, chance host.Chance, position uint64) {
	s.previous, s.startedAt = s.current, position
	for i := range s.current {
		s.current[i] = byte(chance.Uint32())
	}
	first := s.last + 1
	s.leapPast(0, now, chance)
	s.leaps = append(s.leaps, leap{Leap: wire.Leap{First: first, Last: s.last}, position: position})
	if len(s.leaps) > mostLeaps {
		s.dropOne()
	}
	s.save()
}

// dropOne makes room. A leap that two owners have cleared goes first. Otherwise the oldest two become one, if the
// store used no serial between them, as in runs that reached no relay. Only then is the oldest given up.
func (s *serials) dropOne() {
	at := slices.IndexFunc(s.leaps, func(l leap) bool { return len(l.clearedBy) >= 2 })
	for i := 1; i < len(s.leaps) && at < 0; i++ {
		if earlier := &s.leaps[i-1]; earlier.Last+1 == s.leaps[i].First {
			earlier.Last, earlier.clearedBy, at = s.leaps[i].Last, nil, i
		}
	}
	s.leaps = slices.Delete(s.leaps, max(at, 0), max(at, 0)+1)
}

func (s *serials) greeting(owner roster.Key) *wire.Greeting {
	g := &wire.Greeting{Start: s.current, Previous: s.previous, Serial: s.last, Recall: s.noted}
	for _, l := range s.leaps {
		if !slices.Contains(l.clearedBy, owner) {
			g.Leaps = append(g.Leaps, l.Leap)
		}
	}
	return g
}

// clear takes an owner's word that it has no answer from inside some leaps. One that all three have cleared is dropped.
func (s *serials) clear(owner roster.Key, cleared []wire.Leap, home *roster.Cell) {
	unseated := func(key roster.Key) bool {
		return !slices.ContainsFunc(home.Relays[:], func(r roster.Relay) bool { return r.Key == key })
	}
	for i := range s.leaps {
		if l := &s.leaps[i]; slices.Contains(cleared, l.Leap) && !slices.Contains(l.clearedBy, owner) {
			l.clearedBy, s.unsaved = append(slices.DeleteFunc(l.clearedBy, unseated), owner), true
		}
	}
	s.leaps = slices.DeleteFunc(s.leaps, func(l leap) bool { return len(l.clearedBy) == len(home.Relays) })
	s.flush()
}

func (s *serials) leapWith(serial wire.Serial) int {
	return slices.IndexFunc(s.leaps, func(l leap) bool { return l.Has(serial) })
}

// isNews reports whether an answer shows a store that this one has not known of. Lacked says that this store has no
// record of what was answered.
func (s *serials) isNews(serial wire.Serial, lacked bool) bool {
	serial = min(serial, highestLeap)
	return serial > s.noted && (lacked || serial > s.last || s.leapWith(serial) >= 0)
}

// mayBeAnothers reports whether a serial is one that this store has not used, or one that is in doubt.
func (s *serials) mayBeAnothers(serial wire.Serial) bool {
	return serial <= s.noted || s.isNews(serial, false)
}

// A fork is what a device can tell of where its store and a lost one parted.
type fork struct {
	lost wire.Leap // the serials among which the lost store's answers are
	// others is the first of those from which on this store has used none, or zero if it cannot tell.
	others wire.Serial
	// position is the inbox's at that moment. Both stores may have used the ones above it.
	position uint64
}

// note follows an answer that is news. It leaps past that, and closes every leap: all up to here is now known to be in doubt.
func (s *serials) note(serial wire.Serial, now wire.Date, chance host.Chance) fork {
	f, above := fork{lost: wire.Leap{First: s.noted + 1}, position: s.startedAt}, serial > s.last
	within := s.leapWith(serial)
	switch {
	case len(s.leaps) > 0 && (above || within >= 0):
		f.lost.First = s.leaps[0].First
		f.position = s.leaps[max(within, 0)].position
	case !above:
		f.position = 0
	}
	if at := s.leapWith(min(serial, s.last)); at >= 0 {
		f.others = s.leaps[at].First
	} else if above {
		f.others = s.last + 1
	}
	s.leapPast(serial, now, chance)
	f.lost.Last = s.last
	if within >= 0 { // this store's own later answers would hide the lost one's last
		f.lost.Last = s.leaps[within].Last
	}
	s.noted, s.leaps = s.last, nil
	s.save()
	return f
}
