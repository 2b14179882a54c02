package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

// remarkDoubts tells the user of the changes that wait for her word.
func remarkDoubts(t localapi.Team) {
	for _, d := range t.Doubts {
		cli.Remarkf("%[1]s has sent a change to %[2]s that may have been made after its signer lost her place or her phone, or undone since. It would %[3]s. "+
			"Ask a manager, then run 'driftwood team confirm %[2]s %[4]d' or 'driftwood team decline %[2]s %[4]d'.", d.From, text.Safe(t.ID), effectOf(d), d.ID)
	}
}

// warnOfDoubts is for a post, which went by the list without those changes.
func warnOfDoubts(ctx context.Context, client *localapi.Client, name string) {
	t, _ := localapi.One[localapi.Team](ctx, client, http.MethodGet, teamPath(name), nil)
	remarkDoubts(t)
}

func effectOf(d localapi.TeamDoubt) string {
	var effects []string
	note := func(verb string, names []string) {
		if names != nil {
			effects = append(effects, verb+" "+strings.Join(names, ", "))
		}
	}
	note("remove", d.Remove)
	note("demote", d.Demote)
	note("add or rename", d.Add)
	note("make a manager of", d.Appoint)
	switch {
	case d.Announcements == nil && effects == nil:
		return "change nobody's place for now"
	case d.Announcements == nil:
	case *d.Announcements:
		effects = append(effects, "let only managers post")
	default:
		effects = append(effects, "let all members post")
	}
	return strings.Join(effects, "; ")
}

// teamSettling is the arguments of the commands that settle such a change.
type teamSettling struct {
	teamChange
	Name   string `arg:"" help:"The team's name, or its id."`
	Change uint64 `arg:"" help:"The change's number, as 'driftwood team list' shows it."`
}

func (c *teamSettling) settle(ctx context.Context, verb string) error {
	return c.change(ctx, callTeams(http.MethodPost, fmt.Sprintf("%s/%s?doubt=%d", teamPath(c.Name), verb, c.Change), nil))
}

type teamConfirmCommand struct{ teamSettling }

func (teamConfirmCommand) Help() string {
	return "A manager confirms it for every member.\n\n" + cli.Example("driftwood team confirm north 8384513569269")
}

func (c *teamConfirmCommand) Run(ctx context.Context) error { return c.settle(ctx, "confirm") }

type teamDeclineCommand struct{ teamSettling }

func (teamDeclineCommand) Help() string {
	return "A manager also undoes it for any member who has taken it.\n\n" + cli.Example("driftwood team decline north 8384513569269")
}

func (c *teamDeclineCommand) Run(ctx context.Context) error { return c.settle(ctx, "decline") }
