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
	})
}

// add lets a removal win over whatever the same person was given.
func (all *misses) add(more []team.Miss) {
	for _, m := range more {
		if len(*all) < mostMisses && !all.has(m.Verb, m.Name) {
			*all = append(*all, m)
		}
	}
	*all = slices.DeleteFunc(slices.Clone(*all), func(m team.Miss) bool { return m.Verb != team.Remove && all.has(team.Remove, m.Name) })
}

func (all misses) has(verb team.Verb, name string) bool {
	return slices.ContainsFunc(all, func(m team.Miss) bool { return m.Verb == verb && m.Name == name })
}

// update returns what repeats those that are sure, or else the others, and who had signed one of them. That is empty if there are none.
func (all misses) update(sure bool) (u team.Update, signer string) {
	var edits []team.Edit
	for _, m := range all {
		if m.Sure == sure {
			edits, signer = append(edits, m.Edit), m.Signer
		}
	}
	return team.UpdateOf(edits), signer
}

// followMisses comes before a team's row goes to another list.
func (s *Set) followMisses(h *held, list *team.List) {
	h.missed = slices.DeleteFunc(h.missed, func(m team.Miss) bool { return list.Settles(m, h.list) })
	lostAt, _ := s.lastLoss()
	h.missed.add(list.Missed(h.list, s.cards.Own(), uint64(lostAt)))
	h.missed.add(list.Crossed(h.list, s.cards.Own()))
}

// noteLateRemovals is for changes that a manager has just made, perhaps without having heard of a cut.
func (s *Set) noteLateRemovals(h *held, from string, sent []*team.Change) {
	if late := h.list.With(sent...).MissedOf(from, sent); late != nil {
		h.missed.add(slices.DeleteFunc(late, func(m team.Miss) bool { return !h.has(m.Name) }))
		s.store(h)
		s.notify(h.ref.ID)
	}
}

func (s *Set) manages(h *held) bool { return h.state == report.Accepted && h.list.Manages(s.self()) }

// repeatMissed signs the sure ones again. If it cannot, removals wait for the next news or the next start, and the user is asked about the rest.
func (s *Set) repeatMissed(h *held) {
	u, signer := h.missed.update(true)
	if signer == "" || !s.manages(h) {
		return
	}
	if err := s.publish(h.list, h.list, u, 0); err != nil {
		s.env.Log.Warn("could not repeat a change to a team", "error", err)
		for i, m := range h.missed {
			h.missed[i].Sure = m.Sure && m.Verb == team.Remove
		}
		s.store(h)
		s.notify(h.ref.ID)
	}
}

// missesInDoubt describes the others. Their id is not the list's version, which is that of its newcomers.
func (s *Set) missesInDoubt(h *held) (doubt report.Doubt, found bool) {
	u, signer := h.missed.update(false)
	return report.Doubt{ID: h.ref.Version + 1, From: signer, Update: u}, signer != "" && s.manages(h)
}

func (s *Set) settleMisses(h *held, u team.Update, take bool) error {
	if take {
		return s.publish(h.list, h.list, u, 0)
	}
	h.missed = slices.DeleteFunc(h.missed, func(m team.Miss) bool { return !m.Sure })
	s.store(h)
	s.notify(h.ref.ID)
	return nil
}
