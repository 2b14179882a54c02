package links

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// Queued reports whether a thin link has a queue, which whatever can wait must let drain.
func (l *Set) Queued() bool { return l.gauge.queued() }

// ObserveDatagram takes the time in which a datagram was answered. If the device has filled its link's
// queue and so lost all its paths, nothing else can time the link.
func (l *Set) ObserveDatagram(trip time.Duration) {
	l.gauge.observeDatagram(trip, l.Alive() && slices.ContainsFunc(l.ranked, (*Path).Welcomed))
}

// checkBytes is what the answer to a check costs the link.
const checkBytes = 83

// observeCheck takes the answer to a check.
func (p *Path) observeCheck() {
	l := p.set
	now, asked := l.env.Now(), p.checkedAt
	p.checkedAt = 0
	l.gauge.observeTrip(p, now-asked)
	if len(l.ranked) < 2 || slices.ContainsFunc(l.ranked, func(other *Path) bool { return other.checkedAt != 0 }) {
		return
	}
	if l.Queued() && now-asked > 2*timers.LongestTrip {
		defer p.ask() // only an answer can show when the queue has gone
	}
	first := slices.MinFunc(l.ranked, func(a, b *Path) int { return cmp.Compare(a.timedAt, b.timedAt) })
	together := asked-(first.timedAt-first.trip) < timers.RelaysWork
	if l.budget.ObserveTrain(checkBytes*(len(l.ranked)-1), now-first.timedAt, together) {
		l.preferences.tellBelow(1)
		l.tending.NoLater(l.env.Host, now, l.Tend) // visits that were timed for a quick link may be due now
	}
}

// TimeKeepAlive takes the time in which a timed keep-alive was answered.
func (l *Set) TimeKeepAlive(trip time.Duration) {
	l.budget.ObserveKeepAlive(trip)
	l.preferences.tellBelow(4.0 / 5)
}
