package rollcall

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A call to a duty desk and an answer "help" are one thing said to different people, so each brings the other. While her call is
// open she answers "help" in every open roll call. Her phone may be dead by then, so a dispatcher's table also shows the calls
// that its own device has: see safe.go.

// ErrCallOpen refuses a "safe" that a duty desk would not hear.
var ErrCallOpen = fmt.Errorf("%w: your call for help is open until a dispatcher closes it, so first tell the duty desk that you are safe", ErrInvalid)

// siblingsGrace lets the device that has called answer for itself. She must end a call for help on each device that has given it.
const siblingsGrace = time.Minute

// helpChanged follows a change to the duty desk's calls, and any new question.
func (s *Set) helpChanged() {
	if len(s.calls) > 0 || len(s.mirrors) > 0 {
		s.helping.NoLater(s.Env.Host, s.Env.Now(), s.followHelp)
	}
}

func (s *Set) followHelp() {
	open, isCalling := s.Duty.Calling()
	for _, c := range s.calls {
		wasDue := c.helpDue
		c.helpDue, c.concernsChanged = false, true
		switch {
		case !isCalling || !s.followsCall(c):
		case c.deleted:
			s.answerErased(c, s.asToldTo(c, open))
		default:
			s.answerByCall(c, s.asToldTo(c, open))
		}
		if s.mends(c) && (c.helpDue != wasDue || (c.mine && s.Duty.IsSeat()) || (!c.mine && s.peer(c, c.caller).byCall)) {
			s.touch(c)
		}
	}
	for _, m := range s.mirrors {
		s.announce(m.id)
	}
}

func (s *Set) answerByCall(c *call, open report.HelpCall) {
	p, isOwn := s.peer(c, c.caller), open.Device == s.Env.Identity.Name
	if needsHelp(c, p) && p.byCall && !p.unsure && (!isOwn || p.answers[len(p.answers)-1].says(open)) {
		return
	}
	if _, hasAnswered := s.elsewhere(c); !isOwn && hasAnswered {
		return
	}
	if !isOwn && c.graceEnds == 0 {
		c.graceEnds = s.Env.Now() + siblingsGrace
	}
	if !isOwn && s.Env.Now() < c.graceEnds {
		s.helping.NoLater(s.Env.Host, c.graceEnds, s.followHelp)
		return
	}
	if c.helpDue = s.awaitsLists(c); c.helpDue {
		return
	}
	p.byCall, c.graceEnds = true, 0
	if s.give(c, p, true, open.Text, open.Location) != nil {
		s.helping.NoLater(s.Env.Host, s.Env.Now()+time.Minute, s.followHelp)
	}
}

// An erasedHelp is the answer of a phone that has only the trace of a roll call, and so can name it only by that. Its text and
// its place are the message's, so an earlier release shows those at least. The caller's reply brings the roll call back.
type erasedHelp struct {
	trace id
	answer
}

func (e *erasedHelp) Code(c *wire.Coder) {
	codeKind(c, erasedNote)
	c.Fixed(e.trace[:])
	e.codeGiven(c)
	c.Require(e.help)
}

// erasedID changes with each thing that she adds to her call.
func (s *Set) erasedID(trace id, open report.HelpCall) answerID {
	sum := keySum(open.ID + trace.String() + s.Env.Identity.Name)
	return answerID(sum[:])
}

// armTrace lets the trace of someone else's open call answer for it. What the caller already has is not said again, since
// that would bring the call back.
func (s *Set) armTrace(trace *call, traceID id, c *call) {
	if s.phase(c) != Open || s.isQuiet(c) {
		return
	}
	p := s.peer(c, c.caller)
	if trace.answersCalls, trace.answered = true, len(p.answers) > 0; !c.guessed {
		trace.untilMs = c.untilMs
	}
	if open, isCalling := s.Duty.Calling(); isCalling && needsHelp(c, p) && !p.unsure {
		trace.erasedHelps = []answerID{s.erasedID(traceID, open)}
	}
	s.helpChanged()
}

// answerErased speaks for another of her devices only if a "safe" from this one may stand.
func (s *Set) answerErased(trace *call, open report.HelpCall) {
	e := erasedHelp{trace.id, answer{id: s.erasedID(trace.id, open), help: true, text: open.Text}}
	isOwn := open.Device == s.Env.Identity.Name
	if slices.Contains(trace.erasedHelps, e.id) || (!isOwn && !trace.answered) {
		return
	}
	if trace.helpDue = s.awaitsLists(trace); trace.helpDue {
		return
	}
	if s.Outbox.MayKeep(len(e.text), 1) != nil {
		s.helping.NoLater(s.Env.Host, s.Env.Now()+time.Minute, s.followHelp)
		return
	}
	e.atMs, e.timed = s.nowMs()
	field := label.Field{Kind: label.RollCall, Value: wire.Marshal(nil, &e)}
	s.Outbox.SendFields(proof.MessageID{}, trace.caller, []byte(e.body()), append(label.Fields{field}, placeOf(open.Location)...))
	if e.place = placeOf(open.Location); s.needsAheadHelp(trace) {
		s.tellAhead(trace.caller, (*aheadHelp)(&e))
	}
	trace.erasedHelps, trace.lastWord = []answerID{e.id}, lastWord{}
	s.save(trace)
}

// takeFromErased follows any note that does not name its call in full.
func (s *Set) takeFromErased(m *rows.Message, field *label.Field, by wire.KeyID) {
	var e erasedHelp
	if m.Person() == s.Persons.Own() || wire.Unmarshal(field.Value, &e) != nil {
		return
	}
	for _, c := range s.calls {
		if c.mine && !c.deleted && traceID(c.caller, c.salt) == e.trace {
			s.takeHelp(c, m, e.answer, by, 0)
		}
	}
}

// says reports whether an answer has all that a call to the duty desk has.
func (a answer) says(open report.HelpCall) bool {
	held, _ := a.place.Get(label.Place)
	return (open.Text == "" || strings.TrimSpace(a.text) == open.Text) && (open.Location == nil || bytes.Equal(held, open.Location.Field().Value))
}

// hasOutlivedItsCall reports whether her "help" stands though the duty desk has closed her call. Only she can end it, so she is asked again.
func (s *Set) hasOutlivedItsCall(c *call, p *peer) bool {
	_, isCalling := s.Duty.Calling()
	return p.byCall && needsHelp(c, p) && !isCalling
}
