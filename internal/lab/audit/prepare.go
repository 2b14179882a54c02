//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"time"
)

type prepareCmd struct {
	Scenario string `arg:"" type:"existingfile" help:"What runs where, in TOML."`
	site
}

// A preparation keeps its first error, and does nothing after it.
type preparation struct {
	site
	*scenario
	ctx context.Context
	err error
}

func (p *preparation) do(format string, args ...any) (out string) {
	if p.err == nil {
		out, p.err = p.run(p.ctx, format, args...)
	}
	return out
}

func (p *preparation) read(name string) string {
	data, err := os.ReadFile(p.path(name))
	p.note(err)
	return string(data)
}

func (p *preparation) note(err error) { p.err = errors.Join(p.err, err) }

func (c *prepareCmd) Run(ctx context.Context) error {
	s, err := readScenario(c.Scenario)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(c.Scenario)
	if err = errors.Join(err, os.Mkdir(c.Dir, 0o700)); err != nil {
		return err
	}
	p := &preparation{site: c.site, scenario: s, ctx: ctx}
	p.note(p.write("scenario.toml", string(text)))
	p.note(p.write("passphrase", "these keys serve one test\n"))
	successor := p.do("driftwood-root keygen --out successor.key" + unlocked)
	fingerprint := p.do("driftwood-root init --dir root --network audit --no-recovery --successor %s"+unlocked, successor)
	p.note(p.write("fingerprint", fingerprint))
	p.note(p.write(firstDesk+".public", p.do("driftwood-ops enroller --dir desk"+unlocked)))
	for _, r := range s.relays() {
		p.note(p.write(r.name+".public", p.do("driftwood-relay init --dir %[1]s --name %[1]s --address %s --out %[1]s.relay", r.name, r.address)))
	}
	sign := func(version uint64, seated []relay) {
		p.note(p.writePlan(seated, firstDesk))
		p.do("driftwood-root sign --dir root --plan plan.toml --out %s"+unattended, rosterFile(version))
	}

	seated := s.relays()[:3*len(s.Cells)]
	local := p.onLoopback(seated)
	sign(1, local)
	p.enrol(local)
	sign(firstVersion, seated)
	homes := map[string]string{}
	for _, d := range s.devices() {
		p.do("driftwood join %s passes/%s.pass --root %s", d.folder(), d.name, fingerprint)
		p.do("driftwood roster import %s %s", d.folder(), rosterFile(firstVersion))
		for _, status := range objects[line](p.do("driftwood status %s --json", d.folder())) {
			homes[d.name] = status.Cell
		}
	}
	text, _ = json.Marshal(homes)
	p.note(p.write("homes.json", string(text)))
	p.note(p.copyFolder("root", "root.backup"))
	p.note(p.copyFolder("desk", "desk.backup"))
	return p.err
}

// onLoopback keeps off 127.0.0.1, where any connection might take a port before its relay does.
func (p *preparation) onLoopback(relays []relay) (moved []relay) {
	address := fmt.Sprintf("127.%d.%d.1:0", 128+rand.IntN(127), rand.IntN(256))
	for _, r := range relays {
		free, err := net.Listen("tcp", address)
		if err != nil {
			p.note(err)
			return nil
		}
		defer free.Close()
		moved = append(moved, relay{r.name, r.cell, free.Addr().String()})
	}
	return moved
}

// enrol needs running relays.
func (p *preparation) enrol(relays []relay) {
	for _, r := range relays {
		cmd := p.command(p.ctx, "driftwood-relay run --dir %s --listen %s --roster v1.roster", r.name, r.address)
		var log strings.Builder
		cmd.Stderr = &log
		p.note(cmd.Start())
		if p.err != nil {
			return
		}
		defer func() {
			cmd.Process.Kill()
			cmd.Wait()
			if err := unprovoked(cmd); err != nil {
				p.note(fmt.Errorf("%s %w: %s", r.name, err, &log))
			}
			p.note(os.RemoveAll(p.path(r.name, "data", "store", "ballast"))) // it comes back, and the site stays small
		}()
	}
	p.note(os.Mkdir(p.path("requests"), 0o700))
	for _, d := range p.devices() {
		p.do("driftwood init %s --name %[2]s --out requests/%[2]s.request", d.folder(), d.name)
	}
	p.note(p.awaitRelays(p.ctx, 1, time.Minute))
	p.do("driftwood-ops enrol --dir desk --roster v1.roster --out passes requests" + unlocked)
}

// awaitRelays waits until the operator's own check finds nothing wrong.
func (s site) awaitRelays(ctx context.Context, version uint64, limit time.Duration) error {
	for deadline := time.Now().Add(limit); ; time.Sleep(300 * time.Millisecond) {
		_, err := s.run(ctx, "driftwood-ops status --dir desk --roster %s --check", rosterFile(version))
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
