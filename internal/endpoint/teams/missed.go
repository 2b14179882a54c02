package teams

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// misses are the edits that a cut of a team's history has dropped unseen. A manager's device signs those that are sure again, and asks
// its user about the rest. Meanwhile no device posts to someone whose removal is among them.
type misses []team.Miss

// mostMisses is more than any two lists can differ by.
const mostMisses = 16 * team.MaxMembers

func (all *misses) Code(c *wire.Coder) {
	wire.List(c, (*[]team.Miss)(all), mostMisses, func(m *team.Miss, c *wire.Coder) {
		m.Edit.Code(c)
		c.Name(&m.Signer)
		c.Flags(&m.Sure)
		wire.List(c, &m.Removals, team.MostRemovals, func(tag *team.Tag, c *wire.Coder) { c.Fixed(tag[:]) })
	})
}

// add lets a removal win over whatever the same person was given, and a later display name replace an earlier one.
func (all *misses) add(more []team.Miss) {
	for _, m := range more[:min(len(more), mostMisses)] {
		isSame := func(old team.Miss) bool {
			return old.Verb == m.Verb && old.Name == m.Name && (m.Verb != team.Remove || (!old.Sure && !m.Sure) || slices.Equal(old.Removals, m.Removals))
		}
		if at := slices.IndexFunc(*all, isSame); at >= 0 {
			m.Sure = m.Sure || (m.Verb == team.Remove && (*all)[at].Sure) // it came while its signer was in office
			(*all)[at] = m
		} else if len(*all) < mostMisses {
			*all = append(*all, m)
		}
	}
	*all = slices.DeleteFunc(slices.Clone(*all), func(m team.Miss) bool { return m.Verb != team.Remove && all.removes(m.Name) })
}

func (all misses) removes(name string) bool {
	return slices.ContainsFunc(all, func(m team.Miss) bool { return m.Verb == team.Remove && m.Name == name })
}

// that returns those that are sure, or else the others.
func (all misses) that(areSure bool) misses {
	return slices.DeleteFunc(slices.Clone(all), func(m team.Miss) bool { return m.Sure != areSure })
}

// followMisses comes before a team's row goes to another list.
func (s *Set) followMisses(h *held, list *team.List) {
	h.missed = slices.DeleteFunc(h.missed, func(m team.Miss) bool { return list.Settles(m, h.list) })
	h.missed.add(list.Missed(h.list, s.cards.Own()))
}

// noteLate is for changes that a manager has sent, and may have made without having heard of a cut. A member's farewell may be
// such a change too, of which no other copy is left. Managers settle that.
func (s *Set) noteLate(h *held, n *news, sent []*team.Change) {
	merged := h.list.With(sent...)
	late := merged.MissedOf(n.from, sent)
	shown := 0
	for _, c := range sent {
		if n.ref.Version != 0 || !s.manages(h) || !h.has(n.from) || c.Signer() == n.from || !c.Removes(n.from) || shown == team.MostRemovals {
			continue
		}
		shown++
		for _, m := range merged.MissedOf(c.Signer(), []*team.Change{c}) {
			m.Sure = m.Sure && !s.hasEndedKey(c)
			late = append(late, m)
		}
	}
	if late != nil {
		h.missed.add(late)
		s.store(h)
		s.notify(h.ref.ID)
	}
}

func (s *Set) manages(h *held) bool { return h.state == report.Accepted && h.list.Manages(s.device()) }

// mend has a manager's device sign what a list needs, and what takes nobody's choice.
func (s *Set) mend(h *held) {
	s.repeatMissed(h)
	if !s.manages(h) || h.unsure || h.forgetful || len(h.missed) > 0 {
		return
	}
	if u, needed := h.list.Reaffirming(); needed {
		if err := s.publish(h.list, h.list, u, 0); err != nil {
			s.env.Log.Warn("could not repeat a change to a team", "error", err)
		}
	}
}

// repeatMissed signs the sure ones again. If it cannot, removals wait for the next news or the next start, and the user is asked about the rest.
func (s *Set) repeatMissed(h *held) {
	sure := h.missed.that(true)
	if len(sure) == 0 || !s.manages(h) || sure.removes(s.self()) { // the others take no word of a manager whom they have just removed
		return
	}
	if err := s.publish(h.list, h.list, team.Repeating(sure), 0); err != nil {
		s.env.Log.Warn("could not repeat a change to a team", "error", err)
		for i, m := range h.missed {
			h.missed[i].Sure = m.Sure && m.Verb == team.Remove
		}
		s.store(h)
		s.notify(h.ref.ID)
	}
}

// readmit is for a member whose phone goes by a farewell that the cut has dropped. If the addition cannot be sent, her next farewell earns another try.
func (s *Set) readmit(h *held, n *news) {
	if n.ref.Version != 0 || !team.IsCutVersion(h.ref.Version) || !s.manages(h) || h.unsure || h.forgetful || h.missed.removes(n.from) {
		return
	}
	if u, needed := h.list.Readmitting(n.from, n.changes()); needed {
		if err := s.publish(h.list, h.list, u, 0); err != nil {
			s.env.Log.Warn("could not repeat a change to a team", "error", err)
		}
	}
}

// isAskedAbout reports whether the user is asked about a miss. One who is no manager is asked only about a removal that she had made as one.
func (s *Set) isAskedAbout(h *held, m team.Miss) bool {
	return !m.Sure && (s.manages(h) || (m.Verb == team.Remove && m.Signer == s.device()))
}

// missesInDoubt describes those. Their id is not the list's version, which is that of its newcomers.
func (s *Set) missesInDoubt(h *held) (doubt report.Doubt, found bool) {
	var edits []team.Edit
	for _, m := range h.missed {
		if s.isAskedAbout(h, m) {
			edits, doubt.From = append(edits, m.Edit), m.Signer
		}
	}
	doubt.ID, doubt.Update = h.ref.Version+1, team.UpdateOf(edits)
	return doubt, edits != nil
}

func (s *Set) settleMisses(h *held, take bool) error {
	switch {
	case s.manages(h) && take:
		return s.publish(h.list, h.list, team.Repeating(h.missed.that(false)), 0)
	case s.manages(h):
		if err := s.publish(h.list, h.list, h.list.Refusing(h.missed.that(false)), 0); err != nil {
			return err
		}
	case take: // it holds on this device alone
		for i, m := range h.missed {
			h.missed[i].Sure = m.Sure || s.isAskedAbout(h, m)
		}
	}
	h.missed = slices.DeleteFunc(h.missed, func(m team.Miss) bool { return s.isAskedAbout(h, m) })
	s.store(h)
	s.notify(h.ref.ID)
	return nil
}
