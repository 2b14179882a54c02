package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/deal"
)

// handOutFlags says how a command's deals reach their devices.
type handOutFlags struct {
	dealerFlags
	jsonFlag
	Out  string        `placeholder:"DIR" help:"Write each deal here, as a link in NAME.txt and a QR code in NAME.png. Those who are only invited can get theirs in no other way."`
	Wait time.Duration `placeholder:"DURATION" help:"Wait up to this long for every deal to be delivered, and exit with 4 if one is not."`
}

func (f *handOutFlags) openDealer(ctx context.Context) (d *dealer, err error) {
	if f.Through == "" && (f.Out == "" || f.Wait > 0) {
		return nil, cli.Usagef("give the folder of a running device with --through, which then sends the deals; or, without --wait, a folder for links with --out")
	}
	if f.Out != "" {
		f.Out, err = filepath.Abs(f.Out)
		if err != nil {
			return nil, err
		}
		if err := durable.MkdirAll(f.Out); err != nil {
			return nil, err
		}
	}
	return f.dealerFlags.openDealer(ctx)
}

type dealLine struct {
	Name    string        `json:"name"`
	Serial  uint64        `json:"serial"`
	Only    bool          `json:"only"`
	Invited bool          `json:"invited"`
	Bridges []string      `json:"bridges"`
	State   bridges.State `json:"state"`
	Link    string        `json:"link,omitempty"`
}

func (d *dealer) line(name, link string) dealLine {
	last := d.ledger.People[name].Latest()
	return dealLine{name, last.Serial, last.Only, last.Invited, last.Hosts, last.State, link}
}

// handOut deals to some names, and sends or writes what they get.
func (f *handOutFlags) handOut(ctx context.Context, d *dealer, names []string, wish func(*bridges.Wish)) error {
	r, err := d.deal(ctx, names, wish)
	if err != nil {
		return fmt.Errorf("nothing was dealt: %w", err)
	}
	failures := []error{f.remarkOn(d, r, asksForOnly(wish))}
	if f.Out != "" {
		failures = append(failures, forEach("Drawing QR codes", len(r.links), func(i int) error { return linkHandout(f.Out, r.recipients[i].Name).write(r.links[i]) }))
	}
	if d.device != nil {
		failures = append(failures, f.deliver(ctx, d, r))
	}
	states, out := make(map[bridges.State]int), newTable(true)
	var unheeded []string
	for _, to := range r.recipients {
		line := d.line(to.Name, "")
		states[line.State]++
		if line.State == bridges.Unheeded {
			unheeded = append(unheeded, to.Name)
		}
		if f.JSON {
			out.row(line)
		}
	}
	if unheeded != nil {
		failures = append(failures, fmt.Errorf("the mode has NOT changed for %s: such a device takes --only or --direct from this enroller only once its user "+
			"has added a link from it. Give her one from driftwood-ops bridges link NAME, and then deal again", desk.Some(unheeded)))
	}
	if !f.JSON {
		failures = append(failures, f.print(nil, "%s, %d of them new: %d delivered, %d on the way, %d not sent.",
			count(len(r.recipients), "deal"), r.changed, states[bridges.Delivered], states[bridges.Sent], states[bridges.Logged]))
	}
	return errors.Join(append(failures, out.flush())...)
}

func (f *handOutFlags) deliver(ctx context.Context, d *dealer, r *round) error {
	for deadline := time.Now().Add(f.Wait); ; {
		began := time.Now()
		waiting, err := d.send(ctx, r)
		if err != nil || len(waiting) == 0 || f.Wait <= 0 {
			return err
		}
		// Asking after a long list takes the device's time, which it needs for sending.
		pause := min(max(time.Second/2, 3*time.Since(began)), time.Until(deadline))
		if pause <= 0 || !live.Sleep(ctx, pause) {
			return cli.WithStatus(cli.TimedOut, fmt.Errorf("not yet delivered to %s, or its mode not yet confirmed. The device goes on trying", desk.Some(waiting)))
		}
	}
}

// remarkOn tells who got nothing, or less than she should. It is an error if the relays could not say who she is, or if an --only has had no effect.
func (f *handOutFlags) remarkOn(d *dealer, r *round, only bool) error {
	var revoked, absent, invited, narrow []string
	var failed []desk.Outcome
	for _, o := range r.left {
		switch {
		case errors.Is(o.Err, desk.ErrRevoked):
			revoked = append(revoked, o.Name)
		case errors.Is(o.Err, desk.ErrNoDevice) && only:
			failed = append(failed, desk.Outcome{Name: o.Name, Err: fmt.Errorf("%w, so --only does NOT hold for it: invite it, and deal again", o.Err)})
		case errors.Is(o.Err, desk.ErrNoDevice):
			absent = append(absent, o.Name)
		default:
			failed = append(failed, o)
		}
	}
	for _, to := range r.recipients {
		if to.Card == nil && f.Out == "" {
			invited = append(invited, to.Name)
		}
		if d.ledger.Gates(d.ledger.People[to.Name].Latest()) < deal.MaxBridges {
			narrow = append(narrow, to.Name)
		}
	}
	remark := func(format string, names []string) {
		if names != nil {
			cli.Remarkf(format, desk.Some(names))
		}
	}
	remark("Revoked, and so left out: %s.", revoked)
	remark("Left out, with no device and no open invitation: %s.", absent)
	remark("Only invited so far: %s. They get their deals as they join. If they must join through a bridge, write links for driftwood join --bridge with --out.", invited)
	remark("Warning: the deals of %s do not lead to three different gates. Add bridges at more gates.", narrow)
	return desk.Failures(failed)
}

// modeFlags leaves each person's mode as it is, unless one of them is given.
type modeFlags struct {
	Only   bool `xor:"mode" help:"The device must never call a relay directly, so that a watcher cannot follow it from there to its bridges. This stays until --direct, or until its user ends it."`
	Direct bool `xor:"mode" help:"Undo --only, or a restored device's caution."`
}

func (f modeFlags) only() *bool {
	if f.Only || f.Direct {
		return &f.Only
	}
	return nil
}

type bridgesDealCommand struct {
	handOutFlags
	modeFlags
	Column     string `placeholder:"HEADING" help:"The column with the devices' names, as for invite."`
	TeamColumn string `placeholder:"HEADING" help:"The column with each person's team, if it is not headed team."`
	Everyone   bool   `xor:"mode" help:"Say that the list has everyone who may have had a deal. A desk whose ledger was restored or lost needs this once."`
	List       string `arg:"" optional:"" help:"The staff list, as CSV. Without one, it is everyone who has had a deal."`
}

func (*bridgesDealCommand) Help() string {
	return "Each of a person's devices gets a deal. Two bridges are the team's, and one is drawn for the device. It is safe to run again: that finishes what was cut off, " +
		"deals to new phones, and leaves all others as they are.\n\n" +
		cli.Example("driftwood-ops bridges deal staff.csv --through office --dir desk --roster v48.roster")
}

func (c *bridgesDealCommand) Run(ctx context.Context) error {
	var names []string
	var teams map[string]string
	list := new(staff.List)
	var err error
	if c.Everyone && c.List == "" {
		return cli.Usagef("--everyone needs the whole staff list")
	}
	if c.List != "" {
		teams, err = cli.ReadAs(c.List, staff.MaxSize, func(data []byte) (_ map[string]string, err error) {
			if list, err = staff.Read(data, c.Column); err != nil {
				return nil, err
			}
			for _, p := range list.People {
				names = append(names, p.Name)
			}
			return list.FirstTeams(c.TeamColumn)
		})
		if err != nil {
			return err
		}
	}
	d, err := c.openDealer(ctx)
	if err != nil {
		return err
	}
	if err := checkStaffIDs(c.Dir, d.bundle, list, withID); err != nil {
		return err
	}
	remarkLeavers(list)
	if teams == nil && len(names) > 1 {
		cli.Remarkf(`Warning: no column is headed "team", so newcomers are dealt to one by one. A raid on one team then shows many more bridges. See --team-column.`)
	}
	if c.List == "" || c.Everyone {
		names = append(names, d.ledger.Names(func(*bridges.Dealt) bool { return true })...)
	}
	if len(names) == 0 {
		return cli.Usagef("nobody has had a deal yet: give a staff list")
	}
	owners, unknown, err := d.devicesOf(ctx, names)
	if err != nil {
		return fmt.Errorf("nothing was dealt: %w", err)
	}
	err = c.handOut(ctx, d, append(names, slices.Sorted(maps.Keys(owners))...), func(w *bridges.Wish) {
		w.Only = c.only()
		owner := d.ledger.People[owners[w.Name]]
		if team, listed := teams[w.Name]; listed {
			w.Team = &team
		} else if team, listed := teams[owners[w.Name]]; listed {
			w.Team = &team
		} else if owner != nil && d.ledger.People[w.Name] == nil {
			w.Team = &owner.Team
		}
	})
	if err = errors.Join(err, unknown); c.Everyone && d.dealtToAll && unknown == nil {
		err = errors.Join(err, d.update(func(l *bridges.Ledger) error { l.CloseGap(d.ledger.Gap); return nil }))
	} else if d.ledger.Gap.Open {
		remarkGap(d.ledger)
	}
	return err
}

type bridgesLinkCommand struct {
	deskFlags
	modeFlags
	jsonFlag
	Fresh bool   `help:"Deal her three bridges that she has never had, because all hers are blocked."`
	QR    string `name:"qr" placeholder:"FILE" help:"Also draw the link's QR code, as a PNG image."`
	Name  string `arg:"" help:"The device's name."`
}

func (*bridgesLinkCommand) Help() string {
	return "Only her phone can open it, so send it by any means. She gives it to driftwood bridge add or, if she is only invited so far, to driftwood join --bridge.\n\n" +
		cli.Example("driftwood-ops bridges link amina --fresh --qr amina.png --dir desk --roster v48.roster")
}

func (c *bridgesLinkCommand) Run(ctx context.Context) error {
	who := namesArg{[]string{c.Name}}
	if err := who.check(); err != nil {
		return err
	}
	if c.QR != "" && filepath.Ext(c.QR) != ".png" {
		return cli.Usagef("--qr takes the name of a file that ends in .png")
	}
	qr := linkHandout("", strings.TrimSuffix(c.QR, ".png"))
	if c.QR != "" {
		if err := qr.check(); err != nil {
			return fmt.Errorf("nothing was dealt: %w", err)
		}
	}
	d, err := (&dealerFlags{deskFlags: c.deskFlags}).openDealer(ctx)
	if err != nil {
		return err
	}
	r, err := d.deal(ctx, who.Names, func(w *bridges.Wish) { w.Only, w.Fresh = c.only(), c.Fresh })
	if err == nil {
		err = desk.Failures(r.left)
	}
	if err != nil {
		return fmt.Errorf("nothing was dealt: %w", err)
	}
	if c.Only {
		if others, _, _ := d.devicesOf(ctx, who.Names); len(others) > 0 {
			cli.Remarkf("Warning: this link is for one device. Unless she has a link with --only for %s too, that still calls relays directly.", desk.Some(slices.Sorted(maps.Keys(others))))
		}
	}
	if err := c.print(d.line(who.Names[0], r.links[0]), "%s", r.links[0]); err != nil || c.QR == "" {
		return err
	}
	return qr.draw(r.links[0])
}

type bridgesRetireCommand struct {
	handOutFlags
	Bridges []string `arg:"" name:"bridge" help:"Their hosts, or their ids in alerts."`
}

func (*bridgesRetireCommand) Help() string {
	return "A bridge from the reserve takes the place of each. A retired bridge works until bridges shut, so those who have no other can still fetch their new deal.\n\n" +
		cli.Example("driftwood-ops bridges retire recipes.example.org --through office --dir desk --roster v48.roster")
}

func (c *bridgesRetireCommand) Run(ctx context.Context) (err error) {
	d, err := c.openDealer(ctx)
	if err != nil {
		return err
	}
	var down []string
	for _, h := range c.prober(d.bundle).Check(ctx, d.ledger.Pool(bridges.Reserve), true) {
		if h.Verdict == bridges.Down {
			down = append(down, h.Host)
		}
	}
	err = d.update(func(l *bridges.Ledger) error {
		retired, err := findBridges(l, c.Bridges)
		l.Retire(retired, down...)
		return err
	})
	if err != nil {
		return fmt.Errorf("nothing was retired: %w", err)
	}
	d.ledger, err = d.witnesses().NoteRetirements(ctx)
	if fewNoted := err; errors.Is(err, bridges.ErrFewNoted) {
		defer func() { err = errors.Join(err, fewNoted) }() // those who have a seized bridge must not wait for a gate
	} else if err != nil {
		return fmt.Errorf("only this folder knows of the retirement, and nothing was dealt, so run this again: %w", err)
	}
	cli.Remarkf("Retired. The reserve has %s left.", count(len(d.ledger.Pool(bridges.Reserve)), "bridge"))
	for _, host := range down {
		if use := d.ledger.Bridges[host].Use; use == bridges.Reserve {
			cli.Remarkf("Warning: %s, in the reserve, is down.", host)
		} else if use != bridges.Retired {
			cli.Remarkf("Warning: %s is down, and is dealt only because the reserve has none that is up. Mend it, or retire it too.", host)
		}
	}
	retired, _ := findBridges(d.ledger, c.Bridges) // they have been found above
	defer func() {                                 // those who have a seized bridge must not wait for its gate
		if err := d.witnesses().TellEmptied(ctx, retired); err != nil {
			cli.Remarkf("Warning: %v.\nIf such a gate starts again, an older backup of this desk could believe it. Keep it stopped, or run driftwood-ops bridges shut.", err)
		}
	}()
	isRetired := func(host string) bool { return d.ledger.Bridges[host].Use == bridges.Retired }
	holders := d.ledger.Names(func(last *bridges.Dealt) bool { return slices.ContainsFunc(last.Hosts, isRetired) })
	// An earlier run may have been cut off after it had logged their deals.
	for _, name := range d.ledger.Names(func(last *bridges.Dealt) bool { return last.State != bridges.Delivered }) {
		if slices.ContainsFunc(d.ledger.Knew(name), isRetired) || d.ledger.MayHaveUnlistedDeal(name) {
			holders = append(holders, name)
		}
	}
	if len(holders) > 0 {
		err = c.handOut(ctx, d, holders, func(*bridges.Wish) {})
	}
	if d.ledger.Gap.Open {
		err = errors.Join(fmt.Errorf("other phones may STILL USE what was retired, since this desk's ledger lacks some deals. %s", closeGapAdvice), err)
	}
	return err
}
