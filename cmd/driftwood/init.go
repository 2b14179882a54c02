package main

import (
	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

type initCommand struct {
	folder
	Name string `required:"" help:"The name that others write to."`
	Out  string `type:"path" placeholder:"FILE" help:"Write the request here, not to standard output."`
}

func (initCommand) Help() string {
	return cli.Example("driftwood init --name amina --out amina.request")
}

func (c *initCommand) Run() error {
	if err := roster.CheckName(c.Name); err != nil {
		return cli.Usagef("--name: %v", err)
	}
	dir, err := c.path()
	if err != nil {
		return err
	}
	secret, err := c.ownSecret(dir)
	if err != nil {
		return err
	}
	request, err := device.InitWith(dir, c.Name, optionsWith(secret))
	if err != nil {
		return err
	}
	isRequest := func(old []byte) bool { _, err := card.ParseRequest(old); return err == nil }
	if err := (cli.Output{Path: c.Out, Kind: "request", Is: isRequest}).Write(request); err != nil {
		return err
	}
	cli.Remarkf("The keys are in %s. Give the request to your operator, then run 'driftwood join' with the pass that comes back.", dir)
	return nil
}
