package links

import (
	"math"
	"time"
)

// toBegin is how long a new path's relay is given to begin its mail.
const toBegin = time.Second

func (p *Path) hasBegun() bool { return p.set.env.Now()-p.since >= toBegin }

// askLead sends the home lead a check, whose answer comes behind all the mail that it has pushed. The result reports whether
// there is no more to wait for, and whether that answer came. Only a lead that has had time to begin its mail can give one.
func (l *Set) askLead() func() (over, answered bool) {
	p := l.mailLead()
	if p == nil || !p.Ready() || !p.hasBegun() {
		return func() (bool, bool) { return true, false }
	}
	p.ask()
	asked := p.checkedAt
	return func() (bool, bool) { return p.closed || p.checkedAt != asked, p.checkedAt != asked }
}

// passedAt is the time up to which checks show that all has left the link's queue. A liar can answer a check that has not
// reached it, so it takes two relays, unless one could then hold the device up by its silence.
func (l *Set) passedAt() time.Duration {
	var welcomed int
	var latest, seconded time.Duration
	for _, p := range l.ranked {
		if p.Welcomed() {
			welcomed++
		}
		latest, seconded = max(latest, p.passedAt), max(seconded, min(latest, p.passedAt))
	}
	if welcomed < 3 {
		return latest
	}
	return seconded
}

// Passed reports whether all that the device sent up to some time has left its link's queue. If not, it sends each path a
// check, and calls then at the next answer. Only the latest caller that gives one is told.
func (l *Set) Passed(sentAt time.Duration, then func()) bool {
	if l.Connected() && l.passedAt() >= sentAt {
		return true
	}
	if then != nil {
		l.afterPassing = then
	}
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
	l.Cleared(l.passedAt(), math.MaxInt32)
	if l.afterPassing != nil {
		l.env.Host.After(0, l.afterPassing)
		l.afterPassing = nil
	}
}
