package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/chat"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/app/thin"
	"tideline.example/driftwood/internal/platform/cli"
)

// abandoned is how long a page that is not the device's own waits for a browser. A lock screen that is open keeps calling.
const abandoned = 5 * time.Minute

// openCommand is what the desktop's launcher runs, so it needs no terminal: the browser asks for the passphrase and shows any failure.
type openCommand struct{ folder }

func (openCommand) Help() string {
	return "If the device does not run yet, this command runs it until it is stopped, and the page asks for its passphrase. It needs Linux.\n\n" +
		cli.Example("driftwood open")
}

func (c *openCommand) Run(ctx context.Context) error {
	if runtime.GOOS != "linux" {
		return errors.New("this works only on Linux: run 'driftwood run --chat', and open the link that it prints")
	}
	return cli.Then(func() error {
		thin.Runtime()
		log := cli.BecomeDaemon(cli.LogFormat{})
		page := newChatPage(cli.UntilStopped(ctx), "")
		defer page.close()
		hold, err := c.start(page, log)
		switch {
		case errors.Is(err, context.Canceled):
			return nil
		case errors.Is(err, share.ErrRunning):
			err = browse(func() (string, error) { return share.PageTicket(page.ctx) })
		case err == nil:
			return runUntilStopped(hold, page)
		}
		if err != nil && !cli.Attended() && !errors.Is(err, errNoBrowser) && !errors.Is(err, errAbandoned) {
			showFailure(page, err)
		}
		return err
	})
}

// start runs the device, and has the browser show its page.
func (c *openCommand) start(page *chatPage, log *slog.Logger) (*share.Hold, error) {
	attach := func(secret device.Secret) (*share.Hold, error) {
		options := optionsWith(secret)
		options.FetchLimit, options.Log = int64(c.FetchLimit), log
		hold, err := share.Attach(page.ctx, share.Daemon, options)
		if err == nil {
			page.show(chat.Handler(hold.Device))
			c.announce(page.ctx, hold, page, log)
		}
		return hold, err
	}
	secret, err := c.givenSecret()
	if err == nil {
		err = c.enter()
	}
	if err != nil {
		return nil, err
	}
	hold, err := attach(secret)
	if errors.Is(err, device.ErrLocked) {
		if lock, _ := device.LockOf("."); lock.Protection == device.ByPassphrase {
			return askOnPage(page, attach)
		}
		if secret, err = c.ownSecret("."); err == nil {
			hold, err = attach(secret)
		}
	}
	if err != nil {
		return nil, err
	}
	// Mail moves even if no browser can be started.
	if err := browse(page.ticket); err != nil {
		log.Warn(err.Error())
	}
	return hold, nil
}

var errAbandoned = errors.New("nobody gave the passphrase, so the device did not start")

// askOnPage shows the lock screen until a passphrase has started the device, or another program has.
func askOnPage(page *chatPage, attach func(device.Secret) (*share.Hold, error)) (*share.Hold, error) {
	type outcome struct {
		hold *share.Hold
		err  error
	}
	done, idle := make(chan outcome, 1), time.NewTimer(abandoned)
	screen := chat.Shut(func(passphrase string) error {
		idle.Stop() // an upgrade of the folder can take any time
		hold, err := attach(device.Secret{Passphrase: passphrase})
		if err != nil && !errors.Is(err, share.ErrRunning) {
			idle.Reset(abandoned)
			return err
		}
		done <- outcome{hold, err}
		return nil
	})
	page.show(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if idle.Stop() {
			idle.Reset(abandoned)
		}
		screen.ServeHTTP(w, r)
	}))
	if err := browse(page.ticket); err != nil {
		return nil, err
	}
	select {
	case o := <-done:
		return o.hold, o.err
	case <-idle.C:
		return nil, errAbandoned
	case <-page.ctx.Done():
		return nil, page.ctx.Err()
	}
}

// showFailure returns once the browser has shown why the device did not start.
func showFailure(page *chatPage, failure error) {
	page.show(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, fmt.Sprintf("Driftwood did not open: %v", failure), http.StatusServiceUnavailable)
		if r.URL.Path == "/" {
			page.stop()
		}
	}))
	if browse(page.ticket) == nil {
		select {
		case <-page.ctx.Done():
		case <-time.After(abandoned):
		}
	}
}

var errNoBrowser = errors.New("no browser could be started")

// browse hands a ticket to the user's browser. The page's own link would show in the list of processes.
func browse(ticket func() (string, error)) error {
	link, err := ticket()
	if err != nil {
		return err
	}
	if err := startBrowser(link); err != nil {
		return fmt.Errorf("%w (%v): open %s", errNoBrowser, err, link)
	}
	return nil
}
