package links

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// A gauge works out the link's round trip from those of the paths, and whether the link has a queue.
type gauge struct {
	env    *env.Env
	budget *budget.Budget
	ranked *ranking

	retiming     host.Alarm
	queuedUntil  time.Duration
	presumedSlow bool // from silence alone
}

func (g *gauge) queued() bool { return g.env.Now() < g.queuedUntil && g.budget.Thin() }

// queueEnd is when the link's queue should have drained.
func (g *gauge) queueEnd() time.Duration { return g.queuedUntil }

// observeTrip takes the time in which a relay answered by itself, with hardly any bytes. The link's
// round trip is the quickest path's, and a path that still owes an answer is no quicker than its wait.
func (g *gauge) observeTrip(p *Path, trip time.Duration) {
	now := g.env.Now()
	p.trip, p.timedAt, g.presumedSlow = max(trip, time.Microsecond), now, false
	quickest := p.trip
	for _, other := range *g.ranked {
		if other.checkedAt != 0 {
			quickest = min(quickest, max(other.trip, now-other.checkedAt))
		} else if other.trip > 0 {
			quickest = min(quickest, other.trip)
		}
	}
	g.setRoundTrip(quickest)
	g.budget.Doubt(trip)
}

// observeDatagram believes a datagram's trip if no path is alive, or if it shows a thin link's queue.
//
// Nobody repeats a datagram, so a late one has stood in a queue, where a late connection may only have sat out a break.
// But a liar can hold its answer back, so while a path is alive the paths must have been slow too.
func (g *gauge) observeDatagram(trip time.Duration, alive bool) {
	late, thin := trip > timers.LongestTrip, g.budget.MeasuredThin()
	if late && (!alive || thin || g.env.Now() < g.queuedUntil) {
		g.budget.NoteJam()
	}
	if !alive || thin && late {
		g.presumedSlow = false
		g.setRoundTrip(trip)
	}
}

// setRoundTrip takes what a trip lasts beyond the longest link's for a queue.
func (g *gauge) setRoundTrip(trip time.Duration) {
	g.budget.SetRoundTrip(trip)
	g.queuedUntil = 0
	if trip > timers.LongestTrip {
		g.queuedUntil = g.env.Now() + min(trip, timers.LongestQueue)
	}
}

// retime asks every path for an answer at once.
func (g *gauge) retime() {
	for _, p := range *g.ranked {
		p.ask()
	}
	g.env.After(&g.retiming, timers.LongestTrip, g.observeNoAnswer)
}

// observeNoAnswer takes the link for a slow one if no path has answered a retiming yet. When a link
// slows down, the kernel repeats each packet at its old pace, and the answers can take half a minute.
// A device that waited for them would give up its paths meanwhile, and fill the link with dials.
func (g *gauge) observeNoAnswer() {
	unanswered := func(p *Path) bool { return p.checkedAt != 0 && g.env.Now()-p.checkedAt >= timers.LongestTrip }
	if g.ranked.connected() && !slices.ContainsFunc(*g.ranked, func(p *Path) bool { return !unanswered(p) }) {
		g.presumedSlow = g.presumedSlow || !g.budget.Thin() // one that was measured as thin stays so
		g.setRoundTrip(timers.PresumedQueue)
	}
}

// observeLateCheck does the same for checks that were not sent together. Their relays must have been
// heard since, or the link may as well be cut.
func (g *gauge) observeLateCheck() {
	late := 0
	for _, p := range *g.ranked {
		if p.checkedAt != 0 && g.env.Now()-p.checkedAt >= timers.LongestTrip && p.heardAt > p.checkedAt {
			late++
		}
	}
	if late >= 2 {
		g.setRoundTrip(timers.PresumedQueue)
	}
}

// observeQueue follows each frame, and reports whether it has shown the link to be thinner.
func (g *gauge) observeQueue() bool {
	for _, p := range *g.ranked {
		p.livelyAt = cmp.Or(p.livelyAt, g.env.Now())
	}
	late := g.lateCheck()
	return late != nil && g.budget.ObserveQueue(late.checkMark, g.env.Now()-late.livelyAt)
}

// lateCheck returns a path whose check must be standing in the link's queue, or nil. That takes two home relays that
// owe an answer, since one may be lying, and none that has answered since. Their time counts only from the first frame
// after they were asked, since the link may have been cut until then.
func (g *gauge) lateCheck() (last *Path) {
	late := 0
	for _, p := range *g.ranked {
		if p.AtHome() && p.checkedAt != 0 && p.livelyAt != 0 && g.env.Now()-p.livelyAt > timers.LongestTrip {
			late++
			if last == nil || p.checkedAt > last.checkedAt {
				last = p
			}
		}
	}
	if late < 2 || slices.ContainsFunc(*g.ranked, func(p *Path) bool { return p.passedAt >= last.checkedAt }) {
		return nil
	}
	return last
}

// forgetPresumption follows the loss of the last path. If no answer ever came, the link was not slow but
// cut, and the search for another way must not go at a slow link's pace.
func (g *gauge) forgetPresumption() {
	if g.presumedSlow && !g.ranked.connected() {
		g.presumedSlow = false
		g.queuedUntil = 0
		g.budget.Forget()
	}
}
