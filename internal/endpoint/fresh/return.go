package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/internal/protocol/wire"
)

// When a blackout ends, a whole fleet is in the middle of its sweeps, and lacks a proof. One roll tells as much as all their visits,
// and is a proof too. So from the first sign of the network a device is returning: it calls the roll once, and then sweeps the relays
// that this has missed. A liar can fall silent and speak as it likes, so meanwhile each visit still leaves by the last moment that
// keeps P3. A dial then follows a datagram, whose answer spares it.
type blackout struct {
	darkAt     time.Duration // since then nothing has been heard, and the roll is overdue; otherwise zero
	lastRollAt time.Duration // the last before that
	wasThin    bool          // then. A dial that sits out the blackout makes any link seem so.
	returnedAt time.Duration
	calmUntil  time.Duration // the roll has had its say by then
}

func (s *sweep) returning() bool { return s.env.Now() < s.calmUntil && !s.progress.hurried() }

func (s *sweep) stillDark() bool { return s.darkAt > max(s.answeredAt, s.links.SignAt()) }

// lookForReturn allows one return in each of P3's minutes.
func (s *sweep) lookForReturn() {
	now, signAt := s.env.Now(), max(s.answeredAt, s.links.SignAt())
	switch {
	case now < s.pausedUntil+timers.SweepPause: // a phone that has just woken is in no crowd, and may have no time for one thing after another
	case s.darkAt == 0:
		quiet := s.links.Silent() && now > signAt+timers.QuietLink && !s.returning()
		if quiet && s.rolledAt != 0 && now > s.rolledAt+s.links.KeepAlive() {
			s.darkAt, s.wasThin = now, s.links.WasThin()
		}
	case signAt >= s.darkAt:
		s.darkAt = 0
		if s.returnedAt == 0 || now >= s.returnedAt+timers.Unbroken {
			s.returnedAt, s.lastRollAt = now, s.rolledAt
			s.calmUntil = now + timers.CalmReturn + 2*s.links.Budget().TurnLength()
			s.links.KnockNow()
		}
	}
	if now < s.calmUntil {
		s.stepBy(s.calmUntil)
	}
}

// endReturn follows an answer to the roll. The first leaves after a moment, and if the relays are busy it lacks many that the second has.
func (s *sweep) endReturn(calledAt time.Duration) {
	if calledAt < s.returnedAt {
		return
	}
	missed := 0
	for _, t := range s.targets {
		if t.heardAt >= s.lastRollAt && t.heardAt < s.returnedAt {
			missed++
		}
	}
	end := s.env.Now()
	if missed > few {
		end += timers.RollRetry - wire.FreshnessWait
	}
	s.calmUntil = min(s.calmUntil, end)
}

// inFirstMinute reports whether a relay's first visits are under way, and may still be in time for a roster that it has had since it was last heard.
func (t *target) inFirstMinute(now time.Duration) bool {
	return t.state != silent && now < t.clearAt+timers.Unbroken
}

// lastFirstDial is how long after a relay was last heard the first dials must begin, if every relay may shake hands.
func (s *sweep) lastFirstDial() time.Duration {
	pass := time.Duration(scale.Factor*len(s.targets)) * s.handshakeGap()
	return min(timers.RushEnd-4*s.links.Budget().RoundTrip()-pass, timers.LatestRush-timers.SweepYield)
}

// rollExpected is when a returning device should have had the roll, if the relays are not busy.
func (s *sweep) rollExpected() time.Duration {
	return s.returnedAt + timers.AfterBlackout + 5*s.links.Budget().RoundTrip()
}

// A retiming says when a visit to a relay leaves that would usually leave at some time.
type retiming func(t *target, usual time.Duration) time.Duration

func asUsual(_ *target, usual time.Duration) time.Duration { return usual }

func (s *sweep) asksOnReturn() retiming {
	if !s.returning() {
		return asUsual
	}
	now, thin, asItWas, answerWait := s.env.Now(), s.thin(), s.isAsItWas(), s.answerWait()
	period, lastDial, pass, tries, expected := s.dialPeriod(), s.lastFirstDial(), s.askPass(), s.tries(), s.rollExpected()
	return func(t *target, usual time.Duration) time.Duration {
		unasked := t.askedAt < s.returnedAt
		switch p := t.guest; {
		case t.falseClaims > 0:
			return usual
		case p != nil && !p.Dialling() && !p.Begun() && unasked: // its answer spares the handshake
			return min(usual, p.MovedAt()+timers.LongestTurnWait/2-answerWait)
		case !t.inFirstMinute(now) && t.asks > 0 && thin:
			return t.askedAt + timers.LaterPass
		case t.state == silent && p == nil && unasked:
			return min(t.askedAt+timers.LaterPass, t.dialledAt+period-answerWait) + timers.AfterBlackout
		case !t.inFirstMinute(now) && t.asks > 0:
			return t.askedAt + timers.LaterPass + timers.AfterBlackout
		case !asItWas:
			return usual
		}
		last := min(t.clearAt+lastDial-answerWait-time.Duration(max(quickAsks-t.asks, 1))*pass, expected)
		if t.state == asked && unasked && !t.repeats(tries) { // one more may spare the dial
			return last
		}
		return max(usual, last)
	}
}

func (s *sweep) dialsOnReturn() retiming {
	if !s.returning() {
		return asUsual
	}
	now, byDatagram, lastDial, expected := s.env.Now(), s.goesByDatagram(), s.lastFirstDial(), s.rollExpected()
	return func(t *target, usual time.Duration) time.Duration {
		switch {
		case t.falseClaims > 0:
			return usual
		case t.inFirstMinute(now):
			return max(usual, min(t.clearAt+lastDial, s.calmUntil))
		case byDatagram:
			return max(usual, s.calmUntil)
		case t.state == silent: // the kernel went on repeating the dial before for as long
			return usual + timers.AfterBlackout
		}
		return max(usual, expected)
	}
}

// goesByDatagram reports whether the link is thin and passes datagrams. Its few dials then keep no promise, and would hold up its first link.
func (s *sweep) goesByDatagram() bool { return s.wasThin && s.thin() && s.trusted() }

// isAsItWas reports whether an answer has shown that the link has not slowed in the blackout.
func (s *sweep) isAsItWas() bool {
	trip, at := s.links.NewestConnection()
	if s.answeredAt > at {
		trip, at = s.lastTrip, s.answeredAt
	}
	return !s.thin() && at >= s.returnedAt && trip <= max(timers.ThinTurn/4, 2*s.links.TripBeforeSilence())
}

// homeFirstUntil is how long a guest that is dialled now lets the home relays shake hands first. It is zero unless the link is dark.
func (s *sweep) homeFirstUntil(t *target) time.Duration {
	switch {
	case s.darkAt == 0 && !s.returning() && !t.blind, t.falseClaims > 0:
		return 0
	case t.inFirstMinute(s.env.Now()) && t.state != unvisited:
		return t.clearAt + timers.DialDue - 4*s.links.Budget().RoundTrip()
	case t.blind, s.goesByDatagram():
		return s.env.Now() + timers.BlindPass
	}
	// The relay may have come into reach just after the last packet of the dial before, which may have been a brief one.
	last := t.dialledAt + timers.LaterDial - time.Second + timers.RosterDue - 4*s.links.Budget().RoundTrip()
	return min(s.env.Now()+timers.LossyDial+timers.AfterBlackout, last)
}

// callOnReturn calls the roll through the first path that has worked since, and again if that closes or the roster changes.
func (s *search) callOnReturn() {
	if at := s.sweep.returnedAt; s.env.Now() < s.sweep.calmUntil && !s.roll.calledSince(at) {
		ranked := s.links.Ranked()
		if first := slices.IndexFunc(ranked, func(p *links.Path) bool { return p.HeardAt() >= at && s.roll.takes(p) }); first >= 0 {
			s.roll.urgent = true
			s.roll.begin(ranked[first])
			s.monitor.awaitReturnsRoll(ranked[first])
		}
	}
}
