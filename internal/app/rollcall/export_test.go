package rollcall

// AskNaming sends a question that names so many calls for help, as an altered program may.
func (s *Set) AskNaming(to string, helps int) {
	n := &note{kind: questionNote, header: header{startMs: 1, asked: 1}}
	for i := range helps {
		n.helps = append(n.helps, answerID{byte(i)})
	}
	s.send(to, n, "Are you safe?", aloud)
}

// AnswerUnasked answers a question that was never asked, as an altered program may.
func (s *Set) AnswerUnasked(to, question string) {
	n := &note{kind: answerNote, header: header{startMs: 1, asked: 1, topic: question}, current: true}
	n.salt = n.boundSalt()
	s.send(to, n, wordFor(false), quietly)
}
