package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// dialLimit is the host.Route.Limit of a dial that will be made again. Left open, one to a blocked relay has the
// kernel go on repeating its first packet. It allows for the longest link, since the link may have changed while
// nothing answered, and on a link with room for them for several lost packets.
func (l *Set) dialLimit() time.Duration {
	if l.budget.Measured() && !l.budget.Thin() && !l.spendsAsThinnest() {
		return max(timers.LossyDial, 2*l.budget.RetryTimeout())
	}
	return max(timers.LaterDial, 2*l.budget.RetryTimeout())
}

// limitIfBlocked limits the dial to a home relay while its cell is down, or once nothing has been in reach for a while.
// In a block one of the three is always left its full time, for a way out that has a long queue.
func (l *Set) limitIfBlocked(s *seat) time.Duration {
	unlimited := func(other *seat) bool { return other != s && other.direct.path != nil && !other.direct.path.brief }
	blocked := !l.Connected() && s.direct.failures > 0 && l.env.Now() > s.direct.failingSince+timers.LongBlock
	if s.direct.failures > 0 && l.homeIsDown() || blocked && slices.ContainsFunc(l.seats, unlimited) {
		return l.dialLimit()
	}
	return 0
}

// What a dial sends to a relay that does not answer, and what one does that ends at timers.LaterDial.
const dialBytes, briefDialBytes = 5 * connectBytes, 3 * connectBytes

func (l *Set) chargeDial() {
	l.budget.Owe(connectBytes)
	if l.spendsAsThinnest() {
		l.budget.Occupy(briefDialBytes - connectBytes)
	} else {
		l.budget.Occupy(dialBytes - connectBytes)
	}
}

// SpendAsThinnest has dials kept brief for now, and has knocks and redials wait for the ledger. The search's visits show the link's return as well.
func (l *Set) SpendAsThinnest() { l.thinnestAt = l.env.Now() }

func (l *Set) spendsAsThinnest() bool {
	return l.thinnestAt > l.signAt && l.env.Now() < l.thinnestAt+timers.SparedKnockGap
}

// roomToRedial is when a thin link has room for another dial to a home relay that is out of reach. With the kernel's repeats, dials to
// three such relays would take half of it. So they wait for all that is unanswered, and for the search, but not for good.
func (l *Set) roomToRedial(s *seat) time.Duration {
	if a := &s.direct; (l.budget.Thin() || l.spendsAsThinnest()) && a.failures > 1 && a.unreachable && !a.insisting {
		return min(max(l.budget.FreeAt()+timers.ThinTurn, l.room.yieldUntil), a.retryAt+timers.PresumedQueue)
	}
	return 0
}
