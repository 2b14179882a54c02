package teams

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// news is one message about a team.
type news struct {
	from        string
	senderEnded bool // it is from a phone that has been revoked or replaced since
	ref         team.Ref
	packed      []byte
}

// takeChanges checks changes that have come, from their signer or from anyone else. It may ask relays before it calls done.
func (s *Set) takeChanges(n news, done func()) {
	h := s.get(n.ref.ID)
	if h.state == report.Left {
		done()
		return
	}
	batch, err := team.Parse(n.ref.ID, n.packed)
	if err != nil || (batch.Partial && !h.list.Precedes(batch.Changes[0])) {
		n.ref.Version = max(n.ref.Version, h.ref.Version+1)
		s.compare(h, n.from, n.ref, 0)
		done()
		return
	}
	if n.withdraws(h.list, batch.Changes) {
		s.save(report.UnknownTeam, team.Merge(n.ref.ID))
		done()
		return
	}
	fresh := batch.Changes
	if h.list.Changes != nil || slices.ContainsFunc(fresh, (*team.Change).Gives) { // a farewell alone does not show who the managers are
		fresh = h.list.Unknown(fresh)
	}
	if slices.ContainsFunc(fresh, func(c *team.Change) bool { return !c.Signed(s.env.Roster().Network) }) {
		done()
		return
	}
	// Relays stop a revoked key's own mail, but its thief could send changes from another phone.
	var signers []string
	isUnproven := s.unproven(h)
	for _, c := range h.list.Unknown(fresh) {
		if (isUnproven(c) || c.Signer() != n.from) && !slices.Contains(signers, c.Signer()) {
			signers = append(signers, c.Signer())
		}
	}
	s.refresh(signers, func(answered bool) {
		if h := s.get(n.ref.ID); answered && h.state != report.Left {
			s.merge(h, n, slices.DeleteFunc(fresh, s.unproven(h)))
		}
		done()
	})
}

// refresh asks the relays who holds each of some names now.
func (s *Set) refresh(names []string, done func(answered bool)) {
	if len(names) == 0 {
		done(true)
		return
	}
	s.cards.Refresh(names[0], func(answered bool) {
		if answered {
			s.refresh(names[1:], done)
		} else {
			done(false)
		}
	})
}

// unproven returns a test of whether nothing shows that a change's key has held its signer's name. Its card is void
// once the enroller is dropped, but the desk that takes over either adopts that key or ends it.
func (s *Set) unproven(h *held) func(*team.Change) bool {
	type phone struct {
		name string
		key  wire.KeyID
	}
	proven := make(map[phone]bool)
	for _, c := range h.list.Changes {
		proven[phone{c.Signer(), c.Card.KeyID()}] = true
	}
	return func(c *team.Change) bool {
		p := phone{c.Signer(), c.Card.KeyID()}
		proven[p] = proven[p] || s.cards.Check(c.Card) != nil || slices.Contains(s.cards.View(p.name).Keys(), p.key)
		return !proven[p]
	}
}

func (s *Set) hasEndedKey(c *team.Change) bool {
	return s.cards.View(c.Signer()).Excludes(c.Card.KeyID())
}

// merge acts on changes whose signatures are good.
func (s *Set) merge(h *held, n news, fresh []*team.Change) {
	before, from := h.list, n.from
	merged := team.Merge(before.ID, slices.Concat(fresh, h.changes())...)
	resignsEarly := func(c *team.Change) bool { return c.Signer() == from && c.Removes(from) && !merged.Precedes(c) }
	switch {
	case !merged.Fits() || !s.mayCarry(merged, h.state):
		s.env.Log.Warn("ignored changes to a team, as they are too large", "from", from)
	case before.Changes == nil:
		s.join(h, from, merged)
		if h.hasFarewell() && n.ref.Version != 0 {
			s.answer(h, from)
		}
		s.orderFarewell(n, fresh)
	case slices.ContainsFunc(fresh, (*team.Change).IsLegacyFarewell):
		if before.Manages(from) && !slices.ContainsFunc(before.Changes, func(c *team.Change) bool { return c.Made > fresh[0].Made }) {
			s.save(report.Removed, team.Merge(before.ID))
		}
	case n.ref.Version == 0 && before.Manages(from) && slices.ContainsFunc(fresh, resignsEarly):
		// She stays a manager here until the rest has come, since it may take her word to believe that.
	case n.senderEnded && !before.Manages(s.self()) && merged.Exceeds(before):
		// It may be a true removal that was saved before the phone was lost, so what it takes away still counts.
		taken := before.With(slices.DeleteFunc(fresh, (*team.Change).Gives)...)
		s.advance(h, n, taken)
		if h.open() && before.Manages(from) && taken.Exceeds(merged) { // a list of release 2 does both in one
			h.unsure = true
			s.store(h)
		}
	default:
		s.advance(h, n, merged)
	}
}

// orderFarewell keeps a farewell that has overtaken the first list, and takes it again after that. Alone, it
// does not show that its signer is a manager. If it is forgotten, the device is told when it posts.
func (s *Set) orderFarewell(n news, fresh []*team.Change) {
	if farewell, kept := s.early.Get(n.ref.ID); kept && s.get(n.ref.ID).open() {
		s.early.Delete(n.ref.ID)
		s.TakeNews(farewell.from, farewell.senderEnded, farewell.ref, farewell.packed)
	} else if len(fresh) > 0 && !slices.ContainsFunc(fresh, (*team.Change).Gives) && len(n.packed) <= newsOverhead {
		s.early.Put(n.ref.ID, n)
	}
}

// advance goes from the list that is held to a merged one, if its sender's word is enough for that.
func (s *Set) advance(h *held, n news, merged *team.List) {
	before, from, theirs := h.list, n.from, n.ref
	verdict := before.Judge(merged, s.self(), team.Source{Name: from, Ended: n.senderEnded}, s.hasEndedKey)
	if verdict == team.Refuse && !n.senderEnded && before.Has(from) && s.startedAnew(before, merged) {
		verdict = team.Take // she was dismissed before she had this phone
	}
	if verdict == team.Refuse {
		s.env.Log.Warn("ignored changes to a team that no manager has passed on", "from", from)
		for _, manager := range before.Managers {
			if before.Has(from) && manager != s.self() && s.cards.Usable(manager) != nil {
				s.want(merged.Ref, manager, 0)
			}
		}
		if !before.Has(from) && theirs.Version != 0 && s.mayHint(before, from) && s.maySay(saying{from, h.ref, true}) {
			s.sayFarewell(before, from) // she may have removed the managers, and would not believe them
		}
		return
	}
	// A manager who has lost her store cannot tell a thief's changes from true ones. The user, or the next member, must confirm them.
	unchecked := verdict == team.TakeBack && ((h.unsure && s.isWanted(before.ID, from)) || s.startedAnew(before, merged))
	h.unsure = h.unsure && (theirs.Version == 0 || unchecked)
	switch {
	case !merged.Has(s.self()):
		s.save(report.Removed, merged)
		s.forgetOldEnds(before.ID)
		if s.startedAnew(before, merged) {
			s.withdraw(h, before)
		}
	case h.state == report.Removed && len(merged.Others(s.self())) > 0: // this manager had ended it
		s.save(report.Accepted, merged)
	default:
		s.save(h.state, merged)
	}
	if verdict == team.TakeBack && !unchecked {
		s.publishOrLog(h, merged.Undoing(before), 0)
		return
	}
	for _, name := range merged.Overlooked(s.self(), before) {
		if !merged.Has(name) {
			s.sayFarewell(merged, name)
		} else if h.open() {
			s.tell(h.ref, h.packed, name)
		}
	}
	switch {
	case theirs.Version != 0:
		s.correct(h, from, theirs)
	case h.has(from): // she has sent a farewell that has been undone
		s.answer(h, from)
	}
}

// startedAnew reports whether this is the founder's new phone, which set the team before it had the list of the last
// one. All that it then gets is as a first list. A farewell, which gives nothing, is not that list.
func (s *Set) startedAnew(before, merged *team.List) bool {
	byAnotherKey := func(c *team.Change) bool { return !s.env.Identity.Owns(c.Card) }
	byLastPhone := func(c *team.Change) bool { return c.Signer() == s.self() && byAnotherKey(c) }
	givenByAnother := func(c *team.Change) bool { return c.Gives() && byAnotherKey(c) }
	return !slices.ContainsFunc(before.Changes, givenByAnother) && slices.ContainsFunc(merged.Changes, byLastPhone)
}

// join takes a first list. One whose last change has an ended key may be a thief's, so the user must accept
// it. It cannot be refused, or a team would end with its manager's phone.
func (s *Set) join(h *held, from string, list *team.List) {
	switch {
	case list.Changes == nil || !list.Has(s.self()) || !list.Has(from):
	case h.hasFarewell() && !list.Holds(h.changes()[0].Hash()): // the list is from before its signer was appointed
	case h.state == report.Removed && !h.hasFarewell() && !list.Manages(from): // release 2 left nothing to tell an old list by
	case h.state != report.Accepted && !s.hasRoom(list):
		s.env.Log.Warn("ignored a new team, as this device has too many", "from", from)
	case slices.ContainsFunc(list.Heads(), s.hasEndedKey):
		s.save(report.Invited, list)
	case h.state == report.Accepted || s.trusts(list.ID, list.Founder) || (list.Manages(from) && s.trusts(list.ID, from)):
		s.save(report.Accepted, list)
	default:
		s.save(report.Invited, list)
	}
}

// trusts reports whether a new team needs no accepting: the user already deals with a manager of it, and it
// can't be taken for another.
func (s *Set) trusts(id team.ID, manager string) bool {
	known := manager == s.self() || s.hooks.Wrote(manager)
	for other, h := range s.load() {
		if h.state != report.Invited && other.Name == id.Name && other != id {
			return false
		}
		known = known || (h.state == report.Accepted && h.list.Manages(manager))
	}
	return known
}
