package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// teamChange is the flags of the commands that send a list.
type teamChange struct {
	folder
	format
	Wait    string        `enum:"queued,saved,delivered" default:"saved" help:"Return once each member's list is queued, saved or delivered."`
	Timeout time.Duration `default:"1m" help:"Stop waiting after this long, with exit status 4. The lists stay in the outbox."`
}

type teamCall func(context.Context, *localapi.Client) ([]localapi.Team, error)

func callTeams(method, path string, body any) teamCall {
	request, _ := json.Marshal(body)
	return func(ctx context.Context, client *localapi.Client) (teams []localapi.Team, err error) {
		err = localapi.Each(ctx, client, method, path, request, func(t localapi.Team) error {
			teams = append(teams, t)
			return nil
		})
		return teams, err
	}
}

// change makes a call, and waits for the mail that it causes. A call that has answered is not repeated, since that would undo a later change.
func (c *teamChange) change(ctx context.Context, call teamCall) error {
	ctx, deadline := cli.UntilStopped(ctx), time.Now().Add(c.Timeout)
	defer remarkIfSlow("Waiting until every member's list is %s, for up to %v.", c.Wait, c.Timeout)()
	var teams []localapi.Team
	var stuck []localapi.Outgoing
	moving, set := 0, false
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		if !set {
			teams, err = call(ctx, client)
			set = err == nil
		}
		if err == nil {
			moving, stuck, err = awaitAutomatic(ctx, client, c.Wait, deadline, func(o localapi.Outgoing) bool {
				return slices.ContainsFunc(teams, func(t localapi.Team) bool { return t.ID == o.TeamID })
			})
		}
		return err
	})
	if err != nil && set {
		return unwaited("the team is set", err)
	} else if err != nil {
		return err
	}
	for _, o := range stuck {
		cli.Remarkf("The list for %s waits: %s", o.To, text.Safe(o.Reason))
	}
	for _, t := range teams {
		if err := c.printTeam(os.Stdout, t); err != nil {
			return err
		}
	}
	if moving == 0 {
		return nil
	}
	return cli.WithStatus(cli.TimedOut, fmt.Errorf("the team is set, but its list is not %s yet for %d members. It goes on whenever the device is connected, as with 'driftwood run'", c.Wait, moving))
}

func (c *teamChange) changeOne(ctx context.Context, method, name string, change localapi.TeamChange) error {
	if strings.TrimSpace(name) == "" {
		return cli.Usagef("the team's name is empty")
	}
	return c.change(ctx, callTeams(method, teamPath(name), change))
}

// typedMembers reads NAME, NAME,NAME or NAME=DISPLAY NAME.
func typedMembers(arguments []string) (members []localapi.Member, names []string, err error) {
	for _, typed := range arguments {
		list, displayName, _ := strings.Cut(typed, "=")
		for name := range strings.SplitSeq(strings.Trim(list, ", "), ",") {
			name = text.Name(name)
			if err := roster.CheckName(name); err != nil {
				return nil, nil, cli.Usagef("%v", err)
			}
			members, names = append(members, localapi.Member{Name: name, DisplayName: displayName}), append(names, name)
		}
	}
	return members, names, nil
}

type teamSetCommand struct {
	teamChange
	Name          string   `arg:"" optional:"" help:"The team's name, in any script."`
	Members       []string `arg:"" optional:"" name:"member" help:"Devices' names, each perhaps with =DISPLAY NAME. They replace the present members. Managers stay, listed or not."`
	From          string   `type:"path" placeholder:"FILE" help:"Take the members from a staff list: the rows whose 'team' is this one, or all if it has no such column."`
	TeamColumn    string   `placeholder:"HEADING" help:"The column of the staff list that says who is in which team, if that is not 'team'."`
	All           bool     `help:"Set every team that is named in that column."`
	Column        string   `placeholder:"HEADING" help:"The column that has the devices' names, as for 'driftwood-ops invite'."`
	Manager       []string `placeholder:"NAME" help:"Make this person a manager too."`
	Announcements *bool    `negatable:"" help:"Let only managers post, or all members again."`

	hasDrawnNames bool // in the staff list
}

func (teamSetCommand) Help() string {
	return cli.Example("driftwood team set north --from staff.csv --manager bilal", "driftwood team set --all --from staff.csv --team-column Region",
		`driftwood team set north bilal "chen=陈伟"`, "driftwood team set north --announcements")
}

func (c *teamSetCommand) Run(ctx context.Context) error {
	_, managers, err := typedMembers(c.Manager)
	change := localapi.TeamChange{Appoint: managers, Announcements: c.Announcements}
	switch {
	case err != nil:
		return err
	case c.From == "" && (c.All || c.Column != "" || c.TeamColumn != ""):
		return cli.Usagef("--all, --column and --team-column need a staff list: give it with --from")
	case c.All == (c.Name != ""):
		return cli.Usagef("give a team's name, or --all, but not both")
	case c.From != "" && len(c.Members) == 0:
		return c.setFromList(ctx, change)
	case c.From != "" || (len(c.Members) == 0 && managers == nil && c.Announcements == nil):
		return cli.Usagef("give the members' names, or --from, but not both")
	case len(c.Members) == 0:
		return c.changeOne(ctx, http.MethodPatch, c.Name, change)
	}
	change.Members, _, err = typedMembers(c.Members)
	if err != nil {
		return err
	}
	c.keepDisplayNames(ctx, change.Members)
	return c.changeOne(ctx, http.MethodPut, c.Name, change)
}

func (c *teamSetCommand) setFromList(ctx context.Context, common localapi.TeamChange) error {
	updates, err := cli.ReadAs(c.From, localapi.MaxStaffList, c.readList)
	if err != nil {
		return err
	}
	if err := c.checkKeepsDrawnNames(ctx, updates); err != nil {
		return err
	}
	changes := make(map[string]localapi.TeamChange)
	for name, u := range updates {
		change := common
		for _, m := range u.Add {
			change.Members = append(change.Members, localapi.Member{Name: m.Name, DisplayName: m.DisplayName})
		}
		changes[name] = change
	}
	if c.All {
		return c.change(ctx, callTeams(http.MethodPut, "/v1/teams", changes))
	}
	return c.changeOne(ctx, http.MethodPut, c.Name, changes[c.Name])
}

// checkKeepsDrawnNames refuses the HR export where people.csv is meant. Its real names belong to no device, and would take every member's place.
func (c *teamSetCommand) checkKeepsDrawnNames(ctx context.Context, updates map[string]device.TeamUpdate) error {
	if c.hasDrawnNames {
		return nil
	}
	return c.use(ctx, share.Disk, func(client *localapi.Client) error {
		for _, name := range slices.Sorted(maps.Keys(updates)) {
			present, _ := localapi.One[localapi.Team](ctx, client, http.MethodGet, teamPath(name), nil) // a team that is new has no members
			if at := slices.IndexFunc(present.Members, func(m localapi.Member) bool {
				return staff.LooksDrawn(m.Name) && !slices.Contains(present.Managers, m.Name)
			}); at >= 0 {
				return fmt.Errorf("no team was changed, because %s has none of the names that the desk has drawn, such as %s in %s. "+
					"Give the people.csv that driftwood-ops sync wrote. To remove them all the same, use 'driftwood team remove'", c.From, present.Members[at].Name, text.Safe(name))
			}
		}
		return nil
	})
}

func (c *teamSetCommand) readList(data []byte) (map[string]device.TeamUpdate, error) {
	list, err := staff.Read(data, c.Column)
	switch {
	case err != nil && c.Column != "" && c.TeamColumn == "":
		return nil, fmt.Errorf("%w\n--column is for the devices' names: if %q has the teams, give it with --team-column", err, c.Column)
	case err != nil:
		return nil, err
	}
	remarkLeavers(list.Leavers())
	c.hasDrawnNames = slices.ContainsFunc(slices.Concat(list.People, list.Left), func(p staff.Person) bool { return staff.LooksDrawn(p.Name) })
	if c.All {
		if deserted := list.Deserted(c.TeamColumn); len(deserted) > 0 {
			cli.Remarkf("Warning: only leavers are in %q. If you have such a team, it keeps its members until 'driftwood team end' or 'team remove'.", deserted)
		}
		return list.Teams(c.TeamColumn)
	}
	name, _, _ := strings.Cut(c.Name, "@")
	members, err := list.Team(name, c.TeamColumn)
	return map[string]device.TeamUpdate{c.Name: {Add: members}}, err
}

// keepDisplayNames spares the manager typing them all again.
func (c *teamSetCommand) keepDisplayNames(ctx context.Context, members []localapi.Member) {
	present, _ := callOnce[localapi.Team](ctx, &c.folder, http.MethodGet, teamPath(c.Name), nil)
	if present.State != device.Accepted.String() {
		return
	}
	for _, old := range present.Members {
		if at := slices.Index(members, localapi.Member{Name: old.Name}); at >= 0 && old.DisplayName != old.Name {
			members[at] = old
		}
	}
}

// teamEdit is the arguments of the commands that change some of a team's people.
type teamEdit struct {
	teamChange
	Name    string   `arg:"" help:"The team's name, or its id."`
	Members []string `arg:"" name:"member" help:"Devices' names."`
}

type teamAddCommand struct {
	teamEdit
	Manager bool `help:"Make them managers, who can change the team as you can."`
}

func (teamAddCommand) Help() string {
	return cli.Example(`driftwood team add north dara "chen=陈伟"`, "driftwood team add north bilal --manager")
}

func (c *teamAddCommand) Run(ctx context.Context) error {
	members, names, err := typedMembers(c.Members)
	if err != nil {
		return err
	}
	change := localapi.TeamChange{Add: members}
	if c.Manager {
		change.Appoint = names
	}
	return c.changeOne(ctx, http.MethodPatch, c.Name, change)
}

type teamRemoveCommand struct{ teamEdit }

func (teamRemoveCommand) Help() string { return cli.Example("driftwood team remove north chen") }

func (c *teamRemoveCommand) Run(ctx context.Context) error {
	_, names, err := typedMembers(c.Members)
	if err != nil {
		return err
	}
	return c.changeOne(ctx, http.MethodPatch, c.Name, localapi.TeamChange{Remove: names})
}

type teamDemoteCommand struct{ teamEdit }

func (teamDemoteCommand) Help() string { return cli.Example("driftwood team demote north bilal") }

func (c *teamDemoteCommand) Run(ctx context.Context) error {
	_, names, err := typedMembers(c.Members)
	if err != nil {
		return err
	}
	return c.changeOne(ctx, http.MethodPatch, c.Name, localapi.TeamChange{Demote: names})
}

type teamEndCommand struct {
	teamChange
	Name string `arg:"" help:"The team's name, or its id."`
}

func (teamEndCommand) Help() string { return cli.Example("driftwood team end north") }

func (c *teamEndCommand) Run(ctx context.Context) error {
	return c.changeOne(ctx, http.MethodDelete, c.Name, localapi.TeamChange{})
}
