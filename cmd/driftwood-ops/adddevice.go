package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type addDeviceCommand struct {
	deskFlags
	jsonFlag
	Out      string        `default:"invitations" placeholder:"DIR" help:"Write the invitation here, as text and as a QR code."`
	ValidFor time.Duration `default:"14d" help:"How long the invitation lasts."`
	Web      bool          `help:"Invite it to the web app, with a link."`
	Name     string        `arg:"" help:"The person who gets another device."`
}

func (*addDeviceCommand) Help() string {
	return "Whoever uses the invitation gets all her new mail, and writes as her. Her other devices and her contacts are told.\n\n" +
		cli.Example("driftwood-ops add-device --dir desk --roster v48.roster amina")
}

func (c *addDeviceCommand) Run(ctx context.Context) error {
	name := text.Name(c.Name)
	if err := roster.CheckName(name); err != nil {
		return cli.WithStatus(cli.WrongCall, err)
	}
	if c.ValidFor < time.Second {
		return cli.Usagef("--valid-for must be a second or more, such as 14d")
	}
	e, err := c.openToInvite(ctx)
	if err != nil {
		return err
	}
	vacancy, err := e.Vacancy(ctx, e.bundle, name)
	if err != nil {
		return fmt.Errorf("%s gets no further device: %w", name, err)
	}
	offer := desk.Offer{Life: c.ValidFor, Web: c.Web}
	if c.Web {
		if offer.Usable, err = e.browserAddresses(ctx, c.siteNotes(), []string{vacancy.Name}); err != nil {
			return fmt.Errorf("%s gets no further device: %w", name, err)
		}
	}
	handout := invitationHandout(c.Out, vacancy.Name)
	if err := durable.MkdirAll(c.Out); err != nil {
		return err
	}
	if err := handout.check(); err != nil {
		return err
	}
	inv, err := e.InviteInto(ctx, e.bundle, vacancy, offer)
	if err != nil {
		return fmt.Errorf("%s gets no further device: %w", name, err)
	}
	if err := handout.write(inv.Text()); err != nil {
		return err
	}
	cli.Remarkf("It will be called %s, beside %s. Keep driftwood-ops redeem running while it joins. Add any further one after that.", inv.Name, desk.Some(vacancy.Siblings))
	if c.JSON {
		return cli.JSON(os.Stdout, invitationLine{Name: inv.Name, Invitation: inv.Text(), Web: inv.Web, Expires: inv.Expires})
	}
	return c.print(nil, "%s", inv.Text())
}
