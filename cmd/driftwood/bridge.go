package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/deal"
)

type bridgeCommand struct {
	List   bridgeListCommand   `cmd:"" default:"withargs" help:"Print this device's bridges. Show them to nobody but your operator."`
	Add    bridgeAddCommand    `cmd:"" help:"Take the bridges in a link from your operator, in place of those that the device has."`
	Direct bridgeDirectCommand `cmd:"" help:"Let a device that uses only its bridges call relays directly again."`
}

func (bridgeCommand) Help() string {
	return "A bridge is a web site that leads to the relays. The device turns to its bridges by itself when the relays are blocked.\n\n" +
		cli.Example("driftwood bridge", "driftwood bridge add amina-bridges.txt")
}

type bridgeListCommand struct {
	folder
	format
}

func (bridgeListCommand) Help() string { return cli.Example("driftwood bridge list") }

func (c *bridgeListCommand) Run(ctx context.Context) error {
	return c.use(ctx, share.Disk, func(client *localapi.Client) error {
		found := false
		err := localapi.Each(ctx, client, http.MethodGet, "/v1/bridges", nil, func(b localapi.Bridge) error {
			found = true
			if c.JSON {
				return cli.JSON(os.Stdout, b)
			}
			state := "not in use"
			if b.Links > 0 {
				state = "in use"
			} else if b.Problem != "" {
				state = "failed: " + text.Safe(b.Problem)
			}
			_, err := fmt.Printf("%d  %s  %s\n", b.Number, b.Site, state)
			return err
		})
		if err == nil && !found {
			cli.Remarkf("This device has no bridges. Your operator can send it some, or give you a link for 'driftwood bridge add'.")
		}
		return err
	})
}

type bridgeAddCommand struct {
	folder
	format
	Link []string `arg:"" help:"The link, or a file that holds it."`
}

func (bridgeAddCommand) Help() string { return cli.Example("driftwood bridge add amina-bridges.txt") }

func (c *bridgeAddCommand) Run(ctx context.Context) error {
	link, err := readBridgeLink(strings.Join(c.Link, " ")) // a messenger may have broken it into words
	if err != nil {
		return err
	}
	return c.use(ctx, share.Disk, changeBridges(ctx, c.format, "/v1/bridges", []byte(link)))
}

type bridgeDirectCommand struct {
	folder
	format
	Anyway bool `help:"Do so even if the device was told to use only bridges."`
}

func (bridgeDirectCommand) Help() string {
	return "Whoever watches the network will see the device call the relays. A restored one cannot know whether it was told after its backup to use only bridges, " +
		"so run this only if you know that it was not. --anyway is for a device that may have been told so with a stolen key.\n\n" + cli.Example("driftwood bridge direct")
}

func (c *bridgeDirectCommand) Run(ctx context.Context) error {
	path := "/v1/bridges/direct"
	if c.Anyway {
		path += "/anyway"
	}
	return c.use(ctx, share.Disk, changeBridges(ctx, c.format, path, nil))
}

// changeBridges returns what makes a call, and prints how the device then stands.
func changeBridges(ctx context.Context, f format, path string, body []byte) func(*localapi.Client) error {
	return func(client *localapi.Client) error {
		s, err := localapi.One[localapi.Status](ctx, client, http.MethodPost, path, body)
		switch {
		case err != nil:
		case f.JSON:
			err = cli.JSON(os.Stdout, s)
		default:
			_, err = fmt.Printf("Bridges on this device: %s.\n", describeBridges(s.Ways))
		}
		return err
	}
}

// readBridgeLink returns the text of a file, if one has that name, and otherwise what was given.
func readBridgeLink(given string) (string, error) {
	if strings.EqualFold(filepath.Ext(given), ".png") {
		return "", errors.New("give the link's text, or its .txt file: the picture is for a phone's camera")
	}
	if _, err := os.Stat(given); err == nil {
		file, err := cli.ReadFile(given, deal.MaxText)
		return string(text.Decode(file)) + "\n", err // so that an empty file does not pass for no link at all
	}
	if given != "" && !deal.Appears(given) {
		return "", fmt.Errorf("no file has that name, and %w", deal.ErrNoLink)
	}
	return given, nil
}

func describeBridges(w localapi.Ways) string {
	described := fmt.Sprint(w.Bridges, ", for when the relays are blocked")
	if w.BridgesCautious {
		described = fmt.Sprint(w.Bridges, ", and since its restore it never calls a relay directly (see 'driftwood bridge direct --help')")
	} else if w.BridgesOnly {
		described = fmt.Sprint(w.Bridges, ", and it never calls a relay directly")
	}
	switch {
	case w.Bridges == 0:
		return "none"
	case w.Bridge > 0:
		return fmt.Sprintf("%s; it is on bridge %d now", described, w.Bridge)
	case w.BridgesBlocked:
		return described + "; none of them works now"
	}
	return described
}
