package main

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/nameplate"
)

type dutyCommand struct {
	deskFlags
	jsonFlag
	For       []string `placeholder:"NAME" help:"Set them only for these people, who then keep them when everyone's change."`
	None      bool     `help:"Take the help button away."`
	Addresses []string `arg:"" optional:"" name:"address" help:"The one that rings at once, and the one that rings three minutes later."`
}

func (*dutyCommand) Help() string {
	return "Each device gets a help button once it has heard of them. So does each that is enrolled later.\n\n" +
		cli.Example("driftwood-ops duty --dir desk --roster v48.roster security hq", "driftwood-ops duty --dir desk --roster v48.roster --for amina,bilal north-desk hq")
}

type dutyLine struct {
	For  string   `json:"for"` // * for everyone else
	Duty []string `json:"duty"`
}

func (c *dutyCommand) Run(ctx context.Context) error {
	for _, names := range [][]string{c.Addresses, c.For} {
		for i := range names {
			names[i] = text.Name(names[i])
		}
	}
	sets := c.None || len(c.Addresses) > 0
	switch {
	case len(c.Addresses) > nameplate.MostDuty || (len(c.Addresses) == 2 && c.Addresses[0] == c.Addresses[1]):
		return cli.Usagef("give one duty address, or two different ones")
	case c.None && len(c.Addresses) > 0, !sets && len(c.For) > 0:
		return cli.Usagef("give either the duty addresses or --none")
	}
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	if sets {
		return c.set(ctx, e)
	}
	e.readSettings(ctx)
	defer e.remarkUnstaffed(ctx)
	profiles, err := e.Duty(e.bundle)
	if err == nil && len(profiles) == 0 {
		cli.Remarkf("This desk knows of no duty address.")
	}
	for _, of := range slices.Sorted(maps.Keys(profiles)) {
		duty, shown := append([]string{}, profiles[of].Duty...), strings.Join(profiles[of].Duty, ", then ")
		if shown == "" {
			shown = "none"
		}
		err = errors.Join(err, c.print(dutyLine{of, duty}, "%s: %s", strings.Replace(of, desk.Everyone, "everyone", 1), shown))
	}
	return err
}

func (c *dutyCommand) set(ctx context.Context, e *enroller) error {
	register, err := e.PartialRegister(ctx, e.bundle)
	if err != nil {
		return err
	}
	people := c.For
	if len(people) == 0 {
		people = []string{desk.Everyone}
	}
	outcomes, err := e.SetDuty(ctx, e.bundle, c.Addresses, people, register)
	if outcomes == nil && err != nil {
		return err
	}
	remarkTold(outcomes)
	if len(c.Addresses) == 1 {
		cli.Remarkf("Warning: with no second duty address, nothing else rings if %s does not take a call.", c.Addresses[0])
	}
	return errors.Join(desk.Failures(outcomes), err)
}

// readSettings is for a command that only prints them.
func (e *enroller) readSettings(ctx context.Context) {
	if err := e.ReadSettings(ctx, e.bundle); err != nil {
		cli.Remarkf("Warning: another desk may have changed this: %v.", err)
	}
}

func (e *enroller) remarkUnstaffed(ctx context.Context, ended ...string) {
	warnings, _ := e.Unstaffed(ctx, e.bundle, ended...) // status reports a ledger that cannot be read
	for _, warning := range warnings {
		cli.Remarkf("Warning: %s.", warning)
	}
}

func remarkTold(outcomes []desk.Outcome) {
	told := slices.DeleteFunc(slices.Clone(outcomes), func(o desk.Outcome) bool { return o.Card == nil || o.Err != nil })
	cli.Remarkf("Signed a change for %s, of %d. Each hears of it when it next connects.", count(len(told), "device"), len(outcomes))
}
