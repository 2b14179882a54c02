package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
)

type mirrorCommand struct {
	rosterFlag
	relayFlags
	Listen string `required:"" placeholder:"ADDRESS" help:"Serve here, such as :443."`
	Cert   string `and:"tls" placeholder:"FILE" help:"Serve HTTPS with this certificate chain, in PEM. A renewed file is taken up within a minute."`
	Key    string `and:"tls" placeholder:"FILE" help:"The certificate's private key, in PEM."`
	Dir    string `default:"${mirror}" placeholder:"DIR" help:"Keep the newest roster here, for the next start (default: ${mirror})."`
}

func (*mirrorCommand) Help() string {
	return "It serves the roster at any path, follows the relays, and takes a newer roster from driftwood-ops publish.\n\n" +
		cli.Example("driftwood-ops mirror --listen :443 --cert fullchain.pem --key privkey.pem --roster v48.roster")
}

func (c *mirrorCommand) Run(ctx context.Context) error {
	log := cli.BecomeDaemon(cli.LogFormat{})
	mirror, path, err := c.keptMirror(c.Dir)
	if err != nil {
		return err
	}
	var certificate *ops.Certificate
	scheme := "http"
	if c.Cert != "" || c.Key != "" {
		scheme = "https"
		if certificate, err = ops.LoadCertificate(c.Cert, c.Key); err != nil {
			return err
		}
	}
	// TCP's keep-alives would wake every device's radio between its polls.
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", c.Listen)
	if err != nil {
		return err
	}
	fmt.Fprintf(cli.Stdout, "%s://%s/\n", scheme, listener.Addr())

	ctx = cli.UntilStopped(ctx)
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { mirror.Follow(ctx, c.client()); return nil })
	parts.Go(func() error { keepNewest(ctx, mirror, path, log); return nil })
	parts.Go(func() error { return mirror.Serve(ctx, listener, certificate) })
	return parts.Wait()
}

// keptMirror starts from the newer of the given roster and the one that is kept in dir, whose path it returns.
func (f rosterFlag) keptMirror(dir string) (*ops.Mirror, string, error) {
	b, err := f.read()
	if err != nil {
		return nil, "", err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, "", err
	}
	mirror, path := ops.NewMirror(b), filepath.Join(dir, b.Fingerprint()+".roster")
	if err := offerBoth(mirror, path); err != nil {
		mirror.Withhold()
		cli.Remarkf("Warning: %s: %v. Nothing is served until a relay shows a roster after %s, or driftwood-ops publish brings the live one.", path, err, f.Roster)
	}
	return mirror, path, nil
}

// copyOf names the second file with the kept roster. A mirror that loses its roster cannot tell the live one from an old one
// that a stranger brings. The copy is written first, so it is never the older.
func copyOf(path string) string { return path + ".copy" }

// offerBoth fails if a roster has been kept, and neither file gives one.
func offerBoth(mirror *ops.Mirror, path string) error {
	first, second := offerKept(mirror, path), offerKept(mirror, copyOf(path))
	switch {
	case first == nil, second == nil:
		return nil
	case !errors.Is(first, fs.ErrNotExist):
		return first
	case !errors.Is(second, fs.ErrNotExist):
		return second
	}
	return nil
}

func offerKept(mirror *ops.Mirror, path string) error {
	kept, err := os.ReadFile(path)
	if err == nil {
		err = mirror.Offer(kept)
	}
	if errors.Is(err, roster.ErrStale) {
		return nil
	}
	return err
}

// keepNewest goes on if the disk fails, since devices need the roster more than the next start does.
func keepNewest(ctx context.Context, mirror *ops.Mirror, path string, log *slog.Logger) {
	var announced *roster.Bundle
	for ctx.Err() == nil {
		b, changed := mirror.Current()
		again := time.After(time.Second) // publish may bring the very roster that it withholds, and a disk may get room
		if !mirror.Withholding() {
			err := durable.WriteFile(copyOf(path), b.Bytes(), 0o644)
			if err == nil {
				err = durable.WriteFile(path, b.Bytes(), 0o644)
			}
			if err == nil {
				again = nil
			} else if b != announced {
				log.Error("cannot keep the roster for the next start, and keeps trying", "error", err)
			}
			if b != announced {
				log.Info("serving", "version", b.Roster.Version, "expires", b.Roster.Expires)
			}
			announced = b
		}
		select {
		case <-again:
		case <-changed:
		case <-ctx.Done():
		}
	}
}
