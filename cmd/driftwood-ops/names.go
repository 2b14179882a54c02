package main

import (
	"context"
	"errors"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type namesCommand struct {
	deskFlags
	jsonFlag
	Column string `placeholder:"HEADING" help:"The column with the devices' names, as for invite."`
	List   string `arg:"" help:"The staff list, as CSV, or just the rows that have changed."`
}

func (*namesCommand) Help() string {
	return "Display names come from the column headed display name, full name or name, or first name and last name. A blank one is withdrawn. " +
		"Each is sealed to its own device, which shows it to those whom it writes to. This desk also gives it to the person's next phone.\n\n" +
		cli.Example("driftwood-ops names --dir desk --roster v48.roster staff.csv")
}

type nameLine struct {
	Name        string `json:"name"`
	DisplayName string `json:"display_name"`
}

func (c *namesCommand) Run(ctx context.Context) error {
	var list *staff.List
	displayNames, err := cli.ReadAs(c.List, staff.MaxSize, func(data []byte) (_ map[string]string, err error) {
		if list, err = staff.Read(data, c.Column); err != nil {
			return nil, err
		}
		if !list.HasDisplayNames() {
			return nil, errors.New(`it has no display names: put them in a column headed "display name"`)
		}
		return list.DisplayNames()
	})
	if err != nil {
		return err
	}
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	if err := checkStaffIDs(c.Dir, e.bundle, list, withID); err != nil {
		return err
	}
	remarkLeavers(list)
	outcomes, err := e.SetDisplayNames(ctx, e.bundle, displayNames)
	if err != nil {
		return err
	}
	changed := 0
	for _, o := range outcomes {
		if o.Card != nil && o.Err == nil && err == nil {
			changed++
			err = c.print(nameLine{o.Name, displayNames[o.Name]}, "%s [%s]", o.Name, text.Safe(displayNames[o.Name]))
		}
	}
	cli.Remarkf("Signed %s, for a list of %d.", count(changed, "new display name"), len(outcomes))
	return errors.Join(err, desk.Failures(outcomes))
}
