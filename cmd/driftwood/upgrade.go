package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/changeover"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

type upgradeCommand struct {
	folder
	WhenReady bool     `help:"Leave the folder to the old program until two of its home relays run this release."`
	Meanwhile []string `arg:"" optional:"" passthrough:"partial" help:"With --when-ready: the old program's command, to run until then."`

	outline devicedir.Outline // as last read
	readAt  time.Time
	proxy   string // the old program's, once it has told
}

func (upgradeCommand) Help() string {
	return "An upgraded folder can't be opened by an earlier release, and moves no mail until its relays are upgraded too. Any other command upgrades it at once.\n\n" +
		cli.Example("driftwood upgrade --when-ready", "driftwood upgrade --when-ready -- /opt/old/driftwood run && driftwood run")
}

func (c *upgradeCommand) Run(ctx context.Context) error {
	if len(c.Meanwhile) > 0 && c.Meanwhile[0] == "--" {
		c.Meanwhile = c.Meanwhile[1:]
	}
	if len(c.Meanwhile) > 0 && !c.WhenReady {
		return cli.Usagef("a command to run meanwhile needs --when-ready")
	}
	startedIn, err := os.Getwd()
	if err != nil {
		return err
	}
	if err := c.enter(); err != nil {
		return err
	}
	if holderIsUpgraded(ctx) {
		cli.Remarkf("The folder is upgraded.")
		return nil
	}
	if c.WhenReady {
		if err := c.await(cli.UntilStopped(ctx), startedIn); err != nil {
			return err
		}
	}
	return c.upgrade(ctx)
}

// await returns at once for a folder that is upgraded already, so a service can run it at every start.
func (c *upgradeCommand) await(ctx context.Context, startedIn string) error {
	if err := c.readOutline(); c.outline.Upgraded || (err != nil && !errors.Is(err, device.ErrInUse)) {
		return err
	}
	cli.Remarkf("Waiting until this device's relays are upgraded. Use the old program until then.")
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if len(c.Meanwhile) > 0 {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			stop(c.runOldProgram(ctx, startedIn))
		}()
		defer func() { stop(nil); <-ended }()
	}
	err := changeover.Await(ctx, func() (changeover.Device, error) { return c.describe(ctx) })
	if ctx.Err() != nil {
		return fmt.Errorf("the folder is not upgraded yet: %w", context.Cause(ctx))
	}
	return err
}

// runOldProgram returns once the program has ended, which it is asked to when ctx does.
func (c *upgradeCommand) runOldProgram(ctx context.Context, dir string) error {
	old := exec.CommandContext(ctx, c.Meanwhile[0], c.Meanwhile[1:]...)
	old.Dir, old.Stdin, old.Stdout, old.Stderr = dir, os.Stdin, os.Stdout, os.Stderr
	old.Env = append(os.Environ(), "DRIFTWOOD_DIR="+c.entered)
	if c.PassphraseFile != "" {
		old.Env = append(old.Env, "DRIFTWOOD_PASSPHRASE_FILE="+c.PassphraseFile)
	}
	old.Cancel = func() error { return old.Process.Signal(syscall.SIGTERM) }
	old.WaitDelay = 10 * time.Second // then it is killed, which costs no mail
	if err := old.Run(); err != nil {
		return fmt.Errorf("%s: %w", c.Meanwhile[0], err)
	}
	return fmt.Errorf("%s has ended", c.Meanwhile[0])
}

// describe asks the program that has the folder open. If none answers, it goes by the folder itself.
func (c *upgradeCommand) describe(ctx context.Context) (changeover.Device, error) {
	const stale = time.Minute // reading keeps the old program out for a moment
	for {
		d, err := askHolder(ctx)
		if err == nil {
			c.proxy = d.Proxy
			return d, nil
		}
		if c.outline.Roster == nil || time.Since(c.readAt) > stale {
			err = c.readOutline()
		}
		switch {
		case c.outline.Upgraded:
			return changeover.Device{Current: true}, nil
		case c.outline.Roster != nil:
			return changeover.Device{Name: c.outline.Name, Roster: c.outline.Roster, Proxy: c.proxy}, nil
		case !errors.Is(err, device.ErrInUse) || ctx.Err() != nil:
			return d, err
		}
		time.Sleep(time.Second)
	}
}

func (c *upgradeCommand) readOutline() error {
	return c.unlocking(func(o device.Options) error {
		outline, err := devicedir.Folder{Dir: ".", Secret: o.Secret}.Outline()
		if err == nil {
			c.outline, c.readAt = outline, time.Now()
		}
		return err
	})
}

// holderPatience is for the program that has the folder open.
const holderPatience = 10 * time.Second

// holderIsUpgraded goes by the folder's format, since release 3.0.0 speaks today's protocol too.
func holderIsUpgraded(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, holderPatience)
	defer cancel()
	status, err := localapi.One[localapi.Status](ctx, share.Client(), http.MethodGet, "/v1/status", nil)
	return err == nil && status.Format > 0
}

func askHolder(ctx context.Context) (changeover.Device, error) {
	ctx, cancel := context.WithTimeout(ctx, holderPatience)
	defer cancel()
	client := share.Client()
	status, err := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
	if err != nil || status.Protocol >= wire.OldestProtocol {
		return changeover.Device{Current: err == nil}, err
	}
	file, err := client.Roster(ctx)
	if err != nil {
		return changeover.Device{}, err
	}
	bundle, err := roster.Parse(file)
	if err != nil {
		return changeover.Device{}, err
	}
	// Nothing may go round the proxy of a program that was started from another shell. Release 1.0.0 had none.
	proxy, _ := localapi.One[localapi.Proxy](ctx, client, http.MethodGet, "/v1/proxy", nil)
	return changeover.Device{Name: status.Name, Roster: bundle, Proxy: proxy.URL, Connected: len(status.Connected)}, nil
}

// upgrade opens the folder, as any command would. It waits for a short command of the old program to end.
func (c *upgradeCommand) upgrade(ctx context.Context) error {
	const patience = 15 * time.Second
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := c.unlocking(func(o device.Options) error {
			o.Offline = true
			d, err := device.Open(".", o)
			if err != nil {
				return err
			}
			return d.Close()
		})
		switch {
		case err == nil || (errors.Is(err, device.ErrInUse) && holderIsUpgraded(ctx)):
			cli.Remarkf("The folder is upgraded.")
			return nil
		case !errors.Is(err, device.ErrInUse) || ctx.Err() != nil:
			return err
		case time.Since(began) > patience:
			return errors.New("another program has this device open. If that is the old one, stop it, and start this release in its place")
		}
	}
}
