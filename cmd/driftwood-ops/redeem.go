package main

import (
	"context"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

type redeemCommand struct {
	deskFlags
	lockFlag `embed:"" set:"since=once nobody has joined for this long"`
	jsonFlag
}

func (*redeemCommand) Help() string {
	return "It connects out to the relays, so this machine needs no open port. Other commands can use the folder meanwhile.\n\n" +
		cli.Example("driftwood-ops redeem --dir desk --roster v1.roster")
}

func (c *redeemCommand) Run(ctx context.Context) error {
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	log := cli.BecomeDaemon(cli.LogFormat{})
	ctx, extend := c.untilLocked(cli.UntilStopped(ctx))
	passes := &passDealer{enroller: e}
	e.Progress, e.CheckPass, e.Postscripts = nil, passes.check, passes.deal
	clerk := e.Clerk(func(r *desk.Redemption) {
		switch {
		case r.Err != nil:
			log.Warn("cannot answer for a name yet, so its device must try again", "name", r.Name, "error", r.Err)
		case r.Card == nil:
			log.Warn("refused an invitation", "name", r.Name, "told", r.Refusal.Error())
		case !r.Again:
			extend()
			said := "is enrolled"
			if r.Served != nil {
				said += ", but the old device may still work"
				log.Warn("a replacement is NOT done", "name", r.Name, "error", r.Served)
			}
			if r.Unaware != nil && r.Missing == nil {
				log.Warn("some relays have not shown a new card, so senders may miss that device until they have caught up", "name", r.Name, "relays", r.Unaware)
			}
			if r.CommonDuty {
				log.Warn("a new device "+commonDuty, "name", r.Name)
			}
			c.print(cardLine{Name: r.Name, Serial: r.Card.Serial, Missing: r.Missing}, "%s %s", r.Name, said) // the ledger has it, should this fail
		}
	})
	// Another command at this folder may publish or accept a roster meanwhile.
	e.client.Published = func() *roster.Bundle {
		last, _ := c.seen().Last(e.bundle) // status reports a failure
		return last
	}
	return e.client.ServeDesk(ctx, e.bundle, func(ctx context.Context, b *roster.Bundle, calls [][]byte) ([][]byte, []*card.Card, error) {
		if last := e.client.Published(); last != nil && last.Roster.Version > e.own.Version {
			e.own = last.Roster
		}
		e.Own, e.Accepted = e.own, e.own
		return clerk(ctx, b, calls)
	}, log)
}
