package rollcall

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
)

// A call to a duty desk and an answer "help" are one thing said to different people, so each brings the other. While her call is
// open she answers "help" in every open roll call. Her phone may be dead by then, so a dispatcher's table also shows the calls
// that its own device has: see overlay.go.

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
		switch {
		case !s.mends(c):
		case c.mine && s.Duty.IsSeat(), !c.mine && s.peer(c, c.caller).byCall:
			s.touch(c)
		}
		if isCalling && !c.mine && !c.deleted && s.phase(c) == Open && !s.isQuiet(c) { // a stranger is not told where she is
			s.answerByCall(c, open)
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
	p.byCall, c.graceEnds = true, 0
	if s.give(c, p, true, open.Text, open.Location) != nil {
		s.helping.NoLater(s.Env.Host, s.Env.Now()+time.Minute, s.followHelp)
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
