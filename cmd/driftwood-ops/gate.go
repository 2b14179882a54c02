package main

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/platform/localweb"
	"tideline.example/driftwood/roster"
)

type gateCommand struct {
	rosterFlag
	relayFlags
	Listen  string `required:"" placeholder:"ADDRESS" help:"Take the bridges' calls here, such as :443."`
	Dir     string `default:"${gate}" placeholder:"DIR" help:"Keep the gate's secret, the newest roster and a week's counts of links here (default: ${gate})."`
	Metrics string `blank:"" placeholder:"ADDRESS" help:"Serve /metrics here. Keep it off the public network."`
	Links   int    `default:"20000" help:"Carry at most this many links, at about 60 kB of memory each. A device has five or so."`
}

func (*gateCommand) Help() string {
	return "It connects callers to the newest roster's relays, mirrors and recovery addresses, and nowhere else. " +
		"It prints its URL for driftwood-ops bridges add, and keeps that in the file url in its folder. The URL is a secret.\n\n" +
		cli.Example("driftwood-ops gate --roster v48.roster --listen :443")
}

func (c *gateCommand) Run(ctx context.Context) error {
	if c.Links < 1 {
		return cli.Usagef("--links must be at least 1")
	}
	log := cli.BecomeDaemon(cli.LogFormat{})
	mirror, path, err := c.keptMirror(c.Dir)
	if err != nil {
		return err
	}
	// Two gates with one secret would be one gate to whoever seizes either.
	lock, err := durable.Lock(c.Dir)
	if err != nil {
		return fmt.Errorf("%s: %w: give each gate a folder of its own with --dir", c.Dir, err)
	}
	defer lock.Close()
	folder := bridges.GateFolder(c.Dir)
	secret, err := folder.Secret()
	if err != nil {
		return err
	}
	shut, err := folder.ShutList()
	if err != nil {
		return err
	}
	notes, err := folder.Notebook(shut)
	if err != nil {
		return err
	}
	// A link takes two files, and may have half a connection waiting behind it.
	if most := int(min(live.OpenFileLimit()/3, int64(c.Links))); most < c.Links {
		log.Warn("the limit on open files allows fewer links", "links", most)
		c.Links = most
	}
	newest := func() *roster.Bundle {
		if b, _ := mirror.Current(); !mirror.Withholding() {
			return b
		}
		return nil
	}
	first, _ := mirror.Current()
	tally := &bridges.Tally{File: folder.UsageFile(), Network: first.Fingerprint(), Roster: newest, MaxLinks: c.Links, Shut: shut.Has, CutOff: mirror.CutOff}
	out := egress.New(egress.Config{Wired: true})
	g := gate.New(gate.Config{Secret: secret, Roster: newest, Dial: out.DialContext, Lookup: out.Lookup(), Mirror: mirror, MaxLinks: c.Links, Owner: notes.Serve(shut.Serve(tally)), Shut: shut.Has})
	tally.Open = g.OpenLinks

	parts, ctx := errgroup.WithContext(cli.UntilStopped(ctx))
	if c.Metrics != "" {
		listener, err := net.Listen("tcp", c.Metrics)
		if err != nil {
			return err
		}
		parts.Go(func() error { return localweb.Serve(ctx, listener, tally.Metrics()) })
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	url := bridges.Gate{Address: reachableAt(listener), Secret: secret}.URL() + "\n"
	if err := durable.WriteFile(filepath.Join(c.Dir, "url"), []byte(url), 0o600); err != nil {
		log.Warn("cannot keep the URL", "error", err)
	}
	fmt.Fprint(cli.Stdout, url)
	parts.Go(func() error { mirror.Follow(ctx, c.client()); return nil })
	parts.Go(func() error { mirror.Poll(ctx, c.client()); return nil })
	parts.Go(func() error { keepNewest(ctx, mirror, path, log); return nil })
	parts.Go(func() error { tally.Keep(ctx, g.Links, log); return nil })
	parts.Go(func() error { return g.Serve(ctx, listener) })
	return parts.Wait()
}

// reachableAt names one of the machine's addresses for a listener that is on all of them, and a public one if it can.
func reachableAt(listener net.Listener) string {
	bound := listener.Addr().(*net.TCPAddr)
	if !bound.IP.IsUnspecified() {
		return bound.String()
	}
	best := net.IPv4(127, 0, 0, 1)
	own, _ := net.InterfaceAddrs() // without them, the operator puts the address in
	for _, address := range own {
		network, ok := address.(*net.IPNet)
		if ok && network.IP.IsGlobalUnicast() && (best.IsLoopback() || (best.IsPrivate() && !network.IP.IsPrivate())) {
			best = network.IP
		}
	}
	return net.JoinHostPort(best.String(), strconv.Itoa(bound.Port))
}
