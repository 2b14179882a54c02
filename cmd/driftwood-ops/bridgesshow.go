package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/lists"
)

type bridgesShowCommand struct {
	dealerFlags
	jsonFlag
	Bridge string `arg:"" optional:"" help:"Its host, or its id in an alert. This lists everyone who was ever dealt it."`
}

func (*bridgesShowCommand) Help() string {
	return "It calls the bridges, so run it on a network that no censor watches, or through a proxy. " +
		"With --through it first asks that device which deals have been delivered.\n\n" +
		cli.Example("driftwood-ops bridges show --dir desk --roster v48.roster", "driftwood-ops bridges recipes.example.org --dir desk --roster v48.roster --through office")
}

type bridgeLine struct {
	Bridge string          `json:"bridge"`
	ID     string          `json:"id"`
	Gate   string          `json:"gate"`
	Use    bridges.Use     `json:"use"`
	State  bridges.Verdict `json:"state"`
	bridges.Count
	Counted   bool   `json:"counted"`
	Dealt     int    `json:"dealt"`
	Delivered int    `json:"delivered"`
	Ended     int    `json:"ended_phones"`
	Problem   string `json:"problem,omitempty"`
}

type knowerLine struct {
	Name    string        `json:"name"`
	Team    string        `json:"team,omitempty"`
	Key     string        `json:"key"`
	Since   time.Time     `json:"since"`
	Ended   bool          `json:"ended"`
	Current bool          `json:"current"` // the bridge is in that phone's latest deal
	State   bridges.State `json:"state"`   // of that deal
}

func (c *bridgesShowCommand) Run(ctx context.Context) error {
	d, err := c.openDealer(ctx)
	if err != nil {
		return err
	}
	d.ledger, err = d.witnesses().Read(ctx)
	if err != nil {
		return err
	}
	if d.ledger.Gap.Open || c.Bridge != "" {
		defer remarkGap(d.ledger)
	}
	if d.device != nil {
		if err := d.refresh(ctx); err != nil {
			cli.Remarkf("Warning: more deals may have been delivered than is shown: %v", err)
		}
	}
	ended := d.endedKeys(ctx)
	if c.Bridge != "" {
		return c.showOne(ctx, d, ended)
	}
	found := c.prober(d.bundle).Check(ctx, allBridges(d.ledger), true)
	knowers := knowersOf(d.ledger, ended)
	out := newTable(c.JSON, "BRIDGE", "ID", "GATE", "USE", "STATE", "LINKS", "USUAL", "DEALT", "DELIVERED", "ENDED PHONES")
	for _, h := range found {
		line := bridgeLine{Bridge: h.Host, ID: h.ID(), Gate: h.Gate.Address, Use: h.Use, State: h.Verdict, Count: h.Count, Counted: h.Counted, Problem: h.Problem}
		for _, k := range knowers[h.Host] {
			if k.Ended {
				line.Ended++
			} else if k.Current {
				line.Dealt++
				if k.State == bridges.Delivered {
					line.Delivered++
				}
			}
		}
		out.row(line, h.Host, line.ID, line.Gate, h.Use, h.Verdict, h.Figure(h.Links), h.Figure(h.Usual), line.Dealt, line.Delivered, line.Ended)
	}
	err = out.flush()
	connected := func() map[string]bool {
		census, _ := d.client.Devices(ctx, d.bundle) // whoever it lacks counts as away
		return census.Connected()
	}
	if warning, _ := d.ledger.Quiet(found, connected); warning != "" {
		cli.Remarkf("Warning: %s.", warning)
	}
	remarkHealth(bridges.Warnings(found))
	if waiting := d.ledger.Names(func(last *bridges.Dealt) bool { return last.State != bridges.Delivered && !ended[last.Key] }); len(waiting) > 0 {
		cli.Remarkf("Not known to have their latest deal: %s.", desk.Some(waiting))
	}
	d.remarkNewPhones(ctx, d.ledger.Names(func(last *bridges.Dealt) bool { return ended[last.Key] }))
	return err
}

// remarkNewPhones takes names whose latest deal is for an ended phone. Another desk may have given them new ones.
func (d *dealer) remarkNewPhones(ctx context.Context, names []string) {
	if len(names) == 0 {
		return
	}
	_, left, _ := d.Recipients(ctx, d.bundle, names) // only the relays' word that a name has no phone takes it off the list
	for _, o := range left {
		if hasNoPhone(o) {
			names = lists.Without(names, o.Name)
		}
	}
	if len(names) > 0 {
		cli.Remarkf("Warning: these may have a new phone with no bridges: %s. Run driftwood-ops bridges deal.", desk.Some(names))
	}
}

func (c *bridgesShowCommand) showOne(ctx context.Context, d *dealer, ended map[string]bool) error {
	b, err := d.ledger.Find(c.Bridge)
	if err != nil {
		return cli.WithStatus(cli.WrongCall, err)
	}
	out := newTable(c.JSON, "NAME", "TEAM", "PHONE", "KNEW IT SINCE", "NOW")
	for _, k := range knowersOf(d.ledger, ended)[b.Host] {
		now := "its deal is " + string(k.State)
		if k.Ended {
			now = "revoked or replaced"
		} else if !k.Current {
			now = "a deal without it is " + string(k.State)
		}
		out.row(k, k.Name, cmp.Or(k.Team, "-"), k.Key, moment(k.Since), now)
	}
	err = out.flush()
	if b.Use == bridges.Retired {
		cli.Remarkf("%s is retired.", b.Host)
	}
	prober, pool := c.prober(d.bundle), allBridges(d.ledger)
	h := prober.Count(ctx, pool)[slices.Index(pool, b)] // a block shows only beside the others
	prober.Call(ctx, &h)
	links := "an unknown number of links"
	if h.Counted {
		links = count(h.Links, "link")
	}
	cli.Remarkf("%s: %s, with %s at the gate %s.", b.Host, h.Verdict, links, b.Gate.Address)
	remarkHealth(bridges.Warnings([]bridges.Health{h}))
	return err
}

// allBridges lists the retired ones last.
func allBridges(l *bridges.Ledger) []*bridges.Bridge {
	return slices.Concat(l.Pool(bridges.New, bridges.Reserve, bridges.Team, bridges.Personal), l.Pool(bridges.Retired))
}

func remarkHealth(warnings []string) {
	for _, warning := range warnings {
		cli.Remarkf("Warning: %s.", text.Safe(warning))
	}
}

// endedKeys has the phones that were revoked or replaced, at any desk.
func (d *dealer) endedKeys(ctx context.Context) map[string]bool {
	endings, err := d.Endings(ctx, d.bundle)
	if err != nil {
		cli.Remarkf("Warning: revoked and replaced phones are not shown as such, since the relays do not say: %v", err)
	}
	ended := make(map[string]bool)
	for _, end := range endings {
		for _, id := range end.Keys {
			ended[card.FormatKeyID(id)] = true
		}
	}
	return ended
}

// knowersOf lists, by host, each phone and invitation that was ever dealt it.
func knowersOf(l *bridges.Ledger, ended map[string]bool) map[string][]knowerLine {
	knowers := make(map[string][]knowerLine)
	for _, name := range slices.Sorted(maps.Keys(l.People)) {
		p, listed := l.People[name], make(map[[2]string]bool)
		last := p.Latest()
		for _, dealt := range p.Deals {
			for _, host := range dealt.Hosts {
				if pair := [2]string{dealt.Key, host}; !listed[pair] {
					listed[pair] = true
					current := last.Key == dealt.Key && slices.Contains(last.Hosts, host)
					knowers[host] = append(knowers[host], knowerLine{name, p.Team, dealt.Key, dealt.At, ended[dealt.Key], current, last.State})
				}
			}
		}
	}
	return knowers
}
