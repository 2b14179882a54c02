package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/text"
)

// MaxRollCallText is the most bytes in a question, an answer's text or a closing text.
const MaxRollCallText = rollcall.MaxText

// RollCallChanged is the kind of an Event that has the id of a RollCall. Each has at most five a second.
const RollCallChanged = report.RollCallChanged

type (
	// Question starts a roll call. Its Text goes To some names, or to the other members of a Team, or to everyone who is
	// NotSafeIn an earlier roll call. It may be
	// ValidFor only so long, and have a Key that makes Start safe to repeat.
	Question = rollcall.Question
	// RollCall has an ID, a Caller, the question's Text, perhaps a Team, when it Started and is ValidUntil, and the Clock
	// that those are a TimeBy; its Phase, any ClosingText, how many were Asked, any Hindrance to its answers, and whether it is PutAway.
	// Its Alerts grow with each question, reminder and closing text that comes, or at the caller with each call for help.
	//
	// One that is Mine has Counts by PersonState, and how many more are Unknown because it was Recovered from its answers,
	// perhaps with its TextCut, or Unconfirmed because none of them has its caller's signature. It says if LateHelp was asked
	// for after its close, and if it is Uncounted: a lost store may have asked more people. Members who have joined
	// its Team since are NotAsked, until a reminder.
	// While it has a Backlog, answers are waiting at the relays, and any row may be out of date. It has NoAlarm if some phones may keep it from their users, since this device lacks authority.
	//
	// One that is SharedBy another device of this one's duty address has a table too. That is a copy AsOf some time, and may be Stale.
	//
	// Any other has its caller's
	// DisplayName and DeskName, and says whether that phone is Revoked, whether an answer is Owed, whether the user
	// has Seen it, her Answers, and the Delivery of the last. A caller who HearsHelp gets what she says in a call for help, so a form
	// should name him. One who is Blocked gets no text and no location. HelpDue says that her call is about to be given as an answer.
	RollCall = rollcall.Call
	// RollCallMark says of a message which Kind of part it is, and has its roll call's ID, Caller, Topic, Team, when that
	// Started, and its State now.
	RollCallMark = report.RollCallMark
	// RollCallPhase says whether a roll call is over.
	RollCallPhase = rollcall.Phase
	// Person is a row of a caller's table: a Name and DisplayName, her State, the Answer that counts, all her Answers, any
	// Doubt about those, whether she is Revoked or was Unasked, any Reason why she is NotReached, and when her phone was last Checked.
	// It says whether she is Calling this duty desk, and has any dispatcher's Report. In a copy, it says AsOf when it has her answers.
	Person = rollcall.Person
	// SafeReport has the device that a report is By and its ByName, How the word came, and the Time.
	SafeReport = rollcall.Report
	// PersonState is how one person stands in a roll call.
	PersonState = rollcall.State
	// Answer has a State, which is Safe or Help, a Time and the Clock that it is a TimeBy, and perhaps a Text and a Location.
	// A Key makes giving it safe to repeat.
	Answer = rollcall.Answer
	// Clock says where a time comes from.
	Clock = rollcall.Clock
	// Hindrance is something known that keeps answers from a caller, or holds a device's own back.
	Hindrance = endpoint.Hindrance
)

// The clocks.
const (
	ByRelays  = rollcall.ByRelays
	ByPhone   = rollcall.ByPhone   // that of the phone where it happened, which may be wrong
	ByArrival = rollcall.ByArrival // it is the time at which the answer came, perhaps long after
)

// The hindrances. While a caller has one, nobody is Safe.
const (
	NoHindrance   = endpoint.NoHindrance
	DeviceRevoked = endpoint.DeviceRevoked
	RosterExpired = endpoint.RosterExpired
	CopyRunning   = endpoint.CopyRunning
	NoRoom        = endpoint.NoRoom
)

// The states of a person, in the order of a table.
const (
	Help         = rollcall.Help
	NotReached   = rollcall.NotReached   // her phone does not have the question
	Reached      = rollcall.Reached      // it does
	Seen         = rollcall.Seen         // she has been shown it
	Safe         = rollcall.Safe         // she has said so, and nothing casts doubt on that
	Revoked      = rollcall.Revoked      // unless she has called for help
	ReportedSafe = rollcall.ReportedSafe // by a dispatcher, who has heard it by other means
)

// ParsePersonState reads what a state's String gives, such as "not_reached".
func ParsePersonState(name string) (state PersonState, known bool) { return rollcall.ParseState(name) }

// The phases of a roll call.
const (
	RollCallOpen    = rollcall.Open
	RollCallClosed  = rollcall.Closed
	RollCallExpired = rollcall.Expired
)

// Errors of roll calls.
var (
	ErrNoRollCall    = rollcall.ErrNotFound
	ErrNotCaller     = rollcall.ErrNotCaller
	ErrNotAsked      = rollcall.ErrNotAsked
	ErrRollCallEnded = rollcall.ErrEnded
	ErrRollCallOpen  = rollcall.ErrOpen
	ErrNeedsHelp     = rollcall.ErrNeedsHelp
	ErrBadRollCall   = rollcall.ErrInvalid
	ErrHelpCallOpen  = rollcall.ErrCallOpen // it refuses the answer Safe, and is an ErrBadRollCall too
)

// RollCalls asks people whether they are safe, and answers. Its methods take a roll call's id, or the start of it.
// Those that change something return once that is on disk, and Wait then follows the messages.
type RollCalls struct{ d *Device }

// RollCalls returns the calls about roll calls.
func (d *Device) RollCalls() RollCalls { return RollCalls{d} }

// Start asks a question. A team's list must be one that could be posted to. If NotSafeIn names a copy, it first waits a few seconds
// for word from the device that has the table. Without that it asks everyone. It waits as long for a Backlog, which the earlier call then still shows.
func (r RollCalls) Start(ctx context.Context, q Question) (RollCall, error) {
	if q.NotSafeIn != "" {
		if q.Team != "" || len(q.To) > 0 {
			return RollCall{}, fmt.Errorf("%w: give only one of a team, names and an earlier roll call", ErrBadRollCall)
		}
		isFresh, err := r.refresh(ctx, q.NotSafeIn)
		if err != nil {
			return RollCall{}, err
		}
		names, err := tryRead(r.d, func() ([]string, error) {
			earlier, _ := r.find(q.NotSafeIn)
			names, err := r.d.rollCalls.NotSafe(q.NotSafeIn, isFresh)
			return append(names, earlier.NotAsked...), err
		})
		if err != nil {
			return RollCall{}, err
		}
		if q.To = names; len(names) == 0 {
			return RollCall{}, fmt.Errorf("%w: everyone in that roll call is safe", ErrBadRollCall)
		}
	}
	if (q.Team == "") == (len(q.To) == 0) {
		return RollCall{}, fmt.Errorf("%w: give either a team or names", ErrBadRollCall)
	}
	var id string
	start := func() (err error) {
		resolved := q
		if q.Team != "" {
			resolved.Team, resolved.To, err = r.d.core.Teams().Audience(q.Team)
		}
		if err == nil {
			id, err = r.d.rollCalls.Start(resolved)
		}
		return err
	}
	var err error
	if q.Team == "" {
		_, err = changeInTurn(ctx, r.d, q.To, func() (any, error) { return nil, start() })
	} else {
		err = r.withTeam(ctx, q.Team, start)
	}
	if err != nil {
		return RollCall{}, err
	}
	return r.Find(id)
}

// refresh reports whether a table has just been found to be up to date.
func (r RollCalls) refresh(ctx context.Context, id string) (isFresh bool, err error) {
	watch, err := read(r.d, func() func() (isOver, isFresh bool) { return r.d.rollCalls.Refresh(id) })
	for isOver := false; err == nil; {
		if isOver, err = read(r.d, func() (isOver bool) { isOver, isFresh = watch(); return isOver }); isOver {
			break
		}
		select {
		case <-time.After(lookAtArrivals):
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return isFresh, err
}

// List returns them all, the newest first.
func (r RollCalls) List() ([]RollCall, error) {
	return read(r.d, func() (calls []RollCall) {
		for _, call := range r.d.rollCalls.List() {
			calls = append(calls, r.named(call))
		}
		return calls
	})
}

// Find returns one.
func (r RollCalls) Find(id string) (RollCall, error) {
	return tryRead(r.d, func() (RollCall, error) { return r.find(id) })
}

func (r RollCalls) find(id string) (RollCall, error) {
	call, err := r.d.rollCalls.Find(id)
	if err != nil {
		return RollCall{}, err
	}
	return r.named(call), nil
}

func (r RollCalls) named(call RollCall) RollCall {
	if !call.Mine {
		caller, _ := r.d.core.Contact(cmp.Or(call.SharedBy, call.Caller))
		call.DisplayName, call.DeskName = caller.DisplayName, caller.DeskName
	} else if call.Team != "" && call.Phase == RollCallOpen {
		if team, err := r.d.core.Teams().Find(call.Team); err == nil && team.State == Accepted {
			call.NotAsked = r.d.rollCalls.Newcomers(call.ID, team.Everyone())
		}
	}
	return call
}

func tryRead[T any](d *Device, get func() (T, error)) (T, error) {
	var refusal error
	value, stopped := read(d, func() (value T) {
		value, refusal = get()
		return value
	})
	return value, cmp.Or(stopped, refusal)
}

// A Selection chooses rows of a table. The zero value chooses all.
type Selection struct {
	States        []PersonState
	Match         string // part of a name or a display name
	Offset, Limit int
}

// People returns rows of the table of a roll call that is Mine or shared, by state and then by name.
func (r RollCalls) People(id string, chosen Selection) (people []Person, err error) {
	names, err := tryRead(r.d, func() ([]string, error) { return r.d.rollCalls.Names(id, chosen.States) })
	if err != nil {
		return nil, err
	}
	if query := text.NewQuery(chosen.Match); len(query) > 0 {
		names, err = r.matching(id, query, names)
		if err != nil {
			return nil, err
		}
	}
	names = names[min(max(chosen.Offset, 0), len(names)):]
	if chosen.Limit > 0 {
		names = names[:min(chosen.Limit, len(names))]
	}
	for some := range slices.Chunk(names, peopleAtOnce) {
		rows, err := tryRead(r.d, func() ([]Person, error) { return r.d.rollCalls.People(id, some) })
		if err != nil {
			return nil, err
		}
		people = append(people, rows...)
	}
	people = slices.DeleteFunc(people, func(p Person) bool { return len(chosen.States) > 0 && !slices.Contains(chosen.States, p.State) })
	slices.SortStableFunc(people, func(a, b Person) int { return cmp.Compare(a.State, b.State) })
	return people, nil
}

// peopleAtOnce are read in one turn of the loop. Answers go on coming in between.
const peopleAtOnce = 256

func (r RollCalls) matching(id string, query text.Query, names []string) (found []string, err error) {
	for some := range slices.Chunk(names, peopleAtOnce) {
		some, err = tryRead(r.d, func() ([]string, error) { return r.d.rollCalls.Matching(id, some, query.Matches) })
		if err != nil {
			return nil, err
		}
		found = append(found, some...)
	}
	return found, nil
}

// then adds to a write the reading of the roll call that it has changed.
func (r RollCalls) then(id string, write func() error) func() (RollCall, error) {
	return func() (RollCall, error) {
		if err := write(); err != nil {
			return RollCall{}, err
		}
		return r.find(id)
	}
}

// See tells the caller that the user has been shown the question. It is for when she has, and not for when it arrives.
func (r RollCalls) See(ctx context.Context, id string) (RollCall, error) {
	return change(ctx, r.d, r.then(id, func() error { return r.d.rollCalls.See(id) }))
}

// Answer sends the caller an answer, whose Time is ignored. Help also calls the user's duty desk. It is stored at once, even if ctx has ended, and even if
// the roll call has. Under an expired roster it waits for the renewal, and the result has that Hindrance.
func (r RollCalls) Answer(ctx context.Context, id string, a Answer) (RollCall, error) {
	if a.State != Safe && a.State != Help {
		return RollCall{}, fmt.Errorf("%w: an answer is safe or help", ErrBadRollCall)
	}
	calls := &r.d.rollCalls
	return change(context.WithoutCancel(ctx), r.d, r.then(id, func() error {
		if asked, err := r.find(id); err == nil {
			r.d.Unsent().hurry(asked.Caller)
		}
		return calls.Once(id, a.Key, fmt.Sprintln(a.State, a.Location, a.Text), func() error { return calls.Answer(id, a.State == Help, a.Text, a.Location) })
	}))
}

// A Reminder may add people to a roll call: those To whom it goes, or a Team's members.
type Reminder struct {
	To   []string
	Team string
	Text string // all of the question, which adding people needs if the roll call is TextCut or Unconfirmed
	Key  string // if it is not empty, a repeated call sends nothing new
}

// Remind asks again those who have not answered, and those who are NotAsked unless their team's list is in doubt. It
// also asks any of some names that have no row, which is how a table that was Recovered gets its Unknown people back.
// If it has been closed meanwhile, they are told that.
func (r RollCalls) Remind(ctx context.Context, id string, names ...string) (RollCall, error) {
	return r.RemindWith(ctx, id, Reminder{To: names})
}

// RemindTeam is Remind with the names of a team's members.
func (r RollCalls) RemindTeam(ctx context.Context, id, team string) (RollCall, error) {
	if team == "" {
		return RollCall{}, ErrNoTeam
	}
	return r.RemindWith(ctx, id, Reminder{Team: team})
}

// RemindWith is Remind with all that a Reminder may have.
func (r RollCalls) RemindWith(ctx context.Context, id string, m Reminder) (RollCall, error) {
	var joined string // the roll call's own team, if that has newcomers
	if call, _ := r.Find(id); len(call.NotAsked) > 0 {
		joined = call.Team
	}
	remind := func() (err error) {
		var members []string
		if m.Team != "" {
			_, members, err = r.d.core.Teams().Audience(m.Team)
		}
		if err != nil {
			return err
		}
		if joined != "" { // a list that is in doubt must not keep the reminder from the others
			if _, all, err := r.d.core.Teams().Audience(joined); err == nil {
				members = append(members, all...)
			}
		}
		return r.d.rollCalls.RemindOf(id, m.Text, slices.Concat(m.To, members))
	}
	content := fmt.Sprintln(slices.Sorted(slices.Values(m.To)), m.Team, m.Text)
	once := func() error { return r.d.rollCalls.Once(id, m.Key, content, remind) }
	team := cmp.Or(m.Team, joined)
	if team == "" {
		return changeInTurn(ctx, r.d, nil, r.then(id, once))
	}
	if err := r.withTeam(ctx, team, once); err != nil {
		return RollCall{}, err
	}
	return r.Find(id)
}

// withTeam makes a change once a team's list is one that could be posted to.
func (r RollCalls) withTeam(ctx context.Context, team string, write func() error) error {
	_, err := r.d.Teams().withList(ctx, team, func(done func(Outgoing, error)) {
		refusal := write()
		r.d.core.Sync(func() { done(Outgoing{}, refusal) })
	})
	return err
}

// Close tells everyone who has a row that the roll call is over, perhaps with a text. Any who are Unknown need Remind.
func (r RollCalls) Close(ctx context.Context, id, text string) (RollCall, error) {
	return changeInTurn(ctx, r.d, nil, r.then(id, func() error { return r.d.rollCalls.Close(id, text) }))
}

// PutAway is for an app that keeps a roll call in sight while someone needs help, even after its end. It notes that the user,
// whether she called or was asked, has dealt with that. The next call for help undoes it.
func (r RollCalls) PutAway(ctx context.Context, id string) (RollCall, error) {
	return change(ctx, r.d, r.then(id, func() error { return r.d.rollCalls.PutAway(id) }))
}

// ReportSafe records that a person of a table is safe by someone else's word, and how that came. The other devices of a duty
// address are told. She is then counted as ReportedSafe, unless she is Safe by her own word or needs Help.
func (r RollCalls) ReportSafe(ctx context.Context, id, name, how string) (RollCall, error) {
	return change(ctx, r.d, r.then(id, func() error { return r.d.rollCalls.ReportSafe(id, name, how) }))
}

// WithdrawReport takes back any dispatcher's report of a person.
func (r RollCalls) WithdrawReport(ctx context.Context, id, name string) (RollCall, error) {
	return change(ctx, r.d, r.then(id, func() error { return r.d.rollCalls.WithdrawReport(id, name) }))
}

// Delete erases a roll call and its table from this device, but not its messages. Its caller must have ended it.
// While someone in the table needs help, the error is ErrNeedsHelp.
func (r RollCalls) Delete(ctx context.Context, id string) error {
	return r.erase(ctx, id, r.d.rollCalls.Delete)
}

// DeleteDespiteHelp is Delete for a user who has been told of the calls for help.
func (r RollCalls) DeleteDespiteHelp(ctx context.Context, id string) error {
	return r.erase(ctx, id, r.d.rollCalls.DeleteDespiteHelp)
}

func (r RollCalls) erase(ctx context.Context, id string, erase func(id string) error) error {
	if _, err := change(ctx, r.d, func() (any, error) { return nil, erase(id) }); err != nil {
		return err
	}
	return r.d.scrub()
}

// Wait returns once all that this device has to say in a roll call has come as far as a state. A caller does
// not wait for a name that no device holds. If a message was cancelled instead, the error is ErrCancelled.
func (r RollCalls) Wait(ctx context.Context, id string, state State) error {
	const lookEvery = 20 * time.Millisecond
	for from := ""; state != Queued; {
		lags, err := tryRead(r.d, func() (lags bool, err error) {
			from, lags, err = r.d.rollCalls.Lagging(id, from, state)
			return lags, err
		})
		if unsent, is := errors.AsType[*rollcall.UnsentError](err); is {
			return fmt.Errorf("%s has not been told: %w", unsent.To, endedBy(unsent.State))
		}
		if err != nil || from == "" {
			return err
		}
		if lags && ctx.Err() != nil {
			return ctx.Err()
		}
		if lags {
			time.Sleep(lookEvery)
		}
	}
	return nil
}
