package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type bridgesCommand struct {
	Show   bridgesShowCommand   `cmd:"" default:"withargs" help:"Show how each bridge is doing, or who knew one. The word show may be left out."`
	Add    bridgesAddCommand    `cmd:"" help:"List a web site as a bridge, and print its configuration."`
	Deal   bridgesDealCommand   `cmd:"" help:"Give three bridges to each device in a staff list."`
	Link   bridgesLinkCommand   `cmd:"" help:"Print one person's deal as a link, or draw its QR code."`
	Retire bridgesRetireCommand `cmd:"" help:"Take bridges out of use, and deal again to those who have them."`
	Shut   bridgesShutCommand   `cmd:"" help:"Have their gates refuse bridges that are retired."`
	Import bridgesImportCommand `cmd:"" help:"Take in the bridges and deals of another desk."`
}

func (*bridgesCommand) Help() string {
	return cli.Example("driftwood-ops bridges --dir desk --roster v48.roster")
}

func (f relayFlags) prober(b *roster.Bundle) bridges.Prober { return proberFor(f.client(), b) }

func proberFor(client ops.Client, b *roster.Bundle) bridges.Prober {
	// A request through a bridge takes two TLS handshakes.
	return bridges.Prober{Dial: egress.Default().DialContext, Patience: 2 * cmp.Or(client.Patience, ops.DefaultPatience), Roster: b}
}

func witnessesOf(file bridges.File, prober bridges.Prober) bridges.Witnesses {
	return bridges.Witnesses{File: file, Prober: prober, Warn: func(err error) { cli.Remarkf("Warning: %v.", err) }}
}

func (e *enroller) witnesses() bridges.Witnesses {
	return witnessesOf(e.bridges, proberFor(e.client, e.bundle))
}

// bridgesFile unlocks the ledger of bridges without asking any relay.
func (f *keyFlags) bridgesFile() (bridges.File, error) {
	key, err := f.unlock()
	if err != nil {
		return bridges.File{}, err
	}
	return bridges.FileIn(f.Dir, key), nil
}

type bridgesAddCommand struct {
	deskFlags
	Host    string `arg:"" help:"The site's name, with its port unless that is 443."`
	Gate    string `required:"" placeholder:"URL" help:"What driftwood-ops gate printed, or a file that holds it, which keeps the secret out of the list of processes. Put in the gate's public address, if that is another."`
	Reserve bool   `help:"Deal it only in place of a bridge that is retired."`
	Again   bool   `help:"Bring back a bridge that was retired. Whoever knew it still does."`
	Caddy   bool   `help:"Print a Caddyfile, and not nginx's configuration."`
	Site    string `default:"/var/www/html" placeholder:"DIR" help:"Where the server has the site's own pages (default: ${default})."`
	Cert    string `and:"tls" placeholder:"FILE" help:"Where it has the certificate chain. By default nginx takes certbot's, and Caddy gets its own."`
	Key     string `and:"tls" placeholder:"FILE" help:"Where it has the certificate's key."`
}

func (*bridgesAddCommand) Help() string {
	return "It also writes HOST.upstream.pem, which the site needs to check its gate's key. " +
		"Run it again to print the configuration again, or to move the bridge to another gate, which changes no deal.\n\n" +
		cli.Example("driftwood-ops bridges add recipes.example.org --gate https://203.0.113.7:443/SECRET --dir desk --roster v48.roster > recipes.conf")
}

func (c *bridgesAddCommand) Run(ctx context.Context) error {
	host, err := bridges.ParseHost(c.Host)
	if err != nil {
		return cli.WithStatus(cli.WrongCall, err)
	}
	g, err := readGate(c.Gate)
	if err != nil {
		return cli.WithStatus(cli.WrongCall, err)
	}
	site := bridges.Site{Pages: c.Site, Cert: c.Cert, Key: c.Key}
	if err := site.Check(); err != nil {
		return cli.WithStatus(cli.WrongCall, err)
	}
	b, err := c.read()
	if err != nil {
		return err
	}
	// The file that is given may be older than the site.
	last, _ := c.seen().Last(b)
	if c.ownOf(last, b).Roster.Web.SharesHost(host) {
		return fmt.Errorf("nothing was added: %w", errSiteIsBridge)
	}
	if _, err := c.prober(b).Ask(ctx, g); err != nil {
		return fmt.Errorf("nothing was added: %w. Check that it runs, and that its URL is whole and has its public address", err)
	}
	if err := c.prober(b).CheckCertificate(ctx, g); err != nil {
		return fmt.Errorf("nothing was added, since a web server could not check this gate's key. Upgrade the gate, and check its clock: %w", err)
	}
	file, err := c.bridgesFile()
	if err != nil {
		return err
	}
	added, err := witnessesOf(file, c.prober(b)).Add(ctx, host, g, c.Reserve, c.Again)
	if err != nil {
		return err
	}
	if (&url.URL{Host: host}).Hostname() == (&url.URL{Host: g.Address}).Hostname() {
		cli.Remarkf("Warning: the bridge has its gate's address, which every relay sees.")
	}
	if err := writeGateCert(g, site.GateCert(host)); err != nil {
		return fmt.Errorf("run this again: %w", err)
	}
	if c.Caddy {
		return site.Write(cli.Stdout, bridges.Caddy, added)
	}
	return site.Write(cli.Stdout, bridges.Nginx, added)
}

// writeGateCert puts into the current folder the file that the bridge's server needs at a path.
func writeGateCert(g bridges.Gate, onServer string) error {
	authority, err := g.Secret.Authority()
	if err != nil {
		return err
	}
	if err := durable.WriteFile(path.Base(onServer), authority, 0o644); err != nil {
		return err
	}
	cli.Remarkf("Wrote %s, by which the site knows its gate. Install it on the site's server as %s.", path.Base(onServer), onServer)
	return nil
}

func readGate(given string) (bridges.Gate, error) {
	if _, err := os.Stat(given); err != nil {
		return bridges.ParseGate(given)
	}
	return cli.ReadAs(given, 4<<10, func(file []byte) (bridges.Gate, error) { return bridges.ParseGate(string(text.Decode(file))) })
}

type bridgesShutCommand struct {
	deskFlags
	Bridges []string `arg:"" name:"bridge" help:"Their hosts, or their ids in alerts."`
}

func (*bridgesShutCommand) Help() string {
	return "Whoever has the server, or a phone that knew it, can then no longer use or flood its gate. Neither can those who still lack their new deal.\n\n" +
		cli.Example("driftwood-ops bridges shut recipes.example.org --dir desk --roster v48.roster")
}

func (c *bridgesShutCommand) Run(ctx context.Context) error {
	bundle, err := c.read()
	if err != nil {
		return err
	}
	file, err := c.bridgesFile()
	if err != nil {
		return err
	}
	ledger, err := witnessesOf(file, c.prober(bundle)).Read(ctx)
	if err != nil {
		return err
	}
	found, err := findBridges(ledger, c.Bridges)
	if err != nil {
		return err
	}
	for _, b := range found {
		if b.Use != bridges.Retired {
			return fmt.Errorf("nothing was shut: run driftwood-ops bridges retire %s first", b.Host)
		}
	}
	var failures []error
	for _, b := range found {
		if err := c.prober(bundle).ShutAnywhere(ctx, ledger, b); err != nil {
			failures = append(failures, fmt.Errorf("%s is NOT shut: %w", b.Host, err))
		} else {
			cli.Remarkf("%s is shut.", b.Host)
		}
	}
	return errors.Join(failures...)
}

func findBridges(l *bridges.Ledger, typed []string) (found []*bridges.Bridge, err error) {
	for _, name := range typed {
		b, err := l.Find(name)
		if err != nil {
			return nil, cli.WithStatus(cli.WrongCall, err)
		}
		found = append(found, b)
	}
	return found, nil
}

type bridgesImportCommand struct {
	keyFlags
	From               string `required:"" placeholder:"DIR" help:"The other desk's folder, or a backup."`
	FromPassphraseFile string `placeholder:"FILE" help:"Read that desk's passphrase from this file instead of asking."`
}

func (*bridgesImportCommand) Help() string {
	return "Only a desk's own key opens its ledger of bridges, so a new enroller needs this. It asks for the other desk's passphrase first.\n\n" +
		cli.Example("driftwood-ops bridges import --from desk --dir newdesk")
}

func (c *bridgesImportCommand) Run() error {
	source, err := (&keyFlags{dirFlag{c.From}, keyfile.Flags{PassphraseFile: c.FromPassphraseFile}}).bridgesFile()
	if err != nil {
		return err
	}
	theirs, err := source.Read()
	if err != nil {
		return err
	}
	if len(theirs.Bridges) == 0 {
		return fmt.Errorf("the desk in %s has no bridges", c.From)
	}
	file, err := c.bridgesFile()
	if err != nil {
		return err
	}
	merged, err := file.Update(func(l *bridges.Ledger) error { l.Merge(theirs); return nil })
	if err == nil {
		cli.Remarkf("This desk now knows %s and the deals of %s. Run driftwood-ops bridges deal to sign those with its own key.", count(len(merged.Bridges), "bridge"), count(len(merged.People), "name"))
	}
	return err
}

// orEmpty is for commands whose own work must not fail with the ledger of bridges.
func orEmpty(ledger *bridges.Ledger, err error) *bridges.Ledger {
	if err != nil {
		cli.Remarkf("Warning: it is not known who has which bridges: %v.", err)
		return new(bridges.Ledger)
	}
	return ledger
}

// bridgesKnown is for a command that says which bridges a phone knew. It warns if there may be more.
func (e *enroller) bridgesKnown(ctx context.Context) *bridges.Ledger {
	ledger := orEmpty(e.witnesses().Read(ctx))
	remarkGap(ledger)
	return ledger
}

const closeGapAdvice = "Run driftwood-ops bridges import with the newest ledger or, if that is lost, driftwood-ops bridges deal --everyone with the whole staff list"

func remarkGap(l *bridges.Ledger) {
	if !l.Gap.Noticed.IsZero() {
		cli.Remarkf("Warning: this desk's ledger lacks deals from before %s. A phone of that time may know any bridge, also one from the reserve.", moment(l.Gap.Noticed))
	}
	if l.Gap.Open {
		cli.Remarkf("%s.", closeGapAdvice)
	}
}

// remarkKnownBridges follows a revocation. A gate checks no cards, so the phones keep their bridges.
func remarkKnownBridges(l *bridges.Ledger, names []string) {
	var inUse []string
	for _, name := range names {
		known := l.Knew(name)
		if known != nil {
			cli.Remarkf("%s knew the bridges %s.", name, strings.Join(known, ", "))
		}
		inUse = append(inUse, slices.DeleteFunc(known, func(host string) bool { return l.Bridges[host].Use == bridges.Retired })...)
	}
	if len(inUse) > 0 {
		slices.Sort(inUse)
		cli.Remarkf("If a censor may have the phone, run: driftwood-ops bridges retire %s", strings.Join(slices.Compact(inUse), " "))
	}
}
