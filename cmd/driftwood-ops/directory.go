package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/listing"
)

type directoryCommand struct {
	deskFlags
	jsonFlag
	Out     string `default:"invitations" placeholder:"DIR" help:"Write directory.list here."`
	None    bool   `help:"Take the directory away."`
	Address string `arg:"" optional:"" help:"The name whose devices answer searches. Without it, the present one is printed."`
}

func (*directoryCommand) Help() string {
	return "Each device can search once it has heard of it. So can each that is enrolled later.\n\n" + cli.Example("driftwood-ops directory --roster v48.roster directory")
}

type directoryLine struct {
	Directory string `json:"directory"`
}

func (c *directoryCommand) Run(ctx context.Context) error {
	of := text.Name(c.Address)
	if c.None && of != "" {
		return cli.Usagef("give either the directory's name or --none")
	}
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	if !c.None && of == "" {
		e.readSettings(ctx)
		if of, err = e.Directory(e.bundle); err == nil && of == "" {
			err = errors.New("this desk knows of no directory")
		}
		if err != nil {
			return err
		}
		return c.print(directoryLine{of}, "%s", of)
	}
	register, err := e.PartialRegister(ctx, e.bundle)
	if err != nil {
		return err
	}
	outcomes, err := e.SetDirectory(ctx, e.bundle, of, register)
	if outcomes == nil && err != nil {
		return err
	}
	remarkTold(outcomes)
	return errors.Join(desk.Failures(outcomes), err, e.writeDirectory(c.Out, register))
}

// writeDirectory writes nothing if there is no directory.
func (e *enroller) writeDirectory(dir string, register *desk.Register) error {
	of, err := e.Directory(e.bundle)
	if err != nil || of == "" {
		return err
	}
	file, err := e.DirectoryList(e.bundle, register)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, "directory.list")
	if len(file) > listing.MaxSize {
		return fmt.Errorf("%s is not written, since no device takes one of over %d MiB", path, listing.MaxSize>>20)
	}
	if err := replaceOwn(path, file, listing.Is); err != nil {
		return err
	}
	cli.Remarkf("%s has the staff that sync has read. Load it with driftwood directory on each device of %s, and on no other.", path, of)
	return nil
}

// replaceOwn writes a long list of staff, but over no file of another kind.
func replaceOwn(path string, file []byte, isOwn func(old []byte) bool) error {
	if old, err := cli.ReadFile(path, staff.MaxSize); err == nil && !isOwn(old) {
		return fmt.Errorf("%s is not a list that driftwood-ops wrote, so it is not overwritten: move it away", path)
	}
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, file, 0o600)
}
