//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// An operator signs, publishes and revokes as the runbooks do. Their machine must not lose power.
type operator struct {
	*machine
	live           atomic.Uint64 // the version last published
	signed         uint64        // the version last signed
	signatures     int           // since the signer's backup
	signer         string        // its folder
	adopted        atomic.Bool   // the second desk has taken over
	seated, spares []relay
}

func (o *operator) enroller() string {
	if o.adopted.Load() {
		return secondDesk
	}
	return firstDesk
}

func (m *machine) operate(ctx context.Context) error {
	o := &operator{machine: m, signed: firstVersion, signer: "root", seated: m.relays()[:3*len(m.Cells)], spares: m.relays()[3*len(m.Cells):]}
	if err := m.awaitRelays(ctx, firstVersion, time.Minute); err != nil {
		return err
	}
	if _, err := m.run(ctx, "driftwood-ops republish --dir desk --roster %s"+unlocked, rosterFile(firstVersion)); err != nil {
		return err
	}
	if err := o.publish(ctx, ""); err != nil {
		return err
	}
	working, stop := context.WithDeadline(ctx, m.end())
	defer stop()
	parts := []func(){func() { o.watchVerdicts(working) }, func() {
		for _, st := range m.Steps {
			sleep(working, time.Until(m.time(seconds(st.At))))
			m.report("operator", o.take(working, st))
		}
	}}
	for _, d := range m.devices() {
		if d.is(lost, wiped) {
			parts = append(parts, func() { m.report("operator", o.replace(working, d)) })
		}
	}
	together(parts...)
	if err := m.awaitRelays(ctx, o.live.Load(), 0); err != nil {
		return err
	}
	m.note(record{Kind: healthy})
	return nil
}

func (o *operator) take(ctx context.Context, st step) error {
	p := &preparation{site: o.site, ctx: ctx}
	command, cell := "renew", ""
	switch st.Do {
	case renew:
		if st.For > 0 {
			command += fmt.Sprint(" --valid-for ", seconds(st.For))
		}
	case burn:
		command = fmt.Sprintf("burn %s --with %s.relay", st.Relay, o.spares[0].name)
		for i, r := range o.seated {
			if r.name == st.Relay {
				o.seated[i] = relay{o.spares[0].name, r.cell, o.spares[0].address}
			}
		}
		o.spares = o.spares[1:]
	case burnCell:
		first := o.firstOfCell(st.Relay)
		cell = o.seated[first].cell
		command = "burn " + cell
		for i, r := range o.spares[:3] {
			command += fmt.Sprintf(" --with %s.relay", r.name)
			o.seated[first+i] = relay{r.name, cell, r.address}
		}
		o.spares = o.spares[3:]
		o.note(record{Kind: givenUp, Cell: cell, Version: o.signed + 1})
	case grow:
		added := fmt.Sprint("c", len(o.seated)/3+1)
		for _, r := range o.spares[:3] {
			o.seated = append(o.seated, relay{r.name, added, r.address})
		}
		command, o.spares = "sign --plan plan.toml", o.spares[3:]
		p.note(o.writePlan(o.seated, o.enroller()))
	case retire:
		first := o.firstOfCell(st.Relay)
		command, o.seated = "sign --plan plan.toml", slices.Delete(o.seated, first, first+3)
		p.note(o.writePlan(o.seated, o.enroller()))
	case newEnroller:
		command = "sign --plan plan.toml"
		p.note(p.write(secondDesk+".public", p.do("driftwood-ops enroller --dir %s"+unlocked, secondDesk)))
		p.note(o.writePlan(o.seated, secondDesk))
	case newRoot:
		successor := p.do("driftwood-root keygen --out next-successor.key" + unlocked)
		command = fmt.Sprintf("succeed --from %s --key successor.key --successor %s", rosterFile(o.live.Load()), successor)
		o.signer, o.signed = "new-root", secondRootsVersions
	default:
		return o.blunder(ctx, st)
	}
	o.signed++
	o.signatures++
	p.do("driftwood-root %s --dir %s --out %s"+unattended, command, o.signer, rosterFile(o.signed))
	if p.err != nil {
		return p.err
	}
	flags, sequel := "", ""
	if cell != "" {
		flags, sequel = "--wait --write-off "+cell, "republish --last-desk"
	}
	if err := o.publish(ctx, flags); err != nil {
		return err
	}
	if st.Do == newEnroller {
		o.adopted.Store(true)
		sequel = "adopt"
	}
	if sequel == "" {
		return nil
	}
	_, err := o.insist(ctx, "driftwood-ops %s", sequel)
	return err
}

// A second root's versions lie above this.
const secondRootsVersions = 1_000_000_000

func (o *operator) firstOfCell(name string) int {
	return slices.IndexFunc(o.seated, func(r relay) bool { return r.name == name }) / 3 * 3
}

// insist repeats an enroller's command until the relays answer it.
func (o *operator) insist(ctx context.Context, format string, args ...any) (string, error) {
	for {
		out, err := o.run(ctx, "%s --dir %s --roster %s"+unlocked, fmt.Sprintf(format, args...), o.enroller(), rosterFile(o.live.Load()))
		if err == nil || !sleep(ctx, time.Second) {
			return out, err
		}
	}
}

// blunder makes a mistake. The checks on devices then show whether it did harm.
func (o *operator) blunder(ctx context.Context, st step) error {
	p, live := &preparation{site: o.site, ctx: ctx}, rosterFile(o.live.Load())
	mustFail := func(format string, args ...any) {
		out, err := o.run(ctx, format, args...)
		if err != nil {
			out = err.Error()
		}
		o.note(record{Kind: blundered, Who: "operator", State: st.Do, Code: fmt.Sprint(exitStatus(err)), Text: out})
	}
	switch st.Do {
	case wrongBurn:
		o.signed++
		o.signatures++
		p.do("driftwood-relay init --dir wrong-%[1]d --name wrong-%[1]d --address wrong.example.org:443 --out wrong.relay", o.signed)
		p.do("driftwood-root burn %s --with wrong.relay --dir %s --out wrong.roster"+unattended, st.Relay, o.signer)
		p.do("driftwood-root catch-up --dir %s --discard --yes %s", o.signer, live)
	case staleRoster:
		mustFail("driftwood-ops publish --dir desk %s", rosterFile(firstVersion))
	case staleSigner:
		for range o.signatures + 1 {
			p.do("driftwood-root renew --dir root.backup --out stale.roster" + unattended)
		}
		mustFail("driftwood-ops publish --dir desk.backup stale.roster")
	case staleDesk:
		o.run(ctx, "driftwood-ops republish --dir desk.backup --roster %s"+unlocked, live) // it may refuse
		for _, d := range o.devices() {
			if o.has(d.name, revoked, "") {
				mustFail("driftwood-ops enrol --dir desk.backup --roster %s --replace --out stale-passes requests/%s.request"+unattended, live, d.name)
			}
		}
	}
	return p.err
}

func (o *operator) publish(ctx context.Context, flags string) error {
	file := rosterFile(o.signed)
	data, err := os.ReadFile(o.path(file))
	if err != nil {
		return err
	}
	text, err := o.run(ctx, "driftwood-root show %s --json", file)
	if err != nil {
		return err
	}
	var shown struct{ Expires time.Time }
	if err := json.Unmarshal([]byte(text), &shown); err != nil {
		return err
	}
	seats := map[string]string{}
	for _, r := range o.seated {
		seats[r.name] = r.cell
	}
	o.note(record{Kind: published, Version: o.signed, Sum: sum(data), Expires: shown.Expires, Seats: seats})
	o.live.Store(o.signed)
	// Every relay may be without power just now. The minute of P3 runs meanwhile.
	for began := time.Now(); ; {
		_, err = o.run(ctx, "driftwood-ops publish --dir desk %s %s", flags, file)
		tooFew := err != nil && (strings.Contains(err.Error(), "no relay took the roster") || strings.Contains(err.Error(), "show which roster is live"))
		if !tooFew || time.Since(began) > rosterLimit || !sleep(ctx, time.Second) {
			return err
		}
	}
}

func (o *operator) watchVerdicts(ctx context.Context) {
	for sleep(ctx, time.Second) {
		seen := record{Kind: verdicts, Began: time.Now().UTC()}
		for _, row := range o.relayStatus(ctx, "desk", o.live.Load()) {
			seen.Version = row.Version
			if row.CellSafe && !row.Removed {
				seen.Relays = append(seen.Relays, row.Name)
			}
		}
		o.note(seen)
	}
}

// replace follows the runbook for a lost phone.
func (o *operator) replace(ctx context.Context, d device) error {
	fate, heir := o.fateOf(o.Seed, d), d.name+heirSuffix
	sleep(ctx, time.Until(o.time(fate.end)))
	o.note(record{Kind: revoking, Who: d.name, Text: d.role})
	out, err := o.insist(ctx, "driftwood-ops revoke --json --wipe=%t %s", d.is(wiped), d.name)
	if err != nil {
		return err
	}
	var missing []string
	for _, row := range objects[struct {
		Missing []string `json:"unconfirmed_by"`
	}](out) {
		missing = row.Missing
	}
	o.note(record{Kind: revoked, Who: d.name, Relays: missing})

	sleep(ctx, time.Until(o.time(fate.heir)))
	p := &preparation{site: o.site, ctx: ctx}
	p.do("driftwood init --dir %[1]s --name %s --out %[1]s.request", heir, d.name)
	_, err = o.insist(ctx, "driftwood-ops enrol --replace --yes --out new-passes %s.request", heir)
	p.note(err)
	p.do("driftwood join --dir %s new-passes/%s.pass --root %s", heir, d.name, p.read("fingerprint"))
	if p.err == nil {
		o.note(record{Kind: inherited, Who: heir})
	}
	return p.err
}
