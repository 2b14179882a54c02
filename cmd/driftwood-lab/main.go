// Command driftwood-lab runs workloads on real processes, and checks what happened.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"tideline.example/driftwood/internal/lab/run/child"
	"tideline.example/driftwood/internal/platform/cli"
)

type commands struct {
	Try      tryCmd      `cmd:"" help:"Start a local network that stays up, to chat on it and burn its relays."`
	Demo     demoCmd     `cmd:"" help:"Start a local network, burn a relay under load, and check the result."`
	Workload workloadCmd `cmd:"" help:"Write one of the project's workloads, or list them."`
	Run      runCmd      `cmd:"" help:"Run a workload on this machine."`
	Check    checkCmd    `cmd:"" help:"Judge a history, and print its figures."`
	Phases   phasesCmd   `cmd:"" help:"Show where a run's time went: each phase beside its limit, and what the machines did."`
	Compare  compareCmd  `cmd:"" help:"Show what a fault added to the waits of texts, against a calm twin."`
	Plot     plotCmd     `cmd:"" help:"Draw a history's waits and the spread of its rosters."`
	Collapse collapseCmd `cmd:"" help:"Overload a scale model of a million devices, and see whether it recovers."`
	Prepare  prepareCmd  `cmd:"" help:"Prepare this machine for a run on several, and show what runs where."`
	Filter   filterCmd   `cmd:"" help:"Print the nftables rules that stand for a filter upstream, in a run on several machines."`
	Share    shareCmd    `cmd:"" help:"Run this machine's share of a workload."`
	Counts   countsCmd   `cmd:"" help:"Show what a run's processes counted, every ten seconds, even if it failed."`
	Merge    mergeCmd    `cmd:"" help:"Join the results of a run's shares."`
}

func (commands) Help() string { return cli.Example("driftwood-lab try", "driftwood-lab demo") }

func main() {
	child.Main()
	cli.Main("driftwood-lab", "Runs workloads on real processes, and checks that Driftwood keeps its promises.", new(commands))
}

// interruptible ends a context at the first interrupt, so that a run can write what it has. A
// second interrupt ends the program, and the kernel then ends its children.
func interruptible(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-signals
		signal.Stop(signals)
		cancel(errors.New("interrupted"))
	}()
	return ctx
}
