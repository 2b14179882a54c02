package collapse

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/proc"
)

const (
	devicesPerProcess = 900
	cpuPeriod         = 20_000 // microseconds
)

func (m *machine) log(o *Options) string { return filepath.Join(o.Out, m.address+".log") }

func (m *machine) ended() bool {
	select {
	case <-m.share.Done():
		return true
	default:
		return false
	}
}

func (n *network) hosts() (hosts plan.Hosts) {
	for _, m := range n.machines {
		hosts = append(hosts, plan.Host{Address: m.address, Roles: []plan.Role{m.role}})
	}
	return hosts
}

func (n *network) startShares(zero time.Time) error {
	o := n.options
	var hosts strings.Builder
	for _, m := range n.machines {
		fmt.Fprintln(&hosts, m.address, m.role)
	}
	hostsPath := filepath.Join(o.Out, "hosts.txt")
	if err := os.WriteFile(hostsPath, []byte(hosts.String()), 0o644); err != nil {
		return err
	}
	for i, m := range n.machines {
		program := o.Relays
		if m.hasDevices() {
			program = o.Devices
		}
		args := append([]string{program, "share", o.workloadPath(), "--hosts", hostsPath, "--out", o.Shares()[i]}, strings.Fields(fmt.Sprintf(
			"--host %s --seed %d --start %d --device-store memory --devices-per-process %d --links sockets --no-mirror --rush %ds --rush-from %ds --own-sources --counts --model %d --cpu-profile=%t",
			m.address, o.Seed, zero.Unix(), devicesPerProcess, o.Rush, o.Lead, int(math.Round(o.shrink())), o.Profile))...)
		if err := m.start(o, args); err != nil {
			return err
		}
	}
	return nil
}

func (m *machine) start(o *Options, args []string) error {
	log, err := os.Create(m.log(o))
	if err != nil {
		return err
	}
	defer log.Close()
	if o.Cores > 0 && m.hasRelays() {
		if m.cgroup, err = os.MkdirTemp(cgroupRoot(), "driftwood-collapse-"); err != nil {
			return fmt.Errorf("cannot limit the relays' cores, so try --cores 0: %w", err)
		}
		args = append([]string{"sh", "-ec", `echo $$ > "$0"/cgroup.procs; exec "$@"`, m.cgroup}, args...)
	}
	m.share, err = proc.Start(proc.Spec{Args: args, Env: []string{"GOMAXPROCS=2"}, Output: log, Namespace: m.space})
	return err
}

const firstCgroups = "/sys/fs/cgroup/cpu"

// cgroupRoot is the cpu controller's folder, in whichever version of cgroups the machine has.
func cgroupRoot() string {
	if _, err := os.Stat(filepath.Join(firstCgroups, "cpu.cfs_quota_us")); err == nil {
		return firstCgroups
	}
	return filepath.Dir(firstCgroups)
}

// limitCores also gives the relays the greatest weight, so that other work on this machine takes none of their quota.
func (n *network) limitCores() (err error) {
	quota := int(cpuPeriod * n.options.Cores / n.options.shrink())
	for _, m := range n.machines {
		set := func(file string, value ...any) {
			err = errors.Join(err, os.WriteFile(filepath.Join(m.cgroup, file), fmt.Appendln(nil, value...), 0))
		}
		switch {
		case m.cgroup == "":
		case cgroupRoot() == firstCgroups:
			set("cpu.cfs_period_us", cpuPeriod)
			set("cpu.cfs_quota_us", quota)
			set("cpu.shares", 1<<18)
		default:
			set("cpu.max", quota, cpuPeriod)
			set("cpu.weight", 10_000)
		}
	}
	return err
}

func (n *network) awaitShares(ctx context.Context) error {
	for _, m := range n.machines {
		select {
		case <-m.share.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if !m.share.State().Success() {
			return fmt.Errorf("the share of %s failed; see %s", m.address, m.log(n.options))
		}
	}
	return nil
}

// close leaves only the records.
func (n *network) close() {
	for _, m := range n.machines {
		if m.share != nil {
			m.share.Kill()
		}
	}
	for i, m := range n.machines {
		// A cgroup cannot be removed until the share's children have ended too.
		for tries := 0; m.cgroup != "" && os.Remove(m.cgroup) != nil && tries < 100; tries++ {
			time.Sleep(50 * time.Millisecond)
		}
		os.RemoveAll(filepath.Join(n.options.Shares()[i], "lab-disks"))
		os.RemoveAll(filepath.Join(n.options.Shares()[i], "lab-work"))
		if m.space != nil {
			m.space.Close()
		}
	}
	if n.hub != nil {
		n.hub.Close()
	}
}
