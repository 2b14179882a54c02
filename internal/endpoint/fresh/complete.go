package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
)

// A device that runs on finds a hidden roster later, and offers its mail again. A brief one may never run again. So it
// counts no receipt until its search is complete: every mirror and relay has answered, failed, or kept silent for
// longer than P3 would leave it on a device that runs on. Only a try on a link that works counts, and the search is of
// the roster that the device now holds.

// reopen holds receipts back again, and hurries what the search still lacks.
func (m *Monitor) reopen() {
	m.opening.complete, m.opening.renewedAt = false, m.env.Now()
	m.sweep.hurried, m.mirrors.hurried, m.mirrors.awaited = true, true, true
	m.roll.calls, m.sweep.firstRollDue = nil, 0
}

// searchAfresh asks everybody again who has not answered lately.
func (m *Monitor) searchAfresh() {
	m.reopen()
	since := m.env.Now() - timers.SearchLife
	m.sweep.expectAgain(since)
	m.mirrors.expectAgain(since)
}

// followLinks searches afresh once a relay has welcomed a device that had no link, since all else may have failed for
// want of one.
func (m *Monitor) followLinks() {
	o, was := &m.opening, m.opening.linked
	if o.linked = m.welcomed(); o.linked && !was && !o.complete {
		m.searchAfresh()
	}
}

// searchAfterGap is called before a proof is taken. A phone that has slept, or been cut off, is as one that has just started.
func (m *Monitor) searchAfterGap() {
	if o, now := &m.opening, m.env.Now(); o.brief && now > max(m.goodUntil, o.wokeAt+timers.SearchLife) {
		o.wokeAt = now
		m.searchAfresh()
	}
}

// searchNewRoster extends the search to a roster that comes in a short run, since its new relays may have a newer one still.
func (m *Monitor) searchNewRoster() {
	if o := &m.opening; o.brief && (!o.complete || m.env.Now() < o.wokeAt+timers.LongestSearch) {
		m.reopen()
	}
}

// reviewComplete lets receipts count once that is so.
func (m *Monitor) reviewComplete() {
	o := &m.opening
	if o.complete || !o.over || !m.welcomed() || m.env.Keeper.Storing() {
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
		m.hooks.Changed()
	}
}

// completeAt is when the last of those who have yet to answer will have had their time.
func (m *Monitor) completeAt() (at time.Duration, askedAll bool) {
	o := &m.opening
	limit := max(o.wokeAt+timers.LongestSilence, o.renewedAt+timers.SecondPatience)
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
			if m.links.HomeUntried() || slices.ContainsFunc(m.links.Ranked(), func(p *links.Path) bool { return p.Relay().Key == t.relay.Key }) {
				await(o.renewedAt)
			}
		case t.dials == 0:
			return 0, false
		case t.dials == 1 && t.guest != nil:
			await(t.dialledAt)
		}
	}
	return at, m.mirrors.askedAll()
}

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
