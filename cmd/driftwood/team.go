package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type teamCommand struct {
	Set    teamSetCommand    `cmd:"" help:"Make or change a team that you manage, and send its list to the members."`
	List   teamListCommand   `cmd:"" help:"Print this device's teams, or one team's members."`
	Accept teamAcceptCommand `cmd:"" help:"Accept an invitation, which makes the members your contacts."`
	Leave  teamLeaveCommand  `cmd:"" help:"Leave a team or decline it, which erases its list from this device."`
	End    teamEndCommand    `cmd:"" help:"End a team that you manage, and tell its members."`
}

func teamPath(name string) string { return "/v1/teams/" + url.PathEscape(name) }

func (f format) printTeam(w io.Writer, t localapi.Team) error {
	if f.JSON {
		return cli.JSON(w, t)
	}
	people := t.Size
	if t.UnlistedManager {
		people++
	}
	_, err := fmt.Fprintf(w, "%-8s  %4d  %s\n", t.State, people, text.Safe(t.ID))
	return err
}

// teamChange is the flags of the commands that send a list.
type teamChange struct {
	folder
	format
	Name    string        `arg:"" help:"The team's name, in any script."`
	Wait    string        `enum:"queued,saved,delivered" default:"saved" help:"Return once each member's list is queued, saved or delivered."`
	Timeout time.Duration `default:"1m" help:"Stop waiting after this long, with exit status 4. The lists stay in the outbox."`
}

// change makes a call, and waits for the mail that it causes. A call that has answered is not repeated, since that would undo a later change.
func (c *teamChange) change(ctx context.Context, call func(context.Context, *localapi.Client) (localapi.Team, error)) error {
	if strings.TrimSpace(c.Name) == "" {
		return cli.Usagef("the team's name is empty")
	}
	ctx, deadline := cli.UntilStopped(ctx), time.Now().Add(c.Timeout)
	defer remarkIfSlow("Waiting until every member's list is %s, for up to %v.", c.Wait, c.Timeout)()
	var team localapi.Team
	var stuck []localapi.Outgoing
	moving, set := 0, false
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		if !set {
			team, err = call(ctx, client)
			set = err == nil
		}
		for pause := 20 * time.Millisecond; err == nil && c.Wait != device.Queued.String(); pause = min(2*pause, time.Second) {
			moving, stuck, err = c.unsent(ctx, client, team.ID)
			if moving == 0 || time.Now().After(deadline) {
				break
			}
			time.Sleep(pause)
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
	if err := c.printTeam(os.Stdout, team); err != nil || moving == 0 {
		return err
	}
	return cli.WithStatus(cli.TimedOut, fmt.Errorf("the team is set, but its list is not %s yet for %d members. It goes on whenever the device is connected, as with 'driftwood run'", c.Wait, moving))
}

// unsent counts a team's lists that are on their way, and returns those that have a reason to wait.
func (c *teamChange) unsent(ctx context.Context, client *localapi.Client, id string) (moving int, stuck []localapi.Outgoing, err error) {
	path := "/v1/outbox?state=queued"
	if c.Wait == device.Delivered.String() {
		path += ",saved"
	}
	err = localapi.Each(ctx, client, http.MethodGet, path, nil, func(o localapi.Outgoing) error {
		switch {
		case !o.Automatic || o.TeamID != id:
		case o.Reason == "" || o.OldReason:
			moving++
		case !slices.ContainsFunc(stuck, func(other localapi.Outgoing) bool { return other.To == o.To }):
			stuck = append(stuck, o)
		}
		return nil
	})
	return moving, stuck, err
}

type teamSetCommand struct {
	teamChange
	Members []string `arg:"" optional:"" name:"member" help:"Devices' names, each perhaps with =DISPLAY NAME. They replace the present members. You belong to the team, listed or not."`
	From    string   `type:"path" placeholder:"FILE" help:"Take the members from a staff list: the rows whose 'team' is this one, or all if it has no such column."`
	Column  string   `placeholder:"HEADING" help:"The column that has the devices' names, as for 'driftwood-ops invite'."`
}

func (teamSetCommand) Help() string {
	return cli.Example("driftwood team set north --from staff.csv", `driftwood team set north bilal "chen=陈伟"`)
}

func (c *teamSetCommand) Run(ctx context.Context) error {
	members, err := c.members()
	if err != nil {
		return err
	}
	return c.change(ctx, func(ctx context.Context, client *localapi.Client) (localapi.Team, error) {
		if c.From == "" {
			c.keepDisplayNames(ctx, client, members)
		}
		request, _ := json.Marshal(localapi.Members{Members: members})
		return localapi.One[localapi.Team](ctx, client, http.MethodPut, teamPath(c.Name), request)
	})
}

func (c *teamSetCommand) members() (members []localapi.Member, err error) {
	if (c.From == "") == (len(c.Members) == 0) {
		return nil, cli.Usagef("give the members' names, or --from, but not both")
	}
	if c.From != "" {
		listed, err := cli.ReadAs(c.From, localapi.MaxStaffList, func(data []byte) ([]device.Member, error) { return localapi.ReadStaff(data, c.Column, c.Name) })
		for _, m := range listed {
			members = append(members, localapi.Member(m))
		}
		return members, err
	}
	for _, typed := range c.Members {
		names, displayName, _ := strings.Cut(typed, "=")
		for name := range strings.SplitSeq(strings.Trim(names, ", "), ",") {
			if err := roster.CheckName(text.Name(name)); err != nil {
				return nil, cli.Usagef("%v", err)
			}
			members = append(members, localapi.Member{Name: text.Name(name), DisplayName: displayName})
		}
	}
	return members, nil
}

// keepDisplayNames spares the manager typing them all again to add one person.
func (c *teamSetCommand) keepDisplayNames(ctx context.Context, client *localapi.Client, members []localapi.Member) {
	present, _ := localapi.One[localapi.Team](ctx, client, http.MethodGet, teamPath(c.Name), nil)
	if present.State != device.Accepted.String() {
		return
	}
	for _, old := range present.Members {
		if at := slices.Index(members, localapi.Member{Name: old.Name}); at >= 0 && old.DisplayName != old.Name {
			members[at] = old
		}
	}
}

type teamEndCommand struct{ teamChange }

func (teamEndCommand) Help() string { return cli.Example("driftwood team end north") }

func (c *teamEndCommand) Run(ctx context.Context) error {
	return c.change(ctx, func(ctx context.Context, client *localapi.Client) (localapi.Team, error) {
		return localapi.One[localapi.Team](ctx, client, http.MethodDelete, teamPath(c.Name), nil)
	})
}

type teamListCommand struct {
	folder
	format
	Name string `arg:"" optional:"" help:"Print this team's members."`
}

func (teamListCommand) Help() string {
	return cli.Example("driftwood team list", "driftwood team list north")
}

func (c *teamListCommand) Run(ctx context.Context) error {
	path := "/v1/teams"
	if c.Name != "" {
		path = teamPath(c.Name)
	}
	teams, err := listAll[localapi.Team](ctx, &c.folder, path)
	out := bufio.NewWriter(os.Stdout)
	for _, t := range teams {
		c.printTeam(out, t)
		if c.Name == "" || c.JSON {
			continue
		}
		for _, m := range t.Members {
			fmt.Fprintf(out, "    %s\n", withDisplayName(m.Name, m.DisplayName))
		}
		if t.UnlistedManager {
			fmt.Fprintf(out, "    %s, who manages it\n", text.Safe(t.Manager))
		}
	}
	return errors.Join(err, out.Flush())
}

// withDisplayName puts the name first, since a manager may give any display name to anyone.
func withDisplayName(name, displayName string) string {
	if displayName == "" || displayName == name {
		return text.Safe(name)
	}
	return text.Safe(name + " (" + displayName + ")")
}

// listAll reads a whole answer, so that a change of the folder's holder prints nothing twice.
func listAll[T any](ctx context.Context, f *folder, path string) (all []T, err error) {
	err = f.use(ctx, share.Disk, func(client *localapi.Client) error {
		all = nil
		return localapi.Each(ctx, client, http.MethodGet, path, nil, func(item T) error {
			all = append(all, item)
			return nil
		})
	})
	return all, err
}

// callOnce makes a call that is safe to repeat, and needs no network.
func callOnce[T any](ctx context.Context, f *folder, method, path string, body []byte) (answer T, err error) {
	err = f.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		answer, err = localapi.One[T](ctx, client, method, path, body)
		return err
	})
	return answer, err
}

type teamAnswer struct {
	folder
	format
	Name string `arg:"" help:"The team's name, or NAME@MANAGER."`
}

func (c *teamAnswer) answer(ctx context.Context, verb string) error {
	team, err := callOnce[localapi.Team](ctx, &c.folder, http.MethodPost, teamPath(c.Name)+verb, nil)
	if err != nil {
		return err
	}
	return c.printTeam(os.Stdout, team)
}

type teamAcceptCommand struct{ teamAnswer }

func (teamAcceptCommand) Help() string { return cli.Example("driftwood team accept north@amina") }

func (c *teamAcceptCommand) Run(ctx context.Context) error { return c.answer(ctx, "/accept") }

type teamLeaveCommand struct{ teamAnswer }

func (teamLeaveCommand) Help() string {
	return "The team's posts still come until its manager removes you.\n\n" + cli.Example("driftwood team leave north")
}

func (c *teamLeaveCommand) Run(ctx context.Context) error { return c.answer(ctx, "/leave") }
