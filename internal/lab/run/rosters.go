package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/child"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/proc"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/roster"
)

const mirrorPoll = time.Second

func url(address string) string { return "http://" + address + "/" + plan.Network + ".roster" }

// rosterPath is padded so that the names sort by version.
func (d *driftwood) rosterPath(version uint64) string {
	return filepath.Join(d.rosters, fmt.Sprintf("%020d.roster", version))
}

func (d *driftwood) knownRosters() (paths []string) {
	entries, _ := os.ReadDir(d.rosters)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".roster") {
			paths = append(paths, filepath.Join(d.rosters, entry.Name()))
		}
	}
	return paths
}

func (d *driftwood) bundle() *roster.Bundle {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.newest
}

// learn keeps a roster if it is the newest that this machine has seen.
func (d *driftwood) learn(b *roster.Bundle) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.newest != nil && b.Roster.Version <= d.newest.Roster.Version {
		return nil
	}
	d.newest = b
	if path := d.rosterPath(b.Roster.Version); !exists(path) {
		return durable.WriteFile(path, b.Bytes(), 0o600)
	}
	return nil
}

// adopt learns a roster that did not come from the relays, and has the watch turn to it.
func (d *driftwood) adopt(b *roster.Bundle) error {
	err := d.learn(b)
	select {
	case d.adopted <- struct{}{}:
	default:
	}
	return err
}

// findRoster gets the roster to start from: off this machine's disk, from the signer if it is
// here, or else from the mirror.
func (d *driftwood) findRoster(ctx context.Context) error {
	var b *roster.Bundle
	var err error
	switch known := d.knownRosters(); {
	case len(known) > 0:
		b, err = cli.ReadRoster(known[len(known)-1])
	case d.has(plan.Signer):
		d.say("signing the first roster: %d relays in %d cells", len(d.plan.Rosters[0].Added), d.plan.Cells)
		b, err = d.sign(ctx, d.plan.Rosters[0])
	default:
		d.say("waiting for the first roster at %s", url(d.plan.Mirror))
		b, err = d.awaitMirror(ctx)
	}
	if err != nil {
		return err
	}
	if !slices.Contains(b.Roster.Enrollers, roster.KeyOf(d.plan.Seed.EnrollerKey())) {
		return errors.New("the mirror serves another run's roster; give every share the same --seed")
	}
	if err := d.learn(b); err != nil || !d.has(plan.Signer) {
		return err
	}
	if err := d.serveMirror(ctx, b); err != nil {
		return err
	}
	if planned := d.planned(b.Roster.Version); planned.Step != nil {
		return d.publish(ctx, planned, b) // the share may have stopped between signing and publishing
	}
	return d.announce(d.plan.Rosters[0], b)
}

// planned is the last roster of the plan at or below a version.
func (d *driftwood) planned(version uint64) *plan.Roster {
	for _, r := range slices.Backward(d.plan.Rosters) {
		if r.Version <= version {
			return r
		}
	}
	return d.plan.Rosters[0]
}

func (d *driftwood) awaitMirror(ctx context.Context) (b *roster.Bundle, err error) {
	ctx, cancel := context.WithDeadline(ctx, d.startTime().Add(d.plan.SettleAt))
	defer cancel()
	if stopped := until(ctx, mirrorPoll, func() bool { b, err = d.fetch(ctx, roster.Parse); return err == nil }); stopped != nil {
		return nil, fmt.Errorf("no roster came from the signer's share; is it running? (%w): %w", stopped, err)
	}
	return b, nil
}

// followMirror finds the newest roster even when every relay of the last one seen is gone.
func (d *driftwood) followMirror(ctx context.Context) error {
	for {
		if b, err := d.fetch(ctx, d.bundle().Advance); err == nil {
			if err := d.adopt(b); err != nil {
				return err
			}
		}
		if err := sleepUntil(ctx, time.Now().Add(mirrorPoll)); err != nil {
			return err
		}
	}
}

func (d *driftwood) fetch(ctx context.Context, verify func([]byte) (*roster.Bundle, error)) (*roster.Bundle, error) {
	data, err := d.get(ctx, url(d.plan.Mirror))
	if err != nil {
		return nil, err
	}
	return verify(data)
}

func (d *driftwood) get(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := d.web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, roster.MaxSize))
}

// serveMirror serves the mirror and the recovery address. They are given the rosters that relays
// hold, but hand none to a relay, so that a roster published "via" one has to spread by itself.
func (d *driftwood) serveMirror(ctx context.Context, b *roster.Bundle) error {
	d.mirror = ops.NewMirror(b)
	paths := http.NewServeMux()
	// Every device would keep a connection, and the signer needs files too. So only some may stay open.
	most := live.OpenFileLimit() / 3
	var open atomic.Int64
	paths.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if open.Load() > most/2 {
			w.Header().Set("Connection", "close")
		}
		d.mirror.ServeHTTP(w, r)
	})
	paths.HandleFunc(clockPath, serveClock)
	server := &http.Server{Handler: paths, ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute}
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			open.Add(1)
		case http.StateClosed:
			open.Add(-1)
		}
	}
	plain := []string{d.plan.Mirror, d.plan.Recovery}
	if d.HTTPSMirrors > 0 {
		plain = plain[:1] // the lab itself still asks this one
		if err := d.serveHTTPS(ctx, d.plan.Recovery); err != nil {
			return err
		}
	}
	for _, address := range plain {
		listener, err := plan.Listen(d.hub, address)
		if err != nil {
			return errors.Join(err, server.Close())
		}
		d.workers.Go(func() { server.Serve(netutil.LimitListener(listener, int(most))) })
	}
	context.AfterFunc(ctx, func() { server.Close() })
	return nil
}

// sign runs the signer, as a process of its own.
func (d *driftwood) sign(ctx context.Context, r *plan.Roster) (*roster.Bundle, error) {
	mirrors, recovery := d.watchedURLs()
	job := &child.SignerJob{
		Dir: filepath.Join(d.disks, "signer"), Out: d.rosterPath(r.Version), Version: r.Version, Life: r.Life,
		Plan:     signer.Plan{Mirrors: mirrors, InnerDoor: new(uint16(shape.InnerDoor)), Enrollers: []roster.Key{roster.KeyOf(d.plan.Seed.EnrollerKey())}},
		LoseRoot: r.Step != nil && r.Step.Step.Op == workload.LoseRoot, Recovery: recovery,
	}
	if last := d.bundle(); last != nil {
		job.Last = d.rosterPath(last.Roster.Version)
	}
	for _, planned := range d.plan.Rosters {
		job.LongestLife = max(job.LongestLife, planned.Life)
	}
	for number, relays := range r.Cells {
		if relays == nil {
			continue
		}
		cell := signer.PlanCell{Name: plan.CellName(number)}
		for _, relay := range relays {
			key := roster.KeyOf(d.plan.Seed.RelayKey(relay.Name))
			cell.Relays = append(cell.Relays, roster.Relay{Name: relay.Name, Key: key, Addresses: []string{relay.Address}})
		}
		job.Plan.Cells = append(job.Plan.Cells, cell)
	}
	if err := d.runSigner(ctx, job); err != nil {
		return nil, err
	}
	b, err := cli.ReadRoster(job.Out)
	if err == nil && b.Roster.Version != r.Version {
		err = fmt.Errorf("the signer signed version %d where the plan has %d", b.Roster.Version, r.Version)
	}
	return b, err
}

func (d *driftwood) runSigner(ctx context.Context, job *child.SignerJob) error {
	command, err := d.childCommand("signer", child.Job{Signer: job})
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(d.logs, "signer.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	p, err := proc.Start(proc.Spec{Args: command.Args, Output: log})
	if err != nil {
		return err
	}
	select {
	case <-p.Done():
	case <-ctx.Done():
		p.Kill()
		return context.Cause(ctx)
	}
	if !p.State().Success() {
		said, _ := os.ReadFile(log.Name())
		return fmt.Errorf("the signer failed (%s): %s", p.State(), said)
	}
	return nil
}

// announce records that a roster is about to be handed to someone.
func (d *driftwood) announce(r *plan.Roster, b *roster.Bundle) error {
	return d.once(fmt.Sprint("published-", b.Roster.Version), func() error {
		e := history.Event{
			Kind: history.Published, Version: b.Roster.Version, Sum: child.RosterSum(b.Sum()),
			Expires: b.Roster.Expires.UnixMicro(), Burned: plan.Names(r.Removed), Homes: r.Homes,
		}
		for _, relays := range r.Cells {
			e.Cells = append(e.Cells, plan.Names(relays))
		}
		return d.trace.Write(e)
	})
}

// publish hands a roster over without waiting, since some relays may never answer.
func (d *driftwood) publish(ctx context.Context, r *plan.Roster, b *roster.Bundle) error {
	if err := errors.Join(d.announce(r, b), d.adopt(b)); err != nil {
		return err
	}
	if r.Via == nil || len(r.Via) > 0 {
		d.workers.Go(func() {
			if _, err := d.client.Publish(ctx, b, plan.Addresses(r.Via)...); err != nil && ctx.Err() == nil && !errors.Is(err, ops.ErrSuperseded) {
				d.say("publishing roster %d: %v", b.Roster.Version, err)
			}
		})
	}
	return nil
}
