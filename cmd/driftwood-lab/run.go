package main

import (
	"context"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/lab/run"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/platform/cli"
)

// runFlags are common to every command that sets up processes.
type runFlags struct {
	Workload          string `arg:"" help:"The workload file."`
	Out               string `required:"" placeholder:"DIR" help:"The folder for the history, the report and the logs."`
	Data              string `placeholder:"DIR" help:"Keep the disks of relays and devices here instead of under --out."`
	DevicesPerProcess int    `default:"1" placeholder:"N" help:"Pack up to 4,000 devices into a process, for larger runs. Devices share one only if the workload always kills them together, so every crash is a real kill -9."`
	RelayCores        int    `placeholder:"N" help:"Pin each relay to this many cores of its own. A replacement takes those of the relay that is destroyed for it."`
	DeviceStore       string `enum:"disk,memory" default:"disk" help:"With memory, devices keep no disk, so the workload cannot crash, snapshot or restore one, and those of one process verify each roster once between them. Relays always sync."`
	Links             string `enum:"auto,packets,sockets" default:"auto" help:"Carry real IP packets, which needs root, or shape links above TCP."`
	CongestionControl string `placeholder:"NAME" help:"TCP's congestion control on links that carry packets (default: cubic)."`
	HTTPSMirrors      int    `name:"https-mirrors" placeholder:"N" help:"Give devices this many HTTPS addresses to watch, in place of two over HTTP."`
	NoMirror          bool   `help:"Name no mirror or recovery address in rosters, for a fleet that the lab's one web server can't serve."`
	CPUProfile        bool   `name:"cpu-profile" help:"Write a CPU profile of each relay and device process beside the logs."`
	Counts            bool   `help:"Have each process append its counts to a file beside the logs, every second."`
	Model             int    `placeholder:"K" help:"Stand for a network with K times the relays, and K squared times the devices."`
	OwnSources        bool   `hidden:"" help:"Give each device an address in 10.64.0.0/10, which the machine must take for its own."`
	KeepDisks         bool   `help:"Don't delete the disks at the end."`
}

func (f *runFlags) read(system string, share *run.Share) (*workload.Workload, run.Options, error) {
	options := run.Options{
		Flags: run.Flags{
			System: system, DevicesPerProcess: f.DevicesPerProcess, DeviceStore: f.DeviceStore,
			RelayCores: f.RelayCores, Links: f.Links, CongestionControl: f.CongestionControl, CPUProfile: f.CPUProfile,
			HTTPSMirrors: f.HTTPSMirrors, NoMirror: f.NoMirror, Counts: f.Counts, Model: f.Model, OwnSources: f.OwnSources,
		},
		Out: f.Out, Data: f.Data, KeepDisks: f.KeepDisks, Progress: os.Stderr, Share: share,
	}
	w, err := workload.ReadFile(f.Workload)
	if err != nil {
		return nil, options, err
	}
	err = options.Check(w)
	return w, options, cli.WithStatus(cli.WrongCall, err)
}

type runCmd struct {
	runFlags
	System string `enum:"driftwood,nats" default:"driftwood" help:"With nats, run sends, crashes, pauses and links on NATS JetStream."`
	JSON   bool   `name:"json" help:"Print the report as one line of JSON."`
}

func (runCmd) Help() string {
	return cli.Example("driftwood-lab workload demo > w.jsonl", "driftwood-lab run w.jsonl --out result", "driftwood-lab check result/history.jsonl")
}

func (c *runCmd) Run(ctx context.Context) error {
	w, options, err := c.read(c.System, nil)
	if err != nil {
		return err
	}
	report, err := run.Run(interruptible(ctx), w, options)
	if err != nil {
		return err
	}
	return printReport(report, c.Out, c.JSON)
}

func printReport(report *run.Report, out string, asJSON bool) error {
	if asJSON {
		return cli.JSON(os.Stdout, report)
	}
	if _, err := os.Stdout.WriteString(report.String()); err != nil {
		return err
	}
	cli.Remarkf("For the verdict and the waits: driftwood-lab check %s", filepath.Join(out, run.HistoryFile))
	return nil
}
