package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/chat"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/app/thin"
	"tideline.example/driftwood/internal/platform/cli"
)

type runCommand struct {
	folder
	Neighbour    []string  `placeholder:"ADDRESS" help:"Another device to swap rosters with. Repeatable."`
	GossipListen string    `placeholder:"ADDRESS" help:"Let other devices swap rosters with this one here."`
	Discover     bool      `help:"Find neighbours by multicast DNS. This shows the local network that a Driftwood device is present."`
	Courier      bool      `help:"Carry the sealed mail of this device's camp to the relays, and their replies back."`
	Chat         bool      `help:"Serve the chat page, and print its link."`
	ChatListen   string    `placeholder:"ADDRESS" help:"Serve the chat page on this loopback address, not on any free port."`
	Lend         *byteSize `placeholder:"SIZE" help:"Let the members of its camp reach the relays through this device, for up to so much a day, such as 200MB. With 0 it lends nothing, whatever its settings say."`
}

func (runCommand) Help() string {
	return cli.Example("driftwood run --chat", "driftwood run --gossip-listen :7444 --neighbour 192.168.1.20:7444")
}

func (c *runCommand) Run(ctx context.Context) error {
	if c.lending() > 0 && c.lending() < device.MinLending {
		return cli.WithStatus(cli.WrongCall, device.ErrBadLending)
	}
	return cli.Then(func() error { return c.serve(ctx) })
}

// lending is for device.Options.Lend.
func (c *runCommand) lending() int64 {
	if c.Lend == nil {
		return 0
	}
	return cmp.Or(int64(*c.Lend), device.NoLending)
}

func (c *runCommand) serve(ctx context.Context) error {
	thin.Runtime()
	log := cli.BecomeDaemon(cli.LogFormat{})
	ctx = cli.UntilStopped(ctx)
	var hold *share.Hold
	err := c.unlocking(func(o device.Options) (err error) {
		o.Neighbours, o.GossipListen, o.Discover, o.Log = c.Neighbour, c.GossipListen, c.Discover, log
		o.Courier, o.Lend = c.Courier, c.lending()
		hold, err = share.Attach(ctx, share.Daemon, o)
		return err
	})
	if err != nil {
		return err
	}
	c.warnIfInNoCamp(hold.Device, log)
	page := newChatPage(ctx, c.ChatListen)
	defer page.close()
	page.show(chat.Handler(hold.Device))
	c.announce(ctx, hold, page, log)
	if c.Chat || c.ChatListen != "" {
		site, err := page.open()
		if err != nil {
			return errors.Join(err, hold.Close())
		}
		cli.Remarkf("Open this link, and keep it to yourself:")
		fmt.Fprintln(cli.Stdout, site.URL())
	}
	return runUntilStopped(hold, page)
}

// announce makes a device that has just started known to the log, and its page to 'driftwood open'.
func (f *folder) announce(ctx context.Context, hold *share.Hold, page *chatPage, log *slog.Logger) {
	f.secret = device.Secret{}
	debug.FreeOSMemory() // unlocking takes many times what running does
	hold.OfferPage(page.ticket)
	socket, _ := filepath.Abs(hold.Socket)
	log.Info("running", "api", socket)
	go logStatus(ctx, hold.Device, log)
}

// runUntilStopped ends the device and its page together.
func runUntilStopped(hold *share.Hold, page *chatPage) error {
	select {
	case <-hold.Done():
	case <-page.ctx.Done():
	}
	return errors.Join(page.close(), hold.Close())
}

func (c *runCommand) warnIfInNoCamp(d *device.Device, log *slog.Logger) {
	if _, err := d.Camp().Code(); !errors.Is(err, device.ErrNoCamp) {
		return
	}
	if c.Courier {
		cli.Remarkf("This device is in no camp yet, so nobody hands it a pouch until 'driftwood camp join'.")
	}
	if c.lending() > 0 {
		log.Warn("nobody can borrow this device's uplink until it is in a camp: see driftwood camp")
	}
}

// logStatus logs the changes that the device's user should know of.
func logStatus(ctx context.Context, d *device.Device, log *slog.Logger) {
	type summary struct {
		version   uint64
		connected bool
		warning   string
	}
	summarise := func(s device.Status) summary {
		// Seen from long before the expiry, a warning does not count down.
		return summary{s.Version, len(s.Connected) > 0, device.Warning(s, time.Time{})}
	}
	var last summary
	for {
		status, err := d.WaitStatus(ctx, func(s device.Status) bool { return summarise(s) != last })
		if err != nil {
			return
		}
		last = summarise(status)
		log.Info("status", "name", status.Name, "roster", status.Version, "connected", last.connected)
		if warning := device.Warning(status, time.Now()); warning != "" {
			log.Warn(warning)
		}
	}
}
