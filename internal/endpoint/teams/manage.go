package teams

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

// lostClockLead is how far ahead the clock of a store that has been lost is taken to have been, at most.
const lostClockLead = 24 * time.Hour

// Update changes a team that this device manages, and tells the members. One that replaces the members may also
// make a team or, with no members, end it. A Sync must follow.
func (s *Set) Update(typed string, u team.Update) (report.Team, error) {
	return s.UpdateFrom(s.Shown(), typed, u)
}

// Shown is the lists that the user could see at some moment.
type Shown map[team.ID]*team.List

// Shown returns them as they are now. That includes a team that the user has ended.
func (s *Set) Shown() Shown {
	shown := make(Shown)
	for id, h := range s.load() {
		shown[id] = h.list
	}
	for _, n := range s.kept {
		if id := n.ref.ID; id.Founder == s.device() && (shown[id] == nil || shown[id].Changes == nil) {
			shown[id] = s.knownOf(s.get(id))
		}
	}
	return shown
}

// UpdateFrom is Update for one that was asked for at an earlier moment. It does all that was asked or, if that would undo a change
// that the user could not see then, nothing.
func (s *Set) UpdateFrom(shown Shown, typed string, u team.Update) (report.Team, error) {
	h, base, u, err := s.prepare(shown, typed, u)
	if err != nil {
		return report.Team{}, err
	}
	var cutoff uint64
	if restored := h.unsure || h.forgetful; u.Replace && (restored || h.list.Changes == nil) {
		cutoff = s.cutoff(restored)
	}
	before := h.list
	if err := s.publish(before, base, u, cutoff); err != nil {
		return report.Team{}, err
	}
	h = s.get(h.ref.ID)
	switch {
	case ends(u):
		s.save(report.Removed, h.list)
	case u.Replace && h.open():
		h.unsure, h.forgetful = false, false
		if !s.hooks.Inbox().Greeted {
			h.setUngreeted = s.cutoff(false)
		}
		s.store(h)
	}
	updated := s.describe(h)
	updated.Dropped = slices.DeleteFunc(before.Others(s.self()), func(name string) bool {
		return h.list.Has(name) || (h.list.Changes == nil && !slices.Contains(u.Remove, name))
	})
	if slices.Sort(updated.Dropped); len(updated.Dropped) == 0 {
		updated.Dropped = nil
	}
	return updated, nil
}

// prepare finds an update's team and the list that it will follow, and names the members if it ends the team.
func (s *Set) prepare(shown Shown, typed string, u team.Update) (h *held, base *team.List, _ team.Update, err error) {
	s.hurry(typed)
	if h, err = s.findToUpdate(typed, u); err != nil {
		return nil, nil, u, err
	}
	id := h.ref.ID
	if base = s.knownOf(h); ends(u) {
		u.Remove = base.Others(s.self())
	}
	if unseen := base.Unseen(u, cmp.Or(shown[id], team.Merge(id)), s.self()); unseen != nil {
		return nil, nil, u, report.UnseenChanges{Team: id.String(), Changes: unseen}
	}
	return h, base, u, s.checkFarewells(h, base, u)
}

func ends(u team.Update) bool { return u.Replace && len(u.Add)+len(u.Appoint) == 0 }

// Check says which team UpdateFrom would change, or why it would refuse. It changes nothing.
func (s *Set) Check(shown Shown, typed string, u team.Update) (team.ID, error) {
	h, base, u, err := s.prepare(shown, typed, u)
	if err != nil {
		return team.ID{}, err
	}
	_, err = s.plan(base, u, 0)
	return h.ref.ID, err
}

func (s *Set) plan(list *team.List, u team.Update, cutoff uint64) ([]*team.Change, error) {
	changes, err := list.Plan(u, s.cards.Own(), uint64(s.nowMs()), cutoff)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", report.ErrBadTeam, err)
	}
	return changes, nil
}

func (s *Set) findToUpdate(typed string, u team.Update) (*held, error) {
	if s.isFurther() {
		return nil, report.ErrNotFirstDevice
	}
	find := s.find
	if u.Replace {
		find = s.findToSet
	}
	h, err := find(typed)
	switch {
	case err != nil:
		return nil, err
	case h.hasFarewell() || !h.list.Manages(s.device()):
		return nil, fmt.Errorf("%w, and this device does not manage %s", report.ErrNotManager, h.ref.ID)
	case h.list.Changes == nil && (ends(u) || !u.Replace):
		return nil, fmt.Errorf("%w: %s", report.ErrNoTeam, h.ref.ID)
	case h.unsure && h.open() && (u.Replace || len(u.Add)+len(u.Appoint) > 0): // it would drop members whom the device cannot show, or send its old list
		return nil, report.ErrOldList
	}
	return h, s.checkRoom(h.ref.ID, u.Add)
}

// cutoff is for a list that the user sets, when the device may have forgotten whom she had added.
func (s *Set) cutoff(restored bool) uint64 {
	if restored {
		return uint64(s.nowMs() + lostClockLead.Milliseconds())
	}
	return uint64(max(s.nowMs(), 1))
}

// findToSet returns the team of a name that this device manages, or else a new one of its own. A stranger's
// invitation to manage a team is not taken for it, since she would get the list.
func (s *Set) findToSet(typed string) (*held, error) {
	id, isID := team.ParseID(team.Name(typed))
	if err := team.CheckName(id.Name); err != nil {
		return nil, fmt.Errorf("%w: %w", report.ErrBadTeam, err)
	}
	if isID {
		return s.get(s.Spelled(id)), nil
	}
	own := s.get(s.Spelled(team.ID{Name: id.Name, Founder: s.self()}))
	others := slices.DeleteFunc(s.named(typed), func(h *held) bool { return h == own || !h.open() || !h.list.Manages(s.device()) })
	switch {
	case len(others) == 0:
		return own, nil
	case len(others) == 1 && others[0].state == report.Accepted && !own.open():
		return others[0], nil
	}
	return nil, ambiguous(append(others, own))
}

// checkRoom refuses a member who would have no room for another team of this founder's.
func (s *Set) checkRoom(id team.ID, members []team.Member) error {
	for _, m := range members {
		teams := 0
		for other, h := range s.load() {
			if other != id && other.Founder == id.Founder && h.has(m.Name) {
				teams++
			}
		}
		if teams >= mostTeamsOfOne && m.Name != s.self() {
			return fmt.Errorf("%w: %s is in %d teams of %s, which is the most: end one", report.ErrBadTeam, m.Name, teams, id.Founder)
		}
	}
	return nil
}

// Accept makes a team's members contacts. A team that was left asks for the list again. If posts wait, as after
// a restore, it says that the newest list which the device has been given will do. A Sync must follow.
func (s *Set) Accept(typed string) (report.Team, error) {
	h, err := s.find(typed)
	switch {
	case err != nil:
		return report.Team{}, err
	case h.state == report.Removed:
		return report.Team{}, report.ErrNotMember
	}
	if !h.hearsay || h.state != report.Invited {
		h.unsure, h.forgetful = false, h.forgetful || h.unsure
	}
	h.hearsay, h.consent.sponsor, h.consent.byHand, h.consent.hasLapsed = false, sponsor{}, true, false
	s.save(report.Accepted, h.list)
	if !h.open() {
		s.askGuides(h)
	}
	s.stopWaiting(h)
	return s.describe(h), nil
}

// Leave erases a team's list, and takes no new one. Posts still come until a manager removes this
// device. A Sync must follow.
func (s *Set) Leave(typed string) (report.Team, error) {
	h, err := s.find(typed)
	switch {
	case err != nil:
		return report.Team{}, err
	case h.state == report.Left || h.state == report.Removed:
		return s.describe(h), nil
	case h.state == report.Accepted && h.list.Manages(s.device()):
		return report.Team{}, fmt.Errorf("%w: a manager can end it or remove herself, but not leave it", report.ErrBadTeam)
	}
	if h.open() {
		h.guides = slices.Clone(h.list.Managers)
	}
	return s.describe(s.save(report.Left, team.Merge(h.ref.ID))), nil
}

// Post sends one message to every other member, which also accepts an invitation. It calls done with
// the first of them, once all are on disk.
func (s *Set) Post(typed string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	s.hurry(typed)
	h, err := s.find(typed)
	if err == nil && !s.outbox.SentUnder(terms.Key, h.ref.String(), false) {
		err = s.mayPost(h)
	}
	if err != nil {
		done(report.Outgoing{}, err)
		return
	}
	if h.state == report.Invited {
		s.save(report.Accepted, h.list)
	}
	s.outbox.Post(h.ref, s.addresses(s.audience(h)), body, terms, done)
}

// Audience returns a team's id and its other members, for a roll call. It refuses what Post would.
func (s *Set) Audience(typed string) (id string, others []string, err error) {
	s.hurry(typed)
	h, err := s.find(typed)
	if err != nil {
		return "", nil, err
	}
	return h.ref.String(), s.audience(h), s.mayPost(h)
}

func (s *Set) hasPressingNews(h *held) bool {
	return slices.ContainsFunc(s.newsOf(h.ref.ID), func(n *news) bool { return n.pressing })
}

func (s *Set) mayPost(h *held) error {
	switch {
	case !h.open() || len(s.audience(h)) == 0:
		return fmt.Errorf("%w, or is alone in it: %s is %s", report.ErrNotMember, h.ref.ID, h.state)
	case h.unsure:
		return report.ErrOldList
	case s.hasPressingNews(h), s.awaitsWitness(h):
		return report.ErrDoubtedList
	case h.list.Announcements && !h.list.Manages(s.self()):
		return fmt.Errorf("%w: write to one of %v", report.ErrOnlyManagers, h.list.Managers)
	}
	return nil
}
