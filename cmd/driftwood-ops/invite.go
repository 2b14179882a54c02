package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

type inviteCommand struct {
	deskFlags
	jsonFlag
	offerFlags
	renumberedFlag
	Column  string `placeholder:"HEADING" help:"The column with the names (default: the one headed device, username or name, or first name and last name)."`
	Replace bool   `help:"Invite enrolled and revoked names too, after listing them. An old device is cut off when its invitation is used."`
	Yes     bool   `help:"With --replace, do not ask."`
	DryRun  bool   `help:"Only read the list, and print the names that it would invite."`
	List    string `arg:"" help:"The staff list, as CSV."`
}

func (*inviteCommand) Help() string {
	return "An invitation is a secret: whoever uses it first gets the name. Devices can use theirs while driftwood-ops redeem runs.\n\n" +
		cli.Example("driftwood-ops invite --dir desk --roster v1.roster --out invitations staff.csv")
}

type invitationLine struct {
	Name       string    `json:"name"`
	Invitation string    `json:"invitation,omitzero"`
	Web        bool      `json:"web,omitzero"`
	State      string    `json:"state,omitzero"`
	Expires    time.Time `json:"expires,omitzero"`
	Used       time.Time `json:"used,omitzero"`
}

func (c *inviteCommand) Run(ctx context.Context) error {
	if err := c.offerFlags.check(); err != nil {
		return err
	}
	data, err := cli.ReadFile(c.List, staff.MaxSize)
	if err != nil {
		return err
	}
	list, err := staff.Read(data, c.Column)
	if err != nil {
		return fmt.Errorf("nobody was invited from %s:\n%w", c.List, err)
	}
	remarkLeavers(list)
	if list.Doubts != nil {
		cli.Remarkf("Warning: these count as present staff, but may have left:\n%v", list.Doubts)
	}
	var names []string
	for _, person := range list.People {
		names = append(names, person.Name)
	}
	if c.DryRun {
		for i := 0; err == nil && i < len(names); i++ {
			err = c.print(invitationLine{Name: names[i]}, "%s", names[i])
		}
		return err
	}
	sheet, err := c.sheet(list, c.List)
	if err != nil {
		return err
	}
	e, err := c.openToInvite(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(c.checkIDs(e.bundle, list), c.checkNotSynced(ctx, e, list)); err != nil {
		return fmt.Errorf("nobody was invited from %s:\n%w", c.List, err)
	}
	invitations, err := c.offer(ctx, e, c.siteNotes(), list, func(taken desk.Taken) (bool, error) {
		if c.Replace {
			replaced := slices.Concat(taken.Working, taken.Revoked, taken.Joining)
			e.remarkWaiting(ctx, replaced)
			e.remarkOtherDevices(ctx, replaced)
		}
		return c.replace(taken, len(names))
	})
	if err != nil {
		return err
	}
	invited := make(map[string]bool)
	for i, inv := range invitations {
		invited[names[i]] = inv != nil
	}
	if err := e.noteStaffIDs(list, invited); err != nil {
		return err
	}
	made := slices.DeleteFunc(slices.Clone(invitations), func(inv *invite.Invitation) bool { return inv == nil })
	if err := noteDisplayNames(e.Desk, e.bundle, list, made); err != nil {
		return err
	}
	if err := c.handOut(e, sheet, list, invitations); err != nil {
		return err
	}
	cli.Remarkf("Made %s from the column %s. Keep driftwood-ops redeem running while people join.", count(len(made), "invitation"), list.Source())
	if !c.JSON {
		return c.print(nil, "%s", sheet)
	}
	for i := 0; err == nil && i < len(made); i++ {
		inv := made[i]
		err = cli.JSON(os.Stdout, invitationLine{Name: inv.Name, Invitation: inv.Text(), Web: inv.Web, Expires: inv.Expires})
	}
	return err
}

func (f *deskFlags) openToInvite(ctx context.Context) (*enroller, error) {
	e, err := f.openToSign(ctx)
	if err != nil {
		return nil, err
	}
	// An invitation dies when its name's serial rises, so it must not count from one that may turn out to be a thief's.
	if added := holder.Unlisted(e.bundle.Roster, e.own); len(added) > 0 {
		return nil, fmt.Errorf("nobody was invited, because roster %d has the enroller %s, which your own does not. "+
			"If your officers signed it, run driftwood-ops status --accept %[1]d", e.bundle.Roster.Version, added[0])
	}
	if err := e.client.CheckClock(ctx, e.bundle); err != nil {
		return nil, fmt.Errorf("nobody was invited: %w", err)
	}
	return e, nil
}

// checkIDs counts a revoked name too, whose next phone gets its waiting mail, and one with an invitation that a leaver may hold.
func (c *inviteCommand) checkIDs(b *roster.Bundle, list *staff.List) error {
	if len(list.IDs()) == 0 {
		return nil
	}
	records, err := desk.Invitations(desk.Dir(c.Dir), b)
	if err != nil {
		return err
	}
	invited := make(map[string]bool)
	for _, r := range records {
		invited[r.Name] = true
	}
	return checkStaffIDs(c.Dir, b, list, func(name string, hasID bool) bool { return !c.Renumbered && (hasID || invited[name]) })
}

// checkNotSynced refuses an export on a network whose names another desk has drawn, since it would give everyone a second name.
func (c *inviteCommand) checkNotSynced(ctx context.Context, e *enroller, list *staff.List) error {
	if !slices.ContainsFunc(list.People, func(p staff.Person) bool { return p.ID != "" && !staff.LooksDrawn(p.Name) }) {
		return nil
	}
	register, err := e.PartialRegister(ctx, e.bundle)
	if err != nil {
		return err
	}
	met := everyone(register, nil)
	if !slices.ContainsFunc(list.People, func(p staff.Person) bool { _, hasName := met[p.Name]; return !hasName }) {
		return nil
	}
	employees, err := desk.Employees(desk.Dir(c.Dir), e.bundle)
	if err != nil {
		return err
	}
	known := make(map[string]bool)
	for _, employee := range employees {
		known[employee.Name] = true
	}
	if strangers := slices.DeleteFunc(slices.Concat(register.Holders, register.Unsure), func(name string) bool { return known[name] || !staff.LooksDrawn(name) }); len(strangers) > 0 {
		return fmt.Errorf("another desk has synced %s, so the people in this list may have names already: use driftwood-ops sync", desk.Some(strangers))
	}
	return nil
}

// remarkOtherDevices names the devices that a replacement leaves working.
func (e *enroller) remarkOtherDevices(ctx context.Context, names []string) {
	people, err := e.People(ctx, e.bundle, names)
	for _, p := range people {
		if others := p.InUse(); others != nil {
			cli.Remarkf("Warning: %s also has %s, which this does NOT cut off. If that is lost too, first run driftwood-ops revoke %[1]s.", p.Name, desk.Some(others))
		}
		err = cmp.Or(err, p.Err)
	}
	if err != nil {
		cli.Remarkf("Warning: it is not known for all which other devices they have, and this cuts off none of those: %v.", err)
	}
}

// noteDisplayNames leaves out one that cannot be used, since that is no reason to keep its bearer off the network.
func noteDisplayNames(d *desk.Desk, b *roster.Bundle, list *staff.List, invitations []*invite.Invitation) error {
	all, err := list.DisplayNames()
	if err != nil {
		cli.Remarkf("Warning: some people get no display name until you mend the list and run driftwood-ops names: %v", err)
	}
	invited := make(map[string]string)
	for _, inv := range invitations {
		if all[inv.Name] != "" {
			invited[inv.Name] = all[inv.Name]
		}
	}
	return d.NoteDisplayNames(b, invited)
}

// replace shows the operator whom the list would cut off or let back in. Two people can have one
// name, and a list may be older than a revocation.
func (c *inviteCommand) replace(taken desk.Taken, listed int) (bool, error) {
	if taken.Left != nil {
		cli.Remarkf("Left out %s: %v.", desk.Some(taken.Left), desk.ErrLeft)
	}
	if !c.Replace && taken.Barred != nil {
		cli.Remarkf("Left out %s, revoked before joining. To invite them all the same, add --replace.", desk.Some(taken.Barred))
	} else if c.Replace {
		taken.Revoked = slices.Concat(taken.Revoked, taken.Barred)
	}
	if !c.Replace && len(taken.Working)+len(taken.Revoked) == 0 {
		return false, nil
	}
	if !c.Replace {
		cli.Remarkf("Left out %s with a device, working or revoked: %s.\n"+
			"For a new phone of the same person, invite a list of just that name with --replace. Give a namesake another name, in a column headed \"device\".",
			count(len(taken.Working)+len(taken.Revoked), "name"), desk.Some(slices.Concat(taken.Working, taken.Revoked)))
		return false, nil
	}
	taken.Working = slices.Concat(taken.Working, taken.Joining)
	for _, name := range taken.Working {
		cli.Remarkf("%s has a working device. Whoever uses the invitation cuts it off, and gets its waiting mail.", name)
	}
	for _, name := range taken.Revoked {
		cli.Remarkf("%s was revoked. Whoever uses the invitation is let back in, and gets its waiting mail.", name)
	}
	// A list of one revoked name is the usual step after a lost phone, and can mean nothing else.
	if c.Yes || len(taken.Working) == 0 && (listed == 1 || len(taken.Revoked) == 0) {
		return true, nil
	}
	return true, cli.Confirm(fmt.Sprintf("Invite %s again?", count(len(taken.Working)+len(taken.Revoked), "name")))
}

func sameFile(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

type invitationsCommand struct {
	dirFlag
	rosterFlag
	jsonFlag
}

func (*invitationsCommand) Help() string {
	return cli.Example("driftwood-ops invitations --dir desk --roster v1.roster")
}

func (c *invitationsCommand) Run() error {
	b, err := c.read()
	if err != nil {
		return err
	}
	records, err := desk.Invitations(desk.Dir(c.Dir), b)
	if err != nil {
		return err
	}
	out, now, states := newTable(c.JSON, "NAME", "STATE", "EXPIRES", "USED"), time.Now(), make(map[string]int)
	for _, r := range records {
		state := r.State(now)
		states[state]++
		out.row(invitationLine{Name: r.Name, Web: r.Web, State: state, Expires: r.Expires, Used: r.Used}, r.Name, state, moment(r.Expires), moment(r.Used))
	}
	if unsure := states["maybe used"]; unsure > 0 {
		defer cli.Remarkf("%d maybe used: a copy of this desk has given the name a device since.", unsure)
	}
	if begun := states["unfinished"]; begun > 0 {
		defer cli.Remarkf("%d unfinished: the desk could not give the device its pass, so it must join again with the same invitation.", begun)
	}
	defer cli.Remarkf("%d used, %d open, %d expired, %d withdrawn.", states["used"], states["open"], states["expired"], states["withdrawn"])
	return out.flush()
}
