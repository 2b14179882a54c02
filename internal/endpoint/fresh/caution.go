package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/scale"
)

// A link that has fallen silent may have become the thinnest, and nothing would show that. So its visits begin as soon as
// the roll is due, and go at the thinnest link's pace. Those that do not fit leave in a rush, at the last moment that suits
// both the link as it was measured and a long one. On a thin one, whatever follows the rush is too late.

// shortQueue is the most that a datagram joins.
const shortQueue = 300 * time.Millisecond

func (s *sweep) mayHaveSlowed() bool {
	return !s.thin() && !s.progress.hurried() && s.links.Silent() && (!s.slow() || s.fitsThinLink())
}

// fitsThinLink reports whether datagrams alone could keep P3 on the thinnest link, and have yet to show what this one is.
// A device that has other ways needs the time to dial through each.
func (s *sweep) fitsThinLink() bool {
	shown := s.answeredSince(s.rolledAt + timers.KeepAlive/2)
	return s.answeredAt != 0 && !shown && !s.links.Dialer().HasChoice() && !s.vast()
}

// spares reports whether dials and knocks then leave the link to them. That ends with the first rush.
func (s *sweep) spares() bool {
	return s.fitsThinLink() && s.mayHaveSlowed() && s.env.Now() < s.rolledAt+timers.Unbroken
}

// lastChance is the time that is left for the first dials that a silent link has put off, and how many those are. One word from
// a liar ends the silence and clears no other relay, so they must still leave in time.
func (s *sweep) lastChance() (left time.Duration, dials int) {
	now, budget := s.env.Now(), s.links.Budget()
	if s.sparedAt == 0 || now >= s.sparedAt+timers.Unbroken || s.thin() {
		return 0, 0
	}
	oldest := now
	for _, t := range s.targets {
		if t.state == asked && !t.home && t.clearAt < s.sparedAt && now < t.clearAt+timers.Unbroken {
			oldest, dials = min(oldest, t.clearAt), dials+1
		}
	}
	return oldest + timers.RushEnd - 4*budget.RoundTrip() - now, dials
}

// spareFor keeps knocks and dials off the link while a datagram is about to leave, unless one has just been answered.
func (s *sweep) spareFor(ask visit) {
	if now := s.env.Now(); ask.target != nil && ask.by < now+2*timers.ThinTurn && s.spares() && s.answeredAt < now-timers.LongestTrip && !s.returning() {
		s.links.Spare(ask.by + timers.QuietLink/2)
	}
}

func (s *sweep) cautiousAsk() visit {
	if !s.mayHaveSlowed() || s.vast() {
		return visit{}
	}
	visits, tries, wait, spares, onReturn := make(agenda, 0, usualRelays), s.tries(), s.repeatWait(), s.spares(), s.asksOnReturn()
	for _, t := range s.targets {
		if t.repeats(tries) && !(t.home && spares) && !s.probes.Pending(t.relay.Key) {
			visits = visits.with(visit{t, onReturn(t, max(t.clearAt+timers.KeepAlive, t.askedAt+wait))})
		}
	}
	next := firstOf(visits, 0)
	next.by = max(next.by, s.links.Budget().FreeAt()-shortQueue)
	return next
}

// A rush is the last moment for a relay's next visit. It leaves time for its other visits, and for the roster.
type rush struct{ afterClear, perAsk time.Duration }

func (r rush) due(t *target) time.Duration {
	return t.clearAt + r.afterClear - time.Duration(quickAsks-t.asks)*r.perAsk
}

func (s *sweep) rush() rush {
	if s.spares() {
		asMeasured := timers.RushEnd - 4*s.links.Budget().RoundTrip() - time.Duration(3*len(s.targets))*s.askGap()
		return rush{afterClear: min(asMeasured, timers.LatestRush)}
	}
	return rush{timers.DialDue - 2*s.answerWait(), s.askPass()}
}

// askPass is the time between two datagrams to a relay, if all relays are asked.
func (s *sweep) askPass() time.Duration {
	return max(time.Duration(scale.Factor*len(s.targets))*s.askGap(), s.repeatWait())
}

// longDark reports whether the first minute of a silence is over, on a network that has passed datagrams. The link may be any link by
// now, so all that the device sends must fit the thinnest. The dials of a larger roster cannot.
func (s *sweep) longDark() bool {
	return s.stillDark() && s.answeredAt != 0 && s.env.Now() > s.rolledAt+timers.Unbroken && scale.Factor*len(s.targets) <= usualRelays
}

// laterDial times the most urgent of the dials to silent relays. In a long silence it waits for the ledger, for as long as P3 allows.
func (s *sweep) laterDial(due visit, period time.Duration) visit {
	next := s.spread(s.ahead(due, s.answerWait()), s.dialledAt, period)
	if s.longDark() {
		next.by = max(next.by, min(s.links.Budget().FreeAt()-timers.ThinTurn, due.by+timers.AfterBlackout))
	}
	return next
}
