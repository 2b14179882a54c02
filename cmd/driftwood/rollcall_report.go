package main

import (
	"context"
	"fmt"
	"net/url"
	"slices"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type rollCallReport struct {
	rollCallChange
	namedRollCall
	Name     string   `arg:"" help:"The person's name, as in the table."`
	How      []string `arg:"" optional:"" help:"Who has told you, and how, in quotes."`
	Withdraw bool     `help:"Take back any dispatcher's report of her."`
}

func (rollCallReport) Help() string {
	return "She is counted as reported_safe, apart from those who have answered. A report never ends a call for help.\n\n" +
		cli.Example(`driftwood rollcall report 5c0f amina "her driver, on the radio"`, "driftwood rollcall report 5c0f amina --withdraw")
}

func (c *rollCallReport) Run(ctx context.Context) error {
	name := text.Name(c.Name)
	if c.Withdraw == (len(c.How) > 0) {
		return cli.Usagef("give either who has told you and how, or --withdraw")
	}
	if err := roster.CheckName(name); err != nil {
		return cli.Usagef("%v", err)
	}
	how, err := optionalText(c.How)
	if err != nil {
		return err
	}
	path := c.namedRollCall.path() + "/people/" + url.PathEscape(name)
	if c.Withdraw {
		return c.change(ctx, "the withdrawal", path+"/withdraw", nil, shownRollCall)
	}
	if err := c.change(ctx, "the report", path+"/report", how, shownRollCall); err != nil {
		return err
	}
	return c.use(ctx, share.Disk, func(client *localapi.Client) error {
		inNeed, err := getAll[localapi.Person](ctx, client, c.namedRollCall.path()+"/people?state=help")
		if slices.ContainsFunc(inNeed, func(p localapi.Person) bool { return p.Name == name }) {
			return fmt.Errorf("the report is stored, but %s still counts as needing HELP: no report ends that", name)
		}
		return err
	})
}
