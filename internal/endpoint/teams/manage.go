package teams

import (
	"cmp"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
)

// Set makes or changes a team that this device manages, and sends the list to its members. With no
// members it ends the team. A Sync must follow.
func (s *Set) Set(name string, members []team.Member) (report.Team, error) {
	id, hasManager := team.ParseID(team.Name(name))
	if hasManager && id.Manager != s.self() {
		return report.Team{}, report.ErrNotManager
	}
	id = s.Spelled(team.ID{Name: id.Name, Manager: s.self()})
	members, err := team.Tidy(members)
	if err = cmp.Or(team.CheckName(id.Name), err); err != nil {
		return report.Team{}, fmt.Errorf("%w: %w", report.ErrBadTeam, err)
	}
	before := s.get(id)
	if len(members) == 0 && before.state == report.UnknownTeam {
		return report.Team{}, fmt.Errorf("%w: %s", report.ErrNoTeam, id)
	}
	if full := s.fullMember(id, members); full != "" {
		return report.Team{}, fmt.Errorf("%w: %s is in %d of your teams, which is the most: end one", report.ErrBadTeam, full, mostTeamsOfOne)
	}
	// A list that says nothing new goes too: the one held may be from a backup, and a member may have a new phone.
	h, err := s.publish(before, members, s.nextStamp(before))
	if err != nil {
		return report.Team{}, err
	}
	h.justSet = true
	mayHaveForgotten := before.list == nil && h.list != nil && s.hooks.WasRestored() && len(h.list.Others(s.self())) > 0
	if before.unsure || before.overrules || mayHaveForgotten {
		h.overrules = true
		s.store(h)
	}
	if mayHaveForgotten {
		s.askAround(h)
	}
	return h.describe(), nil
}

// publish signs the list that follows another, and sends it to the members of both.
func (s *Set) publish(before *held, members []team.Member, stamp team.Stamp) (*held, error) {
	list := s.sign(&team.List{Ref: team.Ref{ID: before.ref.ID, Stamp: stamp}, Members: members})
	packed, recipients := list.Bytes(), list.Others(s.self())
	var removed []string
	if before.list != nil {
		removed = slices.DeleteFunc(before.list.Others(s.self()), list.Has)
	}
	if err := s.outbox.MayAccept(len(packed), len(recipients)+len(removed)); err != nil {
		return nil, err
	}
	s.tell(recipients, list.Ref, packed)
	s.sayFarewell(list.Ref, removed)
	if len(members) == 0 {
		return s.save(list.Ref, report.Removed, nil), nil
	}
	return s.save(list.Ref, report.Accepted, list), nil
}

// overrule signs what the manager last set again, above a list that its lost store had signed.
func (s *Set) overrule(h *held, lost *team.List) {
	theirs := &held{ref: lost.Ref, list: lost}
	if _, err := s.publish(theirs, h.describe().Members, s.nextStamp(theirs)); err != nil {
		s.env.Log.Warn("could not send a team's list again", "error", err)
	}
}

// fullMember names one who would have no room for another team of this manager's.
func (s *Set) fullMember(id team.ID, members []team.Member) string {
	teams := make(map[string]int)
	for other, h := range s.load() {
		if other != id && other.Manager == s.self() && h.list != nil {
			for _, name := range h.list.Others(s.self()) {
				teams[name]++
			}
		}
	}
	for _, m := range members {
		if teams[m.Name] >= mostTeamsOfOne {
			return m.Name
		}
	}
	return ""
}

// nextStamp takes its version from the clock, so that a manager who was restored from a backup still
// goes on above the lists that it has forgotten.
func (s *Set) nextStamp(h *held) team.Stamp {
	next := team.Stamp{Serial: s.cards.Own().Serial, Version: uint64(max(s.env.Keeper.Now().UnixMilli(), 1))}
	if h.ref.Stamp.Serial == next.Serial || h.signedBy(s.cards.Own().Key) {
		next.Version = max(next.Version, h.ref.Stamp.Version+1)
	}
	return next
}

func (s *Set) sign(list *team.List) *team.List {
	list.Sign(s.env.Roster().Network, s.env.Identity, s.cards.Own())
	return list
}

// sayFarewell gives each a list of her own name alone, which is small and tells her nothing else.
func (s *Set) sayFarewell(ref team.Ref, removed []string) {
	for _, name := range removed {
		s.tell([]string{name}, ref, s.sign(&team.List{Ref: ref, Farewell: true, Members: []team.Member{{Name: name}}}).Bytes())
	}
}

// tell says which list this device holds, and may send it too.
func (s *Set) tell(to []string, ref team.Ref, packed []byte) {
	s.outbox.SendAutomatic(to, packed, label.TeamField(label.TeamNews, ref))
}

// Accept makes a team's members contacts. A team that was left asks its manager for the list again.
// After a restore, it says that the list which the device holds will do.
// A Sync must follow.
func (s *Set) Accept(typed string) (report.Team, error) {
	h, err := s.find(typed)
	switch {
	case err != nil:
		return report.Team{}, err
	case h.state == report.Removed:
		return report.Team{}, report.ErrNotMember
	case h.list == nil:
		h = s.save(team.Ref{ID: h.ref.ID}, report.Accepted, nil)
		s.want(team.Ref{ID: h.ref.ID, Stamp: anyList}, h.ref.Manager, 0)
		s.askIfDue()
	case h.state == report.Invited || h.unsure:
		h = s.save(h.ref, report.Accepted, h.list)
	}
	return h.describe(), nil
}

// Leave erases a team's list, and takes no new one. Posts still come until the manager removes this
// device. A Sync must follow.
func (s *Set) Leave(typed string) (report.Team, error) {
	h, err := s.find(typed)
	switch {
	case err != nil:
		return report.Team{}, err
	case h.list == nil && h.state != report.Accepted:
		return h.describe(), nil
	case h.ref.Manager == s.self():
		return report.Team{}, fmt.Errorf("%w: its manager can end it, but not leave it", report.ErrBadTeam)
	}
	return s.save(h.ref, report.Left, nil).describe(), nil
}

// Post sends one message to every other member, which also accepts an invitation. It calls done with
// the first of them, once all are on disk.
func (s *Set) Post(typed string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	h, err := s.find(typed)
	if err != nil {
		done(report.Outgoing{}, err)
		return
	}
	var recipients []string
	if h.list != nil {
		recipients = h.list.Others(s.self())
	}
	repeat := s.outbox.SentUnder(terms.Key, h.ref.String(), false)
	if h.unsure && !repeat {
		done(report.Outgoing{}, report.ErrOldList)
		return
	}
	if len(recipients) == 0 && !repeat {
		done(report.Outgoing{}, fmt.Errorf("%w, or is alone in it: %s is %s", report.ErrNotMember, h.ref.ID, h.state))
		return
	}
	if h.state == report.Invited {
		s.save(h.ref, report.Accepted, h.list)
	}
	s.outbox.Post(h.ref, recipients, body, terms, done)
}
