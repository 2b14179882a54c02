package rollcall

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
)

// A State is how one person stands in a call. A table lists them in this order.
type State uint8

const (
	Help       State = iota
	NotReached       // her phone does not have the question
	Reached          // it does
	Seen             // she has been shown it
	Safe
	Revoked
	ReportedSafe // by a dispatcher, who has heard it by other means
	shownStates

	states = ReportedSafe // those that a row can be stored with
)

func (s State) String() string {
	return [...]string{"help", "not_reached", "reached", "seen", "safe", "revoked", "reported_safe"}[s]
}

// ParseState is the reverse of String.
func ParseState(name string) (State, bool) {
	for state := range shownStates {
		if state.String() == name {
			return state, true
		}
	}
	return 0, false
}

// A Phase says whether a call is over.
type Phase uint8

const (
	Open Phase = iota
	Closed
	Expired
)

func (p Phase) String() string { return [...]string{"open", "closed", "expired"}[p] }

// A Doubt is why a person's row may lack her latest answer.
type Doubt uint8

const (
	NoDoubt      Doubt = iota
	MailLost           // one end was restored, and her device has yet to confirm her latest answer
	NewPhone           // her answer is from a phone that has since been replaced
	OrderUnknown       // she has said both "help" and "safe", and nothing shows that "safe" was later
	NotReceiving       // the caller's device has a Hindrance
	MailWaiting        // it knows of later mail from her, which it cannot take yet
	CellDown           // its own cell is down, or has been, and her device has yet to confirm her latest answer
)

// String is empty for NoDoubt.
func (d Doubt) String() string {
	return [...]string{"", "mail_lost", "new_phone", "order_unknown", "not_receiving", "mail_waiting", "cell_down"}[d]
}

// A Clock says where a time comes from.
type Clock uint8

const (
	ByRelays  Clock = iota
	ByPhone         // that of the phone where it happened, which may be wrong
	ByArrival       // it is the time at which the news came, perhaps long after
)

// String is empty for ByRelays.
func (c Clock) String() string { return [...]string{"", "phone", "arrival"}[c] }

// A Call describes a roll call.
type Call struct {
	ID          string
	Caller      string
	DisplayName string // the caller's, unless it is Mine
	DeskName    string // the same, if the desk signed it
	Mine        bool
	Text        string
	Team        string
	Started     time.Time
	ValidUntil  time.Time // zero for no end
	TimeBy      Clock     // of those two
	Phase       Phase
	ClosingText string
	Asked       int
	Hindrance   endpoint.Hindrance // that keeps answers from this device, or holds its own back
	PutAway     bool               // it has ended, and the user has dealt with its calls for help so far
	Alerts      int                // grows with each question, reminder and closing text that comes, or at the caller with each call for help

	// If another device of this one's duty address has started it, this one has a copy of the table.
	SharedBy string    // that device
	AsOf     time.Time // the copy has every change before this; zero until it has had every row
	Stale    bool      // that is too long ago, or the copy is in doubt, so it shows nobody as Safe

	// If it is Mine, or shared:
	Backlog     bool             // answers are waiting at the relays, of this device or of the one that has the table, so any row may be out of date
	Counts      [shownStates]int // by State
	Unknown     int              // people who were asked, and may have no row
	Uncounted   bool             // a lost store may have asked even more, and no phone that would know has said
	Recovered   bool             // this device knows the call only from its answers
	TextCut     bool             // so Text is only the start of the question
	Unconfirmed bool             // or nothing but other phones' word shows that this device's name has asked it
	LateHelp    bool             // someone needs help, and a call for it has come since the close
	NoAlarm     bool             // it may be Quiet on some phones, or is known to be
	NotAsked    []string         // members of its Team who have no row, while it is open

	// If it is neither:
	Quiet     bool // its caller has no authority here, so it is not Owed and should raise no alarm
	Blocked   bool // she has blocked its caller, who gets no text and no location
	HearsHelp bool // its caller gets what she says in a call for help, so the form names him
	HelpDue   bool // her call for help is about to be given as an answer
	Owed      bool // the user should answer
	Seen      bool
	Answers   []Answer
	Delivery  report.State // of the last of those
	// AnsweredOn names another of the user's devices, on which she has answered. Only that one can end a HelpElsewhere.
	AnsweredOn    string
	HelpElsewhere bool
	Revoked       bool // the caller's phone is, so answers wait for her next one
}

// An Answer is Help or Safe.
type Answer struct {
	State    State
	Time     time.Time
	TimeBy   Clock
	Text     string
	Location *label.Location
	Device   string // that gave it, in the table of a caller who knows several of hers
	Key      string // if it is not empty, giving the answer again stores nothing new
}

// A Person is a row of a caller's table.
type Person struct {
	Name        string
	DisplayName string
	DeskName    string // the same, if the desk signed it
	State       State
	Answer      *Answer  // that counts, or would but for a Doubt or a revocation
	Answers     []Answer // the oldest first
	Doubt       Doubt
	Revoked     bool    // also if her State is Help
	Unasked     bool    // she has answered a call that did not go to her
	Reason      string  // why she is NotReached, or may not have noticed, if anything is known
	Calling     bool    // her call to this duty desk is open
	Report      *Report // it may be too old to count, and never counts against Help

	// Checked is when two relays last confirmed that her phone has her name, or zero if they never have.
	Checked time.Time
	// AsOf is the time up to which a copy of the table has her answers. It is zero in the table itself.
	AsOf time.Time
}

func (a *answer) state() State {
	if a.help {
		return Help
	}
	return Safe
}

func (a *answer) describe(c *call) Answer {
	d := Answer{State: a.state(), Time: time.UnixMilli(a.atMs), Text: a.text, Location: a.place.Location()}
	switch {
	case a.timed:
	case !c.mine:
		d.TimeBy = ByPhone
	case a.phoneMs != 0:
		d.Time, d.TimeBy = time.UnixMilli(a.phoneMs), ByPhone
	default:
		d.TimeBy = ByArrival
	}
	return d
}

func (all answers) describe(c *call) (described []Answer) {
	for i := range all {
		if i == 0 || !all[i].repeats(all[i-1]) {
			described = append(described, all[i].describe(c))
		}
	}
	return described
}

func (s *Set) describe(c *call) Call {
	d := Call{
		ID: c.id.String(), Caller: s.Cards.AddressOf(c.caller), Mine: c.mine, Text: c.question, Team: c.team, Started: time.UnixMilli(c.startMs),
		Phase: s.phase(c), ClosingText: c.closingText, Asked: c.asked, PutAway: c.putAway, Alerts: c.alerts,
	}
	if c.untilMs != 0 {
		d.ValidUntil = time.UnixMilli(c.untilMs)
	}
	if c.guessed {
		d.TimeBy = ByPhone
	}
	if c.mine {
		d.Unknown, d.Recovered, d.TextCut, d.Hindrance = c.unknown(), c.recovered, c.isCut(), s.hindranceOf(c)
		d.Counts, d.Backlog = s.countsOf(c), s.mends(c) && s.CatchingUp()
		d.LateHelp, d.Unconfirmed, d.Uncounted = c.lateHelp && c.counts[Help] > 0, c.unconfirmed, s.isUncounted(c)
		d.NoAlarm = c.unalarming || (len(s.Duty.Addresses()) > 0 && !s.Manages(c.team))
		return d
	}
	p := s.peer(c, c.caller)
	d.AnsweredOn, d.HelpElsewhere = s.elsewhere(c)
	d.Quiet, d.Blocked, d.HearsHelp, d.HelpDue = s.isQuiet(c), s.hasBlocked(c), s.hearsHelp(c), c.helpDue
	d.Owed = d.Phase == Open && !d.Quiet && ((len(p.answers) == 0 && d.AnsweredOn == "") || p.unsure || s.hasOutlivedItsCall(c, p))
	d.Revoked = p.revoked
	d.Seen, d.Answers = p.seen, p.answers.describe(c)
	if len(p.answers) > 0 && !s.owes(duty{c.id, p.name}) { // or the caller may have lost it
		d.Delivery = s.progress(p).State
	}
	if h := s.Hindrance(); len(p.answers) > 0 && d.Delivery == report.Queued && (h == endpoint.RosterExpired || h == endpoint.DeviceRevoked) {
		d.Hindrance = h
	}
	return d
}

// hindranceOf spares the table of a call that is long over, which is only a record.
func (s *Set) hindranceOf(c *call) endpoint.Hindrance {
	if !s.mends(c) {
		return endpoint.NoHindrance
	}
	return s.Hindrance()
}

// Find describes one call, but for its caller's display name and who is NotAsked.
func (s *Set) Find(typed string) (Call, error) {
	switch c, m, err := s.findAny(typed); {
	case err != nil:
		return Call{}, err
	case m != nil:
		return s.describeMirror(m), nil
	default:
		return s.describe(c), nil
	}
}

// List describes them all, the newest first.
func (s *Set) List() (calls []Call) {
	for _, c := range s.calls {
		if !c.deleted && !c.rumoured {
			calls = append(calls, s.describe(c))
		}
	}
	for _, m := range s.mirrors {
		if !m.deleted {
			calls = append(calls, s.describeMirror(m))
		}
	}
	slices.SortStableFunc(calls, func(a, b Call) int { return b.Started.Compare(a.Started) })
	return calls
}

// unalarmedReason is for someone whose device has the question, and keeps it from her.
const unalarmedReason = "their device raises NO ALARM for you, since you are neither a dispatcher nor a manager of one of their teams"

// person describes a row of one of this device's own calls, by its answers alone.
func (s *Set) person(c *call, name string) Person {
	rows := s.rowsOf(c, name)
	putLatestFirst(c, rows)
	p := rows[0]
	row := Person{Name: name, State: s.stateOf(c, name, p.judge()), Answers: p.answers.describe(c), Doubt: c.doubtOf(p), Revoked: p.revoked, Unasked: p.unasked}
	if counting := p.counting(); counting != nil {
		row.Answer = new(counting.describe(c))
	}
	row.addDevices(c, rows)
	row.Checked = s.checked(p.name)
	switch {
	case row.State == NotReached && p.withdrawn:
		row.Reason = "the question was cancelled"
	case row.State == NotReached:
		row.Reason = s.progress(p).Reason
	case row.State == Reached && p.unalarmed:
		row.Reason = unalarmedReason
	}
	return row
}

// putLatestFirst lets the newest of the answers that agree with the deciding one stand for her, since it says where she is now.
// A revoked device may be a thief's, so it displaces none.
func putLatestFirst(c *call, rows []*peer) {
	for i, p := range rows[1:] {
		state := p.judge()
		if state != rows[0].judge() || (state != Help && state != Safe) || p.revoked {
			continue
		}
		if p.counting().describe(c).Time.After(rows[0].counting().describe(c).Time) {
			rows[0], rows[i+1] = p, rows[0]
		}
	}
}

// addDevices gives a person's row what her other devices have said, after the deciding one.
func (row *Person) addDevices(c *call, rows []*peer) {
	if len(rows) == 1 {
		return
	}
	if row.Answers = nil; row.Answer != nil {
		row.Answer.Device = rows[0].name
	}
	for _, p := range rows {
		for _, a := range p.answers.describe(c) {
			a.Device = p.name
			row.Answers = append(row.Answers, a)
		}
		if !p.revoked && row.State != Safe {
			row.Doubt = cmp.Or(row.Doubt, c.doubtOf(p))
		}
	}
	slices.SortStableFunc(row.Answers, func(a, b Answer) int { return a.Time.Compare(b.Time) })
}

// An UnsentError says that a message of a call has ended without being delivered.
type UnsentError struct {
	To    string
	State report.State
}

func (e *UnsentError) Error() string { return fmt.Sprintf("the message to %s was %v", e.To, e.State) }

const beforeAnyName = " "

// Lagging looks at some of a call's peers, from a name on, for one whose last message has yet to come as far as a state. It
// returns the name to go on from, which is empty at the end. A name that no device holds is not waited for.
//
// The witnesses are waited for too: to be told of people who were added, and to say whom an end must reach.
func (s *Set) Lagging(typed, from string, state report.State) (next string, lags bool, err error) {
	c, m, err := s.findAny(typed)
	switch {
	case err != nil:
		return "", false, err
	case (m != nil && s.reportsLag(m.id, state)) || (c != nil && from <= beforeAnyName && s.reportsLag(c.id, state)):
		return beforeAnyName, true, nil
	case m != nil:
		return "", false, nil
	}
	var some []*peer
	for p := range s.peers(c, from) {
		if len(some) == batchSize {
			next = p.name
			break
		}
		some = append(some, p)
	}
	if len(some) > 0 && s.owes(duty{c.id, witnesses}) {
		return some[0].name, true, nil
	}
	for _, p := range some {
		sent := s.progress(p)
		switch {
		case state > report.Queued && s.Persons.IsChecking(p.person(), p.pos):
			return p.name, true, nil
		case sent.State == report.Saved && !s.owes(duty{c.id, p.name}) && s.hasReachedSibling(c, p):
		case c.unconfirmed && !p.reached && !p.revoked:
			return "", false, fmt.Errorf("%s has not been told: %w", p.name, errUnconfirmed)
		case p.isUntold() && c.mine && c.closedMs != 0: // she was never asked
		case (p.withdrawn || p.unclosed) && !(c.mine && s.owes(duty{c.id, p.name})):
			return "", false, &UnsentError{p.name, report.Cancelled}
		case s.owes(duty{c.id, p.name}):
			return p.name, true, nil
		case c.mine && c.closedMs == 0 && sent.State == report.Saved && p.reached && !s.isUnderWay(p.last): // only a quiet note is on its way
		case p.pos != 0 && sent.State < state && !(c.mine && sent.NoDevice):
			return p.name, true, nil
		case sent.State > report.Delivered && (!c.mine || c.closedMs != 0 || p.silent()):
			return "", false, &UnsentError{p.name, sent.State}
		}
	}
	if next == "" && len(some) > 0 && c.closedMs != 0 && s.isUncounted(c) {
		return some[0].name, true, nil
	}
	return next, false, nil
}
