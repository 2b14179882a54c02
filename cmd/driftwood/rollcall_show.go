package main

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

func (f format) printRollCall(w io.Writer, r localapi.RollCall, shown func(localapi.RollCall) string) error {
	if f.JSON {
		return cli.JSON(w, r)
	}
	_, err := fmt.Fprintln(w, shown(r))
	return err
}

// shownMark is the line that follows a message which is part of a roll call.
func shownMark(r localapi.RollCallMark) string {
	if r.ID == "" {
		return ""
	}
	shown := fmt.Sprintf("\n    ! in roll call %s, which is %s", r.ID, r.State)
	if r.Kind != "question" {
		shown += fmt.Sprintf(`: %s asked%s at %s, "%s"`, text.Safe(r.Caller), shownTeam(r.Team), localTime(r.Started), safeLines(r.Topic, " / "))
	}
	return shown
}

// briefMark goes before a text that is cut to one line.
func briefMark(r localapi.RollCallMark) string {
	if r.ID == "" {
		return ""
	}
	return fmt.Sprintf("  [roll call %.4s, %s]", r.ID, r.State)
}

func shownTeam(id string) string {
	if id == "" {
		return ""
	}
	return " " + text.Safe(id)
}

const callerRevoked = "the caller's phone has been revoked, so nobody reads an answer until they have a new one"

const (
	noAlarm     = "this roll call raises NO ALARM for people who have a duty desk, unless you manage one of their teams. Have a dispatcher start it"
	giveTheList = "give 'driftwood rollcall remind' the same --team or --to-file"
	uncounted   = "this device was restored or replaced, and no phone has yet said whether more people were asked"
)

// heldBack says, by hindrance, what becomes of the user's own answer.
var heldBack = map[string]string{
	"expired": "it has NOT left, because this device's roster has expired. It leaves by itself after the renewal. If it is urgent, use another channel too",
	"revoked": "it has NOT left, because this device has been revoked or replaced. Use another channel",
}

// keptAway says, by hindrance, why a caller gets no answers.
var keptAway = map[string]string{
	"expired": "its roster has expired",
	"revoked": "it has been revoked or replaced",
	"copied":  "a copy of it runs on another machine. Stop that, and keep 'driftwood run' going here",
	"no_room": "its disk is full",
}

// clockRemarks mark a time that is not the relays'.
var clockRemarks = map[string]string{"phone": " (by the phone's own clock)", "arrival": " (when it arrived)"}

func shownRollCall(r localapi.RollCall) string {
	state := r.State
	if r.State == "open" && !r.ValidUntil.IsZero() {
		state += " until " + localTime(r.ValidUntil)
	}
	shown := fmt.Sprintf("%s  %s  %s  %s: %s", r.ID, localTime(r.Started)+clockRemarks[r.TimeBy], state, text.Safe(withDisplayName(r.Caller, r.DisplayName, r.DeskName)), safeLines(r.Text, "\n    | "))
	if r.ClosingText != "" {
		shown += "\n    closed with: " + safeLines(r.ClosingText, "\n    | ")
	}
	if n := r.Counts; n != nil {
		shown += fmt.Sprintf("\n    %d help, %d not reached, %d reached, %d seen, %d safe, %d revoked", n.Help, n.NotReached, n.Reached, n.Seen, n.Safe, n.Revoked)
		if n.ReportedSafe > 0 {
			shown += fmt.Sprintf(", %d reported safe", n.ReportedSafe)
		}
		shown += shownCopy(r)
		if r.Backlog {
			shown += "\n    newer answers may be WAITING at the relays, so someone who is shown as safe may have called for help since"
		}
		if r.NoAlarm {
			shown += "\n    " + noAlarm
		}
		if r.Hindrance != "" && r.SharedBy != "" {
			shown += "\n    nobody counts as safe, since newer answers cannot reach this device or that one: " + keptAway[r.Hindrance]
		} else if r.Hindrance != "" {
			shown += "\n    nobody counts as safe, since newer answers cannot reach this device: " + keptAway[r.Hindrance]
		}
		if len(r.NotAsked) > 0 {
			shown += fmt.Sprintf("\n    %d of the team were NOT ASKED. 'driftwood rollcall remind' asks them", len(r.NotAsked))
		}
		if r.LateHelp {
			shown += "\n    someone has called for HELP since it was closed"
		}
		if r.Unconfirmed {
			shown += "\n    UNCONFIRMED: only other phones say that you asked this. If you did, give it to 'driftwood rollcall remind' with --question"
		} else if r.Recovered {
			shown += "\n    recovered from others' phones"
		}
		if r.TextCut {
			shown += "\n    this is only the start of the question: give 'driftwood rollcall remind' all of it with --question"
		}
		if r.Uncounted {
			shown += "\n    the table may LACK PEOPLE: " + uncounted
		}
		if n.Unknown > 0 && r.SharedBy != "" {
			shown += fmt.Sprintf("\n    %d of the %d who were asked are UNKNOWN here", n.Unknown, r.Asked)
		} else if n.Unknown > 0 {
			shown += fmt.Sprintf("\n    %d of the %d who were asked are UNKNOWN, because this device was restored or replaced. To reach them, %s.", n.Unknown, r.Asked, giveTheList)
		}
	}
	if len(r.Answers) > 0 {
		shown += "\n    you answered " + shownAnswer(r.Answers[len(r.Answers)-1], localTime)
	}
	if r.Delivery != "" {
		shown += " (" + r.Delivery + ")"
	}
	if r.Counts == nil && r.Hindrance != "" {
		shown += "\n    " + heldBack[r.Hindrance]
	}
	if r.Revoked {
		shown += "\n    " + callerRevoked
	}
	if r.HelpElsewhere {
		shown += "\n    you have called for HELP on " + r.AnsweredOn + ", and only that device can end the call"
	} else if r.AnsweredOn != "" {
		shown += "\n    you have answered on " + r.AnsweredOn
	}
	if r.Blocked && len(r.Answers) > 0 {
		shown += "\n    you have blocked its caller, who gets no text and no location"
	}
	if r.Owed {
		shown += "\n    you owe an answer: driftwood rollcall answer " + r.ID + " safe (or help)"
	}
	return shown
}

// shownCopy says how old another dispatcher's table is.
func shownCopy(r localapi.RollCall) string {
	if r.SharedBy == "" {
		return ""
	}
	shown := "\n    a copy of the table of " + r.SharedBy
	if !r.AsOf.IsZero() {
		shown += ", as of " + localTime(r.AsOf)
	}
	if r.Stale {
		shown += "\n    it may be OUT OF DATE, so nobody counts as safe. If that device is lost, use 'driftwood rollcall start --not-safe-in " + r.ID + "'"
	}
	return shown
}

func shownAnswer(a localapi.Answer, shownTime func(time.Time) string) string {
	return a.State + shownDetails(a.Details, shownTime)
}

func shownDetails(d localapi.Details, shownTime func(time.Time) string) (shown string) {
	if !d.Time.IsZero() {
		shown = "  " + shownTime(d.Time) + clockRemarks[d.TimeBy]
	}
	if d.Device != "" {
		shown += "  on " + d.Device
	}
	if d.Location != nil {
		shown += "  " + geoLink(d.Location)
	}
	if d.Text != "" {
		shown += `  "` + safeLines(d.Text, " / ") + `"`
	}
	return shown
}

// geoLink is empty for no location.
func geoLink(l *localapi.Location) (link string) {
	if l != nil {
		link = fmt.Sprintf("geo:%s,%s", degrees(l.Latitude), degrees(l.Longitude))
	}
	if l != nil && l.Accuracy > 0 {
		link += fmt.Sprintf(";u=%.0f", l.Accuracy)
	}
	return link
}

// display prints roll calls, and notes that the user has seen their questions. JSON is taken to be for a program.
func (f format) display(ctx context.Context, at *folder, calls []localapi.RollCall) error {
	for _, r := range calls {
		if err := f.printRollCall(os.Stdout, r, shownRollCall); err != nil {
			return err
		}
	}
	unseen := slices.DeleteFunc(calls, func(r localapi.RollCall) bool { return f.JSON || r.Counts != nil || r.Seen })
	if len(unseen) == 0 {
		return nil
	}
	return at.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		for _, r := range unseen {
			failure := client.Stream(ctx, http.MethodPost, namedRollCall{r.ID}.path()+"/seen", nil, nil)
			if localapi.CodeOf(failure) != localapi.CodeNoRollCall { // or it has gone since it was listed
				err = errors.Join(err, failure)
			}
		}
		return err
	})
}

func getAll[T any](ctx context.Context, client *localapi.Client, path string) (all []T, err error) {
	err = localapi.Each(ctx, client, http.MethodGet, path, nil, func(one T) error { all = append(all, one); return nil })
	return all, err
}

type rollCallList struct {
	folder
	format
}

func (rollCallList) Help() string { return cli.Example("driftwood rollcall list") }

func (c *rollCallList) Run(ctx context.Context) error {
	var calls []localapi.RollCall
	var status localapi.Status
	err := c.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		status, _ = localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
		calls, err = getAll[localapi.RollCall](ctx, client, "/v1/rollcalls")
		return err
	})
	if err != nil {
		return err
	}
	if why := whyBehind(status); why != "" {
		cli.Remarkf("There may be newer roll calls and answers: %s.", why)
	}
	return c.display(ctx, &c.folder, calls)
}

// whyBehind is empty if the device is taking in its mail.
func whyBehind(status localapi.Status) string {
	switch {
	case status.Revoked:
		return "this device has been revoked or replaced"
	case status.Expired:
		return "this device's roster has expired"
	case status.RoomWanted > 0:
		return "this device's disk is full. Free some space"
	case status.Copied:
		return "a copy of this device takes some of its mail"
	case len(status.Connected) == 0:
		return "this device is not connected. 'driftwood run' takes them in"
	case status.CatchingUp:
		return "this device is still taking in the mail that waits at its relays"
	}
	return ""
}

type rollCallShow struct {
	folder
	format
	namedRollCall
	CSV bool `help:"Print a table for a spreadsheet."`
}

func (rollCallShow) Help() string {
	return cli.Example("driftwood rollcall show 5c0f9e21d7b3a648", "driftwood rollcall show 5c0f --csv > flood.csv")
}

func (c *rollCallShow) Run(ctx context.Context) error {
	if c.CSV && c.JSON {
		return cli.Usagef("give --json or --csv, not both")
	}
	var call localapi.RollCall
	var people []localapi.Person
	var status localapi.Status
	err := c.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		call, err = localapi.One[localapi.RollCall](ctx, client, http.MethodGet, c.namedRollCall.path(), nil)
		if err != nil || call.Counts == nil {
			return err
		}
		status, _ = localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
		people, err = getAll[localapi.Person](ctx, client, c.namedRollCall.path()+"/people")
		return err
	})
	switch {
	case err != nil:
		return err
	case call.Counts == nil && c.CSV:
		return errors.New("only the caller of a roll call, and the dispatchers of its desk, have its table")
	case call.Counts == nil:
		return c.display(ctx, &c.folder, []localapi.RollCall{call})
	}
	people = slices.Insert(people, slices.IndexFunc(append(people, localapi.Person{}), func(p localapi.Person) bool { return p.State != "help" }), rowless(call)...)
	out := bufio.NewWriter(os.Stdout)
	c.printTable(out, people)
	err = out.Flush()
	for line := range strings.SplitSeq(shownRollCall(call), "\n") {
		cli.Remarkf("%s", line)
	}
	if why := whyBehind(status); why != "" {
		cli.Remarkf("There may be newer answers: %s.", why)
	}
	return err
}

// rowless stands in for the people whom a table lacks. Its own rows could otherwise read as if everyone were safe.
func rowless(call localapi.RollCall) (people []localapi.Person) {
	if unknown := call.Counts.Unknown; unknown > 0 {
		why := "this device has lost the list of who was asked"
		if call.SharedBy != "" {
			why = "this device's copy of the table lacks them"
		}
		people = append(people, localapi.Person{Name: fmt.Sprintf("(%d unknown)", unknown), State: "not_reached", Reason: why})
	}
	for _, name := range call.NotAsked {
		people = append(people, localapi.Person{Name: name, State: "not_reached", Reason: "they are in the team now, and were not asked"})
	}
	return people
}

// printTable leaves any error to the writer's Flush.
func (c *rollCallShow) printTable(out *bufio.Writer, people []localapi.Person) {
	if c.CSV {
		printSheet(out, people)
		return
	}
	for _, p := range people {
		if c.JSON {
			cli.JSON(out, p)
			continue
		}
		name := withDisplayName(p.Name, p.DisplayName, p.DeskName)
		fmt.Fprintf(out, "%-12s %s%s%s\n", p.State, text.Safe(name), shownDetails(p.Details, localTime), shownCheck(p))
		for _, remark := range remarksOn(p, localTime) {
			fmt.Fprintf(out, "%13s%s\n", "", remark)
		}
	}
}

// shownCheck says how lately the relays have vouched for a phone. Until the next check, a revocation goes unnoticed.
func shownCheck(p localapi.Person) string {
	switch {
	case !p.Checked.IsZero():
		return "  (phone checked " + localTime(p.Checked) + ")"
	case p.State == "safe":
		return "  (phone not checked yet)"
	}
	return ""
}

var doubtRemarks = map[string]string{
	"mail_lost":     "an answer may have been lost in a restore, and their phone has yet to confirm the latest",
	"new_phone":     "the answer is from a phone that has since been replaced",
	"order_unknown": "their phone was restored or replaced, so nothing shows which answer is the latest",
	"cell_down":     "this device's relays have been down, and may hold a newer answer: the phone is being asked again",
	"mail_waiting":  "more mail from this person is on its way in, and may have a newer answer",
	"not_receiving": "a newer answer could not reach this device now",
}

// remarksOn is all that a person's state leaves out.
func remarksOn(p localapi.Person, shownTime func(time.Time) string) []string {
	remarks := []string{doubtRemarks[p.Doubt], text.Safe(p.Reason)}
	if !p.AsOf.IsZero() && (p.State == "safe" || p.State == "reported_safe") {
		remarks = append(remarks, "as of "+shownTime(p.AsOf)+": this copy has no later answers")
	}
	if p.Revoked && p.State != "revoked" {
		remarks = append(remarks, "their phone has been revoked")
	}
	if p.Calling {
		remarks = append(remarks, "their call to the duty desk is open: see 'driftwood calls'")
	}
	if r := p.Report; r != nil {
		remark := fmt.Sprintf(`reported safe by %s  %s  "%s"`, text.Safe(withDisplayName(r.By, r.ByName, r.ByName)), shownTime(r.Time), safeLines(r.How, " / "))
		if p.State != "reported_safe" && p.State != "safe" {
			remark += " (this does not count against a call for help, or a later doubt)"
		}
		remarks = append(remarks, remark)
	}
	if p.Unasked {
		remarks = append(remarks, "they were not on the list")
	}
	if len(p.Answers) > 1 || (len(p.Answers) == 1 && p.Answers[0].State != p.State) {
		for _, a := range p.Answers {
			remarks = append(remarks, "answered "+shownAnswer(a, shownTime))
		}
	}
	return slices.DeleteFunc(remarks, func(remark string) bool { return remark == "" })
}

// sheetTime names its zone, since a sheet is read on other machines. It is empty for no time.
func sheetTime(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339)
}

// printSheet marks the file as UTF-8 only if a spreadsheet needs that, since the mark trips up simple scripts.
func printSheet(out *bufio.Writer, people []localapi.Person) {
	var sheet strings.Builder
	w := csv.NewWriter(&sheet)
	w.Write([]string{"name", "state", "time", "text", "place", "display_name", "remarks", "checked"})
	for _, p := range people {
		remarks := remarksOn(p, sheetTime)
		if p.TimeBy != "" {
			remarks = append(remarks, "the time is not sure"+clockRemarks[p.TimeBy])
		}
		w.Write([]string{textCell(p.Name), p.State, sheetTime(p.Time), textCell(p.Text), geoLink(p.Location), textCell(p.DisplayName), textCell(strings.Join(remarks, " | ")), sheetTime(p.Checked)})
	}
	w.Flush()
	if strings.ContainsFunc(sheet.String(), func(r rune) bool { return r > 127 }) {
		out.WriteString("\ufeff")
	}
	out.WriteString(sheet.String())
}

// convertible matches what a spreadsheet would take for a formula, a number, a date or a truth value.
var convertible = regexp.MustCompile(`(?i)^(\PL|(true|false)\s*$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?[ ./-]*\d[\d ,./-]*$)`)

// textCell puts an apostrophe before whatever would not stay text.
func textCell(cell string) string {
	cell = text.GuardInnerFormulas(safeLines(cell, "\n"))
	if convertible.MatchString(cell) {
		return "'" + cell
	}
	return cell
}
