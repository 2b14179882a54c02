package links

import "time"

// AskLead sends the home lead a check, whose answer comes behind all the mail that it has pushed. The result reports whether
// there is no more to wait for, and whether that answer came. Only a lead that has had time to begin its mail can give one.
func (l *Set) AskLead() func() (over, answered bool) {
	const toBegin = time.Second
	p := l.mailLead()
	if p == nil || !p.Ready() || l.env.Now()-p.since < toBegin {
		return func() (bool, bool) { return true, false }
	}
	p.ask()
	asked := p.checkedAt
	return func() (bool, bool) { return p.closed || p.checkedAt != asked, p.checkedAt != asked }
}

// Passed reports whether all that the device sent up to some time has left its link's queue: relays have answered
// something later. A liar can answer a check that has not reached it, so it takes two, unless one could then hold the device
// up by its silence. If not, it sends each path a check, and calls then at the next answer. Only the latest caller is told.
func (l *Set) Passed(sentAt time.Duration, then func()) bool {
	var welcomed, answered int
	for _, p := range l.ranked {
		if p.Welcomed() {
			welcomed++
		}
		if p.passedAt >= sentAt {
			answered++
		}
	}
	if answered >= 2 || answered == 1 && welcomed < 3 {
		return true
	}
	l.afterPassing = then
	for _, p := range l.ranked {
		if p.passedAt < sentAt {
			p.ask()
		}
	}
	return false
}

// notePassed follows the answer to a Hello that left at some time.
func (l *Set) notePassed(p *Path, sentAt time.Duration) {
	p.passedAt = max(p.passedAt, sentAt)
	if l.afterPassing != nil {
		l.env.Host.After(0, l.afterPassing)
		l.afterPassing = nil
	}
}
