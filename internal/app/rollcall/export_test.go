package rollcall

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// AskNaming sends a question that names so many calls for help, as an altered program may.
func (s *Set) AskNaming(to string, helps int) {
	n := &note{kind: questionNote, header: header{startMs: 1, asked: 1}}
	for i := range helps {
		n.helps = append(n.helps, answerID{byte(i)})
	}
	s.send(to, n, "Are you safe?", aloud)
}

// AnswerUnasked answers a question that was never asked, as an altered program may.
func (s *Set) AnswerUnasked(to, question string, help bool) (id string) {
	n := &note{kind: answerNote, header: header{startMs: 1, asked: 1, topic: question}, current: true}
	n.salt = n.boundSalt()
	n.answer.help = help
	for _, c := range s.calls {
		n.warrant = c.warrant
	}
	s.send(to, n, wordFor(help), quietly)
	return idOf(to, n.salt).String()
}

type release3Call struct{ *call }

func (c *release3Call) Code(w *wire.Coder) { c.codeStart(w) }

// StoreAsRelease3 writes a call of one person as release 3.0.0 did, with the state that it gave her.
func (s *Set) StoreAsRelease3(typed, name string, state State) {
	c, _ := s.find(typed)
	p := s.peer(c, name)
	c.counts[p.state]--
	c.counts[state]++
	p.state = state
	record.Put(s.Env.Store, peerKey(c.id, name), p)
	record.Put(s.Env.Store, callKey(c.id), &release3Call{c})
	c.watch.alarm.Stop() // it would store the call anew
	s.Env.Store.Sync(func() {})
}

// DeleteAsRelease4 leaves a trace that answers no call for help.
func (s *Set) DeleteAsRelease4(typed string) error {
	c, _ := s.find(typed)
	i := traceID(c.caller, c.salt)
	err := s.Delete(typed)
	s.byID[i].answersCalls = false
	s.save(s.byID[i])
	return err
}

// Stores reports whether a call or its trace is stored under an id.
func (s *Set) Stores(typed string) bool {
	return slices.ContainsFunc(s.calls, func(c *call) bool { return c.id.String() == typed })
}

// PostOf returns the post under which a call sends a text.
func (s *Set) PostOf(typed, text string) proof.MessageID {
	c, _ := s.find(typed)
	return postOf(c.salt, text)
}

// AnswersInFull reports whether the lot of a call has fallen on a name.
func (s *Set) AnswersInFull(typed, name string) bool {
	c, _ := s.find(typed)
	return answersInFull(c.salt, name)
}

// TakeAnswer does as if a device of a person had sent its first answer.
func (s *Set) TakeAnswer(typed, of string, slot int, help bool) {
	c, _ := s.find(typed)
	n := &note{kind: answerNote, header: c.header, current: true, answer: answer{help: help, timed: true, atMs: c.startMs}}
	s.Env.Host.Random(n.answer.id[:])
	m := &rows.Message{Peer: address.Name(of, slot), Fields: label.Fields{{Kind: label.RollCallNote, Value: wire.Marshal(nil, n)}}}
	if slot > 1 {
		m.Address = of
	}
	s.Take(m, wire.KeyID{})
}

// LoseReports is a loss of which nobody is told.
func (s *Set) LoseReports() {
	for i := range s.reports {
		s.eraseReports(i)
	}
}
