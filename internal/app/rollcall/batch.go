package rollcall

import (
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// The kinds of note between the seats of one duty address. Earlier releases ignore them.
const (
	batchNote   = siblingNote + 1 + iota // some of a table
	wantNote                             // asks for all of it again
	reportsNote                          // some who are reported safe
	returnNote                           // a call for help that the table may have lost
	erasedNote                           // not between seats: a call for help from a phone that has deleted the roll call
	aheadNote                            // nor is this: one that goes straight to the copies
)

// noteRoom leaves a letter room for the fields that any message may have.
const noteRoom = wire.MaxPart - 64

func codeKind(c *wire.Coder, want noteKind) {
	kind := want
	wire.Int(c, &kind, math.MaxUint8)
	c.Require(kind == want)
}

// A summary is what every batch says of its call.
type summary struct {
	header
	closedMs                                                  int64
	people, unknown, alerts                                   int
	hindrance                                                 endpoint.Hindrance
	guessed, recovered, cut, uncounted, unconfirmed, lateHelp bool
}

func (m *summary) Code(c *wire.Coder) {
	m.header.Code(c)
	wire.Int(c, &m.closedMs, lastMs)
	for _, count := range []*int{&m.people, &m.unknown, &m.alerts} {
		wire.Int(c, count, math.MaxInt32)
	}
	wire.Int(c, &m.hindrance, endpoint.NoRoom)
	c.Flags(&m.guessed, &m.recovered, &m.cut, &m.uncounted, &m.unconfirmed, &m.lateHelp)
}

// A batch is one of a numbered series, its epoch. The series has every row, so a seat that has missed none has the table.
type batch struct {
	summary
	epoch  era
	number uint64
	asOfMs int64 // the series has now told of every change before this time; zero until it has had every row
	// Each of these is sent when it has changed, and both would not fit.
	text                  string
	isQuestion, isClosing bool
	rows                  []sharedRow
	backlog               bool   // answers are waiting at its sender's relays
	reports               uint64 // in a heartbeat, the sum of those that its sender has; see compareReports
	echo                  uint64 // of a want; the series has told of every call for help that had come before that
}

func (b *batch) Code(c *wire.Coder) {
	codeKind(c, batchNote)
	b.summary.Code(c)
	b.epoch.Code(c)
	c.Uint(&b.number)
	wire.Int(c, &b.asOfMs, lastMs)
	c.Flags(&b.isQuestion, &b.isClosing)
	c.String(&b.text, MaxText)
	wire.List(c, &b.rows, noteRoom, (*sharedRow).Code)
	c.Require(utf8.ValidString(b.text))
	if c.More() {
		c.Uint(&b.echo)
	}
	if c.More() {
		c.Flags(&b.backlog)
	}
	if c.More() {
		c.Uint(&b.reports)
	}
}

// A sharedRow is a person's row as its caller shows it, without the reports and open calls that each seat adds for itself.
type sharedRow struct {
	Person
	alarmedMs int64
	helps     helpRecord
}

const (
	// A shared row must fit in one letter. It has all of the answer that counts, and the start of a few others.
	mostSharedAnswers = 4
	mostOtherText     = 120
	summaryRoom       = 512 // more than a batch takes without its text and its rows
)

func shareRow(p Person, alarmedMs int64, helps helpRecord) sharedRow {
	var kept []Answer
	for i, a := range p.Answers {
		if p.isCounting(a) && !slices.ContainsFunc(kept, p.isCounting) {
			kept = append(kept, a)
		} else if len(p.Answers)-i < mostSharedAnswers && !p.isCounting(a) {
			a.Text = shorten(a.Text, mostOtherText)
			kept = append(kept, a)
		}
	}
	if p.Answer != nil && !slices.ContainsFunc(kept, p.isCounting) { // it repeats one that is listed
		kept = append(kept, *p.Answer)
	}
	p.Answers, p.Reason = kept, shorten(p.Reason, 2*mostOtherText)
	row := sharedRow{p, alarmedMs, helps}
	if len(helps.standing) > 1 && len(wire.Marshal(nil, &row)) > noteRoom-summaryRoom {
		row.Answers = slices.DeleteFunc(kept, func(a Answer) bool { return !p.isCounting(a) })
	}
	return row
}

func (p *Person) isCounting(a Answer) bool {
	return p.Answer != nil && a.State == p.Answer.State && a.Time.Equal(p.Answer.Time) && a.Text == p.Answer.Text && a.Device == p.Answer.Device
}

func (r *sharedRow) Code(c *wire.Coder) {
	c.Name(&r.Name)
	wire.Int(c, &r.State, states-1)
	isSigned, hasMore := r.DeskName != "", r.Doubt != NoDoubt || r.Reason != "" || r.alarmedMs != 0
	isNamed, isChecked, hasAnswers := r.DisplayName != "", !r.Checked.IsZero(), len(r.Answers) > 0
	hasHelps := !r.helps.isEmpty()
	c.Flags(&r.Revoked, &r.Unasked, &isSigned, &isNamed, &isChecked, &hasAnswers, &hasMore, &hasHelps)
	if isNamed {
		c.String(&r.DisplayName, team.MaxDisplayName)
	}
	if isSigned {
		r.DeskName = r.DisplayName
	}
	if isChecked {
		codeTime(c, &r.Checked)
	}
	if hasMore {
		wire.Int(c, &r.Doubt, CellDown)
		c.String(&r.Reason, 2*mostOtherText)
		wire.Int(c, &r.alarmedMs, lastMs)
	}
	if hasAnswers {
		counting := slices.IndexFunc(r.Answers, r.isCounting) + 1
		wire.List(c, &r.Answers, mostSharedAnswers, codeAnswer)
		if wire.Int(c, &counting, len(r.Answers)); counting > 0 {
			r.Answer = new(r.Answers[counting-1])
		}
	}
	if hasHelps {
		r.helps.Code(c)
	}
	c.Require(roster.CheckName(r.Name) == nil)
}

func codeAnswer(a *Answer, c *wire.Coder) {
	isHelp, place := a.State == Help, placeOf(a.Location)
	hasMore := a.Text != "" || a.Location != nil || a.TimeBy != ByRelays || a.Device != ""
	if c.Flags(&isHelp, &hasMore); isHelp {
		a.State = Help
	} else {
		a.State = Safe
	}
	if codeTime(c, &a.Time); !hasMore {
		return
	}
	wire.Int(c, &a.TimeBy, ByArrival)
	c.Name(&a.Device)
	c.String(&a.Text, MaxText)
	place.Code(c)
	a.Location = place.Location()
}

func placeOf(l *label.Location) label.Fields {
	if l == nil {
		return nil
	}
	return label.Fields{l.Field()}
}

func codeTime(c *wire.Coder, t *time.Time) {
	ms := min(max(t.UnixMilli(), 0), lastMs)
	wire.Int(c, &ms, lastMs)
	*t = time.UnixMilli(ms)
}

// A want is from a seat that has missed a batch, may lack reports, or must know that its copy is up to date.
type want struct {
	call        id
	onlyReports bool
	echo        uint64 // if it is not zero, only a batch with this number is wanted
}

func (w *want) Code(c *wire.Coder) {
	codeKind(c, wantNote)
	c.Fixed(w.call[:])
	c.Flags(&w.onlyReports)
	if c.More() {
		c.Uint(&w.echo)
	}
}
