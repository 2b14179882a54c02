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
	name     string
	line     func() string
	outages  []outage
	lastLook func() error // if set, it is called before the folder is destroyed
	mayEnd   bool         // it will be told to wipe itself
	spared   atomic.Bool  // a verdict has said that the network can do without it
	pid      atomic.Int64
}

func (o outage) label() string { return fmt.Sprint(o.how, " at ", o.from) }

// due is the outage that holds now, if any. Asking the clock makes a restarted machine fall in step.
func (p *process) due() (found outage) {
	now := time.Since(p.time(0))
	for _, o := range p.outages {
		switch {
		case now < o.from || o.how == destroyWhenSafe && !p.spared.Load():
		case o.until == 0 && !p.has(p.name, did, o.label()):
			return o
		case now < o.until && found.how == "":
			found = o
		}
	}
	return found
}

// keep returns when the context ends or the process is destroyed, and leaves nothing running.
func (p *process) keep(ctx context.Context) {
	for !p.has(p.name, destroyed, "") && sleep(ctx, 50*time.Millisecond) {
		switch o := p.due(); {
		case o.how == "":
			p.ended(p.live(ctx))
		case o.until == 0:
			p.report(p.name, p.doChore(o.how))
			p.note(record{Kind: did, Who: p.name, Text: o.label()})
		}
	}
}

func (p *process) ended(err error) {
	if err == nil || !p.mayEnd {
		p.report(p.name, err)
		return
	}
	_, unreadable := p.run(context.Background(), "driftwood inbox --dir %s", p.name)
	p.note(record{Kind: erased, Who: p.name, Code: fmt.Sprint(exitStatus(unreadable)), Text: err.Error()})
	p.note(record{Kind: destroyed, Who: p.name})
}

func (p *process) doChore(how string) error {
	switch how {
	case image:
		return p.copyFolder(p.name, p.name+".image")
	case rewind:
		return p.copyFolder(p.name+".image", p.name)
	case empty:
		return os.RemoveAll(p.path(p.name, "data"))
	case unmount, mount:
		return p.moveVolume(how)
	case destroy, destroyWhenSafe:
		if p.lastLook != nil {
			p.report(p.name, p.lastLook())
		}
		p.note(record{Kind: destroyed, Who: p.name})
		return os.RemoveAll(p.path(p.name))
	}
	return nil
}

// live runs the program once, until it has to be killed.
func (p *process) live(ctx context.Context) error {
	log, err := os.OpenFile(filepath.Join(p.Out, p.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := p.command(ctx, "%s", p.line())
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	p.pid.Store(int64(cmd.Process.Pid))
	p.note(record{Kind: up, Who: p.name})
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for state := ""; ; {
		select {
		case <-ended:
			return unprovoked(cmd)
		case <-time.After(50 * time.Millisecond):
		}
		if due := p.due().how; due != state {
			state = due
			p.signal(cmd.Process, state)
		}
	}
}

// signal notes an outage only once it has begun, and its end before that has come.
func (p *process) signal(running *os.Process, how string) {
	switch how {
	case "":
		p.note(record{Kind: resumed, Who: p.name})
		running.Signal(syscall.SIGCONT)
		return
	case pause:
		running.Signal(syscall.SIGSTOP)
	default:
		running.Kill()
	}
	p.note(record{Kind: down, Who: p.name, Text: how})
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
