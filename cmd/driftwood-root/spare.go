package main

import (
	"fmt"
	"os"
	"strings"

	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type spareCommand struct {
	Files  []string `arg:"" optional:"" name:"file" help:"A server that runs without a seat, as 'driftwood-relay init' described it."`
	Forget []string `placeholder:"NAME" help:"Drop this spare, which is gone or suspect, for good."`
	JSON   bool     `help:"Print one JSON object for each spare."`
	folder
}

func (*spareCommand) Help() string {
	return "It then lists the spares that are left. 'burn' without --with uses one of them, and prefers a spare whose name starts with the cell's.\n\n" +
		cli.Example("driftwood-root spare --dir root c01-d.relay spare-1.relay")
}

func (c *spareCommand) Run() error {
	relays, err := readRelays(c.Files)
	if err != nil {
		return err
	}
	s, err := signer.Open(c.Dir)
	if err != nil {
		return err
	}
	defer s.Close()
	for _, name := range c.Forget {
		if err := s.ForgetSpare(text.Name(name)); err != nil {
			return err
		}
	}
	if len(c.Forget) > 0 {
		cli.Remarkf("Only this signer knows that until a roster says so. Sign the next with 'driftwood-root renew', and publish it.")
	}
	if err := s.NoteSpares(relays); err != nil {
		return err
	}
	spares, err := s.Spares()
	if err != nil {
		return err
	}
	warn(s.DamagedSpares())
	cli.Remarkf("Spares: %d.", len(spares))
	for _, spare := range spares {
		if c.JSON {
			err = cli.JSON(os.Stdout, spare)
		} else {
			_, err = fmt.Println(spare.Name, spare.Key, strings.Join(spare.Addresses, " "))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
