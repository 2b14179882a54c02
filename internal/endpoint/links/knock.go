package links

import (
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/roster"
)

// KnockBytes is what a knock sends to a relay that does not answer.
const KnockBytes = 60

// MayBeQuick reports whether the link counts as thin though no connection has shown that, and none is left to show it.
func (l *Set) MayBeQuick() bool { return l.budget.Thin() && !l.gauge.pathsThin && !l.Alive() }

// Knock is DialGuest with one packet. It ends before the kernel repeats that, so only a quick link can get through.
func (l *Set) Knock(relay roster.Relay) *Path {
	busyUntil := max(l.diallingUntil, l.env.Now())
	p := l.DialGuest(relay, 0)
	if p == nil {
		return nil
	}
	l.diallingUntil = busyUntil + pace.Transfer(KnockBytes, pace.LeastRate)
	l.env.Host.After(timers.Knock, func() {
		if !p.Closed() && p.Dialling() {
			l.Close(p)
		}
	})
	return p
}
