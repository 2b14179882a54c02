//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

func (m *machine) playRelay(ctx context.Context, r relay) {
	ctx, cancel := context.WithDeadline(ctx, m.end().Add(closingTime))
	defer cancel()
	p := &process{machine: m, name: r.name, outages: m.relayOutages(r)}
	p.line = func() string {
		flags := fmt.Sprintf("--dir %s --listen %s --roster %s", r.name, r.address, rosterFile(firstVersion))
		var modes []string
		for _, st := range m.befalls(r) {
			if st.Do == turn && m.has(r.name, did, outage{from: seconds(st.At), how: turn}.label()) {
				modes = st.Modes
			}
		}
		if len(modes) > 0 {
			return fmt.Sprintf("audit lie %s --modes %s", flags, strings.Join(modes, ","))
		}
		return "driftwood-relay run " + flags
	}
	together(func() { p.awaitVerdict(ctx, r.cell) }, func() { p.keep(ctx) })
	if m.has(r.name, destroyed, "") {
		return
	}
	found := m.search(r.name)
	for _, place := range []string{"*", "*/*"} {
		if aside, _ := filepath.Glob(m.path(r.name, place, "damaged", "*")); len(aside) > 0 {
			found.Code = filepath.Base(aside[0])
		}
	}
	if _, err := os.Stat(m.path(r.name + ".meanwhile")); err == nil {
		found.State = "unmerged"
	}
	m.note(found)
}

// moveVolume does with renames what umount and mount do, and so needs no root. The relay then sees a blank
// disk in its volume's place, so the operator merges that once the volume is back. After a power cut it may be repeated.
func (p *process) moveVolume(how string) error {
	script := `[ -e "$1.volume" ] || mv "$1/data" "$1.volume"; mkdir -p "$1/data"`
	if how == mount {
		script = `if [ -e "$1.volume" ]; then [ ! -e "$1/data" ] || mv -T "$1/data" "$1.meanwhile"; mv "$1.volume" "$1/data"; fi`
	}
	if err := p.shell(script+`; sync . "$1"`, p.name); err != nil {
		return err
	}
	if _, err := os.Stat(p.path(p.name + ".meanwhile")); err == nil && how == mount {
		if err := p.merge(p.name + ".meanwhile"); err != nil {
			return err
		}
		if err := p.shell(`mv "$1.meanwhile" "$1.merged"; rm -rf "$1.merged"; sync .`, p.name); err != nil {
			return err
		}
	}
	p.note(record{Kind: volume, Who: p.name, State: how})
	return nil
}

// awaitVerdict is a second operator, with a folder of their own, who takes a verdict at its word.
func (p *process) awaitVerdict(ctx context.Context, cell string) {
	at := slices.IndexFunc(p.outages, func(o outage) bool { return o.how == destroyWhenSafe })
	if at < 0 || !sleep(ctx, time.Until(p.time(p.outages[at].from))) {
		return
	}
	// Every relay of a retired cell must hand over, so none may go a moment before that roster.
	mayGoSeated := !slices.ContainsFunc(p.Steps, func(st step) bool { return st.Do == retire && strings.HasPrefix(st.Relay, cell+"-") })
	for sleep(ctx, 100*time.Millisecond) {
		for _, row := range p.relayStatus(ctx, "desk-"+p.name, firstVersion) {
			if row.Name == p.name && (row.SafeToDestroy || mayGoSeated && !row.Removed && row.CellSafe) {
				p.spared.Store(true)
				return
			}
		}
	}
}

// A relayRow is a line of "driftwood-ops status --json".
type relayRow struct {
	Name, Cell    string
	Removed       bool
	SafeToDestroy bool   `json:"safe_to_destroy"`
	CellSafe      bool   `json:"cell_safe_to_burn"`
	Version       uint64 `json:"newest_version"`
}

// relayStatus is empty if the command gave no verdict.
func (s site) relayStatus(ctx context.Context, desk string, version uint64) []relayRow {
	out, _ := s.run(ctx, "driftwood-ops status --dir %s --roster %s --json --patience 2s", desk, rosterFile(version))
	return objects[relayRow](out)
}

// search looks through a folder for the text that is in every body.
func (m *machine) search(folder string) record {
	found := record{Kind: searched, Who: folder}
	m.report(folder, filepath.WalkDir(m.path(folder), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		found.Size += len(data)
		if bytes.Contains(data, []byte(marker)) {
			found.Text = path
		}
		return err
	}))
	return found
}

// merge goes on trying for a while, since a scenario may have filled the disk.
func (p *process) merge(disk string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for {
		_, err := p.run(ctx, "driftwood-relay merge --dir %s %s", p.name, disk)
		if err == nil || !sleep(ctx, time.Second) {
			return err
		}
	}
}
