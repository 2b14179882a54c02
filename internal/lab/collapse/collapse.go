// Package collapse plays a scale model of the workload "million" on one machine, and says whether the network stays calm.
//
// The model has real relays and devices, in the proportions of package scale. Three relays share a machine, which carries only so
// many packets a second each way. Each machine is a network namespace that the model makes, and no packet leaves them.
package collapse

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tideline.example/driftwood/internal/lab/run/tally"
	"tideline.example/driftwood/internal/lab/workload"
)

const (
	fullCells = 100
	// setUp is the time for the relays to find each other, and for the devices to be enrolled.
	setUp = 14 * time.Second
)

// A Span is a time from the first message on, in seconds. The zero Span is none.
type Span struct{ From, To int }

// Options describe a run. Packets, Cores and Rate are those of the full size.
type Options struct {
	Relays, Devices string // the lab's program for each
	Out             string
	Seed            uint64

	Cells   int
	Fleet   int     // the devices that the model stands for
	Rate    int     // messages a second
	Packets int     // a second, each way, for a machine of three relays; 0 is no limit
	Cores   float64 // likewise

	Rush, Lead, Seconds     int // all devices start within Rush, the first of them Lead before the messages, which last Seconds
	Burn                    int // when a relay is burned; 0 is never
	Site, Blackout, Squeeze Span

	Filter  string // where the firewall's rules are, if anywhere
	Flood   string // the door that is flooded during the burn, if any
	Only443 int    // the percentage of devices whose networks pass only TCP to the outer doors

	FleetLinks bool // devices have the links of the fleet's workloads, and not perfect ones
	Finish     bool // the shares end by themselves, and so write their histories
	Profile    bool
}

// shrink is how many times fewer relays the model has.
func (o *Options) shrink() float64 { return fullCells / float64(o.Cells) }

func (o *Options) devices() int { return int(math.Round(float64(o.Fleet) / o.shrink() / o.shrink())) }

// Shares lists the output folders of the model's machines.
func (o *Options) Shares() (folders []string) {
	for _, m := range layOut(o.Cells) {
		folders = append(folders, filepath.Join(o.Out, m.address))
	}
	return folders
}

// Run plays the model, and prints a line every ten seconds.
func Run(ctx context.Context, o Options, table io.Writer) (*Series, error) {
	if err := o.writeWorkload(); err != nil {
		return nil, err
	}
	n, err := newNetwork(&o)
	defer n.close()
	if err != nil {
		return nil, err
	}
	zero := time.Now().Truncate(time.Second).Add(setUp + time.Duration(o.Lead)*time.Second)
	if err := n.startShares(zero); err != nil {
		return nil, err
	}
	flooding, endFlood := context.WithCancel(ctx)
	defer endFlood()
	series := &Series{Options: o}
	series.printHeading(table)
	for t := -o.Lead; t <= o.Seconds && err == nil; t++ {
		const afterTheCounts = 300 * time.Millisecond
		select {
		case <-time.After(time.Until(zero.Add(time.Duration(t)*time.Second + afterTheCounts))):
			err = errors.Join(n.play(flooding, t), series.sample(n))
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if err == nil && t > -o.Lead && (t+o.Lead)%window == 0 {
			series.printLine(table, t)
		}
	}
	endFlood()
	if err == nil {
		series.printKinds(table)
	}
	if err == nil && (o.Finish || o.Profile) {
		err = n.awaitShares(ctx)
	}
	return series, errors.Join(err, series.write())
}

// play does what is due in one second.
func (n *network) play(flooding context.Context, t int) (err error) {
	o := n.options
	if t == -o.Lead {
		err = n.limitCores() // setting up is no part of the test
	}
	if o.Flood != "" && t == o.Burn+floodLag {
		err = errors.Join(err, n.startFlood(flooding))
	}
	for _, m := range n.machines {
		if t < o.Seconds && m.ended() {
			return fmt.Errorf("the share of %s ended early; see %s", m.address, m.log(o))
		}
	}
	during := func(s Span, set func(on bool) error) {
		if s != (Span{}) && (t == s.From || t == s.To) {
			err = errors.Join(err, set(t == s.From))
		}
	}
	during(o.Site, func(on bool) error { return n.cut(on, (*machine).atFirstSite) })
	during(o.Blackout, func(on bool) error { return n.cut(on, (*machine).hasDevices) })
	during(o.Squeeze, func(on bool) error {
		if on {
			return n.limitPackets(o.Packets / 10)
		}
		return n.limitPackets(o.Packets)
	})
	return err
}

func (o *Options) workloadPath() string { return filepath.Join(o.Out, "workload.jsonl") }

// writeWorkload keeps only the sends of "million", since the model cuts a site off packet by packet.
func (o *Options) writeWorkload() error {
	size := workload.Options{
		Seed: o.Seed, Devices: o.devices(), Cells: o.Cells, Duration: time.Duration(o.Seconds) * time.Second,
		Rate: max(math.Round(float64(o.Rate)*float64(o.devices())/1e6), 1),
	}
	w, err := workload.Generate("million", size)
	if err != nil {
		return err
	}
	w.Steps = slices.DeleteFunc(w.Steps, func(s workload.Step) bool { return s.Op != workload.Send })
	if o.Burn > 0 {
		burn := workload.Step{T: float64(1000 * o.Burn), Op: workload.Burn, Args: &workload.Args{Relay: new(workload.Relay)}}
		if o.Flood != "" {
			w.Steps = append(w.Steps, o.hideRoster(&burn)...)
		}
		w.Steps = append(w.Steps, burn)
	}
	if o.FleetLinks {
		fleet, err := workload.Generate("fleet-blackout", size)
		if err != nil {
			return err
		}
		w.Steps = append(slices.DeleteFunc(fleet.Steps, func(s workload.Step) bool { return s.Op != workload.Link }), w.Steps...)
	}
	slices.SortStableFunc(w.Steps, func(a, b workload.Step) int { return int(a.At() - b.At()) })
	for _, share := range o.Shares() {
		stale, _ := filepath.Glob(filepath.Join(share, "lab-logs", "*"+tally.Suffix))
		for _, path := range stale {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return errors.Join(err, w.Validate(), os.MkdirAll(o.Out, 0o755), w.WriteFile(o.workloadPath()))
}
