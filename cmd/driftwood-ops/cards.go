package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

type cardLine struct {
	Name    string   `json:"name"`
	Serial  uint64   `json:"serial,omitzero"`
	Revoked bool     `json:"revoked"`
	Pass    string   `json:"pass,omitzero"`
	Missing []string `json:"unconfirmed_by,omitempty"`
	Bridges []string `json:"bridges,omitempty"` // that the name's phones were dealt
}

type enrolCommand struct {
	deskFlags
	jsonFlag
	Out      string   `default:"." placeholder:"DIR" help:"Write each NAME.pass here."`
	Replace  bool     `help:"Give a known name to a new device. Its old device is cut off."`
	Another  bool     `help:"The one request is for a person's further device. Its name is hers with the number of her first free slot, as in amina--2."`
	Again    bool     `help:"With --replace, repeat a replacement that has written its pass. Its device keeps the name."`
	Yes      bool     `help:"With --replace, do not ask about mail that waits for an old device."`
	Direct   bool     `help:"The new device may call relays directly, even if its name was dealt bridges with --only."`
	Trust    []string `placeholder:"KEY" help:"Enrol this key although a disowned enroller revoked or replaced it. May be repeated."`
	Requests []string `arg:"" name:"request" help:"Request files, or folders of NAME.request files."`
}

func (*enrolCommand) Help() string {
	return "Anyone can make a request for any name, so take them only from people you know.\n\n" + cli.Example(
		"driftwood-ops enrol --dir desk --roster v1.roster --out passes amina.request",
		"driftwood-ops enrol --dir desk --roster v1.roster --out passes --replace amina-new-phone.request")
}

func (c *enrolCommand) Run(ctx context.Context) error {
	requests, err := readRequests(c.Requests)
	if err != nil {
		return err
	}
	if c.Another && (len(requests) > 1 || c.Replace) {
		return cli.Usagef("--another takes one request, and replaces nothing")
	}
	trusted, err := keyIDs("--trust", c.Trust)
	if err != nil {
		return err
	}
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(c.Out); err != nil {
		return err
	}
	if err := forEach("Checking the folder", len(requests), func(i int) error { return passOutput(c.Out, requests[i].Name).Check() }); err != nil {
		return fmt.Errorf("nobody was enrolled: %w", err)
	}
	if c.Replace {
		var names []string
		for _, request := range requests {
			names = append(names, request.Name)
		}
		e.remarkOtherDevices(ctx, names)
		if e.remarkWaiting(ctx, names) && !c.Yes && cli.Attended() {
			if err := cli.Confirm("Replace all the same?"); err != nil {
				return err
			}
		}
	}
	var spreading sync.WaitGroup
	defer spreading.Wait()
	var outcomes []desk.Outcome
	passes := &passDealer{enroller: e, direct: c.Direct}
	_, err = e.underLiveRoster(func() (_ []desk.Outcome, err error) {
		e.Meanwhile, e.CheckPass = spreading.Go, passes.check
		if c.Replace {
			e.Own = e.own
		}
		if c.Another {
			outcomes, err = e.EnrolInto(ctx, e.bundle, requests[0])
			return nil, err
		}
		// A replacement that has come as far as outcomes may have passes, and only the operator may repeat that.
		outcomes, err = e.Enrol(ctx, e.bundle, requests, desk.Leave{Replace: c.Replace, Again: c.Again, Trusted: trusted})
		return nil, err
	})
	if err != nil {
		return fmt.Errorf("nobody was enrolled:\n%w", err)
	}
	enrolled := slices.DeleteFunc(slices.Clone(outcomes), func(o desk.Outcome) bool { return o.Card == nil })
	var cards []*card.Card
	var freed []string
	for _, o := range enrolled {
		cards = append(cards, o.Card)
		if c.Direct {
			freed = append(freed, o.Name)
		}
	}
	postscripts := passes.deal(e.bundle, cards)
	pass := func(i int) cli.Output { return passOutput(c.Out, enrolled[i].Name) }
	err = forEach("Writing passes", len(enrolled), func(i int) error {
		postscript := postscripts[enrolled[i].Name]
		if postscript.Err != nil {
			return fmt.Errorf("%s gets no pass without its bridges, so repeat this command, with --again if it replaces: %w", enrolled[i].Name, postscript.Err)
		}
		return pass(i).Write(card.Pass{Card: enrolled[i].Card, Bundle: e.bundle, Postscript: postscript.Text}.Bytes())
	})
	for i := 0; err == nil && i < len(enrolled); i++ {
		o := enrolled[i]
		err = c.print(cardLine{Name: o.Name, Serial: o.Card.Serial, Pass: pass(i).Path, Missing: o.Missing}, "%s", pass(i).Path)
	}
	remarkCutOff(enrolled)
	remarkLeft(enrolled)
	return errors.Join(err, desk.Failures(outcomes), e.SetBridgesOnly(ctx, e.bundle, freed, false))
}

func remarkCutOff(outcomes []desk.Outcome) {
	var names []string
	for _, o := range outcomes {
		if o.CutOff && !errors.Is(o.Err, desk.ErrServed) {
			names = append(names, o.Name)
		}
	}
	if names != nil {
		cli.Remarkf("Cut off: the earlier device of %s.", desk.Some(names))
	}
}

func remarkRevoked(outcomes []desk.Outcome) {
	for _, o := range outcomes {
		if o.Revoked && o.Err == nil {
			cli.Remarkf("%s is revoked.", o.Name)
		}
	}
}

func remarkWithdrawn(outcomes []desk.Outcome) {
	var names []string
	for _, o := range outcomes {
		if o.Withdrew {
			names = append(names, o.Name)
		}
	}
	if names != nil {
		cli.Remarkf("A noted revocation withdraws every invitation for %s, also one that another desk has made since. If one is needed, invite again.", desk.Some(names))
	}
}

func keyIDs(flag string, typed []string) (map[wire.KeyID]bool, error) {
	ids := make(map[wire.KeyID]bool)
	for _, word := range typed {
		id, err := card.ParseKeyID(word)
		if err != nil {
			return nil, cli.Usagef("%s: %w", flag, err)
		}
		ids[id] = true
	}
	return ids, nil
}

func readRequests(args []string) (requests []*card.Request, err error) {
	var paths []string
	for _, arg := range args {
		if info, err := os.Stat(arg); err != nil || !info.IsDir() {
			paths = append(paths, arg)
			continue
		}
		entries, err := os.ReadDir(arg)
		if err != nil {
			return nil, err
		}
		before := len(paths)
		for _, entry := range entries {
			if strings.EqualFold(filepath.Ext(entry.Name()), ".request") && !strings.HasPrefix(entry.Name(), ".") { // a Mac leaves ._NAME on a stick
				paths = append(paths, filepath.Join(arg, entry.Name()))
			}
		}
		if len(paths) == before {
			return nil, fmt.Errorf("%s has no file whose name ends in .request", arg)
		}
	}
	requests = make([]*card.Request, len(paths))
	return requests, forEach("Reading requests", len(paths), func(i int) (err error) {
		requests[i], err = cli.ReadAs(paths[i], card.MaxRequestSize, card.ParseRequest)
		return err
	})
}

type republishCommand struct {
	deskFlags
	jsonFlag
	Keep     []string `placeholder:"NAME" help:"Finish this name's revocation, but spare any device that the desk did not know of when you ran revoke. May be repeated."`
	LastDesk bool     `help:"Tell relays that have lost every record to stop waiting for desks. Give it only when every other desk, and every copy of one, has republished or is gone."`
}

func (*republishCommand) Help() string {
	return "Run it after a command could not reach the relays, or after every relay lost its disk. It also finishes the revocations that reached too few relays.\n\n" +
		cli.Example("driftwood-ops republish --dir desk --roster v48.roster")
}

func (c *republishCommand) Run(ctx context.Context) error {
	e, err := c.openAny(ctx)
	if err != nil {
		return err
	}
	if e.Retired(e.bundle.Roster) {
		return c.handIn(ctx, e)
	}
	for i, typed := range c.Keep {
		c.Keep[i] = text.Name(typed)
	}
	e.Own, e.LastDesk = e.own, c.LastDesk
	e.Awaited = func(ctx context.Context) []string { return e.client.Survey(ctx, e.bundle).StillAwaited() }
	outcomes, err := e.Republish(ctx, e.bundle, c.Keep...)
	if err != nil {
		return errors.Join(err, desk.Failures(outcomes))
	}
	remarkRevoked(outcomes)
	remarkWithdrawn(outcomes)
	remarkLeft(outcomes)
	e.remarkUnstaffed(ctx)
	if err := desk.Failures(outcomes); err != nil {
		return fmt.Errorf("some names are NOT done:\n%w", err)
	}
	return c.print(map[string]int{"published": len(outcomes)}, "Published %s.", count(len(outcomes), "card"))
}

func (c *republishCommand) handIn(ctx context.Context, e *enroller) error {
	outcomes, err := e.HandIn(ctx, e.bundle)
	if err = errors.Join(err, desk.Failures(outcomes)); err != nil {
		return err
	}
	cli.Remarkf("This enroller is retired, so it has published only the revocations of old keys. Run driftwood-ops adopt at an active desk.")
	return c.print(map[string]int{"published": len(outcomes)}, "Published %s.", count(len(outcomes), "card"))
}
