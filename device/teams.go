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
	"tideline.example/driftwood/internal/endpoint/teams"
	"tideline.example/driftwood/internal/protocol/team"
)

// MaxMembers is the size of the largest team.
const MaxMembers = team.MaxMembers

type (
	// Team is the newest list that this device has of one: its ID, such as north@amina; its Name, and the Manager
	// who founded it; its State; the list's Version; the Members and the Managers; and whether it is for Announcements.
	// It also has whom this device was AddedBy, the Doubts that wait for the user, and those whom an update has Dropped.
	Team = report.Team
	// Member is a device's Name, and a DisplayName in any script.
	Member = team.Member
	// TeamUpdate is a change to a team: members to Add or Remove, managers to Appoint or Demote, and who its Posters are.
	// With Replace, Add has all the members but for the managers, and the team is made if need be.
	TeamUpdate = team.Update
	// TeamDoubt is a change that came From someone, and that may have been made after its signer lost her place or her phone.
	// Its Update says what it would do, and Settle takes its ID.
	TeamDoubt = report.Doubt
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

// Find returns one. It waits a moment for a change that has come, and whose signer is being looked up.
func (t Teams) Find(name string) (found Team, err error) {
	t.awaitJudged(context.Background(), name)
	_, stopped := read(t.d, func() any {
		found, err = t.d.core.Teams().Find(name)
		return nil
	})
	return found, cmp.Or(stopped, err)
}

func (t Teams) awaitJudged(ctx context.Context, names ...string) {
	moment, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	t.awaitRelays(moment, func() bool { return !slices.ContainsFunc(names, t.d.core.Teams().Judging) })
}

// shown returns the lists as Find would show them now, so a change that was delivered before a call counts as seen. But a
// device that was opened for this call has fetched its changes where nobody could see them.
func (t Teams) shown(ctx context.Context, names ...string) teams.Shown {
	if !t.d.brief {
		t.awaitJudged(ctx, names...)
	}
	shown, _ := read(t.d, t.d.core.Teams().Shown)
	return shown
}

// Set makes a team, or replaces the members of one that this device manages. Its managers stay. With no members, it
// ends the team.
func (t Teams) Set(ctx context.Context, name string, members []Member) (Team, error) {
	return t.Update(ctx, name, TeamUpdate{Add: members, Replace: true})
}

// Update changes a team that this device manages, and returns once the change is queued for every member. Those
// who were removed are told so. If another manager removes someone at the same time, the removal stands.
// It first waits a little for the changes that the relays hold. If it would undo one of those, it names each, changes nothing and
// fails with ErrTeamChanged. After a restore, Replace needs the present list, as Post does.
// A device that has lately lost a store makes a team once some members have said that it manages none of that name or, by its id, have had 10 s to.
func (t Teams) Update(ctx context.Context, name string, u TeamUpdate) (Team, error) {
	p := t.d.line.join() // before any wait, so that no later post goes by the list as it was
	defer p.leave()
	return t.updateFrom(ctx, p, t.shown(ctx, name), name, u)
}

// mayFound runs on the loop. A device that connects to nothing cannot ask, so there the id is enough.
func (t Teams) mayFound(name string, u TeamUpdate) error {
	if _, isID := team.ParseID(name); isID && t.d.offline {
		return nil
	}
	return t.d.core.Teams().MayFound(name, u)
}

func (t Teams) updateFrom(ctx context.Context, p *place, shown teams.Shown, name string, u TeamUpdate) (Team, error) {
	return t.update(ctx, p, name, func() (Team, error) {
		if err := t.mayFound(name, u); err != nil {
			return Team{}, err
		}
		return t.d.core.Teams().UpdateFrom(shown, name, u)
	})
}

func (t Teams) update(ctx context.Context, p *place, name string, write func() (Team, error)) (Team, error) {
	var updated Team
	_, err := t.withListAt(ctx, p, name, true, func(done func(Outgoing, error)) {
		var refusal error
		if updated, refusal = write(); refusal != nil {
			done(Outgoing{}, refusal)
			return
		}
		t.d.core.Sync(func() { done(Outgoing{}, nil) })
	})
	if err != nil {
		return Team{}, err
	}
	return updated, nil
}

// UpdateAll is Update for several teams, by name. It checks them all before it changes any.
func (t Teams) UpdateAll(ctx context.Context, updates map[string]TeamUpdate) (updated []Team, err error) {
	names := slices.Sorted(maps.Keys(updates))
	shown := t.shown(ctx, names...)
	t.catchUpWithAll(ctx, names)
	patient, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	if err := t.whileOld(patient, func() error { return t.checkAll(shown, names, updates) }); err != nil {
		return nil, err
	}
	for _, name := range names {
		p := t.d.line.join()
		one, err := t.updateFrom(ctx, p, shown, name, updates[name])
		if p.leave(); err != nil {
			return updated, fmt.Errorf("%q, after %d other teams were set: %w", name, len(updated), err)
		}
		updated = append(updated, one)
	}
	return updated, nil
}

// checkAll says why some of the updates would be refused. It goes on past a team whose members must be asked, so that all are asked at once.
func (t Teams) checkAll(shown teams.Shown, names []string, updates map[string]TeamUpdate) error {
	var unseen, old error
	nameOf := make(map[team.ID]string)
	for _, name := range names {
		refusal, stopped := read(t.d, func() error {
			if err := t.mayFound(name, updates[name]); err != nil {
				return err
			}
			id, err := t.d.core.Teams().Check(shown, name, updates[name])
			if earlier, twice := nameOf[id]; err == nil && twice {
				return fmt.Errorf("%w: %q names the same team", ErrBadTeam, earlier)
			}
			nameOf[id] = name
			return err
		})
		switch problem := errors.Join(refusal, stopped); {
		case errors.Is(problem, ErrTeamChanged): // a repeat of the call undoes them all, so all are named
			unseen = errors.Join(unseen, problem)
		case errors.Is(problem, ErrOldList):
			old = errors.Join(old, fmt.Errorf("%q: %w", name, problem))
		case problem != nil:
			return errors.Join(fmt.Errorf("%q: %w", name, problem), unseen)
		}
	}
	return errors.Join(old, unseen)
}

// catchUpWithAll waits a little for the changes that the relays hold for those of some teams that exist.
func (t Teams) catchUpWithAll(ctx context.Context, names []string) {
	var waits []func() bool
	for _, name := range slices.DeleteFunc(slices.Clone(names), t.isNew) {
		waits = append(waits, t.d.core.Teams().CatchUp(name, true))
	}
	if waits == nil {
		return
	}
	t.d.awaitWord(ctx)
	t.d.awaitHome(ctx)
	patient, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	t.awaitRelays(patient, func() bool {
		waits = slices.DeleteFunc(waits, func(done func() bool) bool { return done() })
		return len(waits) == 0
	})
}

func (t Teams) isNew(name string) bool {
	isNew, _ := read(t.d, func() bool { _, err := t.d.core.Teams().Find(name); return errors.Is(err, ErrNoTeam) })
	return isNew
}

// Edit is Set for members that were chosen from a version of the team's list. If the team has another
// by now, it fails with ErrTeamChanged, since it would undo that change unseen.
func (t Teams) Edit(ctx context.Context, name string, version uint64, members []Member) (Team, error) {
	return t.UpdateVersion(ctx, name, version, TeamUpdate{Add: members, Replace: true})
}

// UpdateVersion is to Update as Edit is to Set.
func (t Teams) UpdateVersion(ctx context.Context, name string, version uint64, u TeamUpdate) (Team, error) {
	p := t.d.line.join()
	defer p.leave()
	return t.update(ctx, p, name, func() (Team, error) {
		found, err := t.d.core.Teams().Find(name)
		if err != nil || found.Version != version {
			return Team{}, cmp.Or(err, ErrTeamChanged)
		}
		return t.d.core.Teams().Update(found.ID, u)
	})
}

// Settle takes or declines one of a team's Doubts. A manager does so for all its members. It fails with ErrTeamChanged if that doubt is gone.
func (t Teams) Settle(ctx context.Context, name string, doubt uint64, take bool) (Team, error) {
	return changeInTurn(ctx, t.d, nil, func() (Team, error) { return t.d.core.Teams().Settle(name, doubt, take) })
}

// Accept makes a team's members contacts. After ErrOldList, it says that the newest list which the device has been given will do.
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
	return t.withList(ctx, name, func(done func(Outgoing, error)) { t.d.core.Teams().Post(name, body, terms, done) })
}

// withList runs try on the loop once the device has caught up with a team, and again for each new list while it is refused for an old one.
func (t Teams) withList(ctx context.Context, name string, try func(done func(Outgoing, error))) (Outgoing, error) {
	p := t.d.line.join()
	defer p.leave()
	return t.withListAt(ctx, p, name, false, try)
}

func (t Teams) withListAt(ctx context.Context, p *place, name string, toChange bool, try func(done func(Outgoing, error))) (Outgoing, error) {
	t.d.awaitWord(ctx)
	if !toChange || !t.isNew(name) {
		t.d.awaitHome(ctx)
	}
	patient, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	t.awaitRelays(patient, t.d.core.Teams().CatchUp(name, toChange))
	var first Outgoing
	err := t.whileOld(patient, func() (err error) {
		first, err = t.d.storeInTurn(ctx, p, try)
		return err
	})
	if err != nil {
		return Outgoing{}, err
	}
	return first, nil
}

// whileOld runs try again for each new list, for as long as it fails with ErrOldList and the patience lasts.
func (t Teams) whileOld(patient context.Context, try func() error) error {
	changed := make(chan struct{}, 1)
	defer t.d.listen(func(e Event) {
		if e.Kind == report.TeamChanged {
			wake(changed)
		}
	})()
	for {
		if err := try(); !errors.Is(err, ErrOldList) || t.d.offline || patient.Err() != nil {
			return err
		}
		t.d.host.Do(t.d.core.Teams().Ask)
		t.d.sleep(patient, changed)
	}
}

// awaitRelays returns once done, which runs on the loop, reports true. It does not wait without a link to a relay.
func (t Teams) awaitRelays(ctx context.Context, done func() bool) {
	for ctx.Err() == nil {
		if over, err := read(t.d, func() bool { return done() || len(t.d.core.Status().Connected) == 0 }); over || err != nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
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
