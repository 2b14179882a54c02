package fresh

import "slices"

// quorumAwaitsMirrors makes the quorum stand in only for silent relays.
const quorumAwaitsMirrors = true

// hasQuorum reports whether two relays of every cell have vouched for the roster in this search.
func (s *search) hasQuorum() bool {
	if s.phase < firstTry || (quorumAwaitsMirrors && !s.mirrors.heardAll()) {
		return false
	}
	absent := make([]int, len(s.env.Roster().Cells))
	for t := range s.sweep.unheard {
		absent[min(t.cell, len(absent)-1)]++
	}
	return len(absent) > 2 && slices.Max(absent) <= 1
}

func (m *Monitor) releaseOnQuorum() {
	if m.search.hasQuorum() {
		m.env.Host.After(0, m.hooks.Regained)
	}
}
