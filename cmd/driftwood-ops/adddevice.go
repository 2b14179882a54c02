package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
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
	Duty     bool          `help:"It is a dispatcher's device, for a duty address. That may be a new name, and can have eight."`
	For      string        `needs:"duty" placeholder:"NAME" help:"With --duty, the dispatcher's own name, so that this device is revoked with her."`
	Name     string        `arg:"" help:"The person, or the duty address, that gets another device."`
}

func (*addDeviceCommand) Help() string {
	return "Whoever uses the invitation gets all her new mail, and writes as her. Her other devices and her contacts are told.\n\n" +
		cli.Example("driftwood-ops add-device --dir desk --roster v48.roster amina", "driftwood-ops add-device --dir desk --roster v48.roster --duty security")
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
	if err := c.checkDispatcher(e); err != nil {
		return err
	}
	find := e.Vacancy
	if c.Duty {
		find = e.DutyVacancy
	}
	vacancy, err := find(ctx, e.bundle, name)
	if err == nil && vacancy.Duty && !c.Duty {
		err = errors.New("it is a duty address, whose devices take everyone's calls for help: add --duty if you mean that")
	}
	if err != nil {
		return fmt.Errorf("%s gets no further device: %w", name, err)
	}
	vacancy.For = text.Name(c.For)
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
	if vacancy.Displaced {
		cli.Remarkf("An earlier invitation for %s, which may have been another dispatcher's, is withdrawn.", inv.Name)
	}
	if err := handout.write(inv.Text()); err != nil {
		return err
	}
	beside := ""
	if len(vacancy.Siblings) > 0 {
		beside = ", beside " + desk.Some(vacancy.Siblings)
	}
	cli.Remarkf("It will be called %s%s. Its invitation is in %s, and as a QR code in %s.", inv.Name, beside, handout.text.Path, handout.picture.Path)
	cli.Remarkf("Keep driftwood-ops redeem running while it joins. Add any further one after that.")
	if c.JSON {
		return cli.JSON(os.Stdout, invitationLine{Name: inv.Name, Invitation: inv.Text(), Web: inv.Web, Expires: inv.Expires})
	}
	return c.print(nil, "%s", inv.Text())
}

func (c *addDeviceCommand) checkDispatcher(e *enroller) error {
	if c.For == "" {
		return nil
	}
	employees, err := desk.Employees(desk.Dir(c.Dir), e.bundle)
	if err == nil && !slices.ContainsFunc(employees, func(e desk.Employee) bool { return e.Name == text.Name(c.For) && !e.Left }) {
		err = cli.Usagef("--for: this desk has no present employee called %q: give her name in the column \"device\" of the people.csv that sync wrote", c.For)
	}
	return err
}
