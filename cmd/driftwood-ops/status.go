package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type writeOffFlag struct {
	dirFlag
	WriteOff []string `placeholder:"NAME" help:"Stop waiting, from now on, for this removed relay or its lost store, or for those of this cell. Mail that only they hold is given up."`
}

type statusCommand struct {
	rosterFlag
	relayFlags
	writeOffFlag
	jsonFlag
	Check  bool   `help:"Fail if anything needs an operator: any warning but that of no spare, or a cell that is not safe to burn."`
	Accept uint64 `placeholder:"VERSION" help:"Confirm that your own officers signed the live roster, which was published from elsewhere."`
}

func (*statusCommand) Help() string {
	return cli.Example("driftwood-ops status --roster v48.roster", "driftwood-ops status --roster v48.roster --check   # from a timer")
}

type relayLine struct {
	Name          string       `json:"name"`
	Cell          string       `json:"cell"`
	Up            bool         `json:"up"`
	Version       uint64       `json:"version"`
	Ready         bool         `json:"ready"`
	Settled       bool         `json:"settled"` // at the newest version
	Removed       bool         `json:"removed"`
	Devices       int64        `json:"devices"`
	Queued        int64        `json:"queued"`
	QueuedBytes   int64        `json:"queued_bytes"`
	Cards         int64        `json:"cards"`
	Room          int64        `json:"disk_free_bytes"`
	Alarm         bool         `json:"alarm"`
	LostStore     time.Time    `json:"lost_store,omitzero"`
	Copied        bool         `json:"copied"`
	WrittenOff    bool         `json:"written_off"`
	Spares        int64        `json:"spares"`
	WaitingFor    []string     `json:"waiting_for,omitempty"`
	Awaited       bool         `json:"awaited"`
	SafeToDestroy bool         `json:"safe_to_destroy"`
	SafeToBurn    bool         `json:"cell_safe_to_burn"`
	HeldUpBy      []ops.Holdup `json:"cell_held_up_by,omitempty"`
	Newest        uint64       `json:"newest_version"`
	Expires       time.Time    `json:"expires"`
	Release       int          `json:"release,omitzero"`
	Error         string       `json:"error,omitempty"`
}

// survey starts from the newest roster that the operator or a mirror has, which lists the fewest burned relays.
func (c *statusCommand) survey(ctx context.Context, client ops.Client, given, own *roster.Bundle) (*ops.Survey, error) {
	start := given
	if own.Rank() > given.Rank() {
		start = own
	}
	var s *ops.Survey
	// The relays may show a roster with other mirrors, which lead further.
	for start = client.Mirrored(ctx, start); s == nil || start != s.Bundle; {
		// What is written off now is not dialled now either, if this roster lists it as removed.
		unasked := ops.Unasked(start)
		for _, name := range c.WriteOff {
			unasked.WriteOff([]string{name})
		}
		client.Memory.Shun(unasked)
		if s = client.Survey(ctx, start); s.Bundle != start {
			start = client.Mirrored(ctx, s.Bundle)
		}
	}
	if err := s.WriteOff(c.WriteOff); err != nil {
		return nil, cli.WithStatus(cli.WrongCall, err)
	}
	if last, _ := c.seen().Last(given); len(c.WriteOff) > 0 && !s.Found().Held && (last == nil || last.Sum() != s.Bundle.Sum()) {
		return nil, fmt.Errorf("nothing is written off, because no two relays of a cell hold roster %d, and it may yet be discarded: publish it first", s.Bundle.Roster.Version)
	}
	client.Memory.Reconcile(s)
	return s, nil
}

// rosterWarnings names the changes that the operator has not seen. It remembers her roster, or a renewal of it.
func (f dirFlag) rosterWarnings(s *ops.Survey, own *roster.Bundle) []string {
	own = f.seen().OwnBeside(own, s.Bundle)
	live, unseen := s.Found(), f.unseenWarning(own, s.Bundle)
	// Every later roster has to follow the one that is remembered. A renewal with another lineage may be a thief's.
	if unseen == "" && s.Bundle.Roster.LastChange() == own.Roster.LastChange() {
		own = s.Bundle
	}
	if s.Fork == nil && live.BearsOut(own) {
		f.noteSeen(own)
	}
	if unseen != "" {
		return []string{unseen}
	}
	return nil
}

// outsideWarnings are those of the ledger, the mirrors, the site and the relays' several addresses.
func (f dirFlag) outsideWarnings(ctx context.Context, client ops.Client, s *ops.Survey) (warnings []string) {
	if folder := desk.Dir(f.Dir); folder.HasLedger() {
		live := s.Bundle
		if !slices.ContainsFunc(s.Relays, func(r ops.RelayState) bool { return r.Current }) {
			live = client.Live(ctx, live, nil)
		}
		var err error
		if warnings, err = desk.Outstanding(ctx, folder, live, client); err != nil {
			warnings = append(warnings, "the ledger cannot say what is left to revoke: "+err.Error())
		}
	}
	client.SiteNotes = f.siteNotes()
	for _, warning := range client.LookOut(ctx, s).Warnings {
		warnings = append(warnings, text.Safe(warning))
	}
	return append(warnings, f.droppedWarnings(s.Bundle)...)
}

func (c *statusCommand) Run(ctx context.Context) error {
	given, err := c.read()
	if err != nil {
		return err
	}
	own, err := c.own(given)
	if err != nil && (c.Accept == 0 || !errors.Is(err, errNoOwnRoster)) {
		return err
	}
	client := c.client()
	client.Memory = c.memory()
	s, err := c.survey(ctx, client, given, own)
	if err != nil {
		return err
	}
	r := s.Bundle.Roster
	if c.Accept == r.Version {
		if !s.Found().Held {
			return fmt.Errorf("roster %d is NOT accepted, because no two relays of a cell hold this one: give a published file with --roster", r.Version)
		}
		own = s.Bundle
		if err := c.seen().Accept(own); err != nil {
			return fmt.Errorf("roster %d is NOT accepted: %w", r.Version, err)
		}
	} else if c.Accept != 0 {
		return fmt.Errorf("the live roster is version %d, not %d: read its changes before you accept it. If these relays may be seized, give the file of version %[2]d with --roster", r.Version, c.Accept)
	}
	if err := printRelays(s, c.JSON); err != nil {
		return err
	}
	if !c.JSON {
		fmt.Printf("\nRoster %d of %s, valid until %s. Spares running: %s.\n%s\n", r.Version, r.Network, moment(r.Expires), s.SparesInWords(), strings.Join(verdict(s), "\n"))
	}
	warnings := slices.Concat(c.rosterWarnings(s, own), s.Warnings(), c.outsideWarnings(ctx, client, s))
	for _, warning := range warnings {
		cli.Remarkf("Warning: %s.", warning)
	}
	// This one fails no check, since an operator may keep her spares switched off.
	if c.Check && s.LacksSpares() {
		cli.Remarkf(`Warning: no spare is running. Unless you keep one switched off, the next burn must wait for a new server: follow "More servers" in runbooks.md.`)
	}
	switch {
	case c.Check && len(warnings) > 0:
		return errors.New("the network needs attention: see the warnings above")
	case c.Check && !s.Settled():
		return errors.New("the network needs attention: not every cell can afford to lose a relay")
	}
	return nil
}

func printRelays(s *ops.Survey, json bool) error {
	out := newTable(json, "RELAY", "CELL", "STATE", "VERSION", "DEVICES", "QUEUED", "DISK FREE", "RELEASE")
	spares := s.Spares()
	for _, r := range s.Relays {
		line := relayLine{
			Name: r.Name, Cell: r.Cell, Up: r.Up, Version: r.Status.Version, Ready: r.Status.Ready,
			Settled: r.State() == "settled" || r.SafeToDestroy, Removed: r.Removed,
			Devices: r.Status.Devices, Queued: r.Status.Queued, QueuedBytes: r.Status.QueuedBytes,
			Cards: r.Status.Cards, Room: r.Status.Room, Alarm: r.Status.Alarm, WaitingFor: r.Status.WaitingFor,
			Awaited: r.Awaited, SafeToDestroy: r.SafeToDestroy, Newest: s.Bundle.Roster.Version, Expires: s.Bundle.Roster.Expires,
			LostStore: r.Status.LostStore, Copied: r.Status.Copied, WrittenOff: r.WrittenOff || r.LossWrittenOff, Spares: spares,
		}
		if cell := s.Cell(r.Cell); cell != nil {
			line.SafeToBurn, line.HeldUpBy = cell.Safe, cell.HeldUpBy
		}
		state := r.State()
		if r.Removed {
			state = "removed, " + state
		}
		if r.Up {
			line.Release = cmp.Or(r.Status.Release, 4) // which does not say
			out.row(line, r.Name, r.Cell, state, line.Version, line.Devices, line.Queued, ops.Size(line.Room), line.Release)
			continue
		}
		if r.Err != nil {
			line.Error = r.Err.Error()
		}
		out.row(line, r.Name, r.Cell, state, "-", "-", "-", "-", "-", line.Error)
	}
	return out.flush()
}

// verdict says, in sentences, what is safe to burn and to destroy.
func verdict(s *ops.Survey) []string {
	lines := holdups(s)
	switch safe := len(s.Cells) - len(lines); {
	case len(lines) == 0:
		lines = append(lines, "Every cell is safe to burn.")
	case safe > 0:
		lines = append(lines, fmt.Sprintf("Safe to burn: the other %s.", count(safe, "cell")))
	}
	lines = append(lines, cures(s)...)
	for i, cell := range s.Cells {
		if copying := s.CopyingAcks(i); len(copying) > 0 {
			lines = append(lines, fmt.Sprintf("Cell %s is still copying acks to %s. Burning it before that ends loses no mail, "+
				"but a phone that is later restored or replaced may be sent some again.", cell.Name, strings.Join(copying, ", ")))
		}
	}
	for _, relay := range s.RemovedRelays() {
		lines = append(lines, fmt.Sprintf("Removed relay %s: %s.", relay.Title, relay.Fate()))
	}
	return append(lines, losses(s)...)
}

func holdups(s *ops.Survey) (lines []string) {
	for _, cell := range s.Cells {
		if !cell.Safe {
			lines = append(lines, fmt.Sprintf("Cell %s is NOT safe to burn: %s.", cell.Name, cell.Holdups()))
		}
	}
	return lines
}

// cures keeps "NOT safe to burn" from stopping the one burn that is needed.
func cures(s *ops.Survey) (lines []string) {
	var dead []string
	for i, cell := range s.Cells {
		var down []string
		for _, relay := range s.Seats(i) {
			if !relay.Up {
				down = append(down, relay.Name)
			}
		}
		switch {
		case len(down) == 1:
			lines = append(lines, fmt.Sprintf("If %[1]s is seized or gone for good, burn it now. On the signer: driftwood-root burn %[1]s --out v%[2]d.roster",
				down[0], s.Bundle.Roster.Version+1))
		case len(down) > 1:
			lines = append(lines, fmt.Sprintf(`If %s are seized or gone for good, follow "Seized cell" in runbooks.md.`, strings.Join(down, " and ")))
			dead = append(dead, cell.Name)
		}
	}
	if dead != nil {
		lines = append(lines, s.Outage(dead))
	}
	return lines
}

// losses says what may be lost with the relays that are gone, and how to stop waiting for them.
func losses(s *ops.Survey) []string {
	var waitedFor []string
	for _, relay := range s.RemovedRelays() {
		if relay.Gone() {
			waitedFor = append(waitedFor, relay.Name)
		}
	}
	if waitedFor == nil {
		return nil
	}
	return append(s.Losses(), "If there is no getting back to them, stop waiting with --write-off "+strings.Join(waitedFor, ","))
}
