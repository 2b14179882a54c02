package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A device cannot tell a captured home from an overloaded network, and if a whole fleet sweeps, its
// handshakes cause an overload. So unless something waits for the search, each visit is as late as P3 allows.

const (
	usualRelays         = 64 // lists of that length stay on the stack
	relaysAVisit        = 12 // beyond those, for each further visit in a volley
	few                 = 3  // relays, whose visits leave a thin link room for more
	probeBytes          = 52
	dialBytes           = 3 * probeBytes     // with the kernel's repeats, if the relay is silent
	handshakeBytes      = 1150               // what a dial sends, if the relay answers
	thinAsks, thinDials = wire.VastRelays, 8 // are what the minute has room for, at a thin link's pace
	// A silent relay is sent quickAsks datagrams before it is left for a later pass, or blindAsks on a slow
	// link on which no other relay has answered them.
	quickAsks, blindAsks = 4, 2
)

// soonest returns the visit that is due first. Of those that are due already, it prefers the one that is listed first.
func (s *sweep) soonest(visits ...visit) (next visit) {
	for _, v := range visits {
		if v.target != nil && (next.target == nil || next.by > max(v.by, s.env.Now())) {
			next = v
		}
	}
	return next
}

// visit sends the datagram and makes the dial that are due.
func (s *sweep) visit() {
	now := s.env.Now()
	s.noteRate(s.links.Budget())
	if s.slow() && s.slowAt <= s.quickAt {
		s.slowAt = now
	}
	if !s.slow() {
		s.quickAt = now
	} else if s.quickAt != 0 && s.scouted == 0 && s.thin() { // it has just slowed, and the next keep-alive is too late
		for _, p := range s.links.Ranked() {
			s.scout(p)
		}
	}
	if s.spares() {
		s.sparedAt = now
	}
	s.links.Budget().NeedRush(s.needsRush())
	ask, dial := s.nextAsk(), s.nextDial()
	if s.needsWholeLink(ask) {
		s.links.YieldToSearch()
		// Dials and tunnels to silent home relays would hold up the first pass for as long as mail would.
		if ask.target != nil && ask.state == unvisited && s.trusted() && s.links.Connected() {
			s.links.Spare(now + 2*timers.ThinTurn)
		}
	}
	if ask.target != nil && s.roomAt(ask) <= now {
		volley, first := s.volley(ask.target, !s.thin()), ask.state == unvisited
		for _, t := range volley {
			s.ask(t)
			scale.Asked(s.env.Identity.Name, t.relay, s.env.Keeper.NewestRank())
		}
		if s.mayHaveSlowed() {
			s.links.HoldChunks()
		}
		s.askedAt += time.Duration(scale.Factor*len(volley)-1) * s.askGap()
		ask = s.nextAsk()
		if first {
			s.stepBy(s.askedAt + s.askGap()) // that relay's dial is yet to be timed
		}
	}
	s.spareFor(ask)
	if s.longDark() {
		s.links.SpendAsThinnest()
	}
	if dial.target != nil && dial.by <= now && !s.holdsDial(ask) {
		volley := s.volley(dial.target, !s.slow())
		for _, t := range volley {
			s.dial(t)
		}
		s.dialledAt += time.Duration(scale.Factor*len(volley)-1) * s.dialGap()
	}
	if dial.target != nil && dial.by > now {
		s.stepBy(dial.by)
	}
	if ask.target != nil {
		next := s.roomAt(ask)
		if s.thin() { // mail must yield in time, and an answer may show that the queue has gone
			next = min(next, max(ask.by-timers.LongestTrip, now+time.Second))
		}
		s.stepBy(next)
	}
	if dial.target != nil || s.probes.Busy() || s.probes.Fetching() {
		s.stepBy(max(dial.by, now+min(s.dialGap(), time.Second)))
	}
}

// roomAt is when a datagram leaves. A thin link's short buffer would drop one that joined its queue, so it waits for the
// mail that is ahead. If more keeps coming, it waits only for a while.
func (s *sweep) roomAt(ask visit) time.Duration {
	free := s.links.Budget().FreeAt() - timers.ThinTurn
	switch {
	case !s.thin():
		return ask.by
	case s.links.Yielding():
		return max(ask.by, free)
	}
	return max(ask.by, min(free, ask.by+timers.LongestTrip))
}

// needsWholeLink reports whether a thin link is fetching a claim, or its next datagram is part of a pass that must end within
// P3's minute. That after a start or a sleep does not count, or a phone that wakes only briefly would never send its mail.
func (s *sweep) needsWholeLink(ask visit) bool {
	now, budget := s.env.Now(), s.links.Budget()
	switch {
	case !s.thin():
		return false
	case s.probes.Fetching() && s.rolledAt > s.pausedUntil:
		return true
	case ask.target == nil || ask.heardAt <= s.pausedUntil:
		return false
	case ask.by > now+timers.LongestTrip && !(s.repeats(ask.target) && ask.asks > 0):
		return false
	}
	tries := s.tries()
	missed := slices.DeleteFunc(slices.Clone(s.targets), func(t *target) bool { return t.clearAt > ask.clearAt || !t.repeats(tries) })
	return len(missed) > few || budget.FreeAt() > max(ask.by, now)+timers.ThinTurn
}

// keepAlive brings routine visits forward.
func (s *sweep) keepAlive(p *links.Path) {
	s.aheadUntil = s.env.Now() + timers.KeepAlive
	s.scout(p)
}

// timeLink sends the home relays a datagram each. A throttle that passes bursts makes a link seem quick until it
// jams, and a jam looks like a block. Only a late datagram tells them apart, and it must leave ahead of the dials.
func (s *sweep) timeLink() {
	for _, t := range s.targets {
		if t.home && !s.thin() {
			s.probes.Ask(*t.relay, 0)
		}
	}
}

// Planning looks at every relay several times a second while the link is dark. So whatever holds for them all is worked out before the loop.
func (s *sweep) nextAsk() visit {
	first, quick, later := make(agenda, 0, usualRelays), make(agenda, 0, usualRelays), make(agenda, 0, usualRelays)
	// The first datagrams leave early enough that each relay could still be dialled in time. A thin link has
	// no time for so many dials, and so allows only for the datagrams.
	due, again, gap := timers.SweepDue-s.headStart(), timers.LaterPass, s.handshakeGap()
	now, alive, onReturn := s.env.Now(), s.links.Alive(), s.asksOnReturn()
	if s.thin() {
		due, gap = timers.ThinSweepDue, s.askGap()
	} else if alive && !s.returning() {
		again = timers.KeepAlive // or a short break at one visit would cost most of a minute
	}
	queued, repeatWait, tries, cautious, rush := s.queued(), s.repeatWait(), s.tries(), s.mayHaveSlowed(), s.rush()
	for _, t := range s.targets {
		switch {
		case s.probes.Pending(t.relay.Key), s.tidal(t), t.getsChances() && t.state != unvisited && !s.blocksDatagrams():
		case t.state == unvisited:
			first = first.with(visit{t, t.clearAt + due})
			if at, early := s.earlyAsk(t); early {
				quick = quick.with(visit{t, at})
			}
		case t.repeats(tries) && queued:
			quick = quick.with(visit{t, onReturn(t, now+time.Second)})
		case t.repeats(tries) && cautious:
			quick = quick.with(visit{t, onReturn(t, max(t.askedAt+repeatWait, rush.due(t)))})
		case t.repeats(tries):
			quick = quick.with(visit{t, onReturn(t, t.askedAt+repeatWait)})
		default:
			later = later.with(laterVisit(t, onReturn(t, t.askedAt+again), t.askAfter, alive))
		}
	}
	next := firstOf(first, gap)
	if next.target != nil {
		next.by = max(next.by, s.rollDue(next.target))
		if s.spares() {
			next.by = max(next.by, rush.due(next.target))
		}
		next.by = onReturn(next.target, next.by)
	}
	next = s.soonest(next, firstOf(quick, 0), s.cautiousAsk(), s.spread(s.ahead(firstOf(later, s.askGap()), 0), s.askedAt, timers.LaterPass), s.nextRetry())
	next.by = max(next.by, s.askedAt+s.askGap(), s.pausedUntil)
	return next
}

// earlyAsk reports whether a relay is asked before its usual time, and when. A search in a hurry waits for one
// answer to the roll, and no more. Any other device that has just started cannot tell how much of P3's minute is
// left, so it gives the roll time for two paths. A fleet may have started together, so those datagrams are spread.
func (s *sweep) earlyAsk(t *target) (at time.Duration, early bool) {
	budget := s.links.Budget()
	switch {
	case t.heardAt > s.progress.since:
		return 0, false
	case !s.progress.hurried():
		at = s.calledAt + s.rollTime() + timers.RollRetry + budget.RetryTimeout()
		if s.awaitsWholeRoll() {
			at = max(at, s.calledAt+wholeRoll+s.answerWait())
		}
		at += timers.FirstSpread / 1024 * time.Duration(t.lot%1024)
		if s.thin() { // it has no time for a pass that a late roll would have spared it, and its start was slow enough
			return s.calledAt, s.rolled && t.clearAt <= s.progress.since
		}
		return at, s.calledAt != 0 && t.clearAt <= s.progress.since
	case s.awaitsWholeRoll():
		return s.calledAt + wholeRoll + s.answerWait(), true
	case s.calledAt != 0 && s.rolled:
		return s.calledAt, true
	case s.calledAt != 0:
		return s.calledAt + s.rollTime(), true
	case budget.Measured():
		return t.clearAt + timers.HomeFirst + 2*s.links.DialGrace(), true
	}
	return t.clearAt + timers.HomeFirst + s.links.ExpectedTrip(), true
}

// tries is how many datagrams a silent relay is sent in a row, in case some are lost.
func (s *sweep) tries() int {
	if s.trusted() || !s.slow() {
		return quickAsks
	}
	return blindAsks
}

func (t *target) repeats(tries int) bool { return t.falseClaims == 0 && t.asks < tries }

func (s *sweep) repeats(t *target) bool { return t.repeats(s.tries()) }

func (s *sweep) ask(t *target) {
	if t.getsChances() {
		s.retriedAt = s.env.Now()
	}
	t.state, t.asks, t.answered, s.askedAt = max(t.state, asked), t.asks+1, false, s.env.Now()
	s.probes.Ask(*t.relay, t.asks-1)
}

// asked follows ask, when the datagram has had its turn on the link.
func (s *sweep) asked(relay roster.Relay, bytes int) {
	s.askBytes = bytes
	s.links.Budget().Spend(bytes)
	if s.thin() { // its pace may be above the thinnest link's
		s.links.Budget().Occupy(int(s.askGap()*pace.LeastRate/time.Second) - bytes)
	}
	if t := s.byKey[relay.Key]; t != nil {
		t.askedAt = s.env.Now()
		if t.asks == 1 {
			t.firstAskedAt = t.askedAt
		}
	}
}

// dialPeriod is the time between two dials to a silent relay.
func (s *sweep) dialPeriod() time.Duration {
	switch {
	case s.links.Revoked():
		return timers.IdlePass
	case s.dialsBlind():
		return timers.BlindPass
	}
	return timers.DialDue - min(s.links.DialGrace(), timers.DialDue-timers.SweepDue)
}

func (s *sweep) nextDial() visit {
	var claimants agenda
	first, later := make(agenda, 0, usualRelays), make(agenda, 0, usualRelays)
	period, claimantsAt := s.dialPeriod(), s.claimantsTurn()
	alive, onReturn, firstDial := s.links.Alive(), s.dialsOnReturn(), s.firstDials()
	for _, t := range s.targets {
		switch {
		case t.state == unvisited || t.guest != nil || s.probes.Pending(t.relay.Key) || s.tidal(t):
		case t.home && !s.links.Awaits(t.relay.Key):
		case t.state == asked:
			first = first.with(visit{t, onReturn(t, firstDial(t))})
		case t.state == claiming:
			claimants = claimants.with(visit{t, max(firstDial(t), claimantsAt)})
		default:
			later = later.with(laterVisit(t, onReturn(t, t.dialledAt+period), t.dialAfter, alive))
		}
	}
	due := firstOf(first, 0)
	if due.target != nil && s.spares() {
		due.by = max(due.by, min(s.rush().due(due.target), s.links.Budget().FreeAt()+timers.LongestTrip))
	}
	next := s.soonest(due, s.laterDial(firstOf(later, s.dialGap()), period), firstOf(claimants, 0))
	next.by = max(next.by, s.dialledAt+s.dialGap(), s.pausedUntil)
	return next
}

// claimantsTurn is when a relay whose claim has brought no roster may be dialled. It will most likely send a whole forged one.
// So on a slow link the others' claims go first, and each such dial then gets the time of a roster.
func (s *sweep) claimantsTurn() time.Duration {
	if !s.slow() {
		return 0
	}
	return max(s.dialledAt, s.refutedAt) + s.linkTime(handshakeBytes+relayBytes*len(s.targets))
}

// datagramsGrace is a relay's time to answer by datagram. A dial costs a relay a hundred times as much, so
// while datagrams pass it waits for the repeats, as far as P3 allows. A slow link on which only TCP may pass has
// no time to wait at all.
func (s *sweep) datagramsGrace() time.Duration {
	switch {
	case s.thin() && s.hurriesToFew():
		return 0
	case s.trusted():
		return max(s.answerWait(), min(quickAsks*s.answerWait(), timers.LongestRepeats))
	case s.slow():
		return 0
	}
	return s.answerWait()
}

// firstDials says when each relay's first dial is due.
func (s *sweep) firstDials() func(*target) time.Duration {
	grace, cautious, late := s.datagramsGrace(), s.mayHaveSlowed(), s.dialsLate()
	clearAt, rollDue := time.Duration(-1), time.Duration(0) // most relays were last heard together
	return func(t *target) time.Duration {
		at := t.firstAskedAt + grace
		if cautious || (!s.progress.hurried() && t.clearAt <= s.progress.since) {
			if t.clearAt != clearAt {
				clearAt, rollDue = t.clearAt, s.rollDue(t)
			}
			at = max(at, rollDue) // it was asked early, and its dial keeps the usual time
		}
		if late {
			at = max(at, t.clearAt+timers.LatestRush-timers.FirstPass-timers.SweepYield)
		}
		return at
	}
}

// dialsLate reports whether the first dials wait until their pass only just ends in time. A large network's relays cannot
// bear them from a whole fleet, and by then each has been sent two datagrams.
func (s *sweep) dialsLate() bool {
	return s.vast() && !s.progress.hurried() && !s.slow() && !s.blocksDatagrams() && !s.links.Dialer().HasChoice()
}

// laterVisit times a visit to a silent relay. A device with no link shuns nobody: the roster may have been lost on its way, and that
// relay may be the only one in reach.
func laterVisit(t *target, at, shunnedUntil time.Duration, alive bool) visit {
	if alive {
		at = max(at, shunnedUntil)
	}
	return visit{t, at}
}

// ahead brings a later visit forward to the latest keep-alive, if it would fall before the next. It still lets that
// keep-alive's roll answer first, and then waits some more. So a relay that has come back is not met by a whole network.
func (s *sweep) ahead(v visit, wait time.Duration) visit {
	if v.by < s.aheadUntil && !s.returning() {
		v.by = min(v.by, s.aheadUntil-timers.KeepAlive+s.rollTime()+wait)
	}
	return v
}

// spread has a device with no link make its routine visits evenly, to notice soon that the network is back.
func (s *sweep) spread(v visit, lastAt, period time.Duration) visit {
	if v.target != nil && !s.links.Alive() && v.falseClaims == 0 && !s.returning() {
		v.by = min(v.by, lastAt+period/time.Duration(len(s.targets)))
	}
	return v
}

// holdsDial reports whether a dial must wait. On a slow link datagrams go first, since they try twenty
// relays for the bytes of one handshake. On a thin link a dial also waits while datagrams are soon due, a
// queue drains, or another handshake has its turn.
func (s *sweep) holdsDial(ask visit) bool {
	if s.links.AwaitsRoster() {
		return true
	}
	if !s.thin() {
		// A relay that has made a false claim sends a whole forged roster on a link, and the true one would wait behind that.
		claims := s.probes.Fetching() || s.refutedAt > s.rolledAt && ask.target != nil && ask.state == unvisited
		return s.slow() && (s.probes.Busy() || claims && s.env.Now() < s.rolledAt+timers.LaterPass)
	}
	if s.hurriesToFew() && !s.probes.Fetching() && (ask.target == nil || ask.state != unvisited || ask.heardAt > s.progress.since) {
		return false // a connection costs little until its handshake, which still waits for its turn
	}
	asking := !s.onlyDialsPass() && ask.target != nil && ask.by < s.env.Now()+timers.FirstPass &&
		(ask.state == unvisited || (s.repeats(ask.target) && s.trusted()))
	return asking || s.probes.Fetching() || s.queued() || s.links.HandshakeWait() > 0
}

// hurriesToFew reports whether a search waits for so few relays that their datagrams leave room for a dial.
func (s *sweep) hurriesToFew() bool { return s.progress.hurried() && s.visitsFew() }

func (s *sweep) visitsFew() bool {
	visited := slices.DeleteFunc(slices.Clone(s.targets), func(t *target) bool { return t.state == unvisited })
	return len(visited) <= few
}

func (s *sweep) dial(t *target) {
	// When a device's link returns, all the dials of a later pass get through within seconds.
	var yield time.Duration
	atLeast := t.owedUntil - s.env.Now()
	if t.state == silent {
		yield = timers.SweepYield
	}
	if t.blind = t.state == silent && s.dialsBlind(); t.blind {
		atLeast = max(atLeast, timers.BlindDial)
	}
	if t.home {
		defer s.links.Insist(t.relay.Key)
	} else {
		t.guest, t.rushed = s.links.DialGuest(*t.relay, yield, atLeast), !s.thin()
		if t.state != unvisited { // a dial for a way in is not made once for each relay
			scale.Dialled(s.env.Identity.Name, t.relay)
		}
		if t.guest != nil {
			t.guest.LetHomeGoFirst(s.homeFirstUntil(t))
		}
	}
	t.dialledAt, s.dialledAt = s.env.Now(), s.env.Now()
	if t.state == asked || t.state == claiming {
		t.state = dialling
	}
	if t.guest == nil { // the links to that relay are not the sweep's to judge
		t.endDial(silent)
	}
}

// answerWait is how long a datagram's answer takes.
func (s *sweep) answerWait() time.Duration {
	return min(s.links.Budget().RetryTimeout(), timers.LongestTrip) + timers.QuietLink
}

// repeatWait is how long a datagram may take before it counts as lost. A pass fills a thin link, so each answer
// comes a little later than the one before, and repeats would make the rest later still.
func (s *sweep) repeatWait() time.Duration {
	if !s.thin() {
		return s.answerWait()
	}
	return max(s.answerWait(), min(s.lastTrip+timers.ThinTurn, 2*s.answerWait()))
}

// rollTime is how long the roll's answer takes.
func (s *sweep) rollTime() time.Duration { return wire.RollWait + s.answerWait() }

// rollDue is when the next roll should have spoken for a relay, which is not visited before that. If the
// link was quick at the last roll, a late one more likely means overloaded relays than a slow link. Visits
// would add to their load, so the device waits as long as P3 allows.
func (s *sweep) rollDue(t *target) time.Duration {
	usual := s.links.KeepAlive() + s.rollTime()
	switch {
	case s.quickAt <= t.clearAt, s.slow() && s.blocksDatagrams(): // its dials need all the time that is left
		return t.clearAt + usual
	case s.thin():
		return t.clearAt + max(usual, timers.ThinLateRoll+s.shortSaving)
	case s.vast():
		return t.clearAt + timers.LateRoll
	}
	return t.clearAt + min(timers.LateRoll, max(usual, timers.LateRoll-s.headStart()))
}

// headStart is how much sooner the first pass over a large roster must be, to leave time for the repeats.
func (s *sweep) headStart() time.Duration {
	if s.vast() { // its datagrams go faster instead
		return time.Second
	}
	return time.Duration(max(scale.Factor*len(s.targets)-usualRelays, 0)) * timers.ProbeGap
}

// askGap is the time between two datagrams. A thin link's rate is known only roughly, so it is paced as the thinnest.
// Once no relay is heard, no mail needs the link, and they may take half of its measured rate.
func (s *sweep) askGap() time.Duration {
	budget := s.links.Budget()
	if s.spares() {
		return max(silentRushGap, s.linkTime(probeBytes))
	}
	if !s.thin() && s.vast() {
		return max(timers.VastProbeGap, s.linkTime(probeBytes))
	}
	if !s.thin() {
		return max(timers.ProbeGap, s.linkTime(probeBytes))
	}
	heard := func(p *links.Path) bool { return s.env.Now() < p.HeardAt()+timers.ThinKeepAlive+timers.LongestTrip }
	if !s.trusted() || slices.ContainsFunc(s.links.Ranked(), heard) {
		return pace.Transfer(s.askBytes, pace.LeastRate)
	}
	return pace.Transfer(s.askBytes, max(budget.SweepRate()/2, pace.LeastRate))
}

func (s *sweep) dialGap() time.Duration {
	if s.spares() {
		return s.askGap() // hardly any will connect
	}
	if left, dials := s.lastChance(); dials > 0 {
		return min(max(left/time.Duration(dials), s.linkTime(probeBytes)), s.handshakeGap())
	}
	return s.handshakeGap()
}

func (s *sweep) handshakeGap() time.Duration {
	return max(min(timers.FirstPass/time.Duration(scale.Factor*len(s.targets)), timers.RushGap), s.linkTime(handshakeBytes))
}

// slow reports whether the link's rate sets the pace of a rush of dials.
func (s *sweep) slow() bool { return s.handshakeGap() > timers.RushGap }
