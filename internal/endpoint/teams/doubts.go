package teams

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

// A true change can look just like one that a dismissed manager or a thief has made later. A device that cannot tell neither takes
// nor drops it. It asks the managers, and shows the change to its user. A manager's answer settles it for the whole team.

// mostDoubts is how many doubted or declined changes are kept for one team.
const mostDoubts = 16

// isContested reports whether some changes take rights away in the name of a manager whom another has dismissed without having seen
// them, in news that is not on the list yet. The two may have come in either order. An ended key contests no good one.
func (s *Set) isContested(h *held, n *news, fresh []*team.Change) bool {
	if !slices.ContainsFunc(fresh, (*team.Change).Takes) {
		return false
	}
	var waiting, dismissals []*team.Change
	others := slices.DeleteFunc(s.newsOf(h.ref.ID), func(other *news) bool {
		return other == n || other.standing == declined || !h.list.Manages(other.from)
	})
	for _, other := range others {
		if other.from != n.from {
			dismissals = append(dismissals, other.ownRemovals()...)
		}
	}
	dismissals = slices.DeleteFunc(dismissals, func(c *team.Change) bool {
		return h.list.Holds(c.Hash()) || !h.list.Dismisses(c) || (s.hasEndedKey(c) && !s.sourceOf(n).Ended)
	})
	if len(dismissals) == 0 {
		return false
	}
	// A dismissal may follow those changes by way of a manager whose appointment is still waiting too.
	work := 0
	for _, other := range s.newsOf(h.ref.ID) {
		if other != n && work < stepsATurn {
			changes := other.changes()
			waiting, work = append(waiting, changes...), work+team.Work(changes)
		}
	}
	return h.list.With(slices.Concat(waiting, dismissals, fresh)...).Crosses(dismissals, fresh)
}

func (n *news) changes() []*team.Change {
	batch, _ := team.Parse(n.ref.ID, n.packed)
	return batch.Changes
}

// ownRemovals returns the sender's latest changes that take something away. Most news has none, and is read only once.
func (n *news) ownRemovals() []*team.Change {
	const mostWork = 1 << 16
	if n.removals == nil {
		n.removals = []*team.Change{}
		for _, c := range slices.Backward(n.changes()) {
			if more := append(n.removals, c); c.Signer() == n.from && c.Takes() && team.Work(more) <= mostWork {
				n.removals = more
			}
		}
	}
	return n.removals
}

// doubtedBefore returns the doubted changes of the same sender, if a batch may go on from those.
func (s *Set) doubtedBefore(n *news, batch team.Batch) (changes []*team.Change) {
	for _, other := range s.newsOf(n.ref.ID) {
		if batch.Partial && other != n && other.from == n.from && other.key == n.key && other.senderEnded == n.senderEnded && other.standing == doubted {
			changes = other.changes()
		}
	}
	return changes
}

// doubt sets aside news whose changes would make a merged list of the one held.
func (s *Set) doubt(h *held, n *news, merged *team.List, contested bool) {
	list := h.list
	fresh, effect := merged.Beyond(list), list.EditsTo(merged)
	isInTeam := list.Has(n.from) || merged.Has(n.from)
	isHers := effect != nil && slices.ContainsFunc(fresh, func(c *team.Change) bool { return c.Signer() == n.from })
	if list.Changes == nil || fresh == nil || list.Declines(merged) || (!isInTeam && !isHers) {
		s.drop(n)
		return
	}
	if n.standing != doubted {
		s.env.Log.Warn("set aside changes to a team that no manager has passed on", "from", n.from)
		s.askManagers(list, merged.Ref)
	}
	kept := slices.DeleteFunc(s.newsOf(list.ID), func(other *news) bool { return other == n || other.standing < doubted })
	for i, other := range kept {
		theirs := list.Unknown(other.changes())
		switch {
		case other.standing == declined && covers(theirs, fresh):
			s.drop(n)
			return
		case (other.standing == doubted && other.from == n.from && covers(fresh, theirs)) || i <= len(kept)-mostDoubts:
			s.drop(other)
		}
	}
	n.packed, n.effect, n.id = team.Batch{Changes: fresh}.Bytes(), withLatent(effect, merged, fresh), merged.Version
	// Posts wait if they might reach someone who is out, and no manager is left who could say.
	n.pressing = list.Has(n.from) && list.Exceeds(merged) && (contested || s.isOrphaned(list, merged))
	n.contested, n.answers = contested, n.answers || (h.unsure && n.isWhole && s.isWanted(list.ID, n.from) && n.ref.Version == merged.Version)
	s.setAside(h, n, doubted)
	s.notify(list.ID)
}

// withLatent adds to an effect what some changes would give once their parents came. Whoever takes them now is not asked again then.
func withLatent(effect []team.Edit, merged *team.List, fresh []*team.Change) []team.Edit {
	shown := make(map[team.Edit]bool)
	for _, e := range effect {
		shown[e] = true
	}
	for _, c := range slices.DeleteFunc(slices.Clone(fresh), merged.Precedes) {
		for _, e := range c.Edits {
			var latent []team.Edit
			if (e.Verb == team.Add || e.Verb == team.Appoint) && !merged.Has(e.Name) {
				latent = append(latent, team.Edit{Verb: team.Add, Member: team.Member{Name: e.Name}})
			}
			if e.Verb == team.Appoint && !merged.Manages(e.Name) {
				latent = append(latent, team.Edit{Verb: team.Appoint, Member: team.Member{Name: e.Name}})
			}
			for _, e := range latent {
				if !shown[e] && len(effect) < team.MaxManagers*team.MaxMembers { // as many as a row can have
					effect, shown[e] = append(effect, e), true
				}
			}
		}
	}
	return effect
}

func covers(all, some []*team.Change) bool {
	has := make(map[team.Hash]bool)
	for _, c := range all {
		has[c.Hash()] = true
	}
	return !slices.ContainsFunc(some, func(c *team.Change) bool { return !has[c.Hash()] })
}

// isOrphaned reports whether every manager of a list is out of a merged one, and has lost a phone with which she signed for the team.
func (s *Set) isOrphaned(list, merged *team.List) bool {
	return list.Managers != nil && !slices.ContainsFunc(list.Managers, func(name string) bool {
		byLostPhone := func(c *team.Change) bool { return c.Signer() == name && s.hasEndedKey(c) }
		return name == s.device() || merged.Manages(name) || !slices.ContainsFunc(merged.Changes, byLostPhone)
	})
}

func (s *Set) askManagers(list *team.List, wanted team.Ref) {
	for _, manager := range list.Managers {
		if manager != s.device() && s.cards.Usable(manager) != nil {
			s.want(wanted, manager, 0)
		}
	}
}

// doubtsOf lists a team's doubted news. Two may have one id.
func (s *Set) doubtsOf(id team.ID) []*news {
	return slices.DeleteFunc(s.newsOf(id), func(n *news) bool { return n.standing != doubted })
}

func (s *Set) describeDoubts(h *held) (doubts []report.Doubt) {
	if s.isAskingWitnesses(h) {
		doubt, _ := s.newcomersInDoubt(h)
		doubts = append(doubts, doubt)
	}
	if doubt, found := s.missesInDoubt(h); found {
		doubts = append(doubts, doubt)
	}
	for _, n := range s.doubtsOf(h.ref.ID) {
		if !slices.ContainsFunc(doubts, func(d report.Doubt) bool { return d.ID == n.id }) {
			doubts = append(doubts, report.Doubt{ID: n.id, From: n.from, Update: team.UpdateOf(n.effect)})
		}
	}
	return doubts
}

// Settle takes or declines a doubted change, on the user's word. If she is a manager, the members are told. A Sync must follow.
func (s *Set) Settle(typed string, doubt uint64, take bool) (report.Team, error) {
	h, err := s.find(typed)
	if err != nil {
		return report.Team{}, err
	}
	if doubt == h.ref.Version && s.isAskingWitnesses(h) {
		err := s.settleNewcomers(h, take)
		return s.describe(h), err
	}
	if missed, found := s.missesInDoubt(h); found && doubt == missed.ID {
		err := s.settleMisses(h, take)
		return s.describe(h), err
	}
	same := slices.DeleteFunc(s.doubtsOf(h.ref.ID), func(n *news) bool { return n.id != doubt })
	if len(same) == 0 {
		return report.Team{}, report.ErrTeamChanged
	}
	before, merged := h.list, h.list.With(same[0].changes()...)
	same[0].confirmed = take
	switch manages := s.manages(h); {
	case merged.Version != doubt:
		err = report.ErrTeamChanged
	case take && manages:
		if err = s.send(before, merged, nil); err == nil {
			s.moveTo(h, same[0], merged)
		}
	case take:
		s.believe(h, same[0], merged)
	case manages && merged.Manages(s.device()): // others may have taken it, so she undoes it
		err = s.publish(before, merged, merged.Overturning(before), 0)
	case manages: // it would void her undoing, so she signs only that she declines it
		err = s.publish(before, before, merged.Declining(before), 0)
	default:
		for _, n := range same {
			n.pressing = false
			s.setAside(h, n, declined)
		}
		s.notify(before.ID)
		for _, n := range s.doubtsOf(before.ID) { // it may have contested them
			n.judgedBy = 0
		}
	}
	s.mend(h)
	s.review()
	return s.describe(h), err
}

// believe takes a doubted change on this device alone.
func (s *Set) believe(h *held, n *news, merged *team.List) {
	s.drop(n)
	n.confirmed = true
	if n.answers {
		s.hearWholeList(h, n)
	}
	if h.list.Changes != nil && merged.Fits() {
		s.advance(h, n, merged)
	}
}

// stopWaiting is for a user who accepts a team whose posts wait. She takes the changes that they wait for, unless two managers'
// contradict each other. It also takes the list with which a member has answered a restored device.
func (s *Set) stopWaiting(h *held) {
	if s.isAskingWitnesses(h) {
		_ = s.settleNewcomers(h, true) // only a decline can fail
	}
	for _, n := range s.newsOf(h.ref.ID) {
		switch {
		case n.standing == early && n.pressing:
			n.pressing = false
			s.setAside(h, n, early)
		case n.standing == doubted && !n.contested && (n.pressing || n.answers):
			s.believe(h, n, h.list.With(n.changes()...))
		}
	}
	s.mend(h)
	s.review()
}

// vouch takes changes that the members cannot tell from late ones, and passes them on. One whom they do not reach asks for them.
func (s *Set) vouch(h *held, n *news, merged *team.List) {
	if err := s.send(h.list, merged, nil); err != nil {
		s.env.Log.Warn("could not pass on a change to a team", "error", err)
	}
	s.moveTo(h, n, merged)
}
