package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

// MaxMembers is the size of the largest team.
const MaxMembers = team.MaxMembers

type (
	// Team is the newest list that this device has of one: its ID, such as north@amina; its Name, and the Manager
	// who founded it; its State; the list's Version; the Members and the Managers; and whether it is for Announcements.
	Team = report.Team
	// Member is a device's Name, and a DisplayName in any script.
	Member = team.Member
	// TeamUpdate is a change to a team: members to Add or Remove, managers to Appoint or Demote, and who its Posters are.
	// With Replace, Add has all the members but for the managers, and the team is made if need be.
	TeamUpdate = team.Update
	// TeamState is how this device stands to a team.
	TeamState = report.TeamState
)

// The states of a team.
const (
	UnknownTeam = report.UnknownTeam // the device has no list
	Invited     = report.Invited     // it is on the list of a manager whom its user has never written to
	Accepted    = report.Accepted    // the members are its contacts
	Left        = report.Left        // its user has left or declined
	Removed     = report.Removed     // a manager has taken it off the list, or ended the team
)

// Who may post to a team, for a TeamUpdate.
const (
	AllMembers   = team.AllMembers
	OnlyManagers = team.OnlyManagers // the team is for announcements
)

// Errors of the calls about teams.
var (
	ErrNoTeam        = report.ErrNoTeam
	ErrAmbiguousTeam = report.ErrAmbiguousTeam
	ErrNotMember     = report.ErrNotMember
	ErrNotManager    = report.ErrNotManager
	ErrOnlyManagers  = report.ErrOnlyManagers
	ErrTeamChanged   = report.ErrTeamChanged
	ErrOldList       = report.ErrOldList
	ErrBadTeam       = report.ErrBadTeam
)

// Teams is a device's teams. Its methods take a team's id, or its name if that is unambiguous.
type Teams struct{ d *Device }

// Teams returns the calls about teams.
func (d *Device) Teams() Teams { return Teams{d} }

// List returns them in order of id.
func (t Teams) List() ([]Team, error) { return read(t.d, t.d.core.Teams().List) }

// Find returns one.
func (t Teams) Find(name string) (found Team, err error) {
	_, stopped := read(t.d, func() any {
		found, err = t.d.core.Teams().Find(name)
		return nil
	})
	return found, cmp.Or(stopped, err)
}

// Set makes a team, or replaces the members of one that this device manages. Its managers stay. With no members, it
// ends the team.
func (t Teams) Set(ctx context.Context, name string, members []Member) (Team, error) {
	return t.Update(ctx, name, TeamUpdate{Add: members, Replace: true})
}

// Update changes a team that this device manages, and returns once the change is queued for every member. Those
// who were removed are told so. If another manager removes someone at the same time, the removal stands.
func (t Teams) Update(ctx context.Context, name string, u TeamUpdate) (Team, error) {
	return changeInTurn(ctx, t.d, nil, func() (Team, error) { return t.d.core.Teams().Update(name, u) })
}

// UpdateAll is Update for several teams, by name. It checks them all before it changes any.
func (t Teams) UpdateAll(ctx context.Context, updates map[string]TeamUpdate) (updated []Team, err error) {
	names := slices.Sorted(maps.Keys(updates))
	for _, name := range names {
		refusal, stopped := read(t.d, func() error { return t.d.core.Teams().Check(name, updates[name]) })
		if err := errors.Join(refusal, stopped); err != nil {
			return nil, fmt.Errorf("%q: %w", name, err)
		}
	}
	for _, name := range names {
		one, err := t.Update(ctx, name, updates[name])
		if err != nil {
			return updated, fmt.Errorf("%q, after %d other teams were set: %w", name, len(updated), err)
		}
		updated = append(updated, one)
	}
	return updated, nil
}

// Edit is Set for members that were chosen from a version of the team's list. If the team has another
// by now, it fails with ErrTeamChanged, since it would undo that change unseen.
func (t Teams) Edit(ctx context.Context, name string, version uint64, members []Member) (Team, error) {
	return t.UpdateVersion(ctx, name, version, TeamUpdate{Add: members, Replace: true})
}

// UpdateVersion is to Update as Edit is to Set.
func (t Teams) UpdateVersion(ctx context.Context, name string, version uint64, u TeamUpdate) (Team, error) {
	return changeInTurn(ctx, t.d, nil, func() (Team, error) {
		found, err := t.d.core.Teams().Find(name)
		if err != nil || found.Version != version {
			return Team{}, cmp.Or(err, ErrTeamChanged)
		}
		return t.d.core.Teams().Update(found.ID, u)
	})
}

// Accept makes a team's members contacts.
func (t Teams) Accept(ctx context.Context, name string) (Team, error) {
	return change(ctx, t.d, func() (Team, error) { return t.d.core.Teams().Accept(name) })
}

// Leave erases a team's list from this device. Its posts still come until a manager removes the device.
func (t Teams) Leave(ctx context.Context, name string) (Team, error) {
	left, err := change(ctx, t.d, func() (Team, error) { return t.d.core.Teams().Leave(name) })
	if err != nil {
		return Team{}, err
	}
	return left, t.d.scrub()
}

// Post is SendWith for every other member, and accepts an invitation. All get one id. It returns the
// first member's message, whose Post names them all to [Posts]. After a restore it waits a little for a
// member's list, and otherwise fails with ErrOldList.
func (t Teams) Post(ctx context.Context, name string, body []byte, terms Terms) (Outgoing, error) {
	body, err := ownCopy(body)
	if err != nil {
		return Outgoing{}, err
	}
	return t.post(ctx, func(done func(Outgoing, error)) { t.d.core.Teams().Post(name, body, terms, done) })
}

// post runs try on the loop, and again for each new list while it is refused for an old one.
func (t Teams) post(ctx context.Context, try func(done func(Outgoing, error))) (Outgoing, error) {
	p := t.d.line.join()
	defer p.leave()
	t.d.awaitWord(ctx)
	t.d.awaitHome(ctx)
	patient, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	changed := make(chan struct{}, 1)
	defer t.d.listen(func(e Event) {
		if e.Kind == report.TeamChanged {
			wake(changed)
		}
	})()
	for {
		first, err := t.d.storeInTurn(ctx, p, try)
		if err == nil {
			return first, nil
		}
		if !errors.Is(err, ErrOldList) || t.d.offline || patient.Err() != nil {
			return Outgoing{}, err
		}
		t.d.host.Do(t.d.core.Teams().Ask)
		t.d.sleep(patient, changed)
	}
}

// awaitHome lets a device that has just started hear from its home relays whether its folder went back.
func (d *Device) awaitHome(ctx context.Context) {
	starting, cancel := context.WithDeadline(ctx, d.opened.Add(listWait))
	defer cancel()
	d.WaitStatus(starting, func(s Status) bool { return d.offline || len(s.Connected) >= 2 || s.CutOff })
}

// listWait is how long a post waits for that, and a restored device's for a member's list.
const listWait = 20 * time.Second

// change runs write on the loop, and returns once what it wrote is on disk.
func change[T any](ctx context.Context, d *Device, write func() (T, error)) (zero T, err error) {
	var result T
	err = d.awaitDisk(ctx, func(done func(error)) {
		var refusal error
		result, refusal = write()
		d.core.Sync(func() { done(refusal) })
	})
	if err != nil {
		return zero, err
	}
	return result, nil
}
