package rollcall

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A watch looks up the peers of a call, in rounds. Otherwise a device hears of a revocation or a new phone only when it
// next writes to that name. A round begins with those who are safe, since a revocation ends that. Its place and its rest are stored,
// since a phone may never run for longer than a rest.
type watch struct {
	from            string // the name with which the round goes on
	sinceMs, restMs int64  // the start of its rest by this device's clock, which also runs while the program does not; and the length
	round           round

	// These are not stored.
	alarm      host.Alarm
	asking     *lookUps
	suspects   []string // those who are screened first
	isHurried  bool     // the last rest was put off for them
	screenFrom string   // the name with which the next screening begins
}

// pacing is shared by all watches, as the link is. It is not stored, since the next run may have another link.
type pacing struct {
	width    int           // how many are looked up at once; zero until a batch has been timed
	restsEnd time.Duration // of those that follow the latest batches

	answers     int // that have come since a time
	countedFrom time.Duration
	yieldsUntil time.Duration // at the latest; zero while answers leave room
}

const (
	flood        = 20 // answers a second, which fill 48 kbit/s
	yieldFor     = 2 * time.Second
	longestYield = 30 * time.Second
)

// yields reports whether answers are flooding in. Some are calls for help, and look-ups would hold them all up by a tenth.
// The link's rate has no say, since a full link makes that a poor guess.
func (p *pacing) yields(now time.Duration) bool {
	if now >= p.countedFrom+yieldFor {
		if float64(p.answers) < flood*(now-p.countedFrom).Seconds() {
			p.yieldsUntil = 0
		} else if p.yieldsUntil == 0 {
			p.yieldsUntil = now + longestYield
		}
		p.answers, p.countedFrom = 0, now
	}
	if p.yieldsUntil != 0 && now >= p.yieldsUntil {
		p.yieldsUntil = now + longestYield
		return false
	}
	return p.yieldsUntil != 0
}

// adapt follows a batch's time, so that the next one holds up mail for no longer than longestQueue.
func (p *pacing) adapt(batch *lookUps, roundTrip time.Duration) {
	switch width, queued := len(batch.names), batch.took-roundTrip; {
	case width == 0:
	case batch.answered < width: // the rest are still being asked for
		p.width = 1
	case queued > longestQueue:
		p.width = max(width/2, 1)
	case queued < longestQueue/2:
		p.width = min(max(2*width, p.width), widestWatch)
	default:
		p.width = width
	}
}

// A round goes through the list twice: for those who are safe, and then for all whom it has yet to check.
type round struct {
	beganMs  int64 // by the relays' time; zero until its first batch
	safeDone bool
}

func (r *round) Code(c *wire.Coder) {
	wire.Int(c, &r.beganMs, lastMs)
	c.Flags(&r.safeDone)
}

const (
	widestWatch = 16   // a link may turn thin at any moment, and mail then waits behind a whole batch
	watchShare  = 20   // a batch is followed by a rest of this many times the link's time for its bytes, which leaves the link to mail
	lookUpBytes = 1000 // about what three relays' answers for one name take

	longestQueue  = time.Second      // that a batch should put before mail
	shortestPause = 10 * time.Second // between rounds
	watchPatience = 3 * time.Second  // this, and two retry timeouts, is how long a name holds up those after it
)

func (w *watch) Code(c *wire.Coder) {
	c.Name(&w.from)
	c.Uint(new(uint64)) // release 4.0.0 stored the width
	wire.Int(c, &w.sinceMs, lastMs)
	wire.Int(c, &w.restMs, lastMs)
}

// pause is the rest after a round. Each answerer looks up one name, so it grows with their number. It also grows with the call's age.
func (s *Set) pause(c *call) time.Duration {
	const forEach, longest = 3 * time.Millisecond, 15 * time.Minute
	forAge := time.Duration(min(max(s.earliestMs()-c.startMs, 0)/10, longest.Milliseconds())) * time.Millisecond
	if c.watch.sinceMs == 0 {
		forAge = 0 // a question that comes late may be from a phone that is gone
	}
	return s.Env.Chance.Jitter(shortestPause + time.Duration(min(c.asked, MaxPeople))*forEach + forAge)
}

func (s *Set) rest(c *call, length time.Duration) {
	c.watch.sinceMs, c.watch.restMs = s.wallMs(), length.Milliseconds()
	s.lookUpAfter(c, length)
}

// restLeft is zero if the clock has been turned back, since it then tells nothing.
func (s *Set) restLeft(c *call) time.Duration {
	passed := s.wallMs() - c.watch.sinceMs
	if passed < 0 {
		return 0
	}
	return time.Duration(max(c.watch.restMs-passed, 0)) * time.Millisecond
}

func (s *Set) lookUpAfter(c *call, wait time.Duration) {
	if !s.Offline && s.mends(c) && c.watch.asking == nil {
		s.Env.After(&c.watch.alarm, wait, func() { s.lookUp(c) })
	}
}

// watched reports whether a new phone at a call's other end would have to be told of it.
func (s *Set) watched(c *call) bool {
	return s.phase(c) == Open || (s.mends(c) && needsHelp(c, s.peer(c, c.caller)))
}

// covered reports whether a call that came later looks up the same caller, so that many cost no more than one.
func (s *Set) covered(c *call) bool {
	later := s.calls[slices.Index(s.calls, c)+1:]
	return !c.mine && slices.ContainsFunc(later, func(other *call) bool { return other.caller == c.caller && s.watched(other) })
}

// owesLookUps reports whether some are under way or due.
func (s *Set) owesLookUps(c *call) bool {
	return c.watch.asking != nil || (!s.Offline && s.restLeft(c) == 0 && s.watched(c) && !s.covered(c))
}

// lookUps are one batch of a watch.
type lookUps struct {
	names     []string
	next      string // the name after those; empty at the end of the list
	answered  int
	took      time.Duration // until the last answer
	screening int           // the bytes of that question; see screen.go
}

// nextBatch passes over names that have never had a device. Those have no phone to lose, and the outbox looks for their first.
func (s *Set) nextBatch(c *call) *lookUps {
	people, batch := s.listing(c), new(lookUps)
	first, _ := slices.BinarySearchFunc(people, c.watch.from, listed.compare)
	round, passed := c.watch.round, 0
	width := cmp.Or(s.pacing.width, min(max(int(longestQueue.Seconds())*s.Links.Budget().DownRate()/lookUpBytes, 1), widestWatch))
	for _, p := range people[first:] {
		isSafe := c.mine && p.state == Safe
		if !isSafe && !round.safeDone {
			continue
		}
		if len(batch.names) == width || passed == batchSize {
			batch.next = p.name
			break
		}
		passed++
		isDone := c.mine && s.checked(p.name).UnixMilli() >= round.beganMs // perhaps for another call
		if !isDone && s.Cards.Exists(p.name) {
			batch.names = append(batch.names, p.name)
		}
	}
	return batch
}

func (s *Set) lookUp(c *call) {
	switch {
	case !s.watched(c) || s.covered(c):
		s.lookUpAfter(c, s.pause(c))
		return
	case !s.Links.Connected():
		s.lookUpAfter(c, shortestPause)
		return
	case c.mine && s.pacing.yields(s.Env.Now()):
		s.lookUpAfter(c, yieldFor)
		return
	}
	askedMs, _ := s.nowMs()
	c.watch.round.beganMs = cmp.Or(c.watch.round.beganMs, askedMs)
	w, batch, began := &c.watch, s.nextBatch(c), s.Env.Now()
	if len(batch.names) == 0 && batch.next == "" && !w.round.safeDone {
		w.from, w.round.safeDone = "", true
		batch = s.nextBatch(c)
	}
	w.asking, batch.screening = batch, s.screen(c, batch)
	if len(batch.names) > 0 {
		batch.took = watchPatience + 2*s.Links.Budget().RetryTimeout()
	}
	s.Env.After(&w.alarm, batch.took, func() { s.endBatch(c) })
	for _, name := range batch.names {
		s.Cards.RefreshRoutinely(name, func(fresh bool) {
			if fresh && c.mine && s.hasRoomForRow() {
				s.Cards.Confirm(name, time.UnixMilli(askedMs))
			}
			if !fresh || w.asking != batch {
				return
			}
			batch.answered, batch.took = batch.answered+1, s.Env.Now()-began
			if batch.answered == len(batch.names) {
				s.endBatch(c)
			}
		})
	}
}

func (s *Set) endBatch(c *call) {
	w, batch := &c.watch, c.watch.asking
	w.asking = nil
	w.alarm.Stop()
	if batch.answered < len(batch.names) && !s.Links.Connected() {
		s.lookUpAfter(c, shortestPause) // the same names are still owed
		return
	}
	busy := s.timeOfBytes(batch)
	w.from = batch.next
	s.pacing.adapt(batch, s.Links.Budget().RoundTrip())
	// Each rest follows those of the other calls, so that many take no more of the link than one.
	s.pacing.restsEnd = max(s.pacing.restsEnd, s.Env.Now()) + min(watchShare*busy, s.longestRest(batch))
	rest := s.pacing.restsEnd - s.Env.Now()
	switch {
	case batch.next != "":
	case w.round.safeDone:
		w.round, rest = round{}, rest+s.pause(c)
	default:
		w.round.safeDone = true
	}
	// The rest is only put off, so a relay that lies gains no more of the link.
	if s.followRumours(); len(w.suspects) > 0 && !w.isHurried {
		rest, w.isHurried = min(rest, shortestPause), true
	} else {
		w.isHurried = false
	}
	s.rest(c, rest)
	if s.hasRoomForRow() {
		record.Put(s.Env.Store, callKey(c.id), c)
	}
}

// longestRest is short after a batch that nobody answered. Unless the link is known to be thin, that was more likely spent waiting for relays that are down.
func (s *Set) longestRest(batch *lookUps) time.Duration {
	if batch.answered == 0 && !s.Links.Budget().Thin() {
		return shortestPause
	}
	return time.Minute + time.Minute*time.Duration(batch.screening)/time.Duration(max(len(batch.names), 1)*lookUpBytes)
}

// timeOfBytes is how long a batch kept the link busy. A wait for the round trip costs mail nothing. The link's rate may be
// out of date or only a floor, so it counts only within what the batch's own time allows.
func (s *Set) timeOfBytes(batch *lookUps) time.Duration {
	link := s.Links.Budget()
	byRate := pace.Transfer(len(batch.names)*lookUpBytes+batch.screening, link.DownRate())
	busy := min(byRate, batch.took-link.RoundTrip())
	if link.Thin() { // there even the round trip is mostly the time of bytes, and the rate is no better than a guess
		busy = min(2*byRate, batch.took)
	}
	return max(busy, batch.took-link.RetryTimeout(), 0)
}

// checked is the last time at which relays took a name's present phone to hold it, or zero.
func (s *Set) checked(name string) time.Time {
	if holder := s.Cards.Usable(name); holder != nil {
		if at := s.Cards.Confirmed(holder); at.UnixMilli() > 0 {
			return at
		}
	}
	return time.Time{}
}
