//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A process is a relay or a device's daemon, which runs except in its outages.
type process struct {
	*machine
	name, line string
	outages    []outage
	pid        atomic.Int64
	destroyed  bool
}

// due names the outage that holds now, if any. Asking the clock makes a restarted machine fall in step.
func (p *process) due() string {
	now := time.Since(p.time(0))
	for _, o := range p.outages {
		if o.from <= now && now < o.until {
			return o.how
		}
	}
	return ""
}

// keep returns when the context ends or the process is destroyed, and leaves nothing running.
func (p *process) keep(ctx context.Context) {
	for sleep(ctx, 50*time.Millisecond) {
		switch p.due() {
		case "":
			p.report(p.name, p.live(ctx))
		case "destroy":
			p.destroyed = true
			p.report(p.name, os.RemoveAll(p.path(p.name)))
			p.note(record{Kind: destroyed, Who: p.name})
			return
		}
	}
}

// live runs the program once, until it has to be killed.
func (p *process) live(ctx context.Context) error {
	log, err := os.OpenFile(filepath.Join(p.Out, p.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := p.command(ctx, "%s", p.line)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	p.pid.Store(int64(cmd.Process.Pid))
	p.note(record{Kind: up, Who: p.name})
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	signals := map[string]os.Signal{"": syscall.SIGCONT, "pause": syscall.SIGSTOP, "kill": os.Kill, "destroy": os.Kill}
	for state := ""; ; {
		select {
		case <-ended:
			return unprovoked(cmd)
		case <-time.After(50 * time.Millisecond):
		}
		if due := p.due(); due != state {
			cmd.Process.Signal(signals[due])
			if state = due; state != "" {
				p.note(record{Kind: down, Who: p.name, Text: state})
			}
		}
	}
}

// unprovoked passes over SIGKILL, which is also how a power cut looks from inside.
func unprovoked(cmd *exec.Cmd) error {
	if cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL {
		return nil
	}
	return fmt.Errorf("ended by itself: %s", cmd.ProcessState)
}

// sockets names the relays to which the kernel says that the process has a TCP socket, even a half-open one.
func (p *process) sockets(table map[string]string) (relays []string) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.pid.Load()))
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); table[target] != "" {
			relays = append(relays, table[target])
		}
	}
	return relays
}

// socketTable maps sockets, as /proc names them, to the relays at their far ends. The kernel is
// slow to list them, so all of a machine's devices share a listing.
func (m *machine) socketTable() map[string]string {
	m.listing.Lock()
	defer m.listing.Unlock()
	if time.Since(m.listing.at) > time.Second {
		text, err := os.ReadFile("/proc/net/tcp")
		m.report(m.Host, err)
		m.listing.at, m.listing.table = time.Now(), map[string]string{}
		for line := range strings.Lines(string(text)) {
			if fields := strings.Fields(line); len(fields) > 9 {
				m.listing.table["socket:["+fields[9]+"]"] = m.relayAt[fields[2]]
			}
		}
	}
	return m.listing.table
}

func kernelForm(address *net.TCPAddr) string {
	return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(address.IP.To4()), address.Port)
}
