package mobile

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/text"
)

// A RollCall is one that this device has started, or has been asked in.
type RollCall struct {
	RollCallID          string
	Caller, Text        string
	TeamID              string
	Started, ValidUntil int64  // the second is 0 for no end
	TimeBy              string // "phone" if those are by the caller's own clock
	Hindrance           string // expired, revoked, copied, no_room or empty: what keeps answers from this device, or holds its own back
	State               string // open, closed or expired
	ClosingText         string
	Asked               int64
	Mine                bool
	PutAway             bool  // it has ended, and the user has dealt with its calls for help so far
	Alerts              int64 // grows with each question, reminder and closing text that comes, or at the caller with each call for help

	SharedBy string // another device of this one's duty address, of whose table this one has a copy
	AsOf     int64  // the copy has every change before this; 0 until it has had every row
	Stale    bool   // that is too long ago, or the copy is in doubt, so it shows nobody as safe

	// If it is Mine or shared, how many people are in each state, and how many have no row.
	Help, NotReached, Reached, Seen, Safe, Revoked, Unknown int64
	ReportedSafe                                            int64
	Backlog                                                 bool   // answers are waiting at the relays, so any row may be out of date
	NoAlarm                                                 bool   // some phones may keep it from their users, since this device lacks authority
	LateHelp                                                bool   // someone has called for help since it was closed
	TextCut                                                 bool   // Text is only the start of the question
	Uncounted                                               bool   // a lost store may have asked more people than the counts have
	Unconfirmed                                             bool   // only other phones say that this device's name has asked it
	NotAsked                                                string // the names, with spaces between them, of those who have joined its team since

	// Otherwise:
	DisplayName, DeskName string // the caller's
	CallerRevoked         bool   // answers wait for the caller's next phone
	Owed                  bool   // the user should answer
	Quiet                 bool   // its caller has no authority here, so raise no alarm
	Blocked               bool   // the user has blocked its caller, who gets no text and no location
	HearsHelp             bool   // its caller gets what she says in a call for help, so name him on that form
	AnsweredOn            string // another of her devices, if she has answered there
	HelpElsewhere         bool   // only that one can end her call for help
	Answers               *AnswerList
	Delivery              string // of the last of those: queued, saved, delivered, cancelled or abandoned; empty with none
}

func rollCall(r device.RollCall, err error) (*RollCall, error) {
	if err != nil {
		return nil, err
	}
	in := func(state device.PersonState) int64 { return int64(r.Counts[state]) }
	delivery := ""
	if len(r.Answers) > 0 {
		delivery = r.Delivery.String()
	}
	return &RollCall{
		RollCallID: r.ID, Caller: r.Caller, Text: r.Text, TeamID: r.Team, Started: millis(r.Started), ValidUntil: millis(r.ValidUntil),
		State: r.Phase.String(), ClosingText: r.ClosingText, Asked: int64(r.Asked), Mine: r.Mine,
		Help: in(device.Help), NotReached: in(device.NotReached), Reached: in(device.Reached), Seen: in(device.Seen),
		Safe: in(device.Safe), Revoked: in(device.Revoked), Unknown: int64(r.Unknown), LateHelp: r.LateHelp,
		DisplayName: r.DisplayName, DeskName: r.DeskName, CallerRevoked: r.Revoked, Quiet: r.Quiet, Blocked: r.Blocked, HearsHelp: r.HearsHelp,
		Owed: r.Owed, AnsweredOn: r.AnsweredOn, HelpElsewhere: r.HelpElsewhere, Answers: answerList(r.Answers...), Delivery: delivery,
		TimeBy: r.TimeBy.String(), Hindrance: r.Hindrance.String(), TextCut: r.TextCut, Unconfirmed: r.Unconfirmed, Uncounted: r.Uncounted,
		SharedBy: r.SharedBy, AsOf: millis(r.AsOf), Stale: r.Stale, ReportedSafe: in(device.ReportedSafe), NoAlarm: r.NoAlarm, Backlog: r.Backlog,
		PutAway: r.PutAway, Alerts: int64(r.Alerts), NotAsked: strings.Join(r.NotAsked, " "),
	}, nil
}

// A RollCallMark says which part of a roll call a message is. Show it with the message, since several can be open at once.
type RollCallMark struct {
	RollCallID     string
	Kind           string // question, close, safe or help
	State          string // of the roll call now: open, closed, expired or deleted
	Caller, TeamID string
	Topic          string // the start of the question
	Started        int64
}

func rollCallMark(m device.RollCallMark) *RollCallMark {
	if m.ID == "" {
		return nil
	}
	return &RollCallMark{m.ID, m.Kind, m.State, m.Caller, m.Team, m.Topic, millis(m.Started)}
}

// An Answer is what someone has said in a roll call.
type Answer struct {
	State    string // safe or help
	Time     int64
	TimeBy   string // empty for the relays' time; "phone" for her phone's; "arrival" if it is when the answer came
	Text     string
	Location *Location // or nil
	Device   string    // that gave it, if she has several
}

// An AnswerList has the oldest first.
type AnswerList struct{ items []*Answer }

func answerList(answers ...device.Answer) *AnswerList {
	list := new(AnswerList)
	for _, a := range answers {
		list.items = append(list.items, &Answer{a.State.String(), millis(a.Time), a.TimeBy.String(), a.Text, (*Location)(a.Location), a.Device})
	}
	return list
}

// Len is how many there are.
func (l *AnswerList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *AnswerList) At(index int64) *Answer { return at(l.items, index) }

// A Person is a row of a roll call's table.
type Person struct {
	Name, DisplayName string
	DeskName          string  // the display name, if the desk signed it
	State             string  // help, not_reached, reached, seen, safe, revoked or reported_safe
	Answer            *Answer // that counts, or would but for a doubt or a revocation; or nil
	Answers           *AnswerList
	Doubt             string // mail_lost, mail_waiting, new_phone, order_unknown, not_receiving, cell_down or empty
	Revoked, Unasked  bool
	Reason            string      // why she is not reached, if anything is known
	Checked           int64       // when relays last confirmed that her phone has her name, or 0
	AsOf              int64       // in a copy, the time up to which it has her answers; otherwise 0
	Calling           bool        // her call to this duty desk is open
	Report            *SafeReport // or nil
}

// A SafeReport is a dispatcher's word that someone is safe.
type SafeReport struct {
	By, ByName, How string
	Time            int64
}

// A PersonList is some rows.
type PersonList struct{ items []*Person }

// Len is how many there are.
func (l *PersonList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *PersonList) At(index int64) *Person { return at(l.items, index) }

// A RollCallList has the newest first.
type RollCallList struct{ items []*RollCall }

// Len is how many there are.
func (l *RollCallList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *RollCallList) At(index int64) *RollCall { return at(l.items, index) }

// RollCalls asks people whether they are safe, and answers.
type RollCalls struct {
	device *device.Device
	calls  device.RollCalls
}

// RollCalls returns the calls about roll calls.
func (d *Device) RollCalls() *RollCalls { return &RollCalls{d.device, d.device.RollCalls()} }

// Start asks a team, or else some names that have spaces between them. It ends after validFor milliseconds,
// unless that is 0. A key that is not empty makes the call safe to repeat.
func (r *RollCalls) Start(question, team, names string, validFor int64, key string) (*RollCall, error) {
	return r.start(device.Question{Text: question, Team: team, To: strings.Fields(text.Name(names)), Key: key}, validFor)
}

// StartForNotSafe is Start for everyone who is not safe in an earlier roll call.
func (r *RollCalls) StartForNotSafe(question, rollCallID string, validFor int64, key string) (*RollCall, error) {
	return r.start(device.Question{Text: question, NotSafeIn: rollCallID, Key: key}, validFor)
}

func (r *RollCalls) start(q device.Question, validFor int64) (*RollCall, error) {
	life := min(max(validFor, -1), device.LongestLife.Milliseconds()+1) // beyond the limits, but no overflow
	q.ValidFor = time.Duration(life) * time.Millisecond
	return rollCall(r.calls.Start(context.Background(), q))
}

// ReportSafe records that a person is safe by someone else's word, and how that came. It ends no call for help.
func (r *RollCalls) ReportSafe(rollCallID, name, how string) (*RollCall, error) {
	return rollCall(r.calls.ReportSafe(context.Background(), rollCallID, text.Name(name), how))
}

// WithdrawReport takes back any dispatcher's report of a person.
func (r *RollCalls) WithdrawReport(rollCallID, name string) (*RollCall, error) {
	return rollCall(r.calls.WithdrawReport(context.Background(), rollCallID, text.Name(name)))
}

// List returns them all.
func (r *RollCalls) List() (*RollCallList, error) {
	calls, err := r.calls.List()
	list := new(RollCallList)
	for _, found := range calls {
		call, _ := rollCall(found, nil)
		list.items = append(list.items, call)
	}
	return list, err
}

// Find returns one.
func (r *RollCalls) Find(rollCallID string) (*RollCall, error) {
	return rollCall(r.calls.Find(rollCallID))
}

// People returns a page of the table, by state and then by name. State and match may be empty, and a limit of 0 means all.
func (r *RollCalls) People(rollCallID, state, match string, offset, limit int32) (*PersonList, error) {
	chosen := device.Selection{Match: match, Offset: int(offset), Limit: int(limit)}
	if parsed, known := device.ParsePersonState(state); known {
		chosen.States = []device.PersonState{parsed}
	} else if state != "" {
		return nil, fmt.Errorf("%w: %q is not a state", device.ErrBadRollCall, state)
	}
	people, err := r.calls.People(rollCallID, chosen)
	list := new(PersonList)
	for _, p := range people {
		row := &Person{p.Name, p.DisplayName, p.DeskName, p.State.String(), nil, answerList(p.Answers...), p.Doubt.String(), p.Revoked, p.Unasked, p.Reason, millis(p.Checked), millis(p.AsOf), p.Calling, nil}
		if r := p.Report; r != nil {
			row.Report = &SafeReport{r.By, r.ByName, r.How, millis(r.Time)}
		}
		if p.Answer != nil {
			row.Answer = answerList(*p.Answer).At(0)
		}
		list.items = append(list.items, row)
	}
	return list, err
}

// See is for when the user has been shown the question.
func (r *RollCalls) See(rollCallID string) (*RollCall, error) {
	return rollCall(r.calls.See(context.Background(), rollCallID))
}

// Answer tells the caller "safe" or "help". The text may be empty, and the location nil. The answer is stored
// at once, even under an expired roster.
func (r *RollCalls) Answer(rollCallID, state, text string, location *Location) (*RollCall, error) {
	parsed, known := device.ParsePersonState(state)
	if !known {
		return nil, fmt.Errorf("%w: an answer is safe or help", device.ErrBadRollCall)
	}
	return rollCall(r.calls.Answer(context.Background(), rollCallID, device.Answer{State: parsed, Text: text, Location: (*device.Location)(location)}))
}

// Remind asks again those who have not answered, and any of some names that have no row.
func (r *RollCalls) Remind(rollCallID, names string) (*RollCall, error) {
	return rollCall(r.calls.Remind(context.Background(), rollCallID, strings.Fields(text.Name(names))...))
}

// RemindOf is Remind with all of the question, which adding people needs if the roll call is TextCut or Unconfirmed.
func (r *RollCalls) RemindOf(rollCallID, question, names string) (*RollCall, error) {
	return rollCall(r.calls.RemindWith(context.Background(), rollCallID, device.Reminder{Text: question, To: strings.Fields(text.Name(names))}))
}

// PutAway notes that the user has dealt with the calls for help of a roll call that has ended.
func (r *RollCalls) PutAway(rollCallID string) (*RollCall, error) {
	return rollCall(r.calls.PutAway(context.Background(), rollCallID))
}

// Close tells everyone that the roll call is over. The text may be empty.
func (r *RollCalls) Close(rollCallID, text string) (*RollCall, error) {
	return rollCall(r.calls.Close(context.Background(), rollCallID, text))
}

// Delete erases a roll call from this device. Its caller must have ended it, and nobody may still need help.
func (r *RollCalls) Delete(rollCallID string) error {
	return r.calls.Delete(context.Background(), rollCallID)
}

// DeleteDespiteHelp is Delete for a user who has been told of the calls for help.
func (r *RollCalls) DeleteDespiteHelp(rollCallID string) error {
	return r.calls.DeleteDespiteHelp(context.Background(), rollCallID)
}

// A RollCallListener is told which roll call to read again. An empty id means all of them.
type RollCallListener interface {
	OnRollCall(rollCallID string)
}

// Listen tells a listener of each change from now until the device is closed.
func (r *RollCalls) Listen(listener RollCallListener) {
	watch(r.device, func() { listener.OnRollCall("") }, func(e device.Event) {
		if e.Kind == device.RollCallChanged {
			listener.OnRollCall(e.RollCall)
		}
	})
}
