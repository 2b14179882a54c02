package fresh

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
)

// A device that has just started may never run again. So it shows no mail as saved until its search is complete: every
// mirror and relay has answered, failed, or kept silent for longer than P3 would leave it on a device that runs on. Only
// a try on a link that works counts, and the search is of the roster that the device now holds. Silence in earlier searches
// shortens no wait, since one who has come back slow looks just the same until it answers.

// reopen makes the search incomplete again, and hurries what the search still lacks.
func (m *Monitor) reopen() {
	o := &m.opening
	o.complete, o.doubtedAt, o.retriedAt, o.renewedAt = false, 0, 0, m.env.Now()
	m.sweep.hurried, m.mirrors.hurried, m.mirrors.awaited = true, true, true
	m.roll.calls, m.sweep.firstRollDue = nil, 0
}

// searchAfresh asks everybody again who has not answered lately.
func (m *Monitor) searchAfresh() {
	m.reopen()
	since := m.env.Now() - timers.SearchLife
	m.opening.since = since
	m.sweep.expectAgain(since)
	m.mirrors.expectAgain(since)
}

// followLinks searches afresh once a relay has welcomed a device that had no link, since all else may have failed for
// want of one.
func (m *Monitor) followLinks() {
	o, was := &m.opening, m.opening.linked
	if o.linked = m.welcomed(); o.linked && !was && !o.complete {
		m.searchAfresh()
		m.sweep.pausedUntil = 0 // the visits now wait for the roll
	}
}

// searchAfterGap is called before a proof is taken. A device that has slept, or been cut off, is as one that has just started.
func (m *Monitor) searchAfterGap() {
	if o, now := &m.opening, m.env.Now(); o.brief && now > max(m.goodUntil, o.wokeAt+timers.SearchLife) {
		o.wokeAt = now
		m.searchAfresh()
	}
}

// reviewComplete lets mail be shown as saved once the search is complete.
func (m *Monitor) reviewComplete() {
	o := &m.opening
	if o.complete || !m.welcomed() || m.env.Keeper.Storing() {
		return
	}
	if m.lookForSleep(); !o.brief && m.wakes.broken {
		return
	}
	at, askedAll := m.visitsEnd()
	if o.retriedAt != 0 {
		at = max(at, m.patienceEnd())
	}
	switch {
	case !askedAll:
	case m.env.Now() < at:
		o.completing.Set(m.env.Host, at, m.reviewComplete)
	case o.retriedAt == 0 && !m.allAnswered():
		m.tryOnceMore()
	case !o.brief:
		m.takeSearch()
	case o.over:
		o.complete, m.mirrors.awaited = true, false
		m.env.Keeper.NoteComplete(m.env.Now() - m.oldestAnswer())
		m.env.Keeper.NoteUnfinished(false)
		// A roster may be coming in this very turn, and the sender must first drop its old owners' receipts.
		m.env.After(&o.completing, 0, m.hooks.Regained)
		m.hooks.Changed()
	}
}

// tryOnceMore asks those who have not answered again, once a new proof has shown that the link works. Links stay open
// through a short break, which may have failed the first tries. No one break can fail both.
func (m *Monitor) tryOnceMore() {
	o, now := &m.opening, m.env.Now()
	o.doubtedAt = cmp.Or(o.doubtedAt, now)
	switch {
	case m.askedAt < o.doubtedAt:
		// The answer to an earlier request ends the later ones.
		if !slices.ContainsFunc(m.questions, func(q *question) bool { return q.at >= o.doubtedAt && !q.onlyTime }) {
			m.ask(m.links.Lead())
		}
	default:
		o.retriedAt = now
		if !m.env.Keeper.Polling() { // a poll that is still open has lasted through any break, and gets no more time
			o.renewedAt = now
		}
		if !o.brief { // somebody sits waiting for a short command, which therefore makes do with two usual dials
			m.sweep.oweWholeTime()
		}
		m.sweep.expectAgain(0)
		m.mirrors.expectAgain(o.since)
		m.links.RetryHome()
	}
}

func (m *Monitor) allAnswered() bool {
	return !slices.ContainsFunc(m.sweep.targets, func(t *target) bool { return t.unheard }) &&
		!slices.ContainsFunc(m.mirrors.urls(), func(url string) bool { return !m.mirrors.answeredSince(url, m.opening.since) })
}

// visitsEnd is when the last dial to another cell will have had its time.
func (m *Monitor) visitsEnd() (at time.Duration, askedAll bool) {
	for _, t := range m.sweep.targets {
		switch {
		case !t.unheard || t.home:
		case t.dials == 0:
			return 0, false
		case t.dials == 1 && t.guest != nil:
			at = max(at, m.timeFor(t.dialledAt))
		}
	}
	return at, m.mirrors.askedAll()
}

// patienceEnd is the same for the mirrors and the home relays.
func (m *Monitor) patienceEnd() (at time.Duration) {
	if slices.ContainsFunc(m.mirrors.urls(), m.env.Keeper.PollingAt) {
		at = m.searchLimit()
	}
	for _, t := range m.sweep.targets {
		if t.unheard && t.home && (m.links.HomeUntried() || m.linkedTo(t)) {
			at = max(at, m.timeFor(m.opening.retriedAt))
		}
	}
	return at
}

// timeFor is when a relay that has been tried since some time has had long enough.
func (m *Monitor) timeFor(since time.Duration) time.Duration {
	patient := since + timers.SecondPatience
	return max(patient, min(patient+m.linkDelay(rosterBytes), m.searchLimit()))
}

func (m *Monitor) linkedTo(t *target) bool {
	return slices.ContainsFunc(m.links.Ranked(), func(p *links.Path) bool { return p.Relay().Key == t.relay.Key })
}

func (m *Monitor) searchLimit() time.Duration {
	return max(m.opening.wokeAt+timers.LongestSilence, m.opening.renewedAt+timers.SecondPatience)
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
		if askedAt, answered := m.env.Keeper.NothingNewerAt(url); answered && askedAt >= m.opening.since {
			oldest = min(oldest, askedAt)
		}
	}
	return oldest
}
