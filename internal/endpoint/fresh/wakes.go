package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// A device that has run for P3's minute without a break has found any roster that was out before. A phone seldom runs
// so long. Until then, whatever rests on the roster being the newest waits for a complete search (complete.go). That is
// made only when something waits, so a fleet that starts together still makes its visits as late as it can.
type wakes struct {
	brokenAt   time.Duration // the latest start, sleep, change of network or gap in its proofs
	broken     bool          // since the search began, whose tries may therefore not have had their time
	clearUntil time.Duration // by the last complete search
	wanted     bool
	tickAt     time.Duration // while it searches
	ticking    host.Alarm
	reviewing  host.Alarm
}

// Searched reports whether the device has looked everywhere for a newer roster, lately enough for P3. If not it
// does so, and then calls Hooks.Regained.
func (m *Monitor) Searched() bool {
	if m.opening.brief {
		return m.opening.complete
	}
	m.lookForSleep()
	if m.clear() {
		return true
	}
	if w := &m.wakes; !w.wanted {
		w.wanted = true
		m.env.After(&w.reviewing, 0, m.ConsiderSweep)
	}
	return false
}

func (m *Monitor) clear() bool { return m.steady() || m.env.Now() < m.wakes.clearUntil }

func (m *Monitor) steady() bool { return m.env.Now() >= m.wakes.brokenAt+timers.Unbroken }

func (m *Monitor) noteBreak() { m.wakes.brokenAt, m.wakes.broken = m.env.Now(), true }

// lookForSleep goes by the alarms, since a sleep in which nothing fell due has cost the search nothing.
func (m *Monitor) lookForSleep() {
	missed := func(at time.Duration) bool { return at != 0 && m.env.Now() > at+timers.Overslept }
	if missed(m.sweep.stepAt) || missed(m.wakes.tickAt) || missed(m.mirrors.lastChance()) {
		m.noteBreak()
		m.mirrors.awaitAfresh()
	}
}

// searchIfWanted keeps a search going while something waits for it, and while the device has a link and a proof.
func (m *Monitor) searchIfWanted() {
	o, w := &m.opening, &m.wakes
	if o.brief {
		return
	}
	able := m.proved() && m.welcomed()
	if w.broken || !able || m.steady() {
		m.stopHurrying()
	}
	switch {
	case !w.wanted:
	case m.clear():
		// A roster may be coming in this very turn, and the sender must first drop its old owners' receipts.
		m.env.After(&w.reviewing, 0, m.release)
	case able && o.complete:
		m.hurry()
	}
}

func (m *Monitor) hurry() {
	m.wakes.broken, m.opening.wokeAt = false, m.env.Now()
	m.searchAfresh()
	m.roll.begin(m.links.Lead())
	if !m.links.Budget().Thin() {
		m.sweep.pausedUntil = 0 // the visits now wait for the roll
	}
	m.tickLater()
}

func (m *Monitor) tickLater() {
	w := &m.wakes
	w.tickAt = m.env.Now() + timers.SearchTick
	w.ticking.Set(m.env.Host, w.tickAt, func() {
		m.lookForSleep()
		m.tickLater()
		m.ConsiderSweep()
	})
}

func (m *Monitor) stopHurrying() {
	o := &m.opening
	if o.complete {
		return
	}
	o.complete, m.wakes.tickAt = true, 0
	m.sweep.hurried, m.mirrors.hurried, m.mirrors.awaited = o.whole, o.whole, false
	o.completing.Stop()
	m.wakes.ticking.Stop()
	m.hooks.Changed()
}

// takeSearch follows a search that is complete.
func (m *Monitor) takeSearch() {
	m.wakes.clearUntil = min(m.oldestAnswer(), m.opening.wokeAt) + timers.RosterDue
	m.stopHurrying()
	m.env.After(&m.wakes.reviewing, 0, m.ConsiderSweep)
}

// release reports the status twice, so that whoever waits sees a change however short the search was.
func (m *Monitor) release() {
	m.hooks.Changed()
	m.wakes.wanted = false
	m.hooks.Regained()
	m.hooks.Changed()
}
