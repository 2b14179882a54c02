package teams

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
)

// publish signs an update to a base, and sends it to members who are taken to hold the list before. Those who stay get just what is new,
// unless the update sets the whole list or adds them again: that is how a manager reaches members' new phones.
func (s *Set) publish(before, base *team.List, u team.Update, cutoff uint64) error {
	changes, err := s.plan(base, u, cutoff)
	if err != nil || (changes == nil && u.Add == nil && base == before) {
		return err
	}
	for _, c := range changes {
		c.Sign(s.env.Roster().Network, s.env.Identity)
	}
	list := base.With(changes...)
	err = s.send(before, list, func(name string) bool {
		return u.Replace || !base.Has(name) || slices.ContainsFunc(u.Add, func(m team.Member) bool { return m.Name == name })
	})
	if err != nil {
		return err
	}
	for _, name := range base.Others(s.self()) {
		if !before.Has(name) && !list.Has(name) {
			s.sayFarewell(list, name)
		}
	}
	if !list.Has(s.self()) {
		s.save(report.Removed, list)
		return nil
	}
	s.hearOut(s.save(report.Accepted, list), slices.DeleteFunc(slices.Clone(before.Managers), list.Manages))
	return nil
}

// publishOrLog is for an update that the device makes by itself, to the list that it holds.
func (s *Set) publishOrLog(h *held, before *team.List, u team.Update, cutoff uint64) {
	if err := s.publish(before, h.list, u, cutoff); err != nil {
		s.env.Log.Warn("could not send a change to a team", "error", err)
		h.unsure, h.question = true, 0
		s.store(h)
	}
}

// A mailing is one body for some recipients.
type mailing struct {
	ref    team.Ref
	packed []byte
	to     []string
}

// send tells everyone on two lists of the step from one to the other or, if the disk has no room for that, nobody. Newcomers get
// the whole list, as do those whom getsAll picks. So does everyone if this device leaves, since nobody can ask it later.
func (s *Set) send(before, list *team.List, getsAll func(name string) bool) error {
	step := mailing{ref: list.Ref, packed: team.Batch{Changes: list.Beyond(before), Partial: true}.Bytes()}
	whole := mailing{ref: list.Ref, packed: team.Batch{Changes: list.Changes}.Bytes()}
	for _, name := range list.Others(s.self()) {
		if !list.Has(s.self()) || !before.Has(name) || (getsAll != nil && getsAll(name)) {
			whole.to = append(whole.to, name)
		} else if step.packed != nil {
			step.to = append(step.to, name)
		}
	}
	if list.Has(s.self()) && s.hooks.Devices(s.self()) != nil {
		whole.to = append(whole.to, s.self())
	}
	mailings := []mailing{step, whole}
	for _, name := range slices.DeleteFunc(append(before.Others(s.self()), s.self()), list.Has) {
		if packed := farewell(list, name); packed != nil {
			mailings = append(mailings, mailing{team.Ref{ID: list.ID}, packed, []string{name}})
		}
	}
	for _, m := range mailings {
		// The device's own row takes one copy of the whole list.
		if err := s.outbox.MayAccept(len(m.packed), max(len(s.devices(m.to)), 1)); err != nil {
			return err
		}
	}
	for _, m := range mailings {
		for _, of := range m.to {
			s.hooks.Tell(of, m.packed, label.TeamField(label.TeamNews, m.ref))
		}
	}
	return nil
}
