package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"unicode"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type teamCommand struct {
	Set     teamSetCommand     `cmd:"" help:"Make a team or replace its members, or do so for every team in a staff list."`
	Add     teamAddCommand     `cmd:"" help:"Add members or managers to a team that you manage."`
	Remove  teamRemoveCommand  `cmd:"" help:"Remove members or managers from a team that you manage."`
	Demote  teamDemoteCommand  `cmd:"" help:"Make managers of a team ordinary members."`
	List    teamListCommand    `cmd:"" help:"Print this device's teams, or one team's members."`
	Accept  teamAcceptCommand  `cmd:"" help:"Accept an invitation, which makes the members your contacts."`
	Confirm teamConfirmCommand `cmd:"" help:"Take a change that this device could not check."`
	Decline teamDeclineCommand `cmd:"" help:"Turn down a change that this device could not check."`
	Leave   teamLeaveCommand   `cmd:"" help:"Leave a team or decline it, which erases its list from this device."`
	End     teamEndCommand     `cmd:"" help:"End a team that you manage, and tell its members."`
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
	kind := ""
	if t.Announcements {
		kind = "  (announcements)"
	}
	_, err := fmt.Fprintf(w, "%-8s  %4d  %s%s\n", t.State, people, text.Safe(t.ID), kind)
	if t.Dropped != nil {
		cli.Remarkf("Removed from %s: %s.", text.Safe(t.ID), strings.Join(t.Dropped, ", "))
	}
	remarkDoubts(t)
	return err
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
			line := withDisplayName(m.Name, m.DisplayName, "")
			if slices.Contains(t.Managers, m.Name) {
				line += ", who manages it"
			}
			fmt.Fprintf(out, "    %s\n", line)
		}
		if t.UnlistedManager {
			fmt.Fprintf(out, "    %s, who manages it\n", text.Safe(t.Manager))
		}
	}
	return errors.Join(err, out.Flush())
}

// withDisplayName puts the name first, since a manager may give any display name to anyone. Only the desk's is in square brackets.
func withDisplayName(name, displayName, deskName string) string {
	if deskName != "" {
		return text.Safe(name + " [" + deskName + "]")
	}
	if displayName == "" || displayName == name {
		return text.Safe(name)
	}
	return text.Safe(name + " (" + strings.Map(roundBracket, displayName) + ")")
}

func roundBracket(r rune) rune {
	switch {
	case unicode.Is(unicode.Ps, r):
		return '('
	case unicode.Is(unicode.Pe, r):
		return ')'
	}
	return r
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
	Name string `arg:"" help:"The team's name, or its id."`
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
	return "The team's posts still come until a manager removes you.\n\n" + cli.Example("driftwood team leave north")
}

func (c *teamLeaveCommand) Run(ctx context.Context) error { return c.answer(ctx, "/leave") }
