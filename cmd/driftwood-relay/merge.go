package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/relay/daemon"
	"tideline.example/driftwood/internal/relay/storedir"
)

type mergeCommand struct {
	folder
	Paths []string `arg:"" optional:"" placeholder:"PATH" help:"A store, a data folder or a whole folder of this relay. With none, the other stores in its own folder."`
	Whole bool     `help:"Confirm that each store was copied completely. A store of 2.0.0 or earlier cannot always show that."`
	Own   bool     `help:"Confirm that this relay has used each store. A store of 3.0.0 or earlier cannot always show that."`
}

func (mergeCommand) Help() string {
	return "Stop the relay first. The paths are only read, and a merge can be repeated.\n\n" + cli.Example("driftwood-relay merge --dir r1 /mnt/old-disk")
}

func (c *mergeCommand) Run(ctx context.Context) error {
	if err := cli.CheckOwner(c.Dir); err != nil {
		return err
	}
	config := daemon.Config{Dir: c.Dir, Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	outcomes, err := daemon.Merge(ctx, config, c.Paths, storedir.Assurance{Whole: c.Whole, Own: c.Own})
	for _, outcome := range outcomes {
		if outcome.Whole {
			fmt.Println("merged", outcome.Store)
		} else if c.Whole {
			err = errors.Join(err, fmt.Errorf("%s is damaged or cut short, and all that could be read of it is merged", outcome.Store))
		} else {
			err = errors.Join(err, fmt.Errorf("%s may lack its last mail or be damaged, and the rest is merged: finish copying it and merge it again or, if you know that it is whole, pass --whole", outcome.Store))
		}
	}
	if err == nil && len(outcomes) == 0 {
		fmt.Println("no other store is left to merge")
	}
	return err
}
