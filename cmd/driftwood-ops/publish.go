package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type publishCommand struct {
	relayFlags
	writeOffFlag
	jsonFlag
	Via        []string      `placeholder:"ADDRESS" help:"Hand it to the relay at this address alone. May be repeated."`
	Wait       bool          `help:"Wait until every cell is safe to burn again."`
	Timeout    time.Duration `default:"30m" help:"With --wait, give up after this long, with exit status 4."`
	ShortLived bool          `help:"Publish it although it expires within three days."`
	Override   bool          `help:"Publish it although it undoes the live roster, because a thief signed that."`
	Unchecked  bool          `help:"Publish it although it cannot be fully checked, as when too few servers answer to show the live roster. The refusal says what you must check yourself."`
	DropLines  bool          `help:"Publish it although it drops a line that an old signer would not know, such as the web app's site."`
	Yes        bool          `short:"y" help:"At a terminal, go ahead without asking."`
	File       string        `arg:"" name:"roster" help:"The signed roster."`
}

func (*publishCommand) Help() string {
	return "It first compares the roster with the live one. Publishing a roster again does no harm.\n\n" + cli.Example("driftwood-ops publish --wait v48.roster")
}

type publicationLine struct {
	Version       uint64   `json:"version"`
	Took          []string `json:"took"`
	Missed        []string `json:"missed"`
	Settled       *bool    `json:"settled,omitempty"` // known only after a wait
	SafeToDestroy []string `json:"safe_to_destroy,omitempty"`
}

func (c *publishCommand) Run(ctx context.Context) error {
	for _, address := range c.Via {
		if err := roster.CheckAddress(address); err != nil {
			return cli.Usagef("--via: %w", err)
		}
	}
	b, err := cli.ReadRoster(c.File)
	if err != nil {
		return err
	}
	unasked := ops.Unasked(b)
	if err := unasked.WriteOff(c.WriteOff); err != nil {
		return cli.Usagef("%w\nFor a lost store, use driftwood-ops status --write-off", err)
	}
	r := b.Roster
	if err := c.checkLife(r); err != nil {
		return err
	}
	client := c.client()
	client.Memory = c.memory()
	client.Memory.Shun(unasked)
	if err := c.review(ctx, &client, b); err != nil {
		return err
	}
	client.Memory.Reseat(r)
	c.seen().Offer(b) // noteSeen reports a folder that cannot be written
	p, err := client.Publish(ctx, b, c.Via...)
	c.dropped().Settle(b, p)
	if err == nil || errors.Is(err, ops.ErrIndirect) {
		c.noteSeen(b)
	}
	if err != nil {
		return err
	}
	client.Memory.Reconcile(unasked)
	line := publicationLine{Version: r.Version, Took: []string{}, Missed: []string{}}
	for _, h := range slices.Concat(p.Relays, p.Mirrors) {
		if h.Err == nil {
			line.Took = append(line.Took, h.Name)
			continue
		}
		line.Missed = append(line.Missed, h.Name)
		if !h.Removed {
			cli.Remarkf("%s did not take it: %s.", h.Name, text.Safe(h.Err.Error()))
		}
	}
	for _, h := range p.Former {
		if h.Err != nil {
			cli.Remarkf("Warning: devices with an older roster still look at %s, which did not take this one: %s.", h.Name, text.Safe(h.Err.Error()))
		}
	}
	for _, warning := range c.droppedWarnings(b) {
		cli.Remarkf("Warning: %s.", warning)
	}
	if !p.Assured && len(c.Via) == 0 {
		cli.Remarkf("Warning: no cell has two relays that took it, so it may have reached only liars. Publish it again when more relays answer.")
	}
	if len(c.Via) == 0 {
		defer remarkOnCertificates(ctx, client, r, line.Missed)
	}
	if !c.JSON {
		fmt.Printf("Roster %d is published: %s.\n", r.Version, reach(p))
	}
	if c.Wait {
		var s *ops.Survey
		s, err = c.wait(ctx, client, unasked)
		line.Settled = new(err == nil)
		for _, warning := range append(s.Undelivering(), s.LackingCards()...) {
			cli.Remarkf("Warning: %s.", warning)
		}
		for _, relay := range s.RemovedRelays() {
			if relay.SafeToDestroy {
				line.SafeToDestroy = append(line.SafeToDestroy, relay.Title) // its replacement may have its name
			}
		}
		return errors.Join(err, c.print(line, "%s", strings.Join(verdict(s), "\n")))
	}
	if c.JSON {
		return c.print(line, "")
	}
	return nil
}

// checkLife stops a roster that would soon stop the network. A script may publish one that was
// just signed with a short --valid-for, since that is a choice, but not one that has run down.
func (c *publishCommand) checkLife(r *roster.Roster) error {
	warnOfExpiry(r)
	switch age := time.Since(r.Issued); {
	case c.ShortLived || time.Until(r.Expires) >= ops.ExpiryMargin:
	case age > 24*time.Hour:
		return fmt.Errorf("roster %d is dated %s ago, so this is an old file or the signer's clock is wrong: pass --short-lived to publish it all the same", r.Version, ops.Span(age))
	case c.asks():
		return cli.Confirm("Publish it all the same?")
	}
	return nil
}

func warnOfExpiry(r *roster.Roster) {
	if warning := ops.ExpiryWarning(r.Version, r.Expires, time.Now()); warning != "" {
		cli.Remarkf("Warning: %s.", warning)
	}
}

func reach(p *ops.Publication) string {
	share := func(handovers []ops.Handover, noun string) string {
		handovers = slices.DeleteFunc(slices.Clone(handovers), func(h ops.Handover) bool { return h.Removed })
		all := count(len(handovers), noun)
		return fmt.Sprintf("%d of %s", len(slices.DeleteFunc(handovers, func(h ops.Handover) bool { return h.Err != nil })), all)
	}
	if len(p.Mirrors) == 0 {
		return share(p.Relays, "relay") + " took it"
	}
	return share(p.Relays, "relay") + " and " + share(p.Mirrors, "mirror") + " took it"
}

// removedGrace is how long a removed relay that is not waited for may still take, once the cells
// are safe, so that an honest one is usually reported safe to destroy.
const removedGrace = 3 * time.Second

// wait returns the last survey, also with an error.
func (c *publishCommand) wait(ctx context.Context, client ops.Client, last *ops.Survey) (*ops.Survey, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var (
		reportedAt, unsafeLast = time.Now(), time.Now()
		reported               []string
	)
	client.Watch(ctx, last.Bundle, len(c.Via) == 0, func(s *ops.Survey) bool {
		last = s
		if s.Settled() {
			finishing := func(r ops.RelayState) bool { return r.Err == nil && !r.SafeToDestroy && !r.WrittenOff }
			return slices.ContainsFunc(s.RemovedRelays(), finishing) && time.Since(unsafeLast) < removedGrace
		}
		unsafeLast = time.Now()
		if time.Since(reportedAt) >= progressEvery {
			lines := waitingFor(s)
			for _, line := range lines {
				if !slices.Contains(reported, line) {
					cli.Remarkf("%s", line)
				}
			}
			reported, reportedAt = lines, time.Now()
		}
		return true
	})
	if !last.Settled() {
		return last, cli.WithStatus(cli.TimedOut, fmt.Errorf("not settled after %v: the relays go on by themselves, and driftwood-ops status shows how far they are", c.Timeout))
	}
	return last, nil
}

func waitingFor(s *ops.Survey) []string {
	unsafe := slices.DeleteFunc(slices.Clone(s.Cells), func(c ops.CellState) bool { return c.Safe })
	line := fmt.Sprintf("Waiting for %s of %d. In %s: %s.", count(len(unsafe), "cell"), len(s.Cells), unsafe[0].Name, unsafe[0].Holdups())
	return slices.Concat([]string{line}, losses(s), s.LostStores())
}
