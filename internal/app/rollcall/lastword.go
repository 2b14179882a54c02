package rollcall

import (
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A caller that may have lost answers asks each phone to confirm its last. A phone that has deleted the roll call does so from the
// trace, without showing its user what she has put out of sight. If the trace cannot be sure, she is asked again.

// A lastWord is what an answerer's trace can confirm.
type lastWord struct {
	isSure  bool
	safe    answers // her last one, with only its id and its time; empty if she had given none
	seen    bool
	startMs int64 // within its second; see headerFor
}

func (w *lastWord) Code(c *wire.Coder) {
	c.Flags(&w.isSure, &w.seen)
	wire.List(c, (*[]answer)(&w.safe), 1, (*answer).codeGiven)
	wire.Int(c, &w.startMs, time.Second.Milliseconds())
}

// lastWordOf is for someone else's call that is being erased. An answer that has not left may yet be cancelled.
func (s *Set) lastWordOf(c *call) (w lastWord) {
	p := s.peer(c, c.caller)
	if p.unsure || needsHelp(c, p) {
		return w
	}
	if len(p.answers) > 0 {
		last := p.answers[len(p.answers)-1]
		if s.mayBeCancelled(last.pos) {
			return w
		}
		w.safe = answers{{id: last.id, atMs: last.atMs, timed: last.timed}}
	}
	w.isSure, w.seen, w.startMs = true, p.seen, c.startMs%time.Second.Milliseconds()
	return w
}

// doubtLastWord follows the loss of a later store.
func (s *Set) doubtLastWord(trace *call) {
	if trace.lastWord.isSure {
		trace.lastWord = lastWord{}
		s.save(trace)
	}
}

// confirmLastWord replies to a caller's note that asks again, and reports whether it could.
func (s *Set) confirmLastWord(trace *call, asking *note) bool {
	w := trace.lastWord
	if _, isCalling := s.Duty.Calling(); !w.isSure || isCalling || s.Hindrance() == endpoint.CopyRunning || s.Outbox.MayKeep(0, 1) != nil {
		return false
	}
	n := &note{kind: silenceNote, header: asking.header, guessed: asking.guessed, census: asking.census, era: asking.era, brief: true, seen: w.seen, current: true}
	n.topic, n.team, n.startMs = "", "", n.startMs-n.startMs%time.Second.Milliseconds()+w.startMs
	if len(w.safe) > 0 {
		n.kind, n.answer = answerNote, w.safe[0]
	}
	s.send(trace.caller, n, "", quietly)
	return true
}
