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
	Manager string   `json:"manager"`
	State   string   `json:"state"` // accepted, invited, left, removed or unknown
	Version uint64   `json:"version"`
	Size    int      `json:"size"`
	Members []Member `json:"members,omitzero"` // left out of a conversation

	UnlistedManager bool `json:"unlisted_manager,omitempty"` // who belongs to it all the same
}

// Member is one of a team.
type Member struct {
	Name        string `json:"name"`
	DisplayName string `json:"display_name"`
}

// Members is what a team is set to.
type Members struct {
	Members []Member `json:"members"`
}

func briefTeam(t device.Team) Team {
	brief := Team{ID: t.ID, Name: t.Name, Manager: t.Manager, State: t.State.String(), Version: t.Version, Size: len(t.Members)}
	brief.UnlistedManager = brief.Size > 0 && !slices.ContainsFunc(t.Members, func(m device.Member) bool { return m.Name == t.Manager })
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
	mux.Handle("PUT /v1/teams/{team}", one(s.setTeam, "format", "column", "version"))
	mux.Handle("DELETE /v1/teams/{team}", one(func(c *call, name string) (device.Team, error) { return teams.Set(c.Context(), name, nil) }))
	mux.Handle("POST /v1/teams/{team}/accept", one(func(c *call, name string) (device.Team, error) { return teams.Accept(c.Context(), name) }))
	mux.Handle("POST /v1/teams/{team}/leave", one(func(c *call, name string) (device.Team, error) { return teams.Leave(c.Context(), name) }))
}

func (s *server) teams(c *call) error {
	teams, err := s.device.Teams().List()
	for _, t := range teams {
		c.line(wholeTeam(t))
	}
	return err
}

func (s *server) setTeam(c *call, name string) (device.Team, error) {
	members, err := c.readMembers(name)
	if err != nil {
		return device.Team{}, err
	}
	if len(members) == 0 {
		return device.Team{}, badRequest("a team needs a member: to end it, use DELETE")
	}
	if !c.query.Has("version") {
		return s.device.Teams().Set(c.Context(), name, members)
	}
	version, err := c.number("version", 0)
	if err != nil {
		return device.Team{}, err
	}
	return s.device.Teams().Edit(c.Context(), name, version, members)
}

func (c *call) readMembers(team string) (members []device.Member, err error) {
	format := c.query.Get("format")
	if !slices.Contains([]string{"", "json", "csv"}, format) {
		return nil, badRequest("format must be json or csv, not %q", format)
	}
	if format != "csv" {
		var given Members
		err := c.readJSON(MaxStaffList, &given, `{"members":[{"name":"bilal","display_name":"Bilal Haddad"}]}`)
		for _, m := range given.Members {
			members = append(members, device.Member{Name: text.Name(m.Name), DisplayName: m.DisplayName})
		}
		return members, err
	}
	data, err := c.body(MaxStaffList)
	if err != nil {
		return nil, badRequest("the staff list is larger than %d MiB, or was cut short", MaxStaffList>>20)
	}
	members, err = ReadStaff(data, c.query.Get("column"), team)
	if err != nil {
		return nil, badRequest("%v", err)
	}
	return members, nil
}

// ReadStaff returns a team's members in a staff list. Column is the heading of the devices' names, or
// empty for the usual ones.
func ReadStaff(data []byte, column, team string) ([]device.Member, error) {
	list, err := staff.Read(data, column)
	if err != nil {
		return nil, err
	}
	return list.Team(teamName(team))
}
