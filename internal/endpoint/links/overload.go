package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An overloaded relay keeps a device's requests in line, and says so. One relay may be lying, so
// that alone changes nothing: a copy or a retry tries another relay, which takes the lead if it is
// less busy. If that one says the same, the device holds back, since all else that it might send
// would only add to the load.

// Overload keeps what the home relays have said of their load.
type Overload struct {
	env      *env.Env
	budget   *budget.Budget
	warnings []warning
	// othersTook is how long a request had still to wait, the last time that the device lost patience and tried other relays.
	othersTook, othersTimedAt time.Duration
}

// Overload returns that part of the Set.
func (l *Set) Overload() *Overload { return l.overload }

// TakeSlowDown takes a relay's word that the device's requests wait in its queue, and are not lost.
func (o *Overload) TakeSlowDown(p *Path, f *wire.SlowDown) {
	if !p.AtHome() {
		return
	}
	now := o.env.Now()
	p.slowUntil = now + f.Wait
	// A relay repeats itself only while requests wait there. So its word bears out another's for
	// longer than its Wait, or each lapse would set off a burst of retries.
	confirmsUntil := now + max(2*f.Wait, wire.MaxSlowDown/4)
	o.warnings = slices.DeleteFunc(o.warnings, func(w warning) bool { return w.from == p || w.from.closed || w.confirmsUntil <= now })
	for _, w := range o.warnings {
		o.budget.Hold(max(min(p.slowUntil, w.confirmsUntil), min(w.from.slowUntil, confirmsUntil)))
	}
	o.warnings = append(o.warnings, warning{p, confirmsUntil})
}

// observeLateness takes a very late Welcome for such a word. When a fleet returns, relays are late with all their frames long
// before any request waits in their lines. No lost packet takes so long, and a thin link has its own ways to hold back.
func (l *Set) observeLateness(p *Path, took time.Duration) {
	const lasts = 8 // times as long as the Welcome was late
	late := took - 4*l.budget.RoundTrip() - l.budget.TurnLength()
	if late <= timers.LateWelcome || l.budget.Thin() {
		return
	}
	l.overload.TakeSlowDown(p, &wire.SlowDown{Wait: min(lasts*late, wire.MaxSlowDown)})
	// An ack waits at one relay, and again at its cellmates. Those do not know that they are late, and would step in.
	if pr := l.preferences; p.AtHome() && l.env.Now() < l.budget.HeldUntil() && l.env.Now() >= pr.patientUntil {
		pr.patience, pr.patientUntil = min(3*took, wire.MaxSlowDown), l.budget.HeldUntil()
		pr.tell()
	}
}

// A warning is a relay's latest SlowDown.
type warning struct {
	from          *Path
	confirmsUntil time.Duration
}

// Queued reports whether the relay has said that what was sent to it at some time may have waited in
// line. Its delay then says nothing of the link.
func (p *Path) Queued(sentAt time.Duration) bool { return sentAt < p.slowUntil }

// excuses reports whether overload may explain the delay of what went through p at some time.
func (o *Overload) excuses(p *Path, sentAt time.Duration) bool {
	return sentAt < min(o.budget.HeldUntil(), p.slowUntil)
}

// In a true overload a liar can say the same as the others, and then withhold. But an honest relay serves quiet senders
// first, and busy ones in turn. So the device's patience ends if the relay has hardly answered it for some time.
const (
	leastPatience   = wire.MaxSlowDown / 2
	longestPatience = 4 * wire.MaxSlowDown
	// patienceAnAnswer is what each answer earns the relay for the requests that still wait there.
	patienceAnAnswer = time.Second
	// slownessRemembered is how long the device stays more patient, once it has found the other relays slow too.
	slownessRemembered = 5 * time.Minute
)

// Postponed is the earliest time at which what went through p, after so many earlier tries, may count as late.
func (o *Overload) Postponed(p *Path, sentAt time.Duration, tries int) time.Duration {
	if p == nil || p.closed || !o.excuses(p, sentAt) {
		return 0
	}
	return min(o.budget.HeldUntil(), p.slowUntil, o.patienceEnd(p, sentAt, tries)) + o.budget.RetryTimeout()
}

func (o *Overload) patienceEnd(p *Path, sentAt time.Duration, tries int) time.Duration {
	patience := leastPatience
	if o.env.Now() < o.othersTimedAt+slownessRemembered {
		patience += 2 * o.othersTook
	}
	return min(max(sentAt, p.servedUntil)+pace.Backoff(patience, tries, longestPatience), sentAt+longestPatience)
}

// AnsweredInOverload takes the answer, through p, to a request that first went through another path or the same. It reports
// false if overload does not explain the delay, which the caller then judges as usual.
func (l *Set) AnsweredInOverload(p, first *Path, sentAt time.Duration) bool {
	o, now := l.overload, l.env.Now()
	if !o.excuses(first, sentAt) {
		return false
	}
	retriedAt := o.patienceEnd(first, sentAt, 0)
	p.servedUntil = min(max(p.servedUntil, sentAt)+patienceAnAnswer, now)
	if now > retriedAt {
		o.othersTook, o.othersTimedAt = now-retriedAt, now
		if p != first {
			l.addPenalty(first, 1)
		}
	}
	return true
}
