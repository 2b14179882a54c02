package teams

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

// A founder's new phone may set a team from which she has been removed. A device that had no list takes hers, and would then
// believe no true manager. So once she finds out, she tells all whom she had listed which changes to forget.
// She cannot sign the end of her list instead, since those removals would count in the true team too.

// withdraw sends her farewell as well, which is what release 3.0.0 acts on.
func (s *Set) withdraw(h *held, sent *team.List) {
	withdrawal := sent.Withdrawal(s.cards.Own(), uint64(s.nowMs()))
	withdrawal.Sign(s.env.Roster().Network, s.env.Identity)
	s.tell(team.Ref{ID: sent.ID}, team.Batch{Changes: append(h.changes(), withdrawal)}.Bytes(), sent.Others(s.self())...)
}

// withdraws reports whether news takes back changes of a list that only its sender has signed. She could as well have
// ended that list. But an ended phone could then put another in its place.
func (s *Set) withdraws(h *held, n *news, last *team.Change) bool {
	byAnother := func(c *team.Change) bool { return c.Signer() != n.from }
	hersAlone := h.list.Manages(n.from) && !slices.ContainsFunc(h.list.Changes, byAnother)
	return hersAlone && !s.sourceOf(n).Ended && n.standing == unjudged && n.ref.Version == 0 && s.isByLaterPhone(last) && h.list.Without(last) != nil
}

// isByLaterPhone reports whether another phone may have had the name of a change's signer before. A first phone's list is the true one.
func (s *Set) isByLaterPhone(c *team.Change) bool {
	return c.Serial > 1 || len(s.cards.View(c.Signer()).Keys()) > 1
}

// takeWithdrawal goes back to what is left, which is the list of her earlier phone if the device had that.
func (s *Set) takeWithdrawal(h *held, n *news, left *team.List) {
	if left.Has(s.self()) {
		s.awaitNewerList(s.save(h.state, left), n)
		return
	}
	s.save(report.UnknownTeam, team.Merge(left.ID))
	s.drop(n)
}

// awaitAppointment sets aside a farewell whose signer is not known as a manager.
func (s *Set) awaitAppointment(h *held, n *news, changes []*team.Change) {
	isHerOwn := slices.ContainsFunc(changes, func(c *team.Change) bool { return c.Removes(n.from) && !h.list.Holds(c.Hash()) })
	if isHerOwn && h.list.Manages(n.from) && (n.pressing || (n.standing == unjudged && !s.sourceOf(n).Ended)) {
		s.awaitNewerList(h, n)
		return
	}
	n.pressing = false
	s.setAside(h, n, early)
}

// awaitNewerList follows a manager's word that she is out. The list is then old, or was never true. It stays, but posts wait.
func (s *Set) awaitNewerList(h *held, n *news) {
	others := slices.DeleteFunc(h.list.Others(s.self()), func(name string) bool { return name == n.from })
	for i, name := range others[:min(len(others), 2*hinters)] {
		s.want(team.Ref{ID: h.ref.ID, Version: h.ref.Version + 1}, name, time.Duration(i)*time.Millisecond)
	}
	n.pressing = true
	s.setAside(h, n, early)
}
