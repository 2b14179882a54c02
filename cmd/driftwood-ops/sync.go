package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/hrsync"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type syncCommand struct {
	deskFlags
	jsonFlag
	offerFlags
	renumberedFlag
	Apply         string        `placeholder:"HASH" help:"Do what the preview with this hash showed, or else nothing."`
	Count         *int          `needs:"apply" placeholder:"N" help:"With --apply, how many names you expect to revoke. A script needs it for more than 20."`
	Wipe          bool          `help:"Also tell the revoked devices to erase themselves."`
	Revoke        []string      `placeholder:"NAME" help:"Also revoke this person who is missing from the export, or this unseen device. May be repeated."`
	RevokeMissing bool          `help:"Also revoke everyone who is missing. It is for an export that has only present staff."`
	UnseenFor     time.Duration `default:"30d" help:"List the further devices that no home relay has seen for so long."`
	Link          bool          `help:"Link those who were enrolled without an id to their rows, by the spelling of their names."`
	Renamed       bool          `help:"Everyone whose name has changed is the same person, and no newcomer with her id."`

	IDColumn      string   `group:"Unusual exports" placeholder:"HEADING" help:"The column with the employees' ids."`
	NameColumn    string   `group:"Unusual exports" placeholder:"HEADING" help:"The column with their whole names."`
	StatusColumn  string   `group:"Unusual exports" placeholder:"HEADING" help:"The column that says who has left, by a status or a date."`
	JobColumn     string   `group:"Unusual exports" placeholder:"HEADING" help:"The column with their jobs."`
	StationColumn string   `group:"Unusual exports" placeholder:"HEADING" help:"The column with their stations."`
	TeamColumn    string   `group:"Unusual exports" placeholder:"HEADING" help:"The column with their teams."`
	Active        []string `group:"Unusual exports" placeholder:"STATUS" sep:"none" help:"A status of present staff, or the word blank. May be repeated."`
	Left          []string `group:"Unusual exports" placeholder:"STATUS" sep:"none" help:"A status of leavers, or the word blank. May be repeated."`

	Export string `arg:"" help:"The HR export, as CSV."`
}

func (*syncCommand) Help() string {
	return "It invites new staff, signs changed names, and revokes those whom the export marks as having left. Without --apply it only shows that.\n\n" +
		cli.Example("driftwood-ops sync --roster v48.roster export.csv", "driftwood-ops sync --roster v48.roster export.csv --apply 5c0f93e1a7b2")
}

type planLine struct {
	Hash    string              `json:"hash"`
	Counts  map[hrsync.Kind]int `json:"counts"`
	Applied bool                `json:"applied"`
}

func (c *syncCommand) Run(ctx context.Context) error {
	if err := c.offerFlags.check(); err != nil {
		return err
	}
	data, err := cli.ReadFile(c.Export, staff.MaxSize)
	if err != nil {
		return err
	}
	hints := staff.Hints{ID: c.IDColumn, Name: c.NameColumn, Status: c.StatusColumn, Job: c.JobColumn, Station: c.StationColumn, Team: c.TeamColumn, Active: c.Active, Left: c.Left}
	export, err := staff.ReadExport(data, hints, time.Now())
	if export == nil || err != nil && !slices.ContainsFunc(export.Employees, func(e staff.Employee) bool { return e.Left }) {
		return fmt.Errorf("%s cannot be used:\n%w", c.Export, err)
	}
	remarkColumns(export)
	e, err := c.openToInvite(ctx)
	if err != nil {
		return err
	}
	e.Own = e.own
	register, err := e.PartialRegister(ctx, e.bundle)
	if err != nil {
		return err
	}
	network, err := c.network(ctx, e, register)
	if err != nil {
		return err
	}
	for i := range c.Revoke {
		c.Revoke[i] = text.Name(c.Revoke[i])
	}
	plan, doubts := hrsync.New(export, network, hrsync.Choices{Link: c.Link, Renumbered: c.Renumbered, Renamed: c.Renamed, Revoke: c.Revoke, RevokeMissing: c.RevokeMissing})
	if doubts != nil && len(plan.People) == 0 {
		return fmt.Errorf("%s cannot be used:\n%w", c.Export, doubts)
	}
	left := c.whatIsLeft(doubts, register, plan)
	summary := planLine{Hash: plan.Hash(c.Wipe, c.Web, c.ValidFor), Counts: make(map[hrsync.Kind]int)}
	for _, kind := range hrsync.Kinds {
		summary.Counts[kind] = plan.Count(kind)
	}
	if c.Apply == "" {
		if left != nil {
			cli.Remarkf("Warning: %v.", left)
		}
		remarkLastDispatchers(register, plan)
		return c.preview(plan, summary)
	}
	if text.Name(c.Apply) != summary.Hash {
		return errors.New("nothing was done, because the export, the network or the flags have changed since that preview: run this again without --apply")
	}
	if err := confirmRevoking(summary.Counts[hrsync.Revoke], c.Count, true); err != nil {
		return err
	}
	// The ids come first, so that a run which is cut short leaves no name without one.
	if err := e.NoteEmployees(e.bundle, plan.Employees); err != nil {
		return err
	}
	err = c.revoke(ctx, e, plan)
	if doubts == nil {
		err = errors.Join(err, c.welcome(ctx, e, export, plan), c.writeLists(e, register, plan))
	}
	if err := errors.Join(err, left, unconfirmed(register)); err != nil {
		return fmt.Errorf("%w\nThe sync is NOT complete. A new preview shows what is left", err)
	}
	summary.Applied = true
	return c.print(summary, "Done: %s. Everyone's name, and the list for driftwood team set --all --from, is in %s", countsInWords(summary.Counts), c.peoplePath())
}

// whatIsLeft says why a plan does less than the export asks for, or is nil.
func (c *syncCommand) whatIsLeft(doubts error, register *desk.Register, plan *hrsync.Plan) error {
	if doubts != nil {
		doubts = fmt.Errorf("%s cannot be used:\n%w\nUntil that is mended, sync only revokes those who plainly have left", c.Export, doubts)
	}
	if register.Unread == nil {
		return doubts
	}
	return errors.Join(doubts, fmt.Errorf("%s must wait for a cell that does not answer: %w", count(plan.Waiting, "row"), register.Unread))
}

// remarkLastDispatchers comes in the preview, while there is time to add another.
func remarkLastDispatchers(register *desk.Register, plan *hrsync.Plan) {
	for _, of := range register.Duty {
		seats := slices.DeleteFunc(slices.Clone(register.Holders), func(name string) bool { return cmp.Or(register.Further[name], name) != of })
		stays := func(seat string) bool {
			return !slices.Contains(plan.People, register.Seats[seat]) && !slices.Contains(plan.Devices, seat)
		}
		if len(seats) > 0 && !slices.ContainsFunc(seats, stays) {
			cli.Remarkf("Warning: this revokes the last device of the duty address %s. Give it another with driftwood-ops add-device --duty.", of)
		}
	}
}

func remarkColumns(export *staff.Export) {
	var used []string
	for _, what := range []string{"id", "name", "status", "job", "station", "team"} {
		if headings := export.Used[what]; headings != nil {
			used = append(used, fmt.Sprintf("%s from %s", what, strings.Trim(fmt.Sprintf("%q", headings), "[]")))
		}
	}
	cli.Remarkf("Read %s: %s.", count(len(export.Employees), "row"), strings.Join(used, ", "))
	if export.IsSilent {
		cli.Remarkf("Warning: everyone in it counts as present staff, since no field says who works here or has left. If a column says who has left, give it with --status-column.")
	}
}

func (c *syncCommand) network(ctx context.Context, e *enroller, register *desk.Register) (n hrsync.Network, err error) {
	n = hrsync.Network{Enrolled: make(map[string]bool), Reserved: make(map[string]bool), Invitations: make(map[string]string), NameInDoubt: register.NameInDoubt, Draw: e.DrawName}
	if register.Unread != nil {
		n.IsSilent = register.IsSilent
	}
	invited, err := desk.Invitations(desk.Dir(c.Dir), e.bundle)
	if err != nil {
		return n, err
	}
	n.Present = everyone(register, invited)
	for _, r := range invited {
		n.Invitations[r.Name] = r.State(time.Now())
	}
	if n.Employees, err = desk.Employees(desk.Dir(c.Dir), e.bundle); err != nil {
		return n, err
	}
	n.Seats = maps.Clone(register.Seats)
	for _, end := range register.Endings {
		n.Enrolled[end.Name] = true
	}
	for name := range register.Further {
		n.Reserved[name] = true
	}
	for _, name := range append([]string{register.Directory}, register.Duty...) {
		n.Reserved[name] = true
	}
	for _, name := range register.Holders {
		n.Enrolled[name] = true
		if _, known := n.Seats[name]; !known && (slices.Contains(register.Duty, name) || slices.Contains(register.Duty, register.Further[name])) {
			n.Seats[name] = ""
		}
	}
	n.Unseen = c.unseen(ctx, e, register)
	return n, nil
}

// unseen leaves out the devices of a cell that does not answer, which must not hold up a leaver's revocation.
func (c *syncCommand) unseen(ctx context.Context, e *enroller, register *desk.Register) map[string]time.Time {
	unseen, since := make(map[string]time.Time), time.Now().Add(-c.UnseenFor)
	if len(register.Joined) == 0 {
		return nil
	}
	census, missed := e.reporting("Listing devices").Devices(ctx, e.bundle)
	if missed != nil {
		cli.Remarkf("Warning: the list of unseen devices is incomplete: %v.", missed)
	}
	for _, d := range census.Devices {
		if joined, isFurther := register.Joined[d.Name]; isFurther && census.Knows(d.Cell) && !d.Connected && d.Seen.Before(since) && joined.Before(since) {
			unseen[d.Name] = d.Seen
		}
	}
	return unseen
}

func (c *syncCommand) preview(plan *hrsync.Plan, summary planLine) error {
	if len(plan.Steps) > 0 {
		out := newTable(c.JSON, "WHAT", "NAME", "ID", "WHO", "")
		for _, s := range slices.SortedStableFunc(slices.Values(plan.Steps), asPeopleRead) {
			out.row(s, s.Kind, s.Name, s.ID, s.DisplayName, s.Detail)
		}
		if err := out.flush(); err != nil {
			return err
		}
	}
	if missing := summary.Counts[hrsync.Missing]; missing > 0 {
		cli.Remarkf("Warning: the export lacks %d whom the desk knows. They keep their devices and teams. If they have left, add --revoke NAME, or --revoke-missing.", missing)
	}
	if summary.Counts[hrsync.Unseen] > 0 {
		cli.Remarkf("An unseen device may be in a camp. If it is gone, add --revoke NAME.")
	}
	if summary.Counts[hrsync.NoDevice] > 0 {
		cli.Remarkf("To give someone with no_device a new one, run invite --replace with a list of just her device's name.")
	}
	return c.print(summary, "Nothing is done yet: %s. To do that, add --apply %s", countsInWords(summary.Counts), summary.Hash)
}

// asPeopleRead orders each kind of step by the person, since a device's name may have been drawn at random.
func asPeopleRead(a, b hrsync.Step) int {
	return cmp.Or(slices.Index(hrsync.Kinds, a.Kind)-slices.Index(hrsync.Kinds, b.Kind), strings.Compare(a.DisplayName, b.DisplayName))
}

func countsInWords(counts map[hrsync.Kind]int) string {
	return fmt.Sprintf("link %d, invite %d, update %d, revoke %d", counts[hrsync.Link], counts[hrsync.Invite], counts[hrsync.Update], counts[hrsync.Revoke])
}

func (c *syncCommand) peoplePath() string { return filepath.Join(c.Out, "people.csv") }

// revoke puts leavers first, and has them wait for nothing else.
func (c *syncCommand) revoke(ctx context.Context, e *enroller, plan *hrsync.Plan) (err error) {
	if len(plan.People) > 0 {
		err = e.revokePeople(ctx, c.jsonFlag, plan.People, c.Wipe)
	}
	if len(plan.Devices) > 0 {
		err = errors.Join(err, e.revoke(ctx, c.jsonFlag, plan.Devices, c.Wipe))
	}
	return err
}

// welcome does the rest of a plan.
func (c *syncCommand) welcome(ctx context.Context, e *enroller, export *staff.Export, plan *hrsync.Plan) error {
	failures := []error{e.ShareSeats(ctx, e.bundle)}
	if len(plan.DisplayNames) > 0 {
		outcomes, err := e.SetDisplayNames(ctx, e.bundle, plan.DisplayNames)
		failures = append(failures, err, desk.Failures(outcomes))
	}
	return errors.Join(append(failures, c.invite(ctx, e, export, plan))...)
}

func (c *syncCommand) invite(ctx context.Context, e *enroller, export *staff.Export, plan *hrsync.Plan) error {
	if len(plan.Invited) == 0 {
		return nil
	}
	list := export.With(plan.Invited)
	sheet, err := c.sheet(list, c.Export)
	if err != nil {
		return err
	}
	invitations, err := c.offer(ctx, e, c.siteNotes(), list, func(taken desk.Taken) (bool, error) {
		return len(slices.Concat(taken.Working, taken.Revoked, taken.Joining)) == 0, nil // the export speaks for those who never joined
	})
	if err == nil {
		err = c.handOut(e, sheet, list, invitations)
	}
	if err != nil {
		return err
	}
	cli.Remarkf("The invitations are in %s. Keep driftwood-ops redeem running while people join.", sheet)
	told := slices.DeleteFunc(slices.Clone(plan.Employees), func(e desk.Employee) bool { return e.Told || !e.Synced })
	for i := range told {
		told[i].Told = true
	}
	return e.NoteEmployees(e.bundle, told)
}

// writeLists writes none that lacks some of the staff, since teams and the directory would drop them.
func (c *syncCommand) writeLists(e *enroller, register *desk.Register, plan *hrsync.Plan) error {
	if plan.LacksStaff {
		return fmt.Errorf("%s is NOT brought up to date, since it would lack some of those who wait", c.peoplePath())
	}
	return errors.Join(c.writePeople(plan), e.writeDirectory(c.Out, register))
}

// writePeople lists those whom the export lacks too, or one that was cut short would empty the teams.
func (c *syncCommand) writePeople(plan *hrsync.Plan) error {
	var people []staff.Employee
	for _, e := range plan.Employees {
		if e.Synced && !e.Left {
			people = append(people, staff.Employee{Person: staff.Person{Name: e.Name, ID: e.ID}, DisplayName: e.DisplayName, Job: e.Job, Station: e.Station, Teams: e.Teams})
		}
	}
	return replaceOwn(c.peoplePath(), staff.WritePeople(people), staff.IsPeople)
}
