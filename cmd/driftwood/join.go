package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

type joinCommand struct {
	folder
	Pass    string        `arg:"" optional:"" help:"The pass that the enroller made from this device's request. An invitation will do too."`
	Invite  string        `placeholder:"TEXT" help:"An invitation, or a file that holds one. It needs no 'init'."`
	Root    string        `placeholder:"FINGERPRINT" help:"Refuse any network but the one with this fingerprint. A pass needs it, unless a terminal can ask you to compare."`
	Bridge  string        `placeholder:"LINK" help:"The bridge link that came with the invitation or the pass, or a file that holds it. The device joins through those bridges, and keeps them."`
	Direct  bool          `help:"Call the relays directly to join, although this name may use only bridges. Whoever watches this network sees that."`
	Timeout time.Duration `default:"2m" help:"How long to wait for an invitation's enroller."`
}

func (joinCommand) Help() string {
	return cli.Example("driftwood join amina.pass --root FINGERPRINT", "driftwood join --invite amina.txt")
}

func (c *joinCommand) Run(ctx context.Context) error {
	if (c.Pass == "") == (c.Invite == "") {
		if c.Bridge != "" {
			return cli.Usagef("a bridge link only leads to the network: give either a pass or --invite with it")
		}
		return cli.Usagef("give either a pass or --invite")
	}
	dir, err := c.path()
	if err != nil {
		return err
	}
	c.Bridge, err = readBridgeLink(c.Bridge)
	if err != nil {
		return err
	}
	if err := c.join(ctx, dir); err != nil {
		return err
	}
	return announce(dir, c.secret)
}

// join takes an invitation in a pass's place too, since to a person both are just the thing that
// the operator sent.
func (c *joinCommand) join(ctx context.Context, dir string) error {
	given := cmp.Or(c.Pass, c.Invite)
	if _, err := os.Stat(given); err != nil && invite.Appears(given) {
		return c.redeem(ctx, dir, given)
	}
	if strings.EqualFold(filepath.Ext(given), ".png") {
		return errors.New("give the invitation's text, or its .txt file: the picture is for a phone's camera")
	}
	file, err := cli.ReadFile(given, 4*roster.MaxSize)
	if err != nil {
		return err
	}
	written := string(text.Decode(file))
	if _, notOne := invite.Parse(written); notOne == nil || c.Invite != "" {
		return c.redeem(ctx, dir, written)
	}
	pass, err := card.ParsePass(file)
	if err != nil {
		return cli.Blame(given, file, err)
	}
	if c.Root == "" {
		if err := confirmNetwork(pass); err != nil {
			return err
		}
		c.Root = pass.Bundle.Fingerprint()
	}
	secret, err := c.joiningSecret(dir)
	if err != nil {
		return err
	}
	return device.JoinWith(dir, file, c.Root, c.options(secret))
}

func (c *joinCommand) options(secret device.Secret) device.Options {
	options := optionsWith(secret)
	options.BridgeLink, options.JoinDirectly = c.Bridge, c.Direct
	return options
}

// confirmNetwork asks before a network is pinned for good: anyone who has seen a device's request
// can make it a pass for a network of their own.
func confirmNetwork(pass *card.Pass) error {
	if !cli.Attended() {
		return fmt.Errorf("nothing in the pass for %s can prove whose network it is: add --root with the fingerprint that your operator gave you", pass.Card.Name)
	}
	cli.Remarkf("This pass is for %s, whose fingerprint is %s.", pass.Bundle.Roster.Network, pass.Bundle.Fingerprint())
	return cli.Confirm("Did your operator give you this fingerprint, by another way than the pass?")
}

func (c *joinCommand) redeem(ctx context.Context, dir, invitation string) error {
	secret, err := c.joiningSecret(dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	defer remarkIfSlow("Waiting for the enroller to answer, for up to %v.", c.Timeout)()
	return device.JoinByInvitationWith(ctx, dir, invitation, c.Root, c.options(secret))
}

// announce says what was joined, so that a user without --root can still compare it.
func announce(dir string, secret device.Secret) error {
	d, err := openOffline(dir, secret)
	if err != nil {
		return err
	}
	defer d.Close()
	status, err := d.Status()
	if err != nil {
		return err
	}
	fingerprint, err := d.Fingerprint()
	if err == nil {
		cli.Remarkf("%s has joined %s, whose fingerprint is %s.\nRun 'driftwood run' to stay connected.", status.Name, status.Network, fingerprint)
	}
	return err
}
