package mobile

import (
	"context"
	"strings"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/text"
)

// A Member is a device's name, and what people call its user.
type Member struct{ Name, DisplayName string }

// A MemberList is a team's members.
type MemberList struct{ members []device.Member }

// NewMemberList returns an empty one.
func NewMemberList() *MemberList { return new(MemberList) }

// ReadStaffList returns the rows of a CSV file whose team is this one, or all if it has no such column.
func ReadStaffList(file []byte, team string) (*MemberList, error) {
	list, err := staff.Read(file, "")
	if err != nil {
		return nil, err
	}
	name, _, _ := strings.Cut(team, "@")
	members, err := list.Team(name, "")
	if err != nil {
		return nil, err
	}
	return &MemberList{members}, nil
}

// Add takes a display name that may be empty.
func (l *MemberList) Add(name, displayName string) {
	l.members = append(l.members, device.Member{Name: text.Name(name), DisplayName: displayName})
}

// Len is how many there are.
func (l *MemberList) Len() int64 { return int64(len(l.members)) }

// At returns one, from 0, or nil past the last.
func (l *MemberList) At(index int64) *Member {
	if index < 0 || index >= l.Len() {
		return nil
	}
	return new(Member(l.members[index]))
}

// A Team is the newest list that the device has of one.
type Team struct {
	TeamID        string // such as north@amina
	Name, Manager string // the manager is its founder
	State         string // accepted, invited, left, removed or unknown
	Version       int64
	Members       *MemberList
	Managers      string     // one name a line
	Announcements bool       // only managers post
	AddedBy       string     // the manager who brought this device into it
	Doubt         *TeamDoubt // the first that waits for the user, or nil
	Dropped       string     // in the answer to a change, those whom it has removed, one name a line
}

// A TeamDoubt is a change that may have been made after its signer lost her place or her phone. Its lists have one name a line.
type TeamDoubt struct {
	DoubtID                          int64
	From                             string
	Adds, Removes, Appoints, Demotes string
	Restricts, Opens                 bool // it lets only managers post, or all members
}

func team(t device.Team, err error) (*Team, error) {
	if err != nil || t.ID == "" {
		return nil, err
	}
	members := &MemberList{t.Members[:len(t.Members):len(t.Members)]} // so that Add makes a copy
	shown := &Team{t.ID, t.Name, t.Manager, t.State.String(), int64(t.Version), members, oneALine(t.Managers), t.Announcements, t.AddedBy, nil, oneALine(t.Dropped)}
	if len(t.Doubts) > 0 {
		d := t.Doubts[0]
		shown.Doubt = &TeamDoubt{
			int64(d.ID), d.From, oneALine(d.Added()), oneALine(d.Remove), oneALine(d.Appoint), oneALine(d.Demote),
			d.Posters == device.OnlyManagers, d.Posters == device.AllMembers,
		}
	}
	return shown, nil
}

func oneALine(names []string) string { return strings.Join(names, "\n") }

// Teams is a device's teams. Its methods take a team's id, or its name if that is unambiguous.
type Teams struct{ teams device.Teams }

// Teams returns the calls about teams.
func (d *Device) Teams() *Teams { return &Teams{d.device.Teams()} }

// Next returns the first team whose id comes after after, or nil.
func (t *Teams) Next(after string) (*Team, error) {
	all, err := t.teams.List()
	for _, found := range all {
		if found.ID > after {
			return team(found, nil)
		}
	}
	return nil, err
}

// Find returns one.
func (t *Teams) Find(name string) (*Team, error) { return team(t.teams.Find(name)) }

// Set makes or changes a team that this device manages. With no members, it ends the team.
func (t *Teams) Set(name string, members *MemberList) (*Team, error) {
	if members == nil {
		return nil, device.ErrBadTeam
	}
	return team(t.teams.Set(context.Background(), name, members.members))
}

// SetAll makes or sets every team that is named in a column of a staff list, and returns how many there are. An empty
// heading means "team".
func (t *Teams) SetAll(file []byte, heading string) (int64, error) {
	list, err := staff.Read(file, "")
	if err != nil {
		return 0, err
	}
	updates, err := list.Teams(heading)
	if err != nil {
		return 0, err
	}
	set, err := t.teams.UpdateAll(context.Background(), updates)
	return int64(len(set)), err
}

func (t *Teams) update(name string, u device.TeamUpdate) (*Team, error) {
	return team(t.teams.Update(context.Background(), name, u))
}

// Add adds one member to a team that this device manages. The display name may be empty.
func (t *Teams) Add(name, member, displayName string) (*Team, error) {
	return t.update(name, device.TeamUpdate{Add: []device.Member{{Name: text.Name(member), DisplayName: displayName}}})
}

// Remove removes one member, who may be a manager.
func (t *Teams) Remove(name, member string) (*Team, error) {
	return t.update(name, device.TeamUpdate{Remove: []string{text.Name(member)}})
}

// Appoint makes someone a manager, and adds her if need be.
func (t *Teams) Appoint(name, member string) (*Team, error) {
	return t.update(name, device.TeamUpdate{Appoint: []string{text.Name(member)}})
}

// Demote makes a manager an ordinary member.
func (t *Teams) Demote(name, member string) (*Team, error) {
	return t.update(name, device.TeamUpdate{Demote: []string{text.Name(member)}})
}

// SetAnnouncements says whether only managers may post.
func (t *Teams) SetAnnouncements(name string, onlyManagers bool) (*Team, error) {
	if onlyManagers {
		return t.update(name, device.TeamUpdate{Posters: device.OnlyManagers})
	}
	return t.update(name, device.TeamUpdate{Posters: device.AllMembers})
}

// Accept makes a team's members contacts.
func (t *Teams) Accept(name string) (*Team, error) {
	return team(t.teams.Accept(context.Background(), name))
}

// Settle takes or declines a team's doubt. A manager does so for all its members.
func (t *Teams) Settle(name string, doubtID int64, take bool) (*Team, error) {
	return team(t.teams.Settle(context.Background(), name, uint64(doubtID), take))
}

// Leave erases a team's list. Its posts still come until a manager removes this device.
func (t *Teams) Leave(name string) (*Team, error) {
	return team(t.teams.Leave(context.Background(), name))
}
