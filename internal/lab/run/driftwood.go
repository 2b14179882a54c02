package run

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/lab/run/child"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/system"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/relay/daemon"
	"tideline.example/driftwood/roster"
)

// operatorPatience is longer than an operator's own, since a lab's machine is often overloaded.
const operatorPatience = 20 * time.Second

// driftwood is the service of Driftwood itself: relays, and the operator who looks after them.
type driftwood struct {
	*share
	link    shape.Link // the operator's
	client  ops.Client
	web     *http.Client  // uses no proxy, since the mirror is one of the lab's own machines
	mirror  *ops.Mirror   // on the signer's machine
	adopted chan struct{} // tells the watch of a roster that the relays may not show it
	rosters string        // the folder of those that this machine has seen

	mu      sync.Mutex
	newest  *roster.Bundle
	survey  *ops.Survey // the latest
	settled uint64      // the highest version that was seen settled
}

func newDriftwood(s *share) *driftwood {
	d := &driftwood{share: s, adopted: make(chan struct{}, 1), rosters: filepath.Join(s.disks, "rosters")}
	d.client = ops.Client{Key: s.plan.Seed.EnrollerKey(), Patience: operatorPatience, Dial: d.link.Dial, Memory: new(ops.Memory)}
	if !s.has(plan.Signer) {
		// So all the other machines together ask a relay about 50 times a second.
		d.client.Pause = time.Duration(len(s.plan.Hosts)) * 20 * time.Millisecond
	}
	return d
}

func (d *driftwood) prepare(context.Context) error {
	if err := durable.MkdirAll(d.rosters); err != nil {
		return err
	}
	return each(d.relays, func(m *member) error {
		_, err := daemon.InitWithKey(m.disk, m.name, []string{m.relay.Address}, d.plan.Seed.RelayKey(m.name))
		return err
	})
}

func (d *driftwood) data(disk string) string { return filepath.Join(disk, "data") }

// command keeps a relay's first roster for all its restarts, as a server's settings would.
func (d *driftwood) command(m *member, modes []string) (system.Command, error) {
	job := &child.RelayJob{Dir: m.disk, Address: m.relay.Address, Roster: d.startingRoster(m.name), Cues: m.relay.Cues, Modes: modes}
	if !exists(job.Roster) {
		if err := durable.WriteFile(job.Roster, d.bundle().Bytes(), 0o600); err != nil {
			return system.Command{}, err
		}
	}
	if modes != nil {
		job.Known = d.knownRosters()
	}
	return d.childCommand(m.name, m.measured(child.Job{Relay: job}))
}

func (d *driftwood) startingRoster(name string) string {
	return filepath.Join(d.rosters, name+".start")
}

func (d *driftwood) start(ctx context.Context) error {
	d.link.Namespace = d.hub
	d.web = &http.Client{Transport: &http.Transport{DialContext: d.hub.Dial}, Timeout: ops.DefaultPatience}
	// Cards come first, so that a roster with a short life is as fresh as it can be at t = 0.
	cards, identities, err := d.issueCards()
	if err != nil {
		return err
	}
	if err := d.findRoster(ctx); err != nil {
		return err
	}
	var relays []*member
	for _, r := range d.plan.Rosters {
		if r.Step == nil || r.Version <= d.bundle().Roster.Version {
			if err := d.destroyFor(r); err != nil {
				return err
			}
			relays = append(relays, d.local(r.Added)...)
		}
	}
	if len(relays) > 0 {
		d.say("starting %d relays", len(relays))
	}
	if err := each(relays, (*member).launch); err != nil {
		return err
	}
	d.spawn(ctx, d.watch)
	if len(d.packs) > 0 {
		if err := d.enrol(ctx, cards, identities); err != nil {
			return err
		}
	}
	if d.Share != nil {
		d.spawn(ctx, d.measureSkew)
	}
	return nil
}

func (d *driftwood) issueCards() (cards []*card.Card, identities []*card.Identity, err error) {
	cards, identities = make([]*card.Card, d.deviceCount()), make([]*card.Identity, d.deviceCount())
	enroller := d.plan.Seed.EnrollerKey()
	err = d.eachPack(func(m *member, first int) (err error) {
		for i, device := range m.pack.Devices {
			if identities[first+i], err = d.plan.Seed.Identity(device); err != nil {
				return err
			}
			cards[first+i] = card.Issue(plan.Network, enroller, identities[first+i].Public(), 1)
		}
		return nil
	})
	return cards, identities, err
}

// eachPack runs a job for each pack, with the place of its first device among this machine's.
func (d *driftwood) eachPack(job func(m *member, first int) error) error {
	firsts, n := map[*member]int{}, 0
	for _, m := range d.packs {
		firsts[m], n = n, n+len(m.pack.Devices)
	}
	return each(d.packs, func(m *member) error { return job(m, firsts[m]) })
}

// enrol gives this machine's devices their passes, and the relays their cards.
func (d *driftwood) enrol(ctx context.Context, cards []*card.Card, identities []*card.Identity) error {
	bundle := d.bundle()
	d.eachPack(func(m *member, first int) error {
		if d.DeviceStore == Disk {
			m.job.Disk = m.disk
			return nil
		}
		m.job.Memory = &child.Enrolment{Seed: d.plan.Seed, Roster: d.rosterPath(bundle.Roster.Version)}
		for _, c := range cards[first : first+len(m.pack.Devices)] {
			m.job.Memory.Cards = append(m.job.Memory.Cards, c.Bytes())
		}
		return nil
	})
	return d.once("enrolled", func() error {
		d.say("enrolling %d devices", len(cards))
		if d.DeviceStore == Disk {
			if err := d.createFolders(ctx, cards, identities, bundle); err != nil {
				return err
			}
		}
		if err := d.awaitRelays(ctx); err != nil {
			return err
		}
		return d.client.PublishCards(ctx, bundle, cards)
	})
}

func (d *driftwood) createFolders(ctx context.Context, cards []*card.Card, identities []*card.Identity, bundle *roster.Bundle) error {
	type folder struct {
		path  string
		index int
	}
	var folders []folder
	for _, m := range d.packs {
		// An earlier start may have got halfway.
		if err := os.RemoveAll(m.disk); err != nil {
			return err
		}
		for _, device := range m.pack.Devices {
			folders = append(folders, folder{m.job.Folder(device), len(folders)})
		}
	}
	return each(folders, func(f folder) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return devicedir.Create(f.path, identities[f.index], &card.Pass{Card: cards[f.index], Bundle: bundle})
	})
}

// awaitRelays returns when the relays have found each other or, on several machines, at t = 0.
func (d *driftwood) awaitRelays(ctx context.Context) error {
	var last *ops.Survey
	began := time.Now()
	err := d.client.Watch(ctx, d.bundle(), false, func(s *ops.Survey) bool {
		last = s
		return !s.Settled() && d.elapsed() < 0 && (d.Share != nil || time.Since(began) < setUpPatience)
	})
	if err != nil {
		return context.Cause(ctx)
	}
	if !last.Settled() && d.Share == nil {
		return fmt.Errorf("the relays did not become ready: %s; see the logs in %s", holdups(last), d.logs)
	}
	return nil
}
