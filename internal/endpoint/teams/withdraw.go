package teams

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/team"
)

// A founder's new phone may set a team from which she has been removed. A device that had no list takes hers, and would then
// believe no true manager. So once she finds out, she shows her farewell to all whom she had listed, and they forget her list.
// She cannot sign its end instead, since those removals would count in the true team too.

func (s *Set) withdraw(h *held, sent *team.List) {
	s.tell(team.Ref{ID: sent.ID}, h.packed, sent.Others(s.self())...)
}

// withdraws reports whether news is such a farewell, from the only signer of the list that is held. It needs no
// checking, since she could as well have ended that list. But an ended phone could then put another in its place.
func (n *news) withdraws(list *team.List, changes []*team.Change, from team.Source) bool {
	byAnother := func(c *team.Change) bool { return c.Signer() != n.from }
	removesHer := func(c *team.Change) bool { return byAnother(c) && c.Removes(n.from) }
	hersAlone := list.Changes != nil && list.Manages(n.from) && !slices.ContainsFunc(list.Changes, byAnother)
	// A list that goes back to her last phone is the true one, and its other managers are believed.
	byAnotherKey := func(c *team.Change) bool { return c.Card.Key != list.Changes[0].Card.Key }
	hasTrueManager := len(list.Managers) > 1 && slices.ContainsFunc(list.Changes, byAnotherKey)
	return hersAlone && !hasTrueManager && !from.Ended && n.standing == unjudged && n.ref.Version == 0 && slices.ContainsFunc(changes, removesHer)
}

// isByLaterPhone reports whether another phone may have had the name of a change's signer before. A first phone's list is the true one,
// and its farewell only says that she has been removed since.
func (s *Set) isByLaterPhone(c *team.Change) bool {
	return c.Serial > 1 || len(s.cards.View(c.Signer()).Keys()) > 1
}
