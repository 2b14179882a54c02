//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type playCmd struct {
	site
	Host  string `required:"" help:"This machine, as the scenario names it."`
	Seed  uint64 `required:"" help:"Draws the load and the devices' crashes. The same on every machine."`
	Start int64  `required:"" placeholder:"UNIX" help:"When the load begins. The same on every machine, and 15 s or more away."`
	Out   string `required:"" type:"path" placeholder:"DIR" help:"Takes records.jsonl and the programs' logs. It must not lose power."`
}

// Relays outlast the devices by this much, for the last listings.
const closingTime = 10 * time.Second

// A machine plays its part by its own clock, and takes no orders from the others.
type machine struct {
	*playCmd
	*scenario
	earlier []record // from before a power cut
	relayAt map[string]string
	fail    context.CancelCauseFunc
	mu      sync.Mutex
	records *os.File
	fullAt  atomic.Int64 // when the disk was last seen full, in Unix milliseconds
	listing struct {
		sync.Mutex
		at    time.Time
		table map[string]string
	}
}

func (c *playCmd) Run(ctx context.Context) error {
	s, err := readScenario(c.path("scenario.toml"))
	if err = errors.Join(err, os.MkdirAll(c.Out, 0o755)); err != nil {
		return err
	}
	m := &machine{playCmd: c, scenario: s, relayAt: map[string]string{}}
	if m.records, err = os.OpenFile(filepath.Join(c.Out, "records.jsonl"), os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o644); err != nil {
		return err
	}
	defer m.records.Close()
	if m.earlier, err = readRecords(m.records); err != nil {
		return err
	}
	var names []string
	for _, d := range s.devices() {
		names = append(names, d.name)
	}
	for _, r := range s.relays() {
		address, err := net.ResolveTCPAddr("tcp4", r.address)
		if err != nil {
			return err
		}
		m.relayAt[kernelForm(address)] = r.name
	}
	ctx, m.fail = context.WithCancelCause(ctx)
	defer m.fail(nil)
	m.note(record{Kind: begun, Who: c.Host, Devices: names})

	go func() {
		for sleep(ctx, 100*time.Millisecond) {
			m.diskWasFull()
		}
	}()
	var parts []func()
	for _, r := range s.relays() {
		if r.host() == c.Host {
			parts = append(parts, func() { m.playRelay(ctx, r) })
		}
	}
	for _, d := range s.devices() {
		if d.host == c.Host {
			parts = append(parts, func() { m.playDevice(ctx, d) })
		}
	}
	if s.Operator == c.Host {
		parts = append(parts, func() { m.report("operator", m.operate(ctx)) })
	}
	if len(parts) == 0 {
		return fmt.Errorf("the scenario gives %s nothing to do", c.Host)
	}
	together(parts...)
	return context.Cause(ctx)
}

func together(parts ...func()) {
	var all sync.WaitGroup
	for _, part := range parts {
		all.Go(part)
	}
	all.Wait()
}

// note writes a record with one system call, so that a kill loses none and cuts none short.
func (m *machine) note(r record) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r.At = time.Now().UTC()
	if err := json.NewEncoder(m.records).Encode(r); err != nil {
		m.fail(err)
	}
}

func (m *machine) report(who string, err error) {
	if err != nil {
		m.note(record{Kind: trouble, Who: who, Text: err.Error()})
	}
}

// diskWasFull looks at the site's disk. It remembers for 3 s, since a device tries a full disk only now and then.
func (m *machine) diskWasFull() bool {
	var disk syscall.Statfs_t
	if syscall.Statfs(m.Dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < 16<<20 {
		m.fullAt.Store(time.Now().UnixMilli())
	}
	return time.Since(time.UnixMilli(m.fullAt.Load())) < 3*time.Second
}

func (m *machine) time(offset time.Duration) time.Time { return time.Unix(m.Start, 0).Add(offset) }

func (m *machine) end() time.Time { return m.time(seconds(m.Load + m.Settle)) }

// sleep reports whether there is still time to go on.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func (m *machine) playRelay(ctx context.Context, r relay) {
	ctx, cancel := context.WithDeadline(ctx, m.end().Add(closingTime))
	defer cancel()
	p := &process{machine: m, name: r.name, outages: m.relayOutages(r.name),
		line: fmt.Sprintf("driftwood-relay run --dir %s --listen %s --roster %s", r.name, r.address, rosterFile(firstVersion))}
	if p.keep(ctx); p.destroyed {
		return
	}
	found := record{Kind: searched, Who: r.name}
	m.report(r.name, filepath.WalkDir(m.path(r.name), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if found.Size += len(data); bytes.Contains(data, []byte(marker)) {
			found.Text = path
		}
		return err
	}))
	if aside, _ := os.ReadDir(m.path(r.name, "data", "damaged")); len(aside) > 0 {
		found.Code = aside[0].Name()
	}
	m.note(found)
}
