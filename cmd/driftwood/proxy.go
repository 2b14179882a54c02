package main

import (
	"context"
	"net/http"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/egress"
)

// remarkingOnProxy says so if the shell's proxy is not the running device's, whose connections carry the work.
// It names neither, since a proxy's URL may hold a password.
func remarkingOnProxy(ctx context.Context, work func(*localapi.Client) error) func(*localapi.Client) error {
	shells := egress.Config{}.ChosenProxy()
	if shells == "" {
		return work
	}
	return func(client *localapi.Client) error {
		if devices, err := localapi.One[localapi.Proxy](ctx, client, http.MethodGet, "/v1/proxy", nil); err == nil && devices.URL != shells {
			cli.Remarkf("Warning: the running device does not use this shell's proxy. To make it, set HTTPS_PROXY where the device is started, and restart it.")
		}
		return work(client)
	}
}
