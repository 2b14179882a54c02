package links

import "time"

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

// Passed reports whether all that the device sent up to some time has left its link's queue: a relay has answered
// something later. If not, it sends each path a check, and calls then at the next answer. Only the latest caller is told.
func (l *Set) Passed(sentAt time.Duration, then func()) bool {
	if sentAt <= l.passedAt {
		return true
	}
	l.afterPassing = then
	for _, p := range l.ranked {
		p.ask()
	}
	return false
}

// notePassed follows the answer to a Hello that left at some time.
func (l *Set) notePassed(sentAt time.Duration) {
	l.passedAt = max(l.passedAt, sentAt)
	if l.afterPassing != nil {
		l.env.Host.After(0, l.afterPassing)
		l.afterPassing = nil
	}
}
