package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/internal/operator/inventory"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/planfile"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type planCommand struct {
	inventoryFlags
	relayFlags
	Roster      string        `placeholder:"FILE" help:"A roster of a running network. The plan is then the live one's, with the inventory's new cells and spares."`
	Enroller    []roster.Key  `placeholder:"KEY" help:"An enroller to add, as driftwood-ops enroller printed it. May be repeated."`
	Mirror      []string      `sep:"none" placeholder:"URL" help:"A mirror to add. May be repeated."`
	Site        string        `placeholder:"URL" help:"The site of the web app, in place of any earlier one. Whoever holds it can take web devices over."`
	Authority   string        `name:"certificate-authority" placeholder:"URL" help:"The ACME directory from which seated relays get the certificates that browsers need."`
	PushService []string      `placeholder:"HOST" help:"A push service to add, through which relays may wake web devices. May be repeated."`
	InnerDoor   *uint16       `placeholder:"N" help:"Have each relay also listen this many ports higher, for its own devices. A new network gets 8000, and 0 is none."`
	Timeout     time.Duration `default:"10m" help:"How long servers may take to boot."`
	Out         string        `placeholder:"FILE" help:"Write the plan here, for driftwood-root sign."`
}

func (*planCommand) Help() string {
	return "Each new server proves its key with the secret in its script from driftwood-ops servers.\n\n" +
		cli.Example("driftwood-ops plan inventory.csv --enroller KEY --mirror https://mirror.example.org/roster --out network.toml")
}

func (c *planCommand) Run(ctx context.Context) error {
	servers, err := c.servers()
	if err != nil {
		return err
	}
	out := cli.Output{Path: c.Out, Kind: "plan", Is: func(old []byte) bool { _, err := planfile.Parse(old); return err == nil }}
	if err := out.Check(); err != nil {
		return err
	}
	live, err := c.live(ctx)
	if err != nil {
		return err
	}
	// The inventory says where servers started. Once a cell runs, only its roster knows who sits there.
	servers = slices.DeleteFunc(servers, func(s inventory.Server) bool { return c.hasServed(s, live) })
	if err := c.fetchKeys(ctx, servers); err != nil {
		return err
	}
	servers = slices.DeleteFunc(servers, func(s inventory.Server) bool { return s.Key == roster.Key{} })
	plan := planfile.Of(live)
	plan.Enrollers, plan.Mirrors = addNew(plan.Enrollers, c.Enroller), addNew(plan.Mirrors, c.Mirror)
	plan.Site, plan.Authority = cmp.Or(roster.TidySite(c.Site), plan.Site), cmp.Or(c.Authority, plan.Authority)
	plan.PushServices = addNew(plan.PushServices, c.PushService)
	plan.InnerDoor = cmp.Or(c.InnerDoor, plan.InnerDoor)
	for _, cell := range inventory.Cells(servers) {
		added := planfile.Cell{Name: cell[0].Cell}
		for _, s := range cell {
			added.Relays = append(added.Relays, s.Relay)
		}
		plan.Cells = append(plan.Cells, added)
	}
	for _, s := range servers {
		if s.Cell == "" {
			plan.Spares = append(plan.Spares, s.Relay)
		}
	}
	cli.Remarkf("The plan has %s, %d of them new, and %s.", count(len(plan.Cells), "cell"), len(plan.Cells)-len(live.Cells), count(len(plan.Spares), "spare"))
	return out.Write([]byte(plan.String()))
}

// live is an empty roster on day one.
func (c *planCommand) live(ctx context.Context) (*roster.Roster, error) {
	if c.Roster == "" {
		if len(c.Enroller) == 0 {
			return nil, cli.Usagef("give a new network its --enroller, or a running one's --roster")
		}
		return new(roster.Roster), nil
	}
	given, err := cli.ReadRoster(c.Roster)
	if err != nil {
		return nil, err
	}
	own, err := c.own(given)
	if err != nil {
		return nil, err
	}
	client := c.client()
	client.Memory = c.memory()
	found := client.Find(ctx, own, nil)
	live := found.Bundle
	if live.Rank() <= own.Rank() {
		live = own
		if !found.BearsOut(own) {
			cli.Remarkf("Warning: the plan builds on roster %d, which no two relays of a cell show: it may NOT be published.", own.Roster.Version)
		}
	}
	if warning := c.unseenWarning(own, live); warning != "" {
		return nil, errors.New(warning)
	}
	return live.Roster, nil
}

// hasServed reports whether the server, or its cell, is or was in the roster, or was forgotten as a spare.
func (c *planCommand) hasServed(s inventory.Server, live *roster.Roster) bool {
	if slices.ContainsFunc(live.Cells, func(cell roster.Cell) bool { return cell.Name == s.Cell }) {
		return true
	}
	entry, err := c.serverNotes().Entry(s.Name)
	if err != nil || entry.Key == nil {
		return slices.ContainsFunc(live.AllRelays(), func(r roster.Relay) bool { return r.Name == s.Name })
	}
	_, _, seated := live.Find(*entry.Key)
	return seated || live.Unseated(*entry.Key) || slices.Contains(live.FormerSpares, entry.Key.Start())
}

func (c *planCommand) fetchKeys(ctx context.Context, servers []inventory.Server) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	errs := make([]error, len(servers))
	var fetches sync.WaitGroup
	for i := range servers {
		fetches.Go(func() {
			if err := c.fetchKey(ctx, &servers[i]); err != nil {
				errs[i] = fmt.Errorf("%s: %s", servers[i].Name, text.Safe(err.Error()))
			}
		})
	}
	fetches.Wait()
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("no plan was written. The other servers' keys are kept for next time.\n%w", err)
	}
	return nil
}

// fetchKey tries until the server has booted, and keeps its key in the operator's folder. A key that
// was fetched before must still answer. An earlier plan's spare that does not is left without one.
func (c *planCommand) fetchKey(ctx context.Context, s *inventory.Server) error {
	entry, err := c.serverNotes().Entry(s.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("it has no first-boot script yet: run driftwood-ops servers")
	} else if err != nil {
		return err
	}
	for tries := 0; ; tries++ {
		key, err := c.client().FetchKey(context.WithoutCancel(ctx), s.Addresses, entry.Ticket, entry.Key)
		switch {
		case err == nil:
			s.Key, entry.Key = key, &key
			return c.serverNotes().Save(s.Name, entry)
		case errors.Is(err, ops.ErrOtherKey):
			return fmt.Errorf("%w. If you built it again, remove the line 'key' from %s. If not, take its row out of the inventory", err, c.serverNotes().Path(s.Name))
		case tries == 2 && entry.Key != nil && s.Cell == "":
			cli.Remarkf("Warning: the spare %s is left out (%s). If it is gone, run driftwood-root spare --forget %[1]s.", s.Name, text.Safe(err.Error()))
			return nil
		case tries == 2:
			cli.Remarkf("Waiting for %s: %s.", s.Name, text.Safe(err.Error()))
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return err
		}
	}
}

func addNew[T comparable](list, more []T) []T {
	for _, item := range more {
		if !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}
