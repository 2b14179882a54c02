package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// A device that runs on makes each visit as late as P3 allows, and one that keeps stopping would never make any.
// So it hurries its first search if the last run left one unfinished, or if this run is to be brief.
type opening struct {
	startedAt  time.Duration
	welcomedAt time.Duration // by the first relay
	brief      bool          // it stops once its work is done, so it searches at once (complete.go)
	whole      bool          // it does not stop before every relay and mirror has had a moment to answer
	patient    bool          // the last search was cut short, so this one waits longer
	over       bool
	ending     host.Alarm

	complete   bool          // on a device that is not brief, it says only that no such search is under way (wakes.go)
	since      time.Duration // older answers do not count
	linked     bool          // some relay had welcomed the device, when it last looked
	wokeAt     time.Duration // the start, or the end of the latest gap in its proofs
	renewedAt  time.Duration // when the search last had more to ask
	doubtedAt  time.Duration // when its first tries had all ended, and some in vain
	retriedAt  time.Duration // when those were made once more
	completing host.Alarm
}

const (
	searchBytes = 8 << 10  // an HTTPS mirror's first answer, and a roll
	rosterBytes = 32 << 10 // a long one
)

func (m *Monitor) open(brief bool) {
	keeper := m.env.Keeper
	whole := keeper.SearchUnfinished()
	if brief {
		whole = !keeper.SearchedWithin(timers.SearchLife) || !keeper.Gate().Accept
	}
	m.opening = opening{startedAt: m.env.Now(), wokeAt: m.env.Now(), brief: brief, whole: whole, patient: keeper.SearchUnfinished()}
	m.opening.complete = !brief || !whole && keeper.CompleteWithin(timers.SearchLife)
	hurried := whole || !m.opening.complete
	m.sweep.hurried, m.mirrors.hurried, m.mirrors.awaited = hurried, hurried, !m.opening.complete
}

// Searching reports whether the first search since the start may still bring a roster, or the time.
func (m *Monitor) Searching() bool { return !m.opening.over && m.env.Now() < m.searchEnd() }

// searchEnd is when the device stops waiting for what its first search lacks. It is zero if that is nothing.
func (m *Monitor) searchEnd() time.Duration {
	o, keeper := &m.opening, m.env.Keeper
	bytes := searchBytes
	switch {
	case keeper.Storing() || m.sweep.search.Fetching() || slices.ContainsFunc(m.links.Ranked(), m.links.Ahead):
		bytes += rosterBytes // and no more, since the claim may be false
	case m.welcomed() && !m.AwaitsTime() && (!o.whole || !m.owesVisits()):
		return 0
	}
	patience := timers.SearchPatience
	// Until a connection has opened, a long link looks like none.
	connecting := !m.links.Budget().Measured() && m.links.HomeUntried()
	switch expired := !keeper.Gate().Accept; {
	case expired && connecting:
		patience = timers.LongestQueue
	case expired || connecting && m.AwaitsTime():
		patience = timers.RenewalPatience
	}
	if o.patient && o.whole && m.owesVisits() {
		patience = max(patience, timers.SecondPatience)
	}
	patience += m.linkDelay(bytes)
	longest := timers.LongestSilence
	if bytes > searchBytes || !keeper.Gate().Accept {
		longest = timers.LongestSearch
	}
	return min(max(o.startedAt, o.welcomedAt)+patience, max(o.startedAt+longest, o.welcomedAt+timers.SearchPatience))
}

// linkDelay is what the link itself adds to a visit that brings so many bytes.
func (m *Monitor) linkDelay(bytes int) time.Duration {
	budget := m.links.Budget()
	if !budget.Measured() {
		return 0
	}
	return 10*budget.RoundTrip() + 3*m.links.ConnectTime() + linkTime(m.links, bytes)
}

func (m *Monitor) owesVisits() bool { return !m.mirrors.checked() || !m.sweep.triedAll() }

func (m *Monitor) welcomed() bool {
	return slices.ContainsFunc(m.links.Ranked(), (*links.Path).Welcomed)
}

// reviewSearch notes how far the search has come, for this run and the next.
func (m *Monitor) reviewSearch() {
	o := &m.opening
	defer m.reviewComplete()
	if !o.brief {
		m.env.Keeper.NoteUnfinished(m.sweep.overdue() || !m.mirrors.askedAll())
	}
	if o.welcomedAt == 0 && m.welcomed() {
		o.welcomedAt = m.env.Now()
	}
	switch {
	case o.over:
	case m.Searching():
		o.ending.Set(m.env.Host, m.searchEnd(), m.reviewSearch)
	case m.welcomed():
		o.over = true
		o.ending.Stop()
		cutShort := m.owesVisits() && !o.patient
		if o.whole && !cutShort {
			m.env.Keeper.NoteSearched(m.env.Now() - o.startedAt)
		}
		if o.whole && o.brief {
			m.env.Keeper.NoteUnfinished(cutShort)
		}
		fallthrough
	default:
		m.hooks.Changed()
	}
}
