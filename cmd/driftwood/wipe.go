package main

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
)

type wipeCommand struct {
	folder
	Yes bool `help:"Do not ask first."`
}

func (wipeCommand) Help() string { return cli.Example("driftwood wipe --yes") }

func (c *wipeCommand) Run(ctx context.Context) error {
	dir, err := c.path()
	if err != nil {
		return err
	}
	if !c.Yes {
		if err := cli.Confirm("Destroy this device's keys and all its mail, for good?"); err != nil {
			return err
		}
	}
	lock, _ := device.LockOf(dir)
	dir, err = filepath.Abs(dir)
	if err != nil {
		return err
	}
	// The keys go first, since a program that has the device open may be slow to answer.
	err = device.Wipe(dir)
	if stopped := stopHolder(ctx, dir); !stopped && errors.Is(err, devicedir.ErrNothingToWipe) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, wipePatience)
	defer cancel()
	err = devicedir.Folder{Dir: dir}.FinishWipe(ctx)
	forgetKey(lock)
	if err == nil {
		cli.Remarkf("The device is wiped. Ask your operator to revoke it, unless a standby has taken over or you have moved it to a new phone. A revocation would cut off that copy too.")
	}
	return err
}

const wipePatience = 5 * time.Second

// stopHolder reports whether a program had the folder open, and has wiped it too.
func stopHolder(ctx context.Context, dir string) bool {
	ctx, cancel := context.WithTimeout(ctx, wipePatience)
	defer cancel()
	return os.Chdir(dir) == nil && share.Client().Stream(ctx, http.MethodPost, "/v1/wipe?yes=true", nil, nil) == nil
}
