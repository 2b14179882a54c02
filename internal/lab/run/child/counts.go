package child

import (
	"context"
	"net"
	"reflect"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/proc"
	"tideline.example/driftwood/internal/lab/run/tally"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

func (j Job) keepCounts() error {
	cpu, memory := tally.DeviceCPU, tally.DeviceMemory
	if j.Relay != nil {
		cpu, memory = tally.RelayCPU, tally.RelayMemory
	}
	return tally.Keep(j.Counts, func() tally.Counts {
		used := proc.OwnUsage()
		return tally.Counts{cpu: used.CPU.Microseconds(), memory: used.PeakRSS}
	})
}

// countFrames is a host.Layer.
func countFrames(h host.Host, start func(host.Host) host.Machine) host.Machine {
	return frameCounter{start(h)}
}

type frameCounter struct{ host.Machine }

func (c frameCounter) Received(l host.Link, f wire.Frame) {
	tally.Add(reflect.TypeOf(f).Elem().Name(), 1)
	c.Machine.Received(l, f)
}

func countDials(dial live.DialFunc) live.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "udp" {
			tally.Add(tally.Datagrams, 1)
		} else {
			tally.Add(tally.Dials, 1)
		}
		return dial(ctx, network, address)
	}
}

func countLost(outlet live.Outlet) live.Outlet {
	return func(address string, datagram int) (func(), bool) {
		over, leaves := outlet(address, datagram)
		if !leaves {
			tally.Add(tally.VisitsLost, 1)
		}
		return over, leaves
	}
}

func countStatus(before, now history.Event) {
	tally.Add(tally.Started, one(before.Kind == ""))
	tally.Add(tally.Linked, one(now.Connected > 0)-one(before.Connected > 0))
	tally.Add(tally.ThreeLinks, one(now.Connected >= workload.Seats)-one(before.Connected >= workload.Seats))
	tally.Add(tally.CutOff, one(now.CutOff)-one(before.CutOff))
}

func one(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
