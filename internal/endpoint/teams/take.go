package teams

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
)

// takeList checks a list that has come, from its manager or from anyone else.
func (s *Set) takeList(from string, packed []byte) {
	list, err := team.Parse(packed)
	if err != nil || !list.Has(s.self()) {
		return
	}
	h := s.get(list.ID)
	if (h.unsure || h.overrules) && list.Stamp == h.ref.Stamp && h.has(from) {
		s.save(h.ref, h.state, h.list) // no later list is about
	}
	if list.Manager == s.self() && h.state == report.Accepted && h.has(from) && list.Stamp.Serial < h.ref.Stamp.Serial && list.Verify(s.env.Roster()) == nil {
		for _, name := range list.Others(s.self()) {
			s.dismiss(h, name, list.Stamp)
		}
	}
	if !s.replaces(list, h) && !s.invitesBack(from, list, h) || !s.proven(from, list) {
		return
	}
	s.cards.Check(list.Card)
	if from == list.Manager {
		s.adopt(from, list)
		return
	}
	// Relays stop a revoked key's own mail, but its thief could send a list from another phone.
	if n := s.checking[from]; n >= mostCheckedOfOne && (n >= mostCheckedOfOne+mostWantsOfOne || !s.isWanted(list.ID, from)) {
		return
	}
	s.checking[from]++
	s.cards.Refresh(list.Manager, func(fresh bool) {
		s.checking[from]--
		if s.checking[from] == 0 {
			delete(s.checking, from)
		}
		if fresh && s.replaces(list, s.get(list.ID)) {
			s.adopt(from, list)
		}
	})
}

// adopt takes a list that is newer than the one held, and signed by a key that has held the manager's name.
func (s *Set) adopt(from string, list *team.List) {
	h := s.get(list.ID)
	// A key that has lost the name may be a thief's, so it adds nobody to a list. It may still give a first
	// one, or a team would end with its manager's phone, but the user must then accept that.
	ended := s.cards.View(list.Manager).Excludes(list.Card.KeyID())
	switch {
	case ended && h.ref.Stamp.Serial > 0:
		s.takeLastWord(from, h, list)
	case h.overrules && !list.Farewell:
		s.overrule(h, list)
	case list.Farewell:
		if h.state != report.UnknownTeam && list.Manager != s.self() {
			s.save(list.Ref, report.Removed, nil)
			s.forgetOldEnds(list.Manager)
		}
	case h.list == nil && h.state != report.Accepted && !s.hasRoom(list.ID):
		s.env.Log.Warn("ignored a new team, as this device has too many", "from", from)
	case !ended && (h.state == report.Accepted || s.trusts(list.ID)):
		s.save(list.Ref, report.Accepted, list)
	default:
		s.save(list.Ref, report.Invited, list)
	}
	if s.get(list.ID).list == list && h.list != nil && h.ref.Stamp.Serial < list.Stamp.Serial {
		s.showFormerList(h, list)
	}
}

// takeLastWord is for a list whose key has ended. If it is that phone's own mail, it may be a true removal
// that was saved before the phone was lost. So it may take members away, and never add one.
func (s *Set) takeLastWord(from string, h *held, list *team.List) {
	adds := slices.ContainsFunc(list.Members, func(m team.Member) bool { return !h.has(m.Name) })
	switch {
	case from != list.Manager || h.list == nil:
		s.env.Log.Warn("ignored a team's list from a key that has ended", "from", from)
	case list.Farewell:
		s.save(list.Ref, report.Removed, nil)
	case !adds:
		s.save(list.Ref, h.state, list)
	case slices.ContainsFunc(h.list.Members, func(m team.Member) bool { return !list.Has(m.Name) }):
		h.unsure = true
		s.store(h)
	}
}

// showFormerList lets a manager's new phone say farewell to members that it has never known. A few of those
// who stay do this.
func (s *Set) showFormerList(former *held, list *team.List) {
	everyone := former.list.Others(list.Manager)
	staying := slices.DeleteFunc(slices.Clone(everyone), func(name string) bool { return !list.Has(name) })
	if len(staying) < len(everyone) && slices.Contains(staying[:min(len(staying), hinters)], s.self()) {
		s.tell([]string{list.Manager}, former.ref, former.packed)
	}
}

// trusts reports whether a new team needs no accepting: the user already deals with its manager, and it
// can't be taken for another.
func (s *Set) trusts(id team.ID) bool {
	known := id.Manager == s.self() || s.hooks.Wrote(id.Manager)
	for other, h := range s.load() {
		if h.state != report.Invited && other.Name == id.Name && other != id {
			return false
		}
		known = known || h.state == report.Accepted && other.Manager == id.Manager
	}
	return known
}

// hasRoom counts only teams that hold a list. A manager keeps within its own share, in Set.
func (s *Set) hasRoom(id team.ID) bool {
	theirs, invitations := 0, 0
	for other, h := range s.load() {
		if h.list != nil && other.Manager == id.Manager {
			theirs++
		}
		if h.state == report.Invited {
			invitations++
		}
	}
	return theirs < mostTeamsOfOne && (invitations < mostInvitations || s.trusts(id))
}

// forgetOldEnds bounds the rows that only keep an ended team's old lists out.
func (s *Set) forgetOldEnds(manager string) {
	ended := slices.DeleteFunc(s.all(), func(h *held) bool { return h.ref.Manager != manager || h.state != report.Removed })
	if len(ended) <= mostEndedOfOne {
		return
	}
	oldest := slices.MinFunc(ended, func(a, b *held) int { return cmp.Compare(a.ref.Stamp.Version, b.ref.Stamp.Version) })
	s.env.Store.Delete(record.Key(rows.TeamTable, oldest.ref.String()))
	delete(s.teams, oldest.ref.ID)
}
