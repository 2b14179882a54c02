package localapi

import (
	"net/http"
	"slices"
	"strings"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/text"
)

// MaxStaffList is the size of the largest staff list that a team is set from.
const MaxStaffList = 32 << 20

// Team is the newest list that the device has of one.
type Team struct {
	ID      string   `json:"id"`
	Name    string   `json:"name"`
	Manager string   `json:"manager"` // its founder
	State   string   `json:"state"`   // accepted, invited, left, removed or unknown
	Version uint64   `json:"version"`
	Size    int      `json:"size"`
	Members []Member `json:"members,omitzero"` // left out of a conversation

	Managers        []string `json:"managers"`
	Announcements   bool     `json:"announcements"`              // only managers post
	UnlistedManager bool     `json:"unlisted_manager,omitempty"` // who belongs to it all the same

	AddedBy string      `json:"added_by,omitempty"` // the manager who brought this device into it
	Doubts  []TeamDoubt `json:"doubts,omitempty"`
	Dropped []string    `json:"dropped,omitempty"` // those whom this call has removed
}

// TeamDoubt is a change that waits for a manager's word, or the user's.
type TeamDoubt struct {
	ID            uint64   `json:"id"`
	From          string   `json:"from"`
	Add           []string `json:"add,omitempty"`
	Remove        []string `json:"remove,omitempty"`
	Appoint       []string `json:"appoint,omitempty"`
	Demote        []string `json:"demote,omitempty"`
	Announcements *bool    `json:"announcements,omitempty"`
}

// Member is one of a team.
type Member struct {
	Name        string `json:"name"`
	DisplayName string `json:"display_name"`
}

// TeamChange is what a team is set to, or how it is changed.
type TeamChange struct {
	Members       []Member `json:"members,omitempty"` // all of them, for PUT
	Add           []Member `json:"add,omitempty"`     // for PATCH
	Remove        []string `json:"remove,omitempty"`
	Appoint       []string `json:"appoint,omitempty"`
	Demote        []string `json:"demote,omitempty"`
	Announcements *bool    `json:"announcements,omitempty"`
}

func (t TeamChange) update(replace bool) (device.TeamUpdate, error) {
	u := device.TeamUpdate{Replace: replace, Remove: deviceNames(t.Remove), Appoint: deviceNames(t.Appoint), Demote: deviceNames(t.Demote)}
	for _, m := range slices.Concat(t.Members, t.Add) {
		u.Add = append(u.Add, device.Member{Name: text.Name(m.Name), DisplayName: m.DisplayName})
	}
	switch {
	case t.Announcements == nil:
	case *t.Announcements:
		u.Posters = device.OnlyManagers
	default:
		u.Posters = device.AllMembers
	}
	switch {
	case replace && len(t.Members) == 0:
		return u, badRequest("a team needs a member: to end it, use DELETE")
	case !replace && t.Members != nil:
		return u, badRequest("PATCH takes add and remove: to replace the members, use PUT")
	}
	return u, nil
}

func deviceNames(typed []string) (names []string) {
	for _, name := range typed {
		names = append(names, text.Name(name))
	}
	return names
}

func briefTeam(t device.Team) Team {
	brief := Team{ID: t.ID, Name: t.Name, Manager: t.Manager, State: t.State.String(), Version: t.Version, Size: len(t.Members)}
	brief.Managers, brief.Announcements = append([]string{}, t.Managers...), t.Announcements
	brief.UnlistedManager = slices.Contains(t.Managers, t.Manager) && !slices.ContainsFunc(t.Members, func(m device.Member) bool { return m.Name == t.Manager })
	brief.AddedBy, brief.Dropped = t.AddedBy, t.Dropped
	for _, d := range t.Doubts {
		doubt := TeamDoubt{ID: d.ID, From: d.From, Add: d.Added(), Remove: d.Remove, Appoint: d.Appoint, Demote: d.Demote}
		if d.Posters != 0 {
			doubt.Announcements = new(d.Posters == device.OnlyManagers)
		}
		brief.Doubts = append(brief.Doubts, doubt)
	}
	return brief
}

func wholeTeam(t device.Team) Team {
	whole := briefTeam(t)
	whole.Members = make([]Member, len(t.Members))
	for i, m := range t.Members {
		whole.Members[i] = Member{m.Name, shownAs(m.Name, m.DisplayName)}
	}
	return whole
}

func shownAs(name, displayName string) string {
	if displayName == "" {
		return name
	}
	return displayName
}

// teamName is the first part of a team's id.
func teamName(id string) string {
	name, _, _ := strings.Cut(id, "@")
	return name
}

func (s *server) routeTeams(mux *http.ServeMux) {
	teams := s.device.Teams()
	one := func(act func(c *call, name string) (device.Team, error), parameters ...string) http.Handler {
		return route(func(c *call) error {
			t, err := act(c, c.PathValue("team"))
			if err != nil {
				return err
			}
			return c.line(wholeTeam(t))
		}, parameters...)
	}
	mux.Handle("GET /v1/teams", route(s.teams))
	mux.Handle("GET /v1/teams/{team}", one(func(_ *call, name string) (device.Team, error) { return teams.Find(name) }))
	mux.Handle("PUT /v1/teams/{team}", one(s.setTeam, "format", "column", "team_column", "version"))
	mux.Handle("PATCH /v1/teams/{team}", one(s.setTeam, "version"))
	mux.Handle("PUT /v1/teams", route(s.setTeams, "format", "column", "team_column"))
	mux.Handle("DELETE /v1/teams/{team}", one(func(c *call, name string) (device.Team, error) { return teams.Set(c.Context(), name, nil) }))
	mux.Handle("POST /v1/teams/{team}/accept", one(func(c *call, name string) (device.Team, error) { return teams.Accept(c.Context(), name) }))
	mux.Handle("POST /v1/teams/{team}/leave", one(func(c *call, name string) (device.Team, error) { return teams.Leave(c.Context(), name) }))
	for verb, take := range map[string]bool{"confirm": true, "decline": false} {
		mux.Handle("POST /v1/teams/{team}/"+verb, one(func(c *call, name string) (device.Team, error) {
			doubt, err := c.number("doubt", 0)
			if err != nil || doubt == 0 {
				return device.Team{}, badRequest("doubt must be the id of one of the team's doubts")
			}
			return teams.Settle(c.Context(), name, doubt, take)
		}, "doubt"))
	}
	mux.Handle("POST /v1/teams/{team}/preview", route(previewTeam, "format", "column", "team_column"))
}

// previewTeam answers with the members whom a staff list gives a team, and changes nothing.
func previewTeam(c *call) error {
	u, err := c.readUpdate(c.PathValue("team"))
	if err != nil {
		return err
	}
	for _, m := range u.Add {
		c.line(Member(m))
	}
	return nil
}

func (s *server) teams(c *call) error {
	teams, err := s.device.Teams().List()
	for _, t := range teams {
		c.line(wholeTeam(t))
	}
	return err
}

func (s *server) setTeam(c *call, name string) (device.Team, error) {
	u, err := c.readUpdate(name)
	if err != nil {
		return device.Team{}, err
	}
	if !c.query.Has("version") {
		return s.device.Teams().Update(c.Context(), name, u)
	}
	version, err := c.number("version", 0)
	if err != nil {
		return device.Team{}, err
	}
	return s.device.Teams().UpdateVersion(c.Context(), name, version, u)
}

func (s *server) setTeams(c *call) error {
	updates, err := c.readUpdates()
	if err != nil {
		return err
	}
	teams, err := s.device.Teams().UpdateAll(c.Context(), updates)
	for _, t := range teams {
		c.line(wholeTeam(t))
	}
	return err
}

const exampleTeam = `{"members":[{"name":"bilal","display_name":"Bilal Haddad"}]}`

func (c *call) readUpdate(name string) (u device.TeamUpdate, err error) {
	list, err := c.readStaff()
	if err != nil {
		return u, err
	}
	if list != nil {
		members, err := list.Team(teamName(name), c.query.Get("team_column"))
		if err != nil {
			return u, badRequest("%v", err)
		}
		return device.TeamUpdate{Add: members, Replace: true}, nil
	}
	example := exampleTeam
	if c.Method == http.MethodPatch {
		example = `{"add":[{"name":"bilal"}],"remove":["chen"]}`
	}
	var given TeamChange
	if err := c.readJSON(MaxStaffList, &given, example); err != nil {
		return u, err
	}
	return given.update(c.Method == http.MethodPut)
}

func (c *call) readUpdates() (map[string]device.TeamUpdate, error) {
	list, err := c.readStaff()
	if err != nil {
		return nil, err
	}
	if list != nil {
		updates, err := list.Teams(c.query.Get("team_column"))
		if err != nil {
			return nil, badRequest("%v", err)
		}
		return updates, nil
	}
	var given map[string]TeamChange
	if err := c.readJSON(MaxStaffList, &given, `{"north":`+exampleTeam+`}`); err != nil {
		return nil, err
	}
	updates := make(map[string]device.TeamUpdate)
	for name, change := range given {
		updates[name], err = change.update(true)
		if err != nil {
			return nil, err
		}
	}
	return updates, nil
}

// readStaff returns nil if the body is JSON.
func (c *call) readStaff() (*staff.List, error) {
	format := c.query.Get("format")
	if format == "" || format == "json" {
		return nil, nil
	}
	if format != "csv" {
		return nil, badRequest("format must be json or csv, not %q", format)
	}
	data, err := c.body(MaxStaffList)
	if err != nil {
		return nil, badRequest("the staff list is larger than %d MiB, or was cut short", MaxStaffList>>20)
	}
	list, err := staff.Read(data, c.query.Get("column"))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	return list, nil
}
