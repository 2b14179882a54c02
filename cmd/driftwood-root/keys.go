package main

import (
	"fmt"
	"os"
	"time"

	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/roster"
)

// workFactor is lowered by the tests alone.
var workFactor = 0

func newPassphrase(f *keyfile.Flags, what string) (keyfile.Passphrase, error) {
	passphrase, err := f.AskNew(what)
	passphrase.WorkFactor = workFactor
	return passphrase, err
}

func loadSuccessor(f *keyfile.Flags, path string) (*signer.Successor, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	passphrase, err := f.Ask(path)
	if err != nil {
		return nil, err
	}
	return signer.LoadSuccessor(path, passphrase)
}

type keygenCommand struct {
	Out string `required:"" placeholder:"FILE" help:"The key file to make."`
	keyfile.Flags
}

func (*keygenCommand) Help() string { return cli.Example("driftwood-root keygen --out s1.key") }

func (c *keygenCommand) Run() error {
	if _, err := os.Stat(c.Out); err == nil {
		return keyfile.Exists(c.Out)
	}
	passphrase, err := newPassphrase(&c.Flags, "the new key")
	if err != nil {
		return err
	}
	successor, err := signer.Keygen(c.Out, passphrase)
	if err != nil {
		return err
	}
	_, err = fmt.Println(successor.Fingerprint())
	return err
}

type charterFlags struct {
	Successor []roster.Commitment `sep:"none" placeholder:"FINGERPRINT" help:"A key that may help to replace the new root, as keygen printed it. Repeat it; we recommend three."`
	Threshold *int                `placeholder:"N" help:"How many successors must sign (default: the smallest majority)."`
	Recovery  []string            `sep:"none" placeholder:"URL" help:"Where devices look for rosters whatever a stolen root says. Repeatable; a succession keeps the old ones unless given some."`
	MaxLife   *time.Duration      `placeholder:"DURATION" help:"The longest that a roster may be valid (default: 30d, or as before a succession)."`
}

func (f *charterFlags) charter() (signer.Charter, error) {
	c := signer.Charter{Successors: f.Successor, Recovery: f.Recovery}
	if len(f.Successor) == 0 {
		return c, cli.Usagef("name the new root's successors with --successor: 'driftwood-root keygen' makes one")
	}
	if f.Threshold != nil {
		c.Threshold = *f.Threshold
		if c.Threshold == 0 {
			return c, cli.Usagef("--threshold must be a majority of the successors, not 0")
		}
	}
	if f.MaxLife != nil {
		c.MaxLife = *f.MaxLife
		if c.MaxLife == 0 {
			return c, cli.Usagef("--max-life must be at least 1s")
		}
	}
	return c, nil
}

func warn(warnings []string) {
	for _, warning := range warnings {
		cli.Remarkf("Warning: %s", warning)
	}
}

type initCommand struct {
	folder
	Network string `required:"" placeholder:"NAME" help:"The network's name."`
	charterFlags
	NoRecovery bool `help:"Start without a --recovery URL, although a thief of the root could then keep devices for good."`
	consent
	keyfile.Flags
}

func (*initCommand) Help() string {
	return cli.Example(`driftwood-root init --dir root --network tideline --recovery https://example.org/tideline.roster \`,
		"    --successor FP1 --successor FP2 --successor FP3")
}

func (c *initCommand) Run() error {
	charter, err := c.charter()
	if err != nil {
		return err
	}
	warnings, err := charter.Check(c.Network)
	if err != nil {
		return cli.WithStatus(cli.WrongCall, err)
	}
	if err := signer.CheckUnused(c.Dir); err != nil {
		return err
	}
	if len(c.Recovery) == 0 && !c.NoRecovery {
		return cli.Usagef("without --recovery URL, a thief of the root can keep a device for good, and adding one later takes the successors' keys: give one, or pass --no-recovery")
	}
	warn(warnings)
	if len(warnings) > 0 && cli.Attended() {
		if err := c.ask("Changing that later takes the successors' keys. Start the network all the same?"); err != nil {
			return err
		}
	}
	passphrase, err := newPassphrase(&c.Flags, "the new root key")
	if err != nil {
		return err
	}
	record, err := signer.Init(c.Dir, c.Network, charter, passphrase)
	if err != nil {
		return err
	}
	fmt.Fprint(os.Stderr, signer.DescribeRecord(record))
	_, err = fmt.Println(record.Fingerprint())
	return err
}

type drillCommand struct {
	Key    string `required:"" placeholder:"FILE" help:"The successor key, where it is stored."`
	Roster string `required:"" placeholder:"FILE" help:"The newest roster."`
	keyfile.Flags
}

func (*drillCommand) Help() string {
	return cli.Example("driftwood-root drill --key s1.key --roster v49.roster")
}

func (c *drillCommand) Run() error {
	bundle, err := cli.ReadRoster(c.Roster)
	if err != nil {
		return err
	}
	successor, err := loadSuccessor(&c.Flags, c.Key)
	if err != nil {
		return err
	}
	if err := successor.Drill(bundle.Records); err != nil {
		return err
	}
	head := bundle.Head()
	_, err = fmt.Printf("The key works. It is a successor under key record %d of %s, which needs %d of %d.\n",
		head.Generation, head.Network, head.Threshold, len(head.Successors))
	return err
}
