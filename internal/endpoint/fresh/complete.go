package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
)

// A device that runs on finds a hidden roster later, and offers its mail again. A brief one may never run again. So it
// counts no receipt until its search is complete: every mirror and relay has answered, failed, or kept silent for
// longer than P3 would leave it on a device that runs on.

// reviewComplete lets receipts count once that is so.
func (m *Monitor) reviewComplete() {
	o := &m.opening
	if o.complete || !o.over || m.env.Keeper.Storing() {
		return
	}
	at, askedAll := m.completeAt()
	switch {
	case !askedAll:
	case m.env.Now() < at:
		o.completing.Set(m.env.Host, at, m.reviewComplete)
	default:
		o.complete, m.mirrors.awaited = true, false
		o.completing.Stop()
		m.env.Keeper.NoteComplete(m.env.Now() - m.oldestAnswer())
		m.env.Keeper.NoteUnfinished(false)
		if m.Vouched() {
			m.hooks.Regained()
		}
	}
}

// completeAt is when the last of those who have yet to answer will have had their time.
func (m *Monitor) completeAt() (at time.Duration, askedAll bool) {
	o := &m.opening
	limit := o.startedAt + timers.LongestSilence
	if m.env.Keeper.Polling() {
		at = limit
	}
	await := func(since time.Duration) {
		patient := since + timers.SecondPatience
		at = max(at, patient, min(patient+m.linkDelay(rosterBytes), limit))
	}
	for _, t := range m.sweep.targets {
		switch {
		case !t.unheard:
		case t.home:
			if m.links.HomeUntried() || slices.ContainsFunc(m.links.Ranked(), m.claimsAtHome) {
				await(o.welcomedAt)
			}
		case t.dials == 0:
			return 0, false
		case t.dials == 1 && t.guest != nil:
			await(t.dialledAt)
		}
	}
	return at, m.mirrors.askedAll()
}

func (m *Monitor) claimsAtHome(p *links.Path) bool { return p.AtHome() && m.links.Ahead(p) }

// oldestAnswer is the time as of which all that answered had nothing newer.
func (m *Monitor) oldestAnswer() time.Duration {
	oldest := m.env.Now()
	for _, t := range m.sweep.targets {
		if !t.unheard {
			oldest = min(oldest, t.clearAt)
		}
	}
	for _, url := range m.mirrors.urls() {
		if askedAt, answered := m.env.Keeper.NothingNewerAt(url); answered {
			oldest = min(oldest, askedAt)
		}
	}
	return oldest
}
