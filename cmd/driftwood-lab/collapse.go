package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/lab/collapse"
	"tideline.example/driftwood/internal/lab/run"
	"tideline.example/driftwood/internal/platform/cli"
)

type collapseCmd struct {
	Out      string  `required:"" placeholder:"DIR" help:"The folder for the counts and the logs."`
	Packets  int     `default:"100000" placeholder:"N" help:"What a machine of three relays carries in a second, each way, at the full size (default: 100000). 0 is no limit."`
	Cores    float64 `default:"6" placeholder:"N" help:"The cores of such a machine (default: 6). 0 is no limit."`
	Cells    int     `default:"6" placeholder:"N" help:"The model's cells, a multiple of three (default: 6). It has 100 devices for each cell squared."`
	Fleet    int     `default:"1000000" placeholder:"N" help:"The devices that the model stands for, in 100 cells (default: 1000000)."`
	Rate     int     `default:"10000" placeholder:"N" help:"The messages that a million devices send in a second (default: 10000)."`
	Rush     int     `default:"20" placeholder:"SECONDS" help:"Start all devices within this time (default: 20)."`
	Lead     int     `default:"40" placeholder:"SECONDS" help:"From the first start to the first message, which is t = 0 (default: 40)."`
	Seconds  int     `default:"100" placeholder:"SECONDS" help:"How long the messages last (default: 100)."`
	Burn     int     `placeholder:"T" help:"Burn a relay at this time."`
	Site     span    `placeholder:"FROM-TO" help:"Cut off one relay of every cell."`
	Blackout span    `placeholder:"FROM-TO" help:"Cut off every device."`
	Squeeze  span    `placeholder:"FROM-TO" help:"Leave the relays' machines a tenth of their packets."`

	Filter     string  `enum:"none,upstream,host" default:"none" help:"Load the rules of driftwood-relay firewall ahead of each machine's bottleneck, or on the machine."`
	Only443    int     `name:"only-443" placeholder:"PERCENT" help:"Let this part of the devices reach only the outer doors, and only by TCP."`
	Flood      *string `enum:"outer,inner" placeholder:"DOOR" help:"Have all relays but one withhold the burn's roster, and flood this door of that one: outer or inner."`
	FleetLinks bool    `help:"Give devices the links of the fleet's workloads, down to 2 kbit/s."`
	DeviceLab  string  `placeholder:"PROGRAM" help:"Run the devices with another build of the lab."`
	Check      bool    `help:"Let the run settle, and judge its history."`
	CPUProfile bool    `name:"cpu-profile" help:"Write a CPU profile of each process beside the logs."`
	Seed       uint64  `default:"1" placeholder:"N" help:"The source of the workload and the keys."`
}

type span collapse.Span

func (s *span) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d-%d\n", &s.From, &s.To); err != nil || s.From < 0 || s.To <= s.From {
		return errors.New("give two times in seconds, such as 5-35")
	}
	return nil
}

func (collapseCmd) Help() string {
	return "It needs root, iproute2, nftables, six cores and about three minutes. The exit status is 1 if the network " +
		"has collapsed at the end, or if a device missed promise 3.\n\n" +
		cli.Example("driftwood-lab collapse --out result --packets 22000 --burn 35", "driftwood-lab collapse --out result --packets 30000 --squeeze 5-35")
}

func (c *collapseCmd) Run(ctx context.Context) error {
	switch {
	case c.Cells < 3 || c.Cells > 99 || c.Cells%3 != 0:
		return cli.Usagef("--cells must be a multiple of three, from 3 to 99")
	case c.Rush < 1 || c.Lead < c.Rush:
		return cli.Usagef("--rush must be at least 1, and --lead at least as long")
	case c.Seconds < 10 || c.Burn < 0 || max(c.Burn, c.Site.To, c.Blackout.To, c.Squeeze.To) > c.Seconds:
		return cli.Usagef("--seconds must be at least 10, and every event must fall within them")
	case c.Packets < 0 || c.Cores < 0 || c.Packets == 0 && (c.Squeeze != span{} || c.Filter != "none"):
		return cli.Usagef("--packets and --cores must not be negative, and --squeeze and --filter need a limit on packets")
	case c.Flood != nil && (c.Burn == 0 || c.Packets == 0):
		return cli.Usagef("--flood needs --burn, and a limit on packets")
	case c.Only443 < 0 || c.Only443 > 100:
		return cli.Usagef("--only-443 must be from 0 to 100")
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	options := collapse.Options{
		Relays: program, Devices: cmp.Or(c.DeviceLab, program), Out: c.Out, Seed: c.Seed,
		Cells: c.Cells, Fleet: c.Fleet, Rate: c.Rate, Packets: c.Packets, Cores: c.Cores, Rush: c.Rush, Lead: c.Lead, Seconds: c.Seconds,
		Burn: c.Burn, Site: collapse.Span(c.Site), Blackout: collapse.Span(c.Blackout), Squeeze: collapse.Span(c.Squeeze),
		Filter: c.Filter, Only443: c.Only443, FleetLinks: c.FleetLinks, Finish: c.Check, Profile: c.CPUProfile,
	}
	if c.Flood != nil {
		options.Flood = *c.Flood
	}
	series, err := collapse.Run(interruptible(ctx), options, os.Stdout)
	if err != nil {
		return err
	}
	verdict, good := series.Verdict()
	fmt.Print(verdict)
	if c.Check {
		if _, err = run.Merge(c.Out, options.Shares()); err == nil {
			err = (&checkCmd{Histories: []string{filepath.Join(c.Out, run.HistoryFile)}}).Run()
		}
	}
	if err == nil && !good {
		return errors.New("the network did not hold")
	}
	return err
}
