package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A path that has gone silent looks open to both ends. So each relay sends a heartbeat, and one whose
// heartbeat or answer is late must answer a check.

// KeepAlive is the longest time between two keep-alives.
func (l *Set) KeepAlive() time.Duration {
	period := timers.KeepAlive
	if l.budget.Thin() {
		period = timers.ThinKeepAlive
	}
	for _, p := range l.ranked {
		period = min(period, p.prefer.Heartbeat()) // so that both wake the radio together
	}
	return period
}

// HeardAt is when a frame last came over the path.
func (p *Path) HeardAt() time.Duration { return p.heardAt }

// Ahead reports whether a relay has claimed a roster that the device lacks.
func (l *Set) Ahead(p *Path) bool {
	return l.env.Keeper.PeerVersion(p.link) > l.env.Keeper.NewestRank()
}

// Heard notes that a frame came over the path, which is therefore alive.
func (l *Set) Heard(p *Path) {
	p.silence.Stop()
	p.meter()
	if l.gauge.observeQueue() {
		l.preferences.tellBelow(1.0 / 2)
	}
	l.noteLinkWorks(p)
	l.witnesses.hear(p, l.env.Now())
	was := p.beatDue
	p.overdue, p.heardAt = false, l.env.Now()
	if was != 0 && p.heardAt > was+timers.QuietLink {
		l.lateAt = p.heardAt
	}
	p.beatDue = p.heardAt + p.prefer.Heartbeat() + timers.QuietLink
	// Usually the alarm is left to ring early, which is cheaper than moving it for each frame.
	if (p.heardAt >= was || p.beatDue < was) && p.detour == nil {
		p.awaitHeartbeat()
	}
}

// wake expects the usual heartbeats again of a standby that has rested.
func (p *Path) wake() {
	if due := p.set.env.Now() + p.prefer.Heartbeat() + timers.QuietLink; due < p.beatDue {
		p.beatDue = due
		p.awaitHeartbeat()
	}
}

func (p *Path) awaitHeartbeat() {
	l := p.set
	if p.beatDue > l.env.Now() {
		p.heartbeat.Set(l.env.Host, p.beatDue, p.awaitHeartbeat)
	} else {
		p.silence.Stop() // a Probe would allow longer
		l.doubtLink()
		p.check(max(timers.PromptAnswer, l.budget.RetryTimeout()+timers.QuietLink))
		p.heartbeat.Set(l.env.Host, p.heardAt+timers.DeadLink, p.closeIfAllSilent)
	}
}

// closeIfAllSilent fails the path once no home relay has been heard for timers.DeadLink. It is the last
// resort: every other wait grows with the link's estimates, and a break inflates those.
func (p *Path) closeIfAllSilent() {
	l := p.set
	var heardAt time.Duration
	for _, other := range l.ranked {
		if other.AtHome() { // only their mail can keep the link busy for so long
			heardAt = max(heardAt, other.heardAt)
		}
	}
	if due := max(heardAt+timers.DeadLink, p.receivingUntil()); due > l.env.Now() {
		p.heartbeat.Set(l.env.Host, due, p.closeIfAllSilent)
	} else {
		l.giveUp(p)
	}
}

// Probe finds out whether a path is dead, if it stays quiet for a little longer. It is slow to
// conclude that, since a relay's hiccup makes all its busy devices probe at once.
func (l *Set) Probe(p *Path) {
	l.doubtLink()
	if !p.closed && !p.silence.IsSet() {
		l.env.After(&p.silence, timers.QuietLink+2*l.budget.RetryTimeout(), func() { p.check(p.slowAnswer()) })
	}
}

// slowAnswer does not believe a trip that is longer than any link's. That one sat out a break.
func (p *Path) slowAnswer() time.Duration {
	return timers.SlowAnswer + 4*max(p.set.budget.RetryTimeout(), min(p.trip, timers.LongestTrip))
}

// Alive reports whether any open path has been heard within a heartbeat.
func (l *Set) Alive() bool {
	return slices.ContainsFunc(l.ranked, func(p *Path) bool {
		return l.env.Now() < max(p.heardAt, p.since, p.flowedAt)+wire.Heartbeat+timers.PromptAnswer
	})
}

// Silent reports whether no relay is being heard, though some should have been.
func (l *Set) Silent() bool {
	return !l.Alive() || (l.knocker.stage == knocking && !slices.ContainsFunc(l.guests, (*Path).Welcomed))
}

// ask sends a check, which a relay answers with a Welcome.
func (p *Path) ask() {
	if p.checkedAt == 0 && p.Welcomed() {
		p.checkedAt = p.set.env.Now()
		p.checkMark, p.livelyAt = p.set.budget.Owe(checkBytes), 0
		p.link.Send(&wire.Hello{})
		p.set.env.Host.After(timers.LongestTrip, p.set.gauge.observeLateCheck)
	}
}

// owesAnswerFromBefore reports whether a whole new connection has overtaken a check.
func (p *Path) owesAnswerFromBefore(fresh *Path) bool {
	return p.checkedAt != 0 && p.checkedAt+timers.QuietLink < fresh.since && p.receivingUntil() <= p.set.env.Now()
}

func (p *Path) check(allowed time.Duration) {
	p.ask()
	p.awaitAnswer(allowed)
}

func (p *Path) awaitAnswer(allowed time.Duration) {
	l := p.set
	asked, usual := l.env.Now(), l.budget.RetryTimeout()
	if l.budget.PartTime() > timers.SlowAnswer {
		allowed += 2 * l.budget.PartTime() // the answer may wait behind mail or a roster
	}
	p.silence.NoLater(l.env.Host, asked+allowed, func() { p.unanswered(asked, usual, false) })
}

// unanswered replaces a silent path, unless the link is busy or the other paths have been as slow.
// If all are silent, the link itself may only be slow to wake, so just one is replaced at first.
// The others follow if a new path opens, before or after their checks, or after a longer wait.
func (p *Path) unanswered(asked, usual time.Duration, excused bool) {
	l := p.set
	now, excuse := l.env.Now(), l.budget.Queueing()
	if l.lateAt > asked || l.Queued() {
		excuse = max(excuse, timers.SlowAnswer, l.gauge.queueEnd()-now)
	}
	heard := false
	for _, other := range l.ranked {
		heard = heard || other.heardAt > asked || other.since > l.replacedAt
		if other.timedAt > asked && other.trip > usual+usual/8 { // less is a long link's jitter
			excuse = max(excuse, asked+3*min(other.trip, 2*l.budget.RoundTrip())-now)
		}
	}
	switch behind := max(p.receivingUntil(), l.behindSourceUntil(p)); {
	case behind > now:
		p.silence.Set(l.env.Host, behind, func() { p.unanswered(asked, usual, excused) })
	case excuse > 0 && !excused:
		l.env.After(&p.silence, excuse+l.budget.RetryTimeout(), func() { p.unanswered(asked, usual, true) })
	case heard || now > l.replacedAt+timers.SlowAnswer:
		l.replacedAt = now
		l.giveUp(p)
	default:
		p.overdue = true
		l.env.After(&p.silence, p.slowAnswer(), func() { l.giveUp(p) })
	}
}
