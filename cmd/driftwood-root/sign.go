package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type consent struct {
	Yes bool `short:"y" help:"Go ahead without asking."`
}

func (c consent) ask(question string) error {
	if c.Yes {
		return nil
	}
	return cli.Confirm(question)
}

// signing holds the flags of every command that signs a roster.
type signing struct {
	folder
	Out           string         `placeholder:"FILE" help:"Where to write the roster."`
	ValidFor      *time.Duration `placeholder:"DURATION" help:"How long the roster is valid, such as 72h (default: 7d, or until the last one's end if that is later)."`
	NewClockEpoch bool           `help:"Make devices forget the dates of earlier rosters, after one was signed with a date in the future."`
	DryRun        bool           `help:"Show what would be signed, and stop. It needs no passphrase."`
	JSON          bool           `help:"Print the signed roster, as 'show --json' does."`
	consent
	keyfile.Flags
}

func (f *signing) terms() signer.Terms {
	t := signer.Terms{NewClockEpoch: f.NewClockEpoch}
	if f.ValidFor != nil {
		t.ValidFor = *f.ValidFor
	}
	return t
}

func (f *signing) check() error {
	if f.Out == "" && !f.DryRun {
		return cli.Usagef("say where to write the roster with --out FILE")
	}
	if f.ValidFor != nil && *f.ValidFor <= 0 {
		return cli.Usagef("--valid-for must be more than zero")
	}
	return checkOutput(f.Out, f.Dir)
}

// checkOutput finds what would keep a public file from being written, before anything is signed.
// Dir, if set, is a signer's folder that may not have been made yet.
func checkOutput(path, dir string) error {
	if path == "" {
		return nil
	}
	if err := signer.CheckNotOwn(path, dir); err != nil {
		return err
	}
	return cli.RosterOutput(path).Check()
}

func (f *signing) run(draft func(*signer.Signer) (*signer.Draft, error)) error {
	if err := f.check(); err != nil {
		return err
	}
	s, err := signer.Open(f.Dir)
	if err != nil {
		return err
	}
	defer s.Close()
	shown, err := draft(s)
	if err != nil {
		return err
	}
	fmt.Fprint(os.Stderr, shown)
	if f.DryRun {
		return nil
	}
	if err := f.ask("Is the date right, and shall this be signed?"); err != nil {
		return err
	}
	if err := f.unlock(s); err != nil {
		return err
	}
	// Drafted again, so that the wait for an answer is not taken off the roster's life.
	final, err := draft(s)
	if err != nil {
		return err
	}
	return f.release(s, final)
}

func (f *signing) unlock(s *signer.Signer) error {
	passphrase, err := f.Ask("the root key")
	if err != nil {
		return err
	}
	return s.Unlock(passphrase)
}

func (f *signing) release(s *signer.Signer, d *signer.Draft) error {
	bundle, err := s.Sign(d)
	if err != nil {
		return err
	}
	version := bundle.Roster.Version
	if err := cli.RosterOutput(f.Out).Write(bundle.Bytes()); err != nil {
		return fmt.Errorf("%w\nVersion %d is signed all the same: copy it from %s", err, version, s.LogPath(version))
	}
	cli.Remarkf("Signed version %d. Publish it with: driftwood-ops publish %s", version, text.Safe(f.Out))
	if f.JSON {
		return showJSON(bundle)
	}
	return nil
}

type signCommand struct {
	Plan string `required:"" placeholder:"FILE" help:"The cells, mirrors and enrollers, in TOML. 'show --plan' prints a roster's."`
	signing
}

func (*signCommand) Help() string {
	return cli.Example("driftwood-root sign --dir root --plan network.toml --out v1.roster")
}

func (c *signCommand) Run() error {
	plan, err := cli.ReadAs(c.Plan, signer.MaxPlan, signer.ParsePlan)
	if err != nil {
		return err
	}
	return c.run(func(s *signer.Signer) (*signer.Draft, error) { return s.Plan(plan, c.terms()) })
}

type renewCommand struct{ signing }

func (*renewCommand) Help() string {
	return cli.Example("driftwood-root renew --dir root --out v49.roster")
}

func (c *renewCommand) Run() error {
	return c.run(func(s *signer.Signer) (*signer.Draft, error) { return s.Renew(c.terms()) })
}

type burnCommand struct {
	Names []string `arg:"" name:"name" help:"A relay, or a cell for its three relays."`
	With  []string `sep:"none" placeholder:"FILE" help:"A replacement, as 'driftwood-relay init' described it. Give one for each relay, in order (default: spares)."`
	signing
}

func (*burnCommand) Help() string {
	return cli.Example("driftwood-root burn --dir root c01-b --out v48.roster",
		"driftwood-root burn --dir root c02 --with d.relay --with e.relay --with f.relay --out v49.roster")
}

func (c *burnCommand) Run() error {
	for i, typed := range c.Names {
		c.Names[i] = text.Name(typed)
	}
	with, err := readRelays(c.With)
	if err != nil {
		return err
	}
	return c.run(func(s *signer.Signer) (*signer.Draft, error) {
		if with == nil {
			return s.BurnForSpares(c.Names, c.terms())
		}
		return s.Burn(c.Names, with, c.terms())
	})
}

func readRelays(paths []string) (relays []roster.Relay, err error) {
	for _, path := range paths {
		relay, err := cli.ReadAs(path, signer.MaxPlan, signer.ParseRelay)
		if err != nil {
			return nil, err
		}
		relays = append(relays, relay)
	}
	return relays, nil
}

type catchUpCommand struct {
	Roster  string `arg:"" help:"The newest published roster."`
	Discard bool   `help:"Also give up the later rosters that were signed here and never published."`
	folder
	consent
}

func (*catchUpCommand) Help() string {
	return cli.Example("driftwood-root catch-up --dir root v49.roster")
}

func (c *catchUpCommand) Run() error {
	published, err := cli.ReadRoster(c.Roster)
	if err != nil {
		return err
	}
	s, err := signer.Open(c.Dir)
	if err != nil {
		return err
	}
	defer s.Close()
	changes, apply, err := s.CatchUp(published, c.Discard)
	if errors.Is(err, roster.ErrStale) {
		cli.Remarkf("The signer is not behind version %d, so its last roster stays as it is.", published.Roster.Version)
		return nil
	} else if err != nil {
		return err
	}
	cli.Remarkf("Version %d, issued %s, becomes the last roster.", published.Roster.Version, published.Roster.Issued.Format(time.RFC3339))
	for _, change := range changes {
		cli.Remarkf("  %s", change)
	}
	question := "Did your own operators sign it?"
	if c.Discard {
		question = "Is it the live roster, and is every file of a later one destroyed?"
	}
	if err := c.ask(question); err != nil {
		return err
	}
	return apply()
}
