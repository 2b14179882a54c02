package teams

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/model/search"
)

// cutting returns the changes by which a manager restates a list and cuts its history. Each step goes with a change of who posts.
func cutting(l *team.List, manager *card.Card, now uint64) (all []*team.Change) {
	for _, posters := range []team.Posters{team.OnlyManagers, team.AllMembers} {
		changes, _ := l.Plan(team.Hastened(team.Update{Posters: posters}), manager, now, 0)
		l, all = l.With(changes...), append(all, changes...)
	}
	return all
}

// cutFault judges the step in which a device hears from another, for each removal that nobody who had seen it has undone.
func (w *World) cutFault(s *state, to, from int) search.Fault {
	if s.cuts == 0 {
		return ""
	}
	both := s.has[to] | s.has[from]
	before, sent := w.list(s.log, s.has[to]), w.list(s.log, s.has[from])
	merged := before.With(sent.Changes...)
	for i, a := range s.log {
		whom := names[a.whom]
		if !both.has(i) || a.kind != remove || !merged.Has(whom) || s.givenSince(both, i, a.whom, add, appoint, set) {
			continue
		}
		removal := w.changes(s.log, i)[0]
		isRepeated := func(m team.Miss) bool { return m.Sure && m.Verb == team.Remove && m.Name == whom }
		var missed []team.Miss
		switch {
		case before.Holds(removal.Hash()) && int(a.whom) == to:
			farewell := before.Keepsake(whom)
			if list := sent.With(farewell...); list.Has(whom) && list.KnowsRemovals(whom, farewell) {
				return CutReadmits
			}
			continue
		case s.wasDismissed(both, a.by): // her removal is only asked about
			continue
		case before.Holds(removal.Hash()):
			missed = merged.Missed(before, cardOf(uint8(to), 0))
		case sent.Holds(removal.Hash()) && int(a.by) == from:
			missed = merged.MissedOf(names[from], sent.Changes)
		default:
			continue
		}
		if !slices.ContainsFunc(missed, isRepeated) {
			return CutHid
		}
	}
	return ""
}

func (s *state) wasDismissed(known acts, manager uint8) bool {
	for i, a := range s.log {
		if known.has(i) && a.whom == manager && (a.kind == remove || a.kind == demote) {
			return true
		}
	}
	return false
}
