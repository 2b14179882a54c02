package teams

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

// Mail that has waited comes in no order, and a list is judged some time after it has come. So a verdict that rests on who manages
// a team, and that cannot be taken back, waits until the lists are current.

// AreCurrent reports whether the device has read its mailbox past a moment of this run, and has judged the lists that were in it.
// If not, the hook Judged follows when that may have become so. Without a link, only what has come counts.
func (s *Set) AreCurrent(since time.Duration) bool {
	s.load()
	mayMatter := func(n *news) bool {
		h := s.get(n.ref.ID)
		return h.list.Manages(n.from) || (n.cameAt < since+longestReading && (!h.open() || h.has(n.from)))
	}
	if (!s.links.Connected() || s.readsPast(since)) && !s.awaitsJudging(mayMatter) {
		return true
	}
	s.isAwaited = true
	s.reviewAt(s.env.Now() + time.Second)
	return false
}

// awaitsJudging passes over news that has waited for long, since a look-up may take days.
func (s *Set) awaitsJudging(which func(*news) bool) bool {
	return slices.ContainsFunc(s.kept, func(n *news) bool {
		return n.standing == unjudged && !n.isQuestion() && s.env.Now() < n.cameAt+longestReading && which(n)
	})
}

// tellAwaited follows a round of judging.
func (s *Set) tellAwaited() {
	if s.isAwaited {
		s.isAwaited = false
		s.hooks.Judged()
	}
}

// mayLoseAuthority reports whether some manager of the user's has another beside her, who could have dismissed her.
func (s *Set) mayLoseAuthority() bool {
	return s.hooks.Screens() && slices.ContainsFunc(s.all(), func(h *held) bool { return h.state == report.Accepted && h.isShared() })
}

// awaitsDismissals is for a first list, which is accepted for the sake of a manager only if she still is one.
func (s *Set) awaitsDismissals() bool {
	return s.awaitsJudging(func(n *news) bool { h := s.get(n.ref.ID); return h.state == report.Accepted && h.has(n.from) })
}

// Manages reports whether a team's list has a name among its managers.
func (s *Set) Manages(id team.ID, name string) bool {
	h := s.get(id)
	return h.open() && h.list.Manages(name) && !(h.missed.removes(name) && s.leavesOut(h, name))
}

// Lists reports whether it has a name at all.
func (s *Set) Lists(id team.ID, name string) bool { return s.get(id).has(name) }
