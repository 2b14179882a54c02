package fresh

import (
	"maps"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// Some relay or mirror is nearly always dead, and a phone's wake may be shorter than the wait for it. So the waits of
// all searches add up, until it answers. Each search still asks it, and gives it time for a prompt answer.

func (t *target) id() string { return string(t.relay.Key[:]) }

// eachSilent visits those who have yet to answer the search, and says whether it has come to them.
func (m *Monitor) eachSilent(visit func(id string, tried bool)) {
	for _, t := range m.sweep.targets {
		if t.unheard {
			visit(t.id(), t.home || t.dials > 0)
		}
	}
	for _, url := range m.mirrors.urls() {
		if _, asked := m.mirrors.askedAt[url]; !m.mirrors.answeredSince(url, m.opening.since) {
			visit(url, asked)
		}
	}
}

// addSilence counts a wait against each of those, and forgets all others.
func (m *Monitor) addSilence(wait time.Duration) {
	before := m.env.Keeper.Silences()
	if wait == 0 && len(before) == 0 {
		return
	}
	after := make(map[string]time.Duration)
	m.eachSilent(func(id string, tried bool) {
		if tried {
			after[id] = min(before[id]+wait, timers.LongestSilence)
		} else {
			after[id] = before[id]
		}
	})
	maps.DeleteFunc(after, func(_ string, silence time.Duration) bool { return silence == 0 })
	m.env.Keeper.NoteSilences(after)
}

// allSilentFor reports whether earlier searches have waited so long for each who has yet to answer.
func (m *Monitor) allSilentFor(wait time.Duration) bool {
	all := true
	m.eachSilent(func(id string, _ bool) { all = all && m.opening.silences[id] >= wait })
	return all
}

// shorten takes what earlier searches have waited off the end of a wait. It leaves time for a prompt answer, to which the link adds some.
func (m *Monitor) shorten(id string, askedAt, added, end time.Duration) time.Duration {
	prompt := askedAt + min(timers.SearchPatience+added, timers.LongestPrompt)
	return max(end-m.opening.silences[id], min(end, prompt))
}
