package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/console"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/localweb"
	"tideline.example/driftwood/roster"
)

type consoleCommand struct {
	deskFlags
	lockFlag    `embed:"" set:"since=this long after opening it"`
	Listen      string `default:"127.0.0.1:0" placeholder:"ADDRESS" help:"A port of this machine alone (default: any free one)."`
	CallBridges bool   `help:"Call every bridge, to show which are down. Whoever watches this machine's network then learns them all."`
}

func (*consoleCommand) Help() string {
	return "Open the link that it prints, which is for you alone. With --dir and an enroller's folder it shows devices too.\n\n" +
		cli.Example("driftwood-ops console --dir desk --roster v48.roster")
}

func (c *consoleCommand) Run(ctx context.Context) error {
	b, err := c.read()
	if err != nil {
		return err
	}
	given, client := b, c.client()
	client.Memory = c.memory()
	var dealt *bridges.File
	if !c.empty() {
		e, err := c.open(ctx)
		if err != nil {
			return err
		}
		client, b, dealt = e.client, e.bundle, &e.bridges
		ctx, _ = c.untilLocked(ctx)
	} else {
		last, err := c.seen().Last(given)
		if err != nil {
			return err
		}
		b = client.Live(ctx, c.ownOf(last, given), last)
	}
	site, err := localweb.Listen(c.Listen)
	if err != nil {
		return err
	}
	cli.BecomeDaemon(cli.LogFormat{})
	ctx = cli.UntilStopped(ctx)
	page := console.New(client)
	page.Flags = fmt.Sprintf("--dir %q --roster %q", c.Dir, c.Roster)
	page.Published = func() *roster.Bundle {
		last, _ := c.seen().Last(given) // the lookout reports a failure
		return last
	}
	page.Lookout = func(ctx context.Context, s *ops.Survey) []string {
		own, err := c.own(given)
		if err != nil {
			return []string{err.Error()}
		}
		return slices.Concat(c.rosterWarnings(s, own), c.outsideWarnings(ctx, client, s))
	}
	if folder := desk.Dir(c.Dir); folder.HasLedger() {
		page.Invitations = func(b *roster.Bundle) map[string]string {
			records, _ := desk.Invitations(folder, b) // the lookout reports a ledger that cannot be read
			states := make(map[string]string)
			for _, record := range records {
				if state := record.State(time.Now()); state != "used" {
					states[record.Name] = state
				}
			}
			return states
		}
	}
	if dealt != nil {
		page.Dealt, page.Prober, page.CallsBridges = dealt.Read, c.prober, c.CallBridges
	}
	go page.Watch(ctx, b)
	fmt.Fprintln(cli.Stdout, site.URL())
	return site.Serve(ctx, page)
}
