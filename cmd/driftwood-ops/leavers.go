package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
)

type leaversCommand struct {
	deskFlags
	jsonFlag
	renumberedFlag
	Column string   `placeholder:"HEADING" help:"The column with the names, as for invite."`
	Keep   []string `placeholder:"NAME" help:"Leave this name alone although the list lacks it, as for a dispatcher's laptop. May be repeated."`
	Revoke bool     `help:"Revoke them, after listing them."`
	Wipe   bool     `needs:"revoke" help:"With --revoke, also tell their devices to erase themselves."`
	Yes    bool     `needs:"revoke" help:"With --revoke, do not ask."`
	Count  *int     `needs:"revoke" placeholder:"N" help:"With --revoke, how many names you expect to revoke. A script needs it for more than 20."`
	List   string   `arg:"" help:"The whole staff list, as CSV."`
}

// mostUncounted is how many people a yes can revoke. An export that was cut short looks like a list from which most have left.
const mostUncounted = 20

func (*leaversCommand) Help() string {
	return cli.Example("driftwood-ops leavers --dir desk --roster v48.roster staff.csv", "driftwood-ops leavers --dir desk --roster v48.roster --revoke --keep dispatch staff.csv")
}

func (c *leaversCommand) Run(ctx context.Context) error {
	data, err := cli.ReadFile(c.List, staff.MaxSize)
	if err != nil {
		return err
	}
	list, err := staff.Read(data, c.Column)
	if err != nil {
		return fmt.Errorf("%s cannot be used:\n%w", c.List, err)
	}
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	e.Own = e.own
	register, err := e.PartialRegister(ctx, e.bundle)
	if err != nil {
		return err
	}
	invited, err := desk.Invitations(desk.Dir(c.Dir), e.bundle)
	if err != nil {
		return err
	}
	present := everyone(register, invited)
	for _, dispatcher := range register.Seats {
		present[dispatcher] = true
	}
	names, err := c.lacking(list, present)
	if err != nil {
		return err
	}
	if err := checkStaffIDs(c.Dir, e.bundle, list, func(name string, _ bool) bool { return present[name] && !c.Renumbered }); err != nil {
		return fmt.Errorf("%s cannot be used:\n%w", c.List, err)
	}
	if err := e.noteStaffIDs(list, present); err != nil {
		return err
	}
	for i := 0; err == nil && i < len(names); i++ {
		if c.Revoke {
			cli.Remarkf("%s", names[i])
		} else {
			err = c.print(cardLine{Name: names[i]}, "%s", names[i])
		}
	}
	all := 0
	for _, there := range present {
		if there {
			all++
		}
	}
	remarkLeavers(list)
	cli.Remarkf("The list lacks %d of the %s that are enrolled or invited.", len(names), count(all, "name"))
	var left error
	if list.Doubts != nil {
		left = fmt.Errorf("%s does not say whether these have left, so they stay:\n%w", c.List, list.Doubts)
	}
	if register.Unread != nil {
		left = errors.Join(left, fmt.Errorf("a cell that does not answer may have more leavers, so run this again: %w", register.Unread))
	}
	if err != nil || !c.Revoke {
		return errors.Join(err, left)
	}
	if left = errors.Join(left, unconfirmed(register)); len(names) == 0 {
		return left
	}
	if err := confirmRevoking(len(names), c.Count, c.Yes); err != nil {
		return err
	}
	return errors.Join(e.revokePeople(ctx, c.jsonFlag, names, c.Wipe), left)
}

// confirmRevoking takes the number that the operator expects, if she has given one, and whether she has said yes.
func confirmRevoking(leavers int, expected *int, yes bool) error {
	question := fmt.Sprintf("Revoke %s? A revoked device can never be used again without new keys.", count(leavers, "name"))
	switch {
	case expected != nil && *expected != leavers:
		return fmt.Errorf("nobody was revoked, because the list would revoke %s and --count says %d", count(leavers, "name"), *expected)
	case expected == nil && leavers > mostUncounted && cli.Attended():
		return cli.ConfirmCount("Is the list whole? "+question, leavers)
	case expected == nil && leavers > mostUncounted:
		return fmt.Errorf("nobody was revoked, because the list would revoke %d names, as one that was cut short might. If they have all left, add --count %[1]d", leavers)
	case yes:
		return nil
	}
	return cli.Confirm(question)
}

// unconfirmed fails for earlier leavers, whom another desk may have revoked at two relays only.
func unconfirmed(register *desk.Register) (err error) {
	for _, relay := range slices.Sorted(maps.Keys(register.Unconfirmed)) {
		err = errors.Join(err, fmt.Errorf("%s does not confirm the earlier revocation of %s, and may serve an old device: bring it back or burn it, and run this again",
			relay, desk.Some(register.Unconfirmed[relay])))
	}
	return err
}

// everyone has each name that was ever enrolled or invited, and says whether it still may have a device or an invitation.
func everyone(register *desk.Register, invited []*desk.Invited) map[string]bool {
	present := make(map[string]bool)
	for _, end := range register.Endings {
		present[end.Name] = false
	}
	for _, r := range invited {
		present[r.Name] = r.State(time.Now()) == "open"
	}
	for _, name := range slices.Concat(register.Holders, register.Unsure) {
		present[name] = true
	}
	for name, of := range register.Further {
		present[of] = present[of] || present[name]
		delete(present, name)
	}
	for _, name := range register.Duty { // no staff list has those
		present[name] = false
	}
	if register.Directory != "" {
		present[register.Directory] = false
	}
	return present
}

// lacking refuses to name anybody if the list, or --keep, may have meant somebody whom it would name.
func (c *leaversCommand) lacking(list *staff.List, present map[string]bool) ([]string, error) {
	stays := make(map[string]bool)
	for _, person := range list.People {
		stays[person.Name] = true
	}
	for _, typed := range c.Keep {
		name := staff.DeviceName(typed)
		if _, met := present[name]; !met {
			return nil, cli.Usagef("--keep: nobody called %q was ever enrolled or invited: check the spelling", name)
		}
		stays[name] = true
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(present)), func(name string) bool { return stays[name] || !present[name] })
	if synced := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !staff.LooksDrawn(name) }); len(synced) > 0 {
		return nil, fmt.Errorf("%s cannot be used, because it does not have the names that sync has drawn, such as %s: use driftwood-ops sync for leavers too", c.List, synced[0])
	}
	var doubts []error
	spelled := list.Spelled(names, func(name string) bool { return present[name] })
	for _, name := range slices.Sorted(maps.Keys(spelled)) {
		doubts = append(doubts, fmt.Errorf("line %d has %s, but not as its name", spelled[name], name))
	}
	if doubts != nil {
		return nil, fmt.Errorf("%s cannot be used:\n%w\nGive each a row of their own if they stay. If they have left, take them out, or revoke them by name", c.List, errors.Join(doubts...))
	}
	return names, nil
}
