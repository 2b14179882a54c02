package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"time"

	"tideline.example/driftwood/internal/app/doctor"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type doctorCommand struct {
	folder
	format
	Timeout time.Duration `default:"15s" help:"How long to wait for relays and mirrors. On a thin link a few are then tried again in turn, each for three times as long."`
}

func (doctorCommand) Help() string {
	return "It contacts only the relays, mirrors and recovery addresses in the device's roster, directly or through the device's bridges, and takes a newer roster if one of them has it.\n\n" +
		cli.Example("driftwood doctor")
}

func (c *doctorCommand) Run(ctx context.Context) error {
	var evidence doctor.Evidence
	defer remarkIfSlow("Waiting for relays and mirrors to answer.")()
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		evidence, err = c.examine(ctx, client)
		return err
	})
	if err != nil {
		return err
	}
	findings := evidence.Findings()
	if !c.JSON {
		fmt.Println(evidence.Summary())
	}
	for _, finding := range findings {
		if c.JSON {
			cli.JSON(os.Stdout, finding)
		} else {
			fmt.Printf("\n%s\n%s\n", text.Safe(finding.Problem), finding.Advice)
		}
	}
	switch {
	case findings[0].Code == doctor.Healthy:
		return nil
	case evidence.Status.Expired:
		return cli.WithStatus(cli.Expired, errors.New("the device cannot send"))
	}
	return errors.New("the device needs attention")
}

func (c *doctorCommand) examine(ctx context.Context, client *localapi.Client) (doctor.Evidence, error) {
	file, err := client.Roster(ctx)
	if err != nil {
		return doctor.Evidence{}, err
	}
	proxy, err := localapi.One[localapi.Proxy](ctx, client, http.MethodGet, "/v1/proxy", nil)
	if err != nil {
		return doctor.Evidence{}, err
	}
	return doctor.Examine(ctx, doctor.Patient{
		Roster: file, Proxy: proxy.URL,
		Status: func() (localapi.Status, error) {
			return localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
		},
		AskRelays: func(timeout time.Duration) ([]string, error) {
			answering, err := localapi.One[localapi.Answering](ctx, client, http.MethodPost, "/v1/ask-relays?"+url.Values{"timeout": {timeout.String()}}.Encode(), nil)
			return answering.Relays, err
		},
		NetworkChanged: func() { client.Stream(ctx, http.MethodPost, "/v1/network-changed", nil, nil) },
		Import:         func(roster []byte) { client.Stream(ctx, http.MethodPost, "/v1/roster", roster, nil) },
	}, c.Timeout)
}
