package fresh

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A sweep keeps P3 by one rule: every relay is heard from, or tried, often enough to fetch a roster
// from it within the minute. The roll nearly always hears from all. A relay that it misses is asked by
// datagram and, if that brings nothing, dialled as a guest, since many networks pass only TCP.
//
// A device cannot tell a captured home from an overloaded network, and if a whole fleet sweeps, its
// handshakes cause an overload. So each visit is as late as P3 allows.
type sweep struct {
	env     *env.Env
	links   *links.Set
	search  probe.Search
	targets []*target // in the roster's order
	version uint64    // of that roster
	hurried bool      // see opening

	askedAt, dialledAt time.Duration // of the last visits
	scouted            int           // datagrams; see scout
	trip, timedAt      time.Duration // of a datagram
	quickAt            time.Duration // when the link last seemed able to carry a rush
	aheadUntil         time.Duration // see visitAhead
	firstRollDue       time.Duration // see awaitFirstRoll
	pausedUntil        time.Duration
	stepAt             time.Duration
	stepping           host.Alarm
	stepped            func()
}

const (
	usualRelays    = 64 // lists of that length stay on the stack
	probeBytes     = 52
	handshakeBytes = 1150 // what a dial sends, if the relay answers
	// A silent relay is sent quickAsks datagrams before it is left for a later pass, or blindAsks if no other
	// relay is answering them either.
	quickAsks, blindAsks = 4, 2
)

// newSweep calls stepped when it is time for the next step.
func newSweep(env *env.Env, links *links.Set, stepped func()) *sweep {
	s := &sweep{env: env, links: links, stepped: stepped}
	s.search.Config = probe.Config{
		Host:    env.Host,
		Rank:    env.Keeper.NewestRank,
		Rate:    links.Budget().SweepRate,
		Take:    func(update []byte) bool { return env.Keeper.Take(update) == nil },
		Removed: func(key roster.Key) bool { return s.find(key) == nil },
		Asked:   s.asked,
		Timed:   s.timed,
		Learnt:  s.learn,
	}
	return s
}

func (s *sweep) find(key roster.Key) *target {
	if at := slices.IndexFunc(s.targets, func(t *target) bool { return t.relay.Key == key }); at >= 0 {
		return s.targets[at]
	}
	return nil
}

// followRoster is told whether new relays are expected to answer now, as at a start, or only within P3's minute.
func (s *sweep) followRoster(expected bool) {
	held, now := s.env.Roster(), s.env.Now()
	known := make(map[roster.Key]*target, len(s.targets))
	for _, t := range s.targets {
		known[t.relay.Key] = t
	}
	s.targets, s.version = make([]*target, 3*len(held.Cells)), held.Version
	home := held.Home(s.env.Identity.Name)
	for place := range s.targets {
		relay := &held.Cells[place/3].Relays[place%3]
		t := known[relay.Key]
		if t == nil {
			t = &target{clearAt: now, lot: s.env.Chance.Uint32()}
			if expected {
				t.rolledAt, t.unheard = t.clearAt, true
			}
		}
		t.relay, t.place, t.home = relay, place, place/3 == home
		t.forgive()
		s.targets[place] = t
	}
}

// restart tries every silent relay afresh, after a change of network.
func (s *sweep) restart() {
	for _, t := range s.targets {
		t.asks, t.dials, t.answered = 0, 0, false
	}
	s.timedAt, s.scouted = 0, 0
	s.pause()
}

// expectAgain takes each relay that has not been heard since some time for one that has yet to be tried.
func (s *sweep) expectAgain(since time.Duration) {
	for _, t := range s.targets {
		if t.unheard || !t.spoke || t.clearAt < since {
			t.clearAt, t.unheard, t.asks, t.dials = max(t.clearAt, since), true, 0, 0
		}
	}
}

// oweWholeTime has the next dial to each silent relay last until SecondPatience after the one before began. Two dials
// of the usual length would be over sooner.
func (s *sweep) oweWholeTime() {
	for _, t := range s.targets {
		if t.unheard {
			t.owedUntil = t.dialledAt + timers.SecondPatience
		}
	}
}

// pause gives the home relays and the roll their chance first.
func (s *sweep) pause() { s.pausedUntil = s.env.Now() + timers.SweepPause + s.links.DialGrace() }

// awaitFirstRoll gives the first roll time for two paths. A device that has just started cannot tell how
// much of P3's minute is left, so it then asks the relays that are missing. Their dials keep the usual
// time, since a fleet may have started together. One in a hurry waits for one answer, and no more.
func (s *sweep) awaitFirstRoll(first *call) {
	switch due := first.at + wire.RollWait + s.answerWait(); {
	case s.hurried && first.answers > 0:
		s.firstRollDue = min(cmp.Or(s.firstRollDue, due), s.env.Now())
	case s.hurried:
		s.firstRollDue = due
	case s.firstRollDue == 0:
		s.firstRollDue = due + timers.RollRetry + s.links.Budget().RetryTimeout()
	}
}

// firstVisitsDue is when relays that have not been heard since the start are asked, or zero for no sooner than others.
func (s *sweep) firstVisitsDue(t *target) time.Duration {
	switch {
	case !s.hurried && s.links.Budget().Thin(): // it has no time for a pass that a late roll would have spared it
		return 0
	case !s.hurried || s.firstRollDue != 0:
		return s.firstRollDue
	case s.links.Budget().Measured():
		return t.clearAt + timers.HomeFirst + 2*s.links.DialGrace()
	}
	return t.clearAt + timers.HomeFirst
}

// triedAll reports whether every relay has been heard since the start, or has failed a dial.
func (s *sweep) triedAll() bool {
	return !slices.ContainsFunc(s.targets, func(t *target) bool {
		if t.home {
			return t.unheard && s.links.HomeUntried()
		}
		return t.unheard && (t.dials == 0 || t.guest != nil)
	})
}

// overdue reports whether a restart would put off the dial to a relay that has not been heard lately.
func (s *sweep) overdue() bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool {
		return !t.home && (t.dials == 0 || t.dials == 1 && t.guest != nil) && (t.unheard || s.env.Now() > t.clearAt+timers.Overdue)
	})
}

// missedSince reports whether a relay that was lately on the roll has not been since some time.
func (s *sweep) missedSince(since time.Duration) bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool {
		return !t.home && t.rolledAt < since && t.rolledAt > since-timers.SweepDue
	})
}

// visitAhead is called at a keep-alive, when the radio is awake anyway. Routine visits that would fall
// before the next keep-alive are then made now.
func (s *sweep) visitAhead() { s.aheadUntil = s.env.Now() + timers.KeepAlive }

// timed believes the quickest of the answers that come together, since a liar may hold its own back.
func (s *sweep) timed(trip time.Duration) {
	if now := s.env.Now(); s.timedAt == 0 || trip < s.trip || now > s.timedAt+timers.FirstPass {
		s.trip, s.timedAt = trip, now
		s.links.ObserveDatagram(trip)
	}
}

// working reports whether datagrams are known to get through.
func (s *sweep) working() bool { return s.timedAt != 0 && s.env.Now() < s.timedAt+timers.LaterPass }

// trusted reports whether silence more likely means lost datagrams than a network that passes none. A thin link
// has no time to dial every relay, so it goes by any answer that it has had on this network.
func (s *sweep) trusted() bool { return s.working() || s.timedAt != 0 && s.links.Budget().Thin() }

// large reports whether the roster has so many cells that relays could not bear every device's roll.
func (s *sweep) large() bool { return len(s.targets) > 3*wire.MaxRollCells }

// sparesRoll reports whether each relay of a large roster is asked by datagram instead. Those must fit into a
// quarter of the link, and must pass, or be yet to be tried.
func (s *sweep) sparesRoll() bool {
	untried := s.scouted == 0 && s.timedAt == 0
	return s.large() && linkTime(s.links, probeBytes*len(s.targets)) < timers.SweepDue/4 && (untried || s.working())
}

// scout finds out beforehand whether datagrams pass, from a relay that is known to be there.
func (s *sweep) scout(p *links.Path) {
	if s.links.Budget().Thin() && s.timedAt == 0 && s.scouted < quickAsks || s.large() && !s.working() {
		s.search.Ask(p.Relay(), s.scouted)
		s.scouted++
	}
}

// repeats reports whether a silent relay is soon asked again, in case its datagram was lost.
func (s *sweep) repeats(t *target) bool {
	return t.falseClaims == 0 && (t.asks < blindAsks || t.asks < quickAsks && s.trusted())
}

func (s *sweep) learn(relay roster.Relay, outcome probe.Outcome, asOf time.Duration) {
	t := s.find(relay.Key)
	if t == nil {
		return
	}
	t.answered = true
	if outcome == probe.NothingNewer {
		t.clear(asOf)
	} else {
		t.blame(s.env.Now())
	}
	s.wakeAt(s.env.Now())
}

// wake clears the alarm, which each part then sets for its own next step.
func (s *sweep) wake() {
	if s.stepAt != 0 && s.env.Now() > s.stepAt+timers.SweepPause {
		s.pause() // the device has slept
	}
	s.stepping.Stop()
	s.stepAt = 0
}

// step makes the visits that are due.
func (s *sweep) step() {
	now, owed := s.env.Now(), s.owed()
	if s.dialGap() <= timers.RushGap {
		s.quickAt = now
	}
	ask, dial := s.nextAsk(owed), s.nextDial(owed)
	if ask.target != nil && ask.by <= now {
		s.ask(ask.target)
		ask = s.nextAsk(s.owed())
	}
	if dial.target != nil && dial.by <= now && !s.holdsDial(ask) {
		s.dial(dial.target)
	}
	if ask.target != nil {
		s.wakeAt(ask.by)
	}
	if dial.target != nil || len(owed) < len(s.targets) {
		s.wakeAt(max(dial.by, now+min(s.dialGap(), time.Second)))
	}
}

func (s *sweep) wakeAt(at time.Duration) {
	if s.stepAt == 0 || at < s.stepAt {
		s.stepAt = max(at, s.env.Now())
		s.stepping.Set(s.env.Host, at, s.stepped)
	}
}

// owed leaves out the relays whose claim is being fetched.
func (s *sweep) owed() []*target {
	if !s.search.Busy() && !s.search.Fetching() {
		return s.targets
	}
	return slices.DeleteFunc(slices.Clone(s.targets), func(t *target) bool { return s.search.Pending(t.relay.Key) })
}

// hearLinks clears the relays that have spoken on a link, since they would have named a newer roster.
func (s *sweep) hearLinks() {
	for _, p := range s.links.Ranked() {
		if t := s.find(p.Relay().Key); t != nil && t.falseClaims == 0 && !s.links.Ahead(p) {
			t.clear(p.HeardAt())
		}
	}
}

func (s *sweep) nextAsk(owed []*target) visit {
	first, quick, later := make([]visit, 0, usualRelays), make([]visit, 0, usualRelays), make([]visit, 0, usualRelays)
	due, again := timers.SweepDue, timers.LaterPass
	if s.links.Budget().Thin() {
		due = timers.ThinSweepDue
	} else if s.links.Alive() {
		again = timers.KeepAlive // or a short break at one visit would cost most of a minute
	}
	for _, t := range owed {
		switch {
		case t.asks == 0:
			first = append(first, visit{t, t.clearAt + due})
			if due := s.firstVisitsDue(t); t.unheard && due != 0 {
				quick = append(quick, visit{t, due})
			}
		case s.repeats(t) && s.links.Queued():
			quick = append(quick, visit{t, s.env.Now() + time.Second})
		case s.repeats(t):
			quick = append(quick, visit{t, t.askedAt + s.answerWait()})
		default:
			later = append(later, visit{t, s.ahead(max(t.askedAt+again, s.shunned(t.askAfter)))})
		}
	}
	// The first datagrams leave early enough that each relay could still be dialled in time. A thin link has
	// no time for so many dials, and so allows only for the datagrams.
	gap := s.dialGap()
	if s.links.Budget().Thin() {
		gap = s.askGap()
	}
	next := firstOf(first, gap)
	if next.target != nil {
		next.by = max(next.by, s.rollDue(next.target))
	}
	for _, other := range []visit{s.spread(firstOf(later, s.askGap()), s.askedAt, timers.LaterPass), firstOf(quick, 0)} {
		if other.target != nil && (next.target == nil || next.by > max(other.by, s.env.Now())) {
			next = other
		}
	}
	next.by = max(next.by, s.askedAt+s.askGap(), s.pausedUntil, s.links.DiallingUntil())
	return next
}

func (s *sweep) ask(t *target) {
	t.asks, t.answered, s.askedAt = t.asks+1, false, s.env.Now()
	s.search.Ask(*t.relay, t.asks-1)
}

// asked follows ask, when the datagram has had its turn on the link.
func (s *sweep) asked(relay roster.Relay) {
	s.links.Budget().Spend(probeBytes)
	t := s.find(relay.Key)
	if t == nil {
		return
	}
	t.askedAt = s.env.Now()
	if t.asks == 1 {
		t.silentAt = t.askedAt
		// A slow link on which only TCP may pass has no time to wait for an answer.
		if s.working() || s.dialGap() <= timers.RushGap {
			t.silentAt += s.answerWait()
		}
		if t.unheard && !s.hurried {
			t.silentAt = max(t.silentAt, s.rollDue(t))
		}
	}
}

func (s *sweep) nextDial(owed []*target) visit {
	var claimants []visit
	first, later := make([]visit, 0, usualRelays), make([]visit, 0, usualRelays)
	period := timers.DialDue - min(s.links.DialGrace(), timers.DialDue-timers.SweepDue)
	if s.links.Revoked() {
		period = timers.IdlePass
	}
	for _, t := range owed {
		switch {
		case t.home && !s.links.Awaits(t.relay.Key) || t.asks == 0 || t.guest != nil:
		case t.dials > 0:
			later = append(later, visit{t, s.ahead(max(t.dialledAt+period, s.shunned(t.dialAfter)))})
		case t.answered:
			claimants = append(claimants, visit{t, t.silentAt})
		default:
			first = append(first, visit{t, t.silentAt})
		}
	}
	routine := s.spread(firstOf(later, s.dialGap()), s.dialledAt, period)
	next := firstOf(first, 0)
	for _, other := range []visit{routine, firstOf(claimants, 0)} {
		if other.target != nil && (next.target == nil || next.by > max(other.by, s.env.Now())) {
			next = other
		}
	}
	next.by = max(next.by, s.dialledAt+s.dialGap(), s.pausedUntil)
	return next
}

// shunned is when a blamed relay may be visited again. A device with no link shuns nobody: the roster may have
// been lost on its way, and that relay may be the only one left in reach.
func (s *sweep) shunned(until time.Duration) time.Duration {
	if !s.links.Alive() {
		return 0
	}
	return until
}

// spread has a device with no link make its routine visits evenly, to notice soon that the network is back.
func (s *sweep) spread(v visit, lastAt, period time.Duration) visit {
	if v.target != nil && !s.links.Alive() && v.falseClaims == 0 {
		v.by = min(v.by, lastAt+period/time.Duration(len(s.targets)))
	}
	return v
}

// ahead brings a routine visit forward to the latest keep-alive, if it would fall before the next.
func (s *sweep) ahead(at time.Duration) time.Duration {
	if at < s.aheadUntil {
		return min(at, s.aheadUntil-timers.KeepAlive)
	}
	return at
}

// holdsDial reports whether a dial must wait. On a slow link datagrams go first, since they try twenty
// relays for the bytes of one handshake. On a thin link a dial also waits while datagrams are soon due, a
// queue drains, or another handshake has its turn.
func (s *sweep) holdsDial(ask visit) bool {
	if s.links.AwaitsRoster() {
		return true
	}
	if !s.links.Budget().Thin() {
		return s.dialGap() > timers.RushGap && s.search.Busy()
	}
	asking := ask.target != nil && ask.by < s.env.Now()+timers.FirstPass && (ask.asks == 0 || s.repeats(ask.target) && s.trusted() && !s.hurriesToFew())
	return asking || s.search.Fetching() || s.links.Queued() || s.links.HandshakeWait() > 0
}

// hurriesToFew reports whether a search waits for so few relays that their datagrams leave room for a dial.
func (s *sweep) hurriesToFew() bool {
	const few = 3
	asked := slices.DeleteFunc(slices.Clone(s.targets), func(t *target) bool { return t.asks == 0 })
	return s.hurried && len(asked) <= few
}

func (s *sweep) dial(t *target) {
	// When a device's link returns, all the dials of a later pass get through within seconds.
	var yield time.Duration
	if t.dials > 0 {
		yield = timers.SweepYield
	}
	if t.home {
		defer s.links.Insist(t.relay.Key)
	} else {
		t.guest, t.rushed = s.links.DialGuest(*t.relay, yield, t.owedUntil-s.env.Now()), !s.links.Budget().Thin()
	}
	t.dialledAt, s.dialledAt = s.env.Now(), s.env.Now()
	if t.asks > 0 {
		t.dials++
	}
}

// answerWait is how long a datagram's answer takes.
func (s *sweep) answerWait() time.Duration {
	return min(s.links.Budget().RetryTimeout(), timers.LongestTrip) + timers.QuietLink
}

// rollDue is when the next roll should have spoken for a relay, which is not visited before that. If the
// link was quick at the last roll, a late one more likely means overloaded relays than a slow link. Visits
// would add to their load, so the device waits as long as P3 allows.
func (s *sweep) rollDue(t *target) time.Duration {
	if s.quickAt > t.clearAt {
		return t.clearAt + timers.LateRoll
	}
	return t.clearAt + s.links.KeepAlive() + wire.RollWait + s.answerWait()
}

// askGap is the time between two datagrams. Any thin link is paced as the thinnest, since its rate is known
// only roughly, and even at that pace every relay is asked in time.
func (s *sweep) askGap() time.Duration {
	if s.links.Budget().Thin() {
		return pace.Transfer(probeBytes, pace.LeastRate)
	}
	return max(timers.ProbeGap, linkTime(s.links, probeBytes))
}

func (s *sweep) dialGap() time.Duration {
	return max(min(timers.FirstPass/time.Duration(len(s.targets)), timers.RushGap), linkTime(s.links, handshakeBytes))
}
