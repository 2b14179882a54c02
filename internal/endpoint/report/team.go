package report

import (
	"errors"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/team"
)

// Errors of the calls about teams.
var (
	ErrNoTeam        = errors.New("this device knows no such team")
	ErrAmbiguousTeam = errors.New("several teams have that name")
	ErrNotMember     = errors.New("this device is not in that team, or has yet to get its list")
	ErrNotManager    = errors.New("only its managers can change a team")
	ErrOnlyManagers  = errors.New("that team is for announcements, so only its managers can post")
	ErrTeamChanged   = errors.New("the team has been changed since that version")
	ErrOldList       = errors.New("the team's list may be old, since this device was restored: wait for the present one, or check the members and accept the team again ('team accept')")
	ErrBadTeam       = errors.New("the team was not set")
)

// ErrDoubtedList is the ErrOldList of a device that has been sent a change, and cannot take it yet.
var ErrDoubtedList error = doubtedList{}

type doubtedList struct{}

func (doubtedList) Error() string {
	return "the team's list may be old, since a change to it waits: look at the team ('team list'), and settle the change or accept the team again ('team accept')"
}

func (doubtedList) Unwrap() error { return ErrOldList }

// UnaskedTeam is the ErrOldList of a device that would found a team with this id, and may manage another of its name without knowing.
type UnaskedTeam string

func (id UnaskedTeam) Error() string {
	return "this device is new or restored, and not all the members whom it has asked have said whether you manage a team of that name already: try again, or give the team's id, which for a team that you found is " + string(id)
}

func (UnaskedTeam) Unwrap() error { return ErrOldList }

// UnseenChanges is the ErrTeamChanged of an update that would have undone changes which its user had not been shown.
type UnseenChanges struct {
	Team    string
	Changes []string // in words
}

func (e UnseenChanges) Error() string {
	return "nothing was changed, since that would undo what this device has only now heard of " + e.Team + ": " + strings.Join(e.Changes, "; ") +
		". Look at the team ('team list'), and repeat the command if you still mean it"
}

func (UnseenChanges) Unwrap() error { return ErrTeamChanged }

// TeamState is how a device stands to a team.
type TeamState uint8

const (
	UnknownTeam TeamState = iota // it has no list
	Invited                      // it is on the list of a manager whom its user has never written to
	Accepted                     // the members are its contacts
	Left                         // its user has left or declined
	Removed                      // a manager has taken it off the list, or ended the team
)

func (s TeamState) String() string {
	return [...]string{"unknown", "invited", "accepted", "left", "removed"}[s]
}

// A Team is the newest list that a device has.
type Team struct {
	ID      string // such as north@amina
	Name    string
	Manager string // its founder, who may have ceased to manage it
	State   TeamState
	Version uint64

	// These are empty once it is Left or Removed. They are in order of name, and must not be changed.
	Members       []team.Member
	Managers      []string // the founder belongs to the team while she is one, listed or not
	Announcements bool     // only managers post
	AddedBy       string   // the manager who brought this device into it
	Doubts        []Doubt

	Dropped []string // in the answer to an update, those whom it has removed
}

// Everyone names all who get the team's posts: its members, and a manager who has not listed herself.
func (t Team) Everyone() []string {
	names := slices.Clone(t.Managers)
	for _, m := range t.Members {
		if !slices.Contains(t.Managers, m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

// A Doubt is a change that may be true, or may have been made after its signer lost her place or her phone, or undone since. It counts
// once a manager or the user has confirmed it.
type Doubt struct {
	ID          uint64 // it changes with the list
	From        string // who sent it
	team.Update        // what it would do; Add also has those whose display names would change
}

// A Post is how far a message to many has come. It counts those that have been erased too, as they ended.
type Post struct {
	ID                                                         string
	Recipients, Queued, Saved, Delivered, Cancelled, Abandoned int
}
