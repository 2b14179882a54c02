package main

import (
	"context"
	"errors"
	"net/http"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/cli"
)

type upgradeCommand struct{ folder }

func (upgradeCommand) Help() string {
	return "An earlier release may be unable to open the folder afterwards. Any other command upgrades it too.\n\n" + cli.Example("driftwood upgrade")
}

// Run has only to open the folder, unless another program has it open.
func (c *upgradeCommand) Run(ctx context.Context) error {
	return c.use(ctx, share.Disk, func(client *localapi.Client) error {
		status, err := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
		if err != nil {
			return err
		}
		if status.Format < rows.Format {
			return errors.New("an earlier release runs this device: stop it, and start this release in its place")
		}
		cli.Remarkf("The folder is upgraded.")
		return nil
	})
}
