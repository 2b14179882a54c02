package localapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/text"
)

// RollCall is one that the device has started, or has been asked in.
type RollCall struct {
	ID          string    `json:"id"`
	Caller      string    `json:"caller"`
	DisplayName string    `json:"display_name,omitempty"`
	DeskName    string    `json:"desk_name,omitempty"`
	Mine        bool      `json:"mine"`
	Text        string    `json:"text"`
	Team        string    `json:"team,omitempty"`
	Started     time.Time `json:"started"`
	ValidUntil  time.Time `json:"valid_until,omitzero"`
	TimeBy      string    `json:"time_by,omitempty"` // of those two, unless they are the relays'
	State       string    `json:"state"`             // open, closed or expired
	ClosingText string    `json:"closing_text,omitempty"`
	Asked       int       `json:"asked"`
	Hindrance   string    `json:"hindrance,omitempty"`
	PutAway     bool      `json:"put_away,omitempty"`
	Alerts      int       `json:"alerts"` // grows whenever it has something urgent for the user

	SharedBy string    `json:"shared_by,omitempty"` // another device of this one's duty address, of whose table this is a copy
	AsOf     time.Time `json:"as_of,omitzero"`
	Stale    bool      `json:"stale,omitempty"`

	Backlog     bool     `json:"backlog,omitempty"`  // answers are waiting at the relays, so any row may be out of date
	NoAlarm     bool     `json:"no_alarm,omitempty"` // some phones may keep it from their users
	Counts      *Counts  `json:"counts,omitempty"`
	Recovered   bool     `json:"recovered,omitempty"`
	TextCut     bool     `json:"text_cut,omitempty"`
	Uncounted   bool     `json:"uncounted,omitempty"`
	Unconfirmed bool     `json:"unconfirmed,omitempty"`
	LateHelp    bool     `json:"late_help,omitempty"`
	NotAsked    []string `json:"not_asked,omitempty"` // they have joined its team since

	Owed          bool     `json:"owed"`
	Quiet         bool     `json:"quiet,omitempty"`      // its caller has no authority here
	Blocked       bool     `json:"blocked,omitempty"`    // the user has blocked its caller
	HearsHelp     bool     `json:"hears_help,omitempty"` // its caller gets what the user says in a call for help
	HelpDue       bool     `json:"help_due,omitempty"`   // her call for help is about to be given as an answer
	Seen          bool     `json:"seen"`
	Answers       []Answer `json:"answers,omitempty"`
	Delivery      string   `json:"delivery,omitempty"`       // of the last of those
	Revoked       bool     `json:"revoked,omitempty"`        // the caller's phone is
	AnsweredOn    string   `json:"answered_on,omitempty"`    // another of the user's devices
	HelpElsewhere bool     `json:"help_elsewhere,omitempty"` // and only that one can end her call for help

	Behind bool   `json:"behind,omitempty"` // it was to catch up, and answers may still wait at the relays
	Code   string `json:"code,omitempty"`   // CodeTimeout, if a wait ran out
}

// Counts says how many people are in each state.
type Counts struct {
	Help         int `json:"help"`
	NotReached   int `json:"not_reached"`
	Reached      int `json:"reached"`
	Seen         int `json:"seen"`
	Safe         int `json:"safe"`
	Revoked      int `json:"revoked"`
	ReportedSafe int `json:"reported_safe"`
	Unknown      int `json:"unknown"` // they were asked, and may have no row
}

// Answer is safe or help.
type Answer struct {
	State string `json:"state"`
	Details
}

// Details are the rest of an answer.
type Details struct {
	Time     time.Time `json:"time,omitzero"`
	TimeBy   string    `json:"time_by,omitempty"` // phone or arrival, unless it is the relays'
	Device   string    `json:"device,omitempty"`  // that gave it, if she has several
	Text     string    `json:"text,omitempty"`
	Location *Location `json:"location,omitempty"`
}

// Person is a row of a roll call's table.
type Person struct {
	Name        string `json:"name"`
	DisplayName string `json:"display_name,omitempty"`
	DeskName    string `json:"desk_name,omitempty"`
	State       string `json:"state"`
	Details
	Answers []Answer    `json:"answers,omitempty"`
	Doubt   string      `json:"doubt,omitempty"`
	Revoked bool        `json:"revoked,omitempty"`
	Unasked bool        `json:"unasked,omitempty"`
	Reason  string      `json:"reason,omitempty"`
	Checked time.Time   `json:"checked,omitzero"`  // when relays last confirmed that her phone has her name
	AsOf    time.Time   `json:"as_of,omitzero"`    // in a copy, the time up to which it has her answers
	Calling bool        `json:"calling,omitempty"` // her call to this duty desk is open
	Report  *SafeReport `json:"report,omitempty"`
}

// SafeReport is a dispatcher's word that someone is safe.
type SafeReport struct {
	By     string    `json:"by"`
	ByName string    `json:"by_name,omitempty"`
	How    string    `json:"how"`
	Time   time.Time `json:"time"`
}

// RollCallMark says which part of a roll call a message is, and tells that roll call from any other.
type RollCallMark struct {
	ID    string `json:"id"`
	Kind  string `json:"kind"`
	State string `json:"state"`

	Caller  string    `json:"caller"`
	Topic   string    `json:"topic,omitempty"` // the start of the question
	Team    string    `json:"team,omitempty"`
	Started time.Time `json:"started"`

	Quiet bool `json:"quiet,omitempty"`
}

// Audience is a team, some names, or everyone who is not safe in an earlier roll call.
type Audience struct {
	Team      string   `json:"team,omitempty"`
	To        []string `json:"to,omitempty"`
	NotSafeIn string   `json:"not_safe_in,omitempty"`
}

// Question starts a roll call, or adds people to one.
type Question struct {
	Text string `json:"text,omitempty"`
	Audience
}

const maxQuestionJSON = 6*device.MaxRollCallText + 80*MaxRecipients

func rollCallOf(r device.RollCall) RollCall {
	shown := RollCall{
		ID: r.ID, Caller: r.Caller, Mine: r.Mine, Text: r.Text, Team: r.Team, Started: r.Started.UTC(), ValidUntil: r.ValidUntil.UTC(),
		State: r.Phase.String(), ClosingText: r.ClosingText, Asked: r.Asked, Recovered: r.Recovered, LateHelp: r.LateHelp,
		DisplayName: r.DisplayName, DeskName: r.DeskName, Revoked: r.Revoked, TimeBy: r.TimeBy.String(), Hindrance: r.Hindrance.String(), TextCut: r.TextCut,
		Unconfirmed: r.Unconfirmed, Uncounted: r.Uncounted, PutAway: r.PutAway, Alerts: r.Alerts, NotAsked: r.NotAsked,
		SharedBy: r.SharedBy, AsOf: r.AsOf.UTC(), Stale: r.Stale, NoAlarm: r.NoAlarm, Backlog: r.Backlog, Blocked: r.Blocked, HearsHelp: r.HearsHelp, HelpDue: r.HelpDue,
		Owed: r.Owed, Quiet: r.Quiet, AnsweredOn: r.AnsweredOn, HelpElsewhere: r.HelpElsewhere, Seen: r.Seen, Answers: mapped(r.Answers, rollCallAnswer),
	}
	if n := r.Counts; r.Mine || r.SharedBy != "" {
		shown.Counts = &Counts{n[device.Help], n[device.NotReached], n[device.Reached], n[device.Seen], n[device.Safe], n[device.Revoked], n[device.ReportedSafe], r.Unknown}
	}
	if len(r.Answers) > 0 {
		shown.Delivery = r.Delivery.String()
	}
	return shown
}

func rollCallAnswer(a device.Answer) Answer {
	return Answer{a.State.String(), Details{a.Time.UTC(), a.TimeBy.String(), a.Device, a.Text, (*Location)(a.Location)}}
}

func rollCallPerson(p device.Person) Person {
	shown := Person{
		Name: p.Name, DisplayName: p.DisplayName, DeskName: p.DeskName, State: p.State.String(), Answers: mapped(p.Answers, rollCallAnswer),
		Doubt: p.Doubt.String(), Revoked: p.Revoked, Unasked: p.Unasked, Reason: p.Reason, Checked: p.Checked, AsOf: p.AsOf.UTC(), Calling: p.Calling,
	}
	if r := p.Report; r != nil {
		shown.Report = &SafeReport{r.By, r.ByName, r.How, r.Time.UTC()}
	}
	if p.Answer != nil {
		shown.Details = rollCallAnswer(*p.Answer).Details
	}
	return shown
}

func (s *server) routeRollCalls(mux *http.ServeMux) {
	calls := s.device.RollCalls()
	mux.Handle("GET /v1/rollcalls", route(s.rollCalls))
	mux.Handle("GET /v1/rollcalls/{call}/people", route(s.people, "state", "match", "offset", "limit"))
	mux.Handle("GET /v1/rollcalls/{call}", s.oneRollCall(func(_ *call, id string, _ terms) (device.RollCall, error) { return calls.Find(id) }))
	mux.Handle("POST /v1/rollcalls", s.oneRollCall(s.startRollCall, "id", "valid_for"))
	mux.Handle("POST /v1/rollcalls/{call}/seen", s.oneRollCall(func(c *call, id string, _ terms) (device.RollCall, error) { return calls.See(c.Context(), id) }))
	mux.Handle("POST /v1/rollcalls/{call}/answer", s.oneRollCall(s.answerRollCall, "state", "location", "id"))
	mux.Handle("POST /v1/rollcalls/{call}/remind", s.oneRollCall(s.remind, "id"))
	mux.Handle("POST /v1/rollcalls/{call}/close", s.oneRollCall(s.closeRollCall))
	mux.Handle("POST /v1/rollcalls/{call}/put-away", s.oneRollCall(func(c *call, id string, _ terms) (device.RollCall, error) { return calls.PutAway(c.Context(), id) }))
	mux.Handle("POST /v1/rollcalls/{call}/people/{name}/report", s.oneRollCall(s.reportSafe))
	mux.Handle("POST /v1/rollcalls/{call}/people/{name}/withdraw", s.oneRollCall(func(c *call, id string, _ terms) (device.RollCall, error) {
		return calls.WithdrawReport(c.lasting(), id, text.Name(c.PathValue("name")))
	}))
	mux.Handle("DELETE /v1/rollcalls/{call}", route(s.deleteRollCall, "despite_help"))
}

// oneRollCall serves a call that answers with a roll call, once its messages have come as far as was asked.
func (s *server) oneRollCall(act func(c *call, id string, t terms) (device.RollCall, error), parameters ...string) http.Handler {
	return route(func(c *call) error {
		t, err := c.terms()
		if err != nil {
			return err
		}
		t.Key = cmp.Or(t.Key, c.Header.Get(sendIDHeader))
		catchUp, err := c.flag("catch_up")
		if err != nil {
			return err
		}
		r, err := act(c, c.PathValue("call"), t)
		if err != nil {
			return err
		}
		if !c.query.Has("wait") {
			t.wait = device.Queued
		}
		if t.wait == device.Queued && !catchUp {
			return c.line(rollCallOf(r))
		}
		ctx, cancel := context.WithDeadline(c.Context(), t.deadline)
		defer cancel()
		waited := s.device.RollCalls().Wait(ctx, r.ID, t.wait)
		if waited != nil && !errors.Is(waited, context.DeadlineExceeded) {
			return waited
		}
		behind, err := s.catchUp(c, t.deadline)
		if err != nil {
			return err
		}
		r, err = s.device.RollCalls().Find(r.ID)
		if err != nil {
			return err
		}
		shown := rollCallOf(r)
		shown.Code, shown.Behind = CodeFor(waited), behind
		return c.line(shown)
	}, append(parameters, "wait", "timeout", "catch_up")...)
}

func (s *server) rollCalls(c *call) error {
	calls, err := s.device.RollCalls().List()
	for _, r := range calls {
		c.line(rollCallOf(r))
	}
	return err
}

func (s *server) people(c *call) error {
	offset, offsetErr := c.number("offset", 0)
	limit, limitErr := c.number("limit", math.MaxInt32)
	if err := errors.Join(offsetErr, limitErr); err != nil || limit == 0 {
		return err
	}
	chosen := device.Selection{Match: c.query.Get("match"), Offset: int(min(offset, math.MaxInt32)), Limit: int(min(limit, math.MaxInt32))}
	for name := range strings.SplitSeq(c.query.Get("state"), ",") {
		if state, known := device.ParsePersonState(name); known {
			chosen.States = append(chosen.States, state)
		} else if c.query.Has("state") {
			return badRequest("a state is help, not_reached, reached, seen, safe, revoked or reported_safe, not %q", name)
		}
	}
	people, err := s.device.RollCalls().People(c.PathValue("call"), chosen)
	for _, p := range people {
		c.line(rollCallPerson(p))
	}
	return err
}

func (s *server) startRollCall(c *call, _ string, t terms) (none device.RollCall, err error) {
	var validFor time.Duration
	if c.query.Has("valid_for") {
		validFor, err = time.ParseDuration(c.query.Get("valid_for"))
		if err != nil || validFor <= 0 {
			return none, badRequest("valid_for must be a duration such as 6h")
		}
	}
	var q Question
	if err := c.readJSON(maxQuestionJSON, &q, `{"text":"Are you safe?","to":["amina","bilal"]}`); err != nil {
		return none, err
	}
	return s.device.RollCalls().Start(c.lasting(), device.Question{Text: q.Text, Team: q.Team, To: mapped(q.To, text.Name), NotSafeIn: q.NotSafeIn, ValidFor: validFor, Key: t.Key})
}

func (s *server) answerRollCall(c *call, id string, t terms) (device.RollCall, error) {
	state, known := device.ParsePersonState(c.query.Get("state"))
	if !known {
		return device.RollCall{}, badRequest("state must be safe or help")
	}
	body, err := c.body(device.MaxBody)
	if err != nil {
		return device.RollCall{}, err
	}
	return s.device.RollCalls().Answer(c.Context(), id, device.Answer{State: state, Text: string(body), Location: t.Location, Key: t.Key})
}

func (s *server) remind(c *call, id string, t terms) (none device.RollCall, err error) {
	var more Question
	if c.ContentLength != 0 {
		err = c.readJSON(maxQuestionJSON, &more, `{"to":["amina","bilal"]}`)
	}
	switch {
	case err != nil:
		return none, err
	case (more.Team != "" && len(more.To) > 0) || more.NotSafeIn != "":
		return none, badRequest("give either to or team")
	}
	return s.device.RollCalls().RemindWith(c.lasting(), id, device.Reminder{To: mapped(more.To, text.Name), Team: more.Team, Text: more.Text, Key: t.Key})
}

// lasting is the context of a change that is still wanted if its caller has gone.
func (c *call) lasting() context.Context { return context.WithoutCancel(c.Context()) }

func (s *server) deleteRollCall(c *call) error {
	despiteHelp, err := c.flag("despite_help")
	switch {
	case err != nil:
		return err
	case despiteHelp:
		return s.device.RollCalls().DeleteDespiteHelp(c.Context(), c.PathValue("call"))
	}
	return s.device.RollCalls().Delete(c.Context(), c.PathValue("call"))
}

func (s *server) closeRollCall(c *call, id string, _ terms) (device.RollCall, error) {
	body, err := c.body(device.MaxBody)
	if err != nil {
		return device.RollCall{}, err
	}
	return s.device.RollCalls().Close(c.lasting(), id, string(body))
}

func (s *server) reportSafe(c *call, id string, _ terms) (device.RollCall, error) {
	how, err := c.body(device.MaxBody)
	if err != nil {
		return device.RollCall{}, err
	}
	return s.device.RollCalls().ReportSafe(c.lasting(), id, text.Name(c.PathValue("name")), string(how))
}

func (s *server) rollCallEvent(id string) (Event, error) {
	r, err := s.device.RollCalls().Find(id)
	if errors.Is(err, device.ErrNoRollCall) {
		return Event{Event: "rollcall", RollCall: &RollCall{ID: id, State: "deleted"}}, nil
	}
	return Event{Event: "rollcall", RollCall: new(rollCallOf(r))}, err
}

// ChangeRollCall makes a call that is safe to repeat under a key of letters and digits.
func (c *Client) ChangeRollCall(ctx context.Context, path, key string, body []byte) (changed RollCall, err error) {
	response, err := c.callWith(ctx, http.MethodPost, path, http.Header{sendIDHeader: {key}}, bytes.NewReader(body))
	if err != nil {
		return changed, err
	}
	defer response.Body.Close()
	err = readLines(ctx, response, func(line []byte) error { return json.Unmarshal(line, &changed) })
	return changed, err
}

func mapped[From, To any](all []From, convert func(From) To) (converted []To) {
	for _, one := range all {
		converted = append(converted, convert(one))
	}
	return converted
}
