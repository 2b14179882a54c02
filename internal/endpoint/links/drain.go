package links

// AskLead sends the home lead a check, whose answer comes behind all the mail that it has pushed. The result
// reports whether that answer, or the path's end, has come.
func (l *Set) AskLead() (answered func() bool) {
	p := l.mailLead()
	if p == nil {
		return func() bool { return true }
	}
	p.ask()
	asked := p.checkedAt
	return func() bool { return p.closed || p.checkedAt == 0 || p.checkedAt != asked }
}
