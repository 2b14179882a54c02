package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/qrcode"
	"tideline.example/driftwood/internal/protocol/camp"
)

type campCommand struct {
	Show  campShowCommand  `cmd:"" default:"withargs" help:"Print the camp's code, for a colleague to join with."`
	New   campNewCommand   `cmd:"" help:"Start a camp in place of any other, and print its code."`
	Join  campJoinCommand  `cmd:"" help:"Join a camp in place of any other."`
	Leave campLeaveCommand `cmd:"" help:"Forget the camp's code. Undelivered mail stays in the outbox."`
}

func (campCommand) Help() string {
	return "Devices that share a camp's code deliver each other's mail over the local network, with no internet. Outsiders there learn no name.\n\n" +
		cli.Example("driftwood camp new", "driftwood camp join CAMP-7K3M-QD2A-XW4F-5TNE-HB6R-ZCUV-LP2Y-G4JS")
}

// codeOutput is how a camp's code is shown.
type codeOutput struct {
	format
	QR string `name:"qr" type:"path" placeholder:"FILE" help:"Also write the QR code, as a PNG image, to this new file."`
}

func (o codeOutput) show(code localapi.CampCode) error {
	var err error
	if o.JSON {
		err = cli.JSON(os.Stdout, code)
	} else {
		err = printCode(code.Code)
	}
	if err != nil || o.QR == "" {
		return err
	}
	picture, err := qrcode.PNG(code.Code)
	if err != nil {
		return err
	}
	return o.file().Write(picture)
}

func (o codeOutput) file() cli.Output {
	return cli.Output{Path: o.QR, Kind: "new file", Is: func([]byte) bool { return false }, Secret: true}
}

// check comes before the camp is changed.
func (o codeOutput) check() error { return o.file().Check() }

func printCode(line string) error {
	if cli.IsTerminal(os.Stdout) {
		drawing, err := qrcode.Terminal(line)
		if err != nil {
			return err
		}
		fmt.Print(drawing)
	}
	_, err := fmt.Println(line)
	return err
}

func (f *folder) callCamp(ctx context.Context, method, path string, body []byte) (code localapi.CampCode, err error) {
	err = f.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		code, err = localapi.One[localapi.CampCode](ctx, client, method, path, body)
		return err
	})
	return code, err
}

type campShowCommand struct {
	folder
	codeOutput
}

func (campShowCommand) Help() string { return cli.Example("driftwood camp show --qr camp.png") }

func (c *campShowCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	code, err := c.callCamp(ctx, http.MethodGet, "/v1/camp", nil)
	if localapi.CodeOf(err) == localapi.CodeNoCamp {
		return fmt.Errorf("%w: start one with 'driftwood camp new', or join one with 'driftwood camp join CODE'", err)
	}
	if err != nil {
		return err
	}
	return c.show(code)
}

type campNewCommand struct {
	folder
	codeOutput
}

func (campNewCommand) Help() string {
	return "A new code also shuts out a stolen phone, once the others have joined with it.\n\n" + cli.Example("driftwood camp new")
}

func (c *campNewCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	code, err := c.callCamp(ctx, http.MethodPost, "/v1/camp/new", nil)
	if err != nil {
		return err
	}
	cli.Remarkf("This device is in a new camp. Give the code only to colleagues, who run 'driftwood camp join CODE'. 'driftwood camp' shows it again.")
	return c.show(code)
}

type campJoinCommand struct {
	folder
	Code []string `arg:"" optional:"" help:"The line that begins with CAMP. Without it, it is read from standard input, which keeps it out of the shell's history."`
}

func (campJoinCommand) Help() string { return cli.Example("driftwood camp join < code.txt") }

func (c *campJoinCommand) Run(ctx context.Context) error {
	pasted, err := c.pasted()
	if err != nil {
		return err
	}
	if _, err := c.callCamp(ctx, http.MethodPost, "/v1/camp/join", pasted); err != nil {
		return err
	}
	cli.Remarkf("This device is in the camp. Mail passes between members while both are running ('driftwood run').")
	return nil
}

func (c *campJoinCommand) pasted() ([]byte, error) {
	if given := strings.Join(c.Code, " "); given != "" && given != "-" {
		return []byte(given), nil
	}
	input := bufio.NewReader(io.LimitReader(os.Stdin, 1<<16))
	if cli.IsTerminal(os.Stdin) {
		cli.Remarkf("Paste or type the camp's code:")
		return readUntilCode(input)
	}
	return io.ReadAll(input)
}

// readUntilCode takes every line up to the code's last, since the shell would run the rest and keep it in its history.
func readUntilCode(terminal *bufio.Reader) (typed []byte, _ error) {
	for {
		line, err := terminal.ReadBytes('\n')
		typed = append(typed, line...)
		if _, partial := camp.Parse(string(typed)); partial == nil || err == io.EOF {
			return typed, nil
		} else if err != nil {
			return nil, err
		}
		cli.Remarkf("That is no whole code yet. Go on, type it again, or give up with Ctrl-C:")
	}
}

type campLeaveCommand struct{ folder }

func (campLeaveCommand) Help() string { return cli.Example("driftwood camp leave") }

func (c *campLeaveCommand) Run(ctx context.Context) error {
	return c.use(ctx, share.Disk, func(client *localapi.Client) error {
		return client.Stream(ctx, http.MethodDelete, "/v1/camp", nil, nil)
	})
}

// describeCamp is a line of the status, or nothing outside a camp.
func describeCamp(camp localapi.Camp, online bool) string {
	switch {
	case !camp.Joined:
		return ""
	case !online:
		return "camp       joined; members are found while the device is running\n"
	}
	return fmt.Sprintf("camp       joined; other members nearby: %d\n", camp.Members)
}

// describeNearby says how far the sender of a message that came straight from a member can be trusted.
func describeNearby(m localapi.Incoming) string {
	switch {
	case !m.Nearby:
		return ""
	case m.CardConfirmed.IsZero():
		return " (nearby; card never confirmed by relays)"
	}
	return " (nearby; card last confirmed " + localTime(m.CardConfirmed) + ")"
}
