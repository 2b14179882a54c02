package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"tideline.example/driftwood/internal/lab/collapse"
	"tideline.example/driftwood/internal/lab/run"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

const (
	maxHostsFile = 1 << 20
	// farthestStart catches a time in the wrong unit.
	farthestStart = 24 * time.Hour
)

type shareFlags struct {
	runFlags
	Hosts string `required:"" placeholder:"FILE" help:"A line for each machine: its address, then its roles (signer, relays, spares, devices)."`
	Host  string `required:"" placeholder:"ADDRESS" help:"This machine's address in that file."`
	Seed  uint64 `required:"" placeholder:"N" help:"The source of all test keys, the same on every machine."`
}

func (f *shareFlags) readShare(start time.Time) (*workload.Workload, run.Options, error) {
	data, err := cli.ReadFile(f.Hosts, maxHostsFile)
	if err != nil {
		return nil, run.Options{}, err
	}
	hosts, err := plan.ParseHosts(data)
	if err != nil {
		return nil, run.Options{}, fmt.Errorf("%s: %w", f.Hosts, err)
	}
	return f.read(run.Driftwood, &run.Share{Hosts: hosts, Host: f.Host, Start: start, Seed: plan.Seed(f.Seed)})
}

type prepareCmd struct{ shareFlags }

func (prepareCmd) Help() string {
	return cli.Example("driftwood-lab prepare w.jsonl --hosts hosts.txt --host a.example.org --seed 4711 --out result")
}

func (c *prepareCmd) Run(ctx context.Context) error {
	w, options, err := c.readShare(time.Time{})
	if err != nil {
		return err
	}
	p, err := run.Prepare(ctx, w, options)
	if err != nil {
		return err
	}
	work := make([][]string, len(p.Hosts))
	devices := make([]int, len(p.Hosts))
	for _, relay := range p.Relays {
		work[relay.Host] = append(work[relay.Host], relay.Name)
	}
	for _, pack := range p.Packs {
		devices[pack.Host] += len(pack.Devices)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for i, host := range p.Hosts {
		if devices[i] > 0 {
			work[i] = append(work[i], fmt.Sprintf("%d devices", devices[i]))
		}
		if host.Has(plan.Signer) {
			work[i] = append(work[i], "signer", "mirror")
		}
		fmt.Fprintf(table, "%s\t%s\n", text.Safe(host.Address), strings.Join(work[i], ", "))
	}
	return table.Flush()
}

type shareCmd struct {
	shareFlags
	Start string `required:"" placeholder:"TIME" help:"The time of t = 0, in Unix seconds or RFC 3339, the same on every machine."`

	Rush     time.Duration `placeholder:"DURATION" help:"Start all devices within this time, and not at an easy pace."`
	RushFrom time.Duration `placeholder:"DURATION" default:"90s" help:"How long before t = 0 the rush begins."`
	Salvage  bool          `help:"Start nothing, and write the history of this share from what it had recorded when it was killed."`
}

func (shareCmd) Help() string {
	return "Run the same command again to go on after the machine has lost power.\n\n" +
		`Three things differ from a run on one machine. First, after an "after":"settled" step, a burned relay on another ` +
		"machine than the signer's is destroyed just after the roster is published, not just before. Second, every send " +
		"carries an idempotency key, since any machine may lose power.\n\n" +
		"Third, a share cannot see that another machine's device refused a send, or lost it by being destroyed or restored. " +
		"If it expected such a message, it settles for the full 120 s and reports gave_up. For a send due after a " +
		"roster's expiry it waits only 30 s.\n\n" +
		cli.Example("driftwood-lab share w.jsonl --hosts hosts.txt --host a.example.org --seed 4711 --start 1799150400 --out result")
}

func parseStart(typed string) (time.Time, error) {
	if seconds, notNumber := strconv.ParseInt(typed, 10, 64); notNumber == nil {
		return time.Unix(seconds, 0), nil
	}
	return time.Parse(time.RFC3339, typed)
}

func (c *shareCmd) Run(ctx context.Context) error {
	start, err := parseStart(c.Start)
	if err != nil || time.Until(start).Abs() > farthestStart {
		return cli.Usagef("--start must be within a day of now, in Unix seconds (now: %d) or RFC 3339", time.Now().Unix())
	}
	w, options, err := c.readShare(start)
	if err != nil {
		return err
	}
	if c.Salvage {
		return run.Salvage(w, options)
	}
	options.Share.Rush = run.Rush{Before: c.RushFrom, Span: c.Rush}
	_, err = run.Run(interruptible(ctx), w, options)
	return err
}

type countsCmd struct {
	Shares []string `arg:"" help:"The output folders of shares that ran with --counts."`
	Start  string   `required:"" placeholder:"TIME" help:"The run's --start."`
}

func (countsCmd) Help() string {
	return cli.Example("driftwood-lab counts fetched/* --start 1799150400")
}

func (c *countsCmd) Run() error {
	start, err := parseStart(c.Start)
	if err != nil {
		return cli.Usagef("--start must be in Unix seconds or RFC 3339")
	}
	return collapse.PrintCounts(os.Stdout, c.Shares, start)
}

type mergeCmd struct {
	Shares []string `arg:"" help:"The shares' output folders."`
	Out    string   `required:"" placeholder:"DIR" help:"The folder for the whole run's history and report."`
	JSON   bool     `name:"json" help:"Print the report as one line of JSON."`
}

func (mergeCmd) Help() string { return cli.Example("driftwood-lab merge fetched/* --out result") }

func (c *mergeCmd) Run() error {
	report, err := run.Merge(c.Out, c.Shares)
	if err != nil {
		return err
	}
	return printReport(report, c.Out, c.JSON)
}
