package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

type namesArg struct {
	Names []string `arg:"" name:"name" help:"The devices' names."`
}

func (a *namesArg) check() error {
	for i, typed := range a.Names {
		a.Names[i] = text.Name(typed)
		if err := roster.CheckName(a.Names[i]); err != nil {
			return cli.WithStatus(cli.WrongCall, err)
		}
	}
	return nil
}

type revokeCommand struct {
	deskFlags
	jsonFlag
	Wipe        bool      `help:"Also tell the device to erase its keys and its mail, when it next reaches a relay."`
	Web         bool      `help:"Revoke every web device, after listing them, and withdraw every invitation for one. It is for a seized site."`
	Only        bool      `help:"Revoke only a person's first device, and leave her others working. A further one, such as amina--2, always goes alone."`
	StolenSince time.Time `format:"2006-01-02" placeholder:"DATE" help:"For a dispatcher's device that may have been in other hands for over a week: the first day, as 2027-01-31. The teams that it has made since must be accepted by hand."`
	Yes         bool      `short:"y" help:"With --web, do not ask."`
	Names       []string  `arg:"" optional:"" name:"name" help:"The people, each of whom loses every device; or single devices."`
}

func (*revokeCommand) Help() string {
	return "Mail that waits for the device is sent again to its replacement (enrol --replace) by the senders that still have it.\n\n" +
		cli.Example("driftwood-ops revoke --dir desk --roster v48.roster amina", "driftwood-ops revoke --dir desk --roster v48.roster --only amina")
}

func (c *revokeCommand) Run(ctx context.Context) error {
	if c.Web == (len(c.Names) > 0) {
		return cli.Usagef("give either the devices' names, or --web for every web device")
	}
	if c.StolenSince.After(time.Now().Add(24*time.Hour)) || c.Web && !c.StolenSince.IsZero() {
		return cli.Usagef("--stolen-since takes a day that has begun, and the dispatchers' devices by name")
	}
	if err := (&namesArg{c.Names}).check(); err != nil {
		return err
	}
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	if c.Web {
		return c.revokeWeb(ctx, e)
	}
	revoke := (*desk.Desk).RevokePeople
	if c.Only {
		revoke = (*desk.Desk).Revoke
	}
	var revoked []desk.Outcome
	err = e.revokeWith(ctx, func(d *desk.Desk, ctx context.Context, b *roster.Bundle, names []string, wipe bool) (_ []desk.Outcome, err error) {
		revoked, err = revoke(d, ctx, b, names, wipe)
		return revoked, err
	}, c.jsonFlag, c.Names, c.Wipe)
	return errors.Join(err, c.reportTheft(ctx, e, revoked))
}

// reportTheft follows the revocations, so that it delays none.
func (c *revokeCommand) reportTheft(ctx context.Context, e *enroller, revoked []desk.Outcome) error {
	if c.StolenSince.IsZero() {
		return nil
	}
	const earliestZone = 14 * time.Hour
	if err := e.ReportTheft(ctx, e.bundle, revoked, c.StolenSince.Add(-earliestZone)); err != nil {
		return fmt.Errorf("the theft is NOT reported, so run this again: %w", err)
	}
	return nil
}

func (e *enroller) revokePeople(ctx context.Context, out jsonFlag, names []string, wipe bool) error {
	return e.revokeWith(ctx, (*desk.Desk).RevokePeople, out, names, wipe)
}

func (e *enroller) revoke(ctx context.Context, out jsonFlag, names []string, wipe bool) error {
	return e.revokeWith(ctx, (*desk.Desk).Revoke, out, names, wipe)
}

type revoking func(*desk.Desk, context.Context, *roster.Bundle, []string, bool) ([]desk.Outcome, error)

func (e *enroller) revokeWith(ctx context.Context, revoke revoking, out jsonFlag, names []string, wipe bool) error {
	// Nothing may delay a revocation, and the relays keep the mail all the same.
	defer func() { e.remarkWaiting(ctx, names) }()
	outcomes, err := e.underLiveRoster(func() ([]desk.Outcome, error) {
		e.Own = e.own
		return revoke(e.Desk, ctx, e.bundle, names, wipe)
	})
	if errors.Is(err, desk.ErrUnknown) {
		err = fmt.Errorf("%w\nFor someone whom sync invited, give the name that invitations/people.csv has for her device", err)
	}
	if err != nil {
		return fmt.Errorf("nobody was revoked:\n%w", err)
	}
	names = namesIn(outcomes)
	defer e.remarkUnstaffed(ctx, names...)
	dealt := e.bridgesKnown(ctx)
	defer remarkKnownBridges(dealt, names)
	for _, o := range outcomes {
		if o.Err != nil || err != nil {
			continue
		}
		said := "is revoked"
		if len(o.Card.Terms().Ends) == 0 {
			said = "had no device; the invitation is withdrawn"
		}
		err = out.print(cardLine{Name: o.Name, Serial: o.Card.Serial, Revoked: true, Missing: o.Missing, Bridges: dealt.Knew(o.Name)}, "%s %s", o.Name, said)
	}
	remarkLeft(outcomes)
	return errors.Join(err, unfinished(outcomes))
}

func namesIn(outcomes []desk.Outcome) (names []string) {
	for _, o := range outcomes {
		names = append(names, o.Name)
	}
	return names
}

type withdrawCommand struct {
	deskFlags
	jsonFlag
	namesArg
}

func (*withdrawCommand) Help() string {
	return "That includes those for her further devices. It holds at every desk, and at every copy of this one.\n\n" + cli.Example("driftwood-ops withdraw --dir desk --roster v48.roster amina")
}

func (c *withdrawCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	invited, err := desk.Invitations(desk.Dir(c.Dir), e.bundle)
	if err != nil {
		return err
	}
	outcomes, err := e.underLiveRoster(func() ([]desk.Outcome, error) {
		e.Own = e.own
		return e.WithdrawPeople(ctx, e.bundle, c.Names)
	})
	if err != nil {
		return fmt.Errorf("nothing was withdrawn: %w", err)
	}
	for _, o := range outcomes {
		switch i := slices.IndexFunc(invited, func(r *desk.Invited) bool { return r.Name == o.Name }); {
		case i < 0 && !o.Held:
			cli.Remarkf("Warning: this desk never invited %s. If no other desk did, check the spelling.", o.Name)
		case i >= 0 && !invited[i].Used.IsZero():
			cli.Remarkf("Warning: the last invitation of %s was used at %s. If that device is not the right one, revoke it.", o.Name, moment(invited[i].Used))
		case o.Held:
			cli.Remarkf("Warning: %s has a device, which may have joined with an invitation. If that device is not the right one, revoke it.", o.Name)
		}
		if o.Beside != nil {
			cli.Remarkf("Warning: %s also has %s, which may have joined with an invitation. If that is not hers, revoke it.", o.Name, desk.Some(o.Beside))
		}
		if o.Err == nil && err == nil {
			err = c.print(invitationLine{Name: o.Name, State: "withdrawn"}, "%s has no open invitation now", o.Name)
		}
	}
	remarkLeft(outcomes)
	// No note says that a person's other invitations are owed, so republish would not end them.
	if failures := desk.Failures(outcomes); errors.Is(failures, desk.ErrOthersLeft) {
		return errors.Join(err, fmt.Errorf("%w\nRun this again when the relays answer", failures))
	}
	return errors.Join(err, unfinished(outcomes))
}

type revocationsCommand struct {
	deskFlags
	jsonFlag
}

func (*revocationsCommand) Help() string {
	return "The list is read from the relays, so it is the same at every desk. Times are by the signing desk's clock.\n\n" +
		cli.Example("driftwood-ops revocations --dir desk --roster v48.roster")
}

type revocationLine struct {
	Name      string       `json:"name"`
	Kind      string       `json:"kind"`
	Keys      []string     `json:"keys"`
	Signed    time.Time    `json:"signed,omitzero"`
	Enrollers []roster.Key `json:"enrollers"`
	Void      bool         `json:"void"`
}

func (c *revocationsCommand) Run(ctx context.Context) error {
	e, err := c.open(ctx)
	if err != nil {
		return err
	}
	endings, err := e.Endings(ctx, e.bundle)
	if err != nil {
		return err
	}
	out := newTable(c.JSON, "NAME", "WHAT", "WHEN", "BY ENROLLER", "ENDED KEYS")
	for _, end := range endings {
		line := revocationLine{Name: end.Name, Kind: "revoked", Signed: end.At, Enrollers: end.By, Void: end.Void}
		if end.Replaced {
			line.Kind = "replaced"
		} else if end.Wipe {
			line.Kind = "wiped"
		}
		for _, id := range end.Keys {
			line.Keys = append(line.Keys, card.FormatKeyID(id))
		}
		var by []string
		for _, key := range end.By {
			by = append(by, key.String()[:12])
		}
		what := line.Kind
		if end.Void {
			what += " (void)"
		}
		out.row(line, end.Name, what, moment(end.At), strings.Join(by, ", then "), strings.Join(line.Keys, " "))
	}
	return out.flush()
}
