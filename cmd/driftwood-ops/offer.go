package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
)

// offerFlags is for the commands that invite a list.
type offerFlags struct {
	Out      string        `default:"invitations" placeholder:"DIR" help:"Write invitations.csv, and each NAME.txt and NAME.png, here."`
	ValidFor time.Duration `default:"14d" help:"How long the invitations last."`
	Web      bool          `help:"Invite them to the web app, with links. Whoever holds its site can take their devices over."`
}

func (f offerFlags) check() error {
	if f.ValidFor < time.Second {
		return cli.Usagef("--valid-for must be a second or more, such as 14d")
	}
	return nil
}

// sheet is where the invitations of a list go, which was read from a file.
func (f offerFlags) sheet(list *staff.List, file string) (string, error) {
	sheet, err := sheetPath(f.Out, list)
	if err == nil && sameFile(sheet, file) {
		err = cli.Usagef("%s would be overwritten with the invitations: give another folder with --out", file)
	}
	return sheet, err
}

// offer returns an invitation for each person of a list, or nil if her name is taken and is not to be replaced.
func (f offerFlags) offer(ctx context.Context, e *enroller, notes ops.SiteNotes, list *staff.List, replace func(desk.Taken) (bool, error)) (invitations []*invite.Invitation, err error) {
	var names []string
	for _, person := range list.People {
		names = append(names, person.Name)
	}
	offer := desk.Offer{Life: f.ValidFor, Web: f.Web}
	if f.Web {
		offer.Usable, err = e.browserAddresses(ctx, notes, names)
	}
	if err == nil {
		err = durable.MkdirAll(f.Out)
	}
	if err == nil {
		err = forEach("Checking the folder", len(names), func(i int) error { return invitationHandout(f.Out, names[i]).check() })
	}
	if err == nil {
		invitations, err = e.InviteWith(ctx, e.bundle, names, offer, replace)
	}
	if err != nil {
		return nil, fmt.Errorf("nobody was invited: %w", err)
	}
	return invitations, nil
}

// handOut writes what offer has returned.
func (f offerFlags) handOut(e *enroller, sheet string, list *staff.List, invitations []*invite.Invitation) error {
	if err := durable.WriteFile(sheet, list.Sheet(invitations), 0o600); err != nil {
		return err
	}
	made := slices.DeleteFunc(slices.Clone(invitations), func(inv *invite.Invitation) bool { return inv == nil })
	if err := forEach("Drawing QR codes", len(made), func(i int) error { return invitationHandout(f.Out, made[i].Name).write(made[i].Text()) }); err != nil {
		return err
	}
	if err := pruneSheets(e.Desk, e.bundle, sheet); err != nil {
		cli.Remarkf("Warning: other sheets may have invitations that no longer work: %v.", err)
	}
	return nil
}
