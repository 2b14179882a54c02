package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/roster"
)

// What the desk's commands do for the web app.

// certificateTime is how long publish waits for a relay's first certificate. That takes some seconds.
const certificateTime = 20 * time.Second

func (f dirFlag) siteNotes() ops.SiteNotes { return ops.SiteNotes(filepath.Join(f.Dir, "site")) }

// remarkOnCertificates comes last in publish, since nothing may delay a burn.
func remarkOnCertificates(ctx context.Context, client ops.Client, r *roster.Roster, missed []string) {
	for _, warning := range client.AwaitCertificates(ctx, r, certificateTime, missed...).Warnings(r) {
		cli.Remarkf("Warning: %s.", warning)
	}
}

// browserAddresses says which of the relays' addresses an invitation to the web app may name. It sends nobody to a site that was not just found right, or that she must not be seen to call.
func (e *enroller) browserAddresses(ctx context.Context, notes ops.SiteNotes, names []string) (usable func(address string) bool, err error) {
	web := e.bundle.Roster.Web
	if web.Site == "" {
		return nil, desk.ErrNoSite
	}
	if web.Site != e.own.Web.Site {
		return nil, fmt.Errorf("roster %d names the site %s, which your own does not. If your officers signed it, run driftwood-ops status --accept %[1]d", e.bundle.Roster.Version, web.Site)
	}
	dealt, err := e.bridges.Read()
	if err != nil {
		return nil, fmt.Errorf("it is not known who may use only bridges: %w", err)
	}
	if only := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !dealt.Only(name) }); len(only) > 0 {
		return nil, fmt.Errorf("%s: %w", desk.Some(only), desk.ErrOnlyBridges)
	}
	for host := range dealt.Bridges {
		if web.SharesHost(host) {
			return nil, errSiteIsBridge
		}
	}
	client := e.client
	client.SiteNotes = notes
	if err := client.SiteInFull(ctx, e.bundle).Fault(); err != nil {
		return nil, err
	}
	return client.Certificates(ctx, e.bundle.Roster).Usable, nil
}

var errSiteIsBridge = errors.New("a bridge and the web app's site must not share a host, since whoever holds the site can take every web device over")

// revokeWeb ends all that the site could take over. If a cell cannot be read it ends what this desk knows of, and fails.
func (c *revokeCommand) revokeWeb(ctx context.Context, e *enroller) error {
	e.Own = e.own
	var users desk.WebUsers
	register, unread := e.Register(ctx, e.bundle)
	if unread == nil {
		users, unread = register.Web, unconfirmed(register)
	} else {
		var err error
		users, err = e.KnownWebUsers(e.bundle)
		unread = errors.Join(fmt.Errorf("web devices that other desks have enrolled may NOT be revoked, so run this again: %w", unread), err)
	}
	for _, name := range users.Devices {
		cli.Remarkf("%s has a web device.", name)
	}
	if c.Wipe {
		for _, name := range users.Unwiped {
			cli.Remarkf("%s has a revoked web device that was not told to erase itself.", name)
		}
		users.Devices = append(users.Devices, users.Unwiped...)
		users.Invited = slices.DeleteFunc(users.Invited, func(name string) bool { return slices.Contains(users.Unwiped, name) })
	}
	for _, name := range users.Invited {
		cli.Remarkf("%s is invited to the web app.", name)
	}
	if len(users.Devices)+len(users.Invited) == 0 {
		if unread == nil {
			cli.Remarkf("There is no web device, and no invitation for one.")
		}
		return unread
	}
	if !c.Yes {
		question := fmt.Sprintf("Revoke %s, and withdraw %s?", count(len(users.Devices), "web device"), count(len(users.Invited), "invitation"))
		if err := cli.Confirm(question); err != nil {
			return err
		}
	}
	failures := []error{unread}
	if len(users.Devices) > 0 {
		failures = append(failures, e.revoke(ctx, c.jsonFlag, users.Devices, c.Wipe))
	}
	if len(users.Invited) > 0 {
		failures = append(failures, e.withdrawWeb(ctx, c.jsonFlag, users.Invited, c.Wipe))
	}
	return errors.Join(failures...)
}

// withdrawWeb also revokes whoever has used one of the invitations since the list was read.
func (e *enroller) withdrawWeb(ctx context.Context, out jsonFlag, names []string, wipe bool) error {
	outcomes, err := e.underLiveRoster(func() ([]desk.Outcome, error) {
		e.Own = e.own
		return e.Withdraw(ctx, e.bundle, names)
	})
	if err != nil {
		return fmt.Errorf("the invitations are NOT withdrawn, so run this again: %w", err)
	}
	for _, o := range outcomes {
		if o.Err == nil {
			err = errors.Join(err, out.print(invitationLine{Name: o.Name, Web: true, State: "withdrawn"}, "%s has no open invitation now", o.Name))
		}
	}
	// Withdraw has just read these names, so the ledger has their records.
	known, unknown := e.KnownWebUsers(e.bundle)
	if joined := slices.DeleteFunc(known.Devices, func(name string) bool { return !slices.Contains(names, name) }); len(joined) > 0 {
		err = errors.Join(err, e.revoke(ctx, out, joined, wipe))
	}
	return errors.Join(err, unknown, unfinished(outcomes))
}
