package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type dirFlag struct {
	Dir string `default:"${desk}" placeholder:"DIR" help:"The operator's folder, with the enroller's key and notes on removed relays (default: ${desk})."`
}

func (f dirFlag) empty() bool {
	_, err := os.Stat(desk.KeyPath(f.Dir))
	return errors.Is(err, fs.ErrNotExist)
}

func (f dirFlag) memory() *ops.Memory {
	return &ops.Memory{Dir: filepath.Join(f.Dir, "removed"), Failed: func(err error) {
		cli.Remarkf("Cannot keep a note on a removed relay for next time (%v): give a folder with --dir.", err)
	}}
}

// keyFlags is for the commands that need the enroller's key.
type keyFlags struct {
	dirFlag
	keyfile.Flags
}

func (f *keyFlags) unlock() (ed25519.PrivateKey, error) {
	if f.empty() {
		return nil, fmt.Errorf("there is no enroller in %s: give its folder with --dir, or create one with driftwood-ops enroller", f.Dir)
	}
	passphrase, err := f.Ask("the enroller's key")
	if err != nil {
		return nil, err
	}
	return keyfile.Load(desk.KeyPath(f.Dir), keyfile.Enroller, passphrase)
}

// deskFlags is for the commands in which an enroller talks to relays.
type deskFlags struct {
	keyFlags
	rosterFlag
	relayFlags
}

// lockFlag is for the commands that hold the enroller's key for as long as they run. Whoever takes
// the machine meanwhile can sign cards, and only the end of the process wipes a key for certain.
type lockFlag struct {
	LockAfter time.Duration `default:"12h" placeholder:"DURATION" help:"Stop, and so lock the enroller's key, ${since} (default: ${default})."`
}

// untilLocked returns a context that ends when the time is up, and a function that restarts that time.
func (f lockFlag) untilLocked(ctx context.Context) (_ context.Context, extend func()) {
	return f.untilLockedBy(ctx, func() time.Time { return time.Now().Round(0) })
}

// untilLockedBy also watches the wall clock, since a timer stands still while a laptop sleeps.
func (f lockFlag) untilLockedBy(ctx context.Context, wall func() time.Time) (_ context.Context, extend func()) {
	ctx, stop := context.WithCancel(ctx)
	var since atomic.Pointer[time.Time]
	timer := time.NewTimer(f.LockAfter)
	extend = func() {
		since.Store(new(wall()))
		timer.Reset(f.LockAfter)
	}
	extend()
	go func() {
		defer stop()
		for due := false; !due; {
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
				due = true
			case <-time.After(time.Second):
				due = wall().Sub(*since.Load()) >= f.LockAfter
			}
		}
		cli.Remarkf("Stopping after %s, so that the enroller's key is not left unlocked. Start again when it is needed.", ops.Span(f.LockAfter))
	}()
	return ctx, extend
}

// An enroller is an open desk, with the live roster.
type enroller struct {
	*desk.Desk
	bundle  *roster.Bundle
	own     *roster.Roster // the last that the operator knows for hers, which a command that ends something goes by
	client  ops.Client
	bridges bridges.File
	reopen  func() (*enroller, error) // finds the live roster again
}

// underLiveRoster runs a command that can be repeated, and runs it again whenever a newer roster has made it fail.
func (e *enroller) underLiveRoster(command func() ([]desk.Outcome, error)) ([]desk.Outcome, error) {
	for {
		outcomes, err := command()
		overtaken := func(o desk.Outcome) bool { return errors.Is(o.Err, desk.ErrNewerRoster) }
		if !errors.Is(err, desk.ErrNewerRoster) && !slices.ContainsFunc(outcomes, overtaken) {
			return outcomes, err
		}
		next, failure := e.reopen()
		if failure != nil || next.bundle.Rank() <= e.bundle.Rank() { // a relay may claim a roster that it cannot show
			return outcomes, err
		}
		*e = *next
	}
}

func (f *deskFlags) open(ctx context.Context) (*enroller, error) {
	e, err := f.openAny(ctx)
	if err != nil {
		return nil, err
	}
	return e, e.CheckActive(e.bundle.Roster)
}

// openAny does not ask whether the enroller is active.
func (f *deskFlags) openAny(ctx context.Context) (*enroller, error) {
	return f.openWith(ctx, sync.OnceValues(f.unlock))
}

func (f *deskFlags) openWith(ctx context.Context, unlock func() (ed25519.PrivateKey, error)) (*enroller, error) {
	given, err := f.read()
	if err != nil {
		return nil, err
	}
	last, err := f.seen().Last(given)
	if err != nil {
		return nil, err
	}
	client := f.client()
	client.Memory = f.memory()
	// The file may list a relay that has since been burned, which must not be told of any device.
	own, err := f.own(given)
	if err != nil {
		return nil, err
	}
	found := make(chan ops.Found, 1)
	// The search starts from the file even if that is not known to be hers, since her own relays may all be seized.
	go func() { found <- client.Find(ctx, ops.Own(last, given), last) }()
	key, err := unlock()
	if err != nil {
		return nil, err
	}
	live := <-found
	if live.BearsOut(own) {
		f.noteSeen(own)
	}
	e := &enroller{bundle: live.Bundle, client: client, bridges: bridges.FileIn(f.Dir, key)}
	e.reopen = func() (*enroller, error) { return f.openWith(ctx, unlock) }
	if e.bundle.Sum() != given.Sum() {
		cli.Remarkf("Using roster %d, which relays hold.", e.bundle.Roster.Version)
		if given.Rank() >= e.bundle.Rank() {
			cli.Remarkf("Warning: %s is NOT published. Only driftwood-ops publish does that.", f.Roster)
			given = cmp.Or(last, knownBy(given, e.bundle))
		}
	}
	for _, url := range live.Unheard {
		cli.Remarkf("Warning: %s shows no roster, so only the relays of roster %d say that it is the live one. If another desk has replaced them all, run this again with its file.",
			text.Safe(url), e.bundle.Roster.Version)
	}
	if err := f.warnOfUnseen(given, e.bundle); err != nil {
		return nil, err
	}
	e.own = f.ownOf(last, given).Roster
	warnOfExpiry(e.bundle.Roster)
	e.client.Key = key
	if e.Desk, err = desk.Open(f.Dir, key, e.client); err != nil {
		return nil, err
	}
	e.Accepted, e.Progress = e.own, progress("Talking to relays")
	// Relays are shown the ledger's rosters, so it must not get one that was signed and then discarded.
	published := live.BearsOut(given) || last != nil && given.Sum() == last.Sum()
	if !published || given.Rank() > e.bundle.Rank() || e.CheckActive(e.bundle.Roster) != nil {
		return e, nil
	}
	return e, e.Remember(given)
}

// knownBy returns the live roster if an unpublished file of the operator's follows from it, and otherwise the file.
func knownBy(file, live *roster.Bundle) *roster.Bundle {
	if len(file.Roster.Undoes(live.Roster)) > 0 {
		return file
	}
	return live
}

// openToSign first publishes what only a ledger of the first release knew.
func (f *deskFlags) openToSign(ctx context.Context) (*enroller, error) {
	e, err := f.open(ctx)
	if err != nil {
		return nil, err
	}
	outcomes, err := e.Upgrade(ctx, e.bundle)
	if err != nil {
		return nil, err
	}
	if err := desk.Failures(outcomes); err != nil {
		cli.Remarkf("Warning: only this desk knows of some old keys, so run driftwood-ops republish when the relays answer:\n%v", err)
	} else if len(outcomes) > 0 {
		cli.Remarkf("The relays now have the old keys and withdrawn invitations of %s, which only this desk knew.", count(len(outcomes), "name"))
	}
	return e, nil
}

func (e *enroller) reporting(doing string) ops.Client {
	client := e.client
	client.Progress = progress(doing)
	return client
}

const commonDuty = "gets everyone's duty addresses, since only another desk knows her own: run driftwood-ops duty --for with those"

// remarkLeft warns of all that a command has left undone without failing.
func remarkLeft(outcomes []desk.Outcome) {
	names := make(map[string][]string)
	for _, o := range outcomes {
		if o.Unwiped != nil && o.Err == nil {
			cli.Remarkf("Warning: %s: %v.", o.Name, o.Unwiped)
		}
		if o.Unnamed {
			cli.Remarkf("Warning: %s gets no display name, since another desk or a copy of this one has changed it. Run driftwood-ops names with today's list.", o.Name)
		}
		if o.CommonDuty {
			cli.Remarkf("Warning: %s %s.", o.Name, commonDuty)
		}
		if o.Unaware != nil && o.Missing == nil {
			cli.Remarkf("Warning: %s has not shown the card of %s. Some senders may miss that device until it has caught up.", desk.Some(o.Unaware), o.Name)
		}
		for _, relay := range o.Missing {
			names[relay] = append(names[relay], o.Name)
		}
	}
	for _, relay := range slices.Sorted(maps.Keys(names)) {
		cli.Remarkf("Warning: %s has not confirmed this for %s, and may serve an old device until it has. "+
			"It copies it from its cellmates when it can, and driftwood-ops status names it until then.", relay, desk.Some(names[relay]))
	}
}

// unfinished is the error of a command whose work the ledger keeps.
func unfinished(outcomes []desk.Outcome) error {
	err := desk.Failures(outcomes)
	if errors.Is(err, desk.ErrNotStored) || errors.Is(err, desk.ErrNoted) || errors.Is(err, desk.ErrNoOwners) || errors.Is(err, desk.ErrOthersLeft) {
		return fmt.Errorf("%w\nThe ledger has a note of it. When the relays can be reached, run driftwood-ops republish", err)
	}
	return err
}

type enrollerCommand struct {
	keyFlags
	jsonFlag
}

func (*enrollerCommand) Help() string {
	return "The public key goes in the plan's list of enrollers.\n\n" + cli.Example("driftwood-ops enroller --dir desk")
}

func (c *enrollerCommand) Run() error {
	obtain := c.unlock
	if c.empty() {
		obtain = c.create
	}
	key, err := obtain()
	if err != nil {
		return err
	}
	if _, err := desk.Open(c.Dir, key, nil); err != nil {
		return err
	}
	return c.print(map[string]any{"key": roster.KeyOf(key)}, "%s", roster.KeyOf(key))
}

func (c *enrollerCommand) create() (ed25519.PrivateKey, error) {
	passphrase, err := c.AskNew("the enroller's key")
	if err != nil {
		return nil, err
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(c.Dir); err != nil {
		return nil, err
	}
	return key, keyfile.Create(desk.KeyPath(c.Dir), keyfile.Enroller, key, passphrase)
}
