package run

import (
	"context"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"tideline.example/driftwood/internal/lab/history"
)

// usageEvery is short enough to see into a burn, which reaches most devices within a second.
const usageEvery = 250 * time.Millisecond

// recordUsage records what this machine's processors, disk and network do, until the run ends.
func (s *share) recordUsage(ctx context.Context) error {
	host := s.plan.Hosts[s.host]
	var roles []string
	for _, role := range host.Roles {
		roles = append(roles, string(role))
	}
	hardware := history.Hardware{Roles: strings.Join(roles, " "), Cores: runtime.NumCPU()}
	for _, m := range s.relays {
		hardware.Relays = append(hardware.Relays, m.name)
	}
	for _, m := range s.packs {
		hardware.Devices = append(hardware.Devices, m.pack.Devices...)
	}
	s.record(history.Event{Kind: history.Machine, Host: host.Address, Hardware: &hardware})
	for {
		usage, err := readUsage()
		if err != nil {
			s.say("this machine's usage is not recorded: %v", err)
			return nil
		}
		s.record(history.Event{Kind: history.Used, Host: host.Address, Usage: usage})
		if sleepUntil(ctx, time.Now().Truncate(usageEvery).Add(usageEvery)) != nil {
			return nil
		}
	}
}

func readUsage() (*history.Usage, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := system.Stat()
	if err != nil {
		return nil, err
	}
	interfaces, err := system.NetDev()
	if err != nil {
		return nil, err
	}
	block, err := blockdevice.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	disks, err := block.ProcDiskstats()
	if err != nil {
		return nil, err
	}

	cpu, millis := stat.CPUTotal, func(seconds float64) int64 { return int64(1000 * seconds) }
	usage := &history.Usage{
		User: millis(cpu.User + cpu.Nice), Kernel: millis(cpu.System + cpu.IRQ + cpu.SoftIRQ),
		DiskWait: millis(cpu.Iowait), Stolen: millis(cpu.Steal), Idle: millis(cpu.Idle),
	}
	// A sum would count a partition with its disk, and a tunnel's packets twice.
	for _, disk := range disks {
		usage.DiskBusy = max(usage.DiskBusy, int64(disk.IOsTotalTicks))
	}
	for _, i := range interfaces {
		usage.Packets = max(usage.Packets, int64(i.RxPackets+i.TxPackets))
		usage.Bytes = max(usage.Bytes, int64(i.RxBytes+i.TxBytes))
	}
	return usage, nil
}
