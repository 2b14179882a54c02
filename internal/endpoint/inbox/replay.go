package inbox

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Any liar can replay a letter that a lost store took. A device in reach of one owner takes mail on that owner's word,
// since it may be urgent. But a letter that is late already can wait until two have said that they have no ack of it.

// lacksQuorum reports whether such a letter must wait for two owners that are sure, however long that takes. An honest
// one is unsure for a minute at most.
func (in *Inbox) lacksQuorum(q *queue, h *held) bool {
	sure := 0
	for _, owner := range in.env.Home().Relays {
		if h.hasReplyFrom(owner.Key) && !h.replies[owner.Key].unsure {
			sure++
		}
	}
	if sure >= 2 || !in.mayBeReplayed(q, h) {
		return false
	}
	if h.hasUnsureReply() {
		in.forgetStaleReplies(q, h)
	}
	return true
}

func (h *held) hasUnsureReply() bool {
	for _, r := range h.replies {
		if r.unsure {
			return true
		}
	}
	return false
}

// awaitsThirdOwner gives a moment to an owner that counts as away, and is linked. It may have just come back with the only ack.
func (in *Inbox) awaitsThirdOwner(q *queue, h *held) bool {
	if in.env.Now() >= h.since+timers.AwayAfter {
		return false
	}
	return slices.ContainsFunc(in.owners.ways(), func(way Way) bool {
		owner, _ := way.Owner()
		return !h.hasReplyFrom(owner) && in.mayBeReplayed(q, h) && in.owners.awaitReturn(owner, h.since)
	})
}

// forgetStaleReplies has owners asked again that may have been given the ack since they replied, and reports whether there
// are any. A reply keeps for longer the longer its letter has waited, so that even the slowest two are fresh together in the end.
func (in *Inbox) forgetStaleReplies(q *queue, h *held) bool {
	had, oldest := len(h.replies), in.env.Now()-max(in.replyLife(), (in.env.Now()-h.since)/4)
	for owner, r := range h.replies {
		if r.at < oldest && in.owners.wayTo(owner) != nil {
			in.forgetRepliesBefore(q, oldest)
			break
		}
	}
	return len(h.replies) < had
}

func (in *Inbox) replyLife() time.Duration { return time.Second + 2*in.links.Budget().RetryTimeout() }

// forgetRepliesBefore does so for all of a queue's letters, which then share one question. It spares the owners that cannot be asked again.
func (in *Inbox) forgetRepliesBefore(q *queue, oldest time.Duration) {
	for _, h := range q.letters {
		maps.DeleteFunc(h.replies, func(owner roster.Key, r reply) bool { return r.at < oldest && in.owners.wayTo(owner) != nil })
	}
}

// lostStoreMayHave reports whether this device went back, and may have taken a letter's message before that.
func (in *Inbox) lostStoreMayHave(h *held) bool {
	return in.history.rollbacks > 0 && in.history.mayRepeat(h.letter)
}

// mayBeRepeat reports whether another store may have shown a letter's message. That two owners have no ack proves nothing of mail from
// that store's time, since it may have been lost before its ack left.
func (in *Inbox) mayBeRepeat(h *held) bool {
	switch history := in.history; {
	case h.formerAcked, in.wasFinishedByFormer(h.letter), in.mayBeResentToItself(h), history.isOfLostTime(h):
		return true
	case in.countTakeovers(h).sure >= 2:
		return false
	case history.rollbacks == 0: // a sender asks about the former phone's acks too, but its letter does not say what it was told
		return h.letter.Again && history.wary() && !history.wasWrittenSince(h)
	}
	return in.lostStoreMayHave(h) && !in.history.canTellIsNew(h)
}

// isOfLostTime reports whether a message was written while a lost store or a former phone may still have run. Those had stopped
// when two owners greeted this one. A former phone can have had only what has been sealed again.
func (h *History) isOfLostTime(one *held) bool {
	l := one.letter
	if !h.wary() || (h.rollbacks == 0 && !l.Again) {
		return false
	}
	return h.wariness == undated || l.Written() < h.waryBefore.Add(-timers.WaryMargin)
}

// isOfThisRun reports whether the relays' time shows that a message was first sealed after the device started.
func (h *History) isOfThisRun(l *wire.Letter) bool {
	now, known := h.in.env.Keeper.Agreed()
	started := wire.DateOf(now.Add(h.startedAt - h.in.env.Now()))
	return known && !l.Again && l.Date > started.Add(timers.WaryMargin) && !h.in.isDatedAhead(l)
}

// awaitsGreetings holds a relay's letter at the start of a run, until a second owner has had the chance to show that the store
// went back. That wait adds up over runs, so a phone that only ever reaches one relay waits once. After that, a letter that would be
// marked still waits a moment for an owner that is being dialled, since the three answer a little apart at every start.
func (in *Inbox) awaitsGreetings(h *held) bool {
	history := in.history
	switch {
	case len(history.greeted) >= 2 || h.wasCarried():
		return false
	case history.ungreeted.spent < timers.SecondGreeting && history.ungreeted.tick() < timers.SecondGreeting:
		return true
	}
	mayGreet := func(owner roster.Relay) bool {
		return in.links.Trying(owner.Key) && in.owners.wayTo(owner.Key) == nil // an owner answers the greeting before its welcome
	}
	moment := min(2*in.links.Budget().RetryTimeout(), time.Second)
	return in.env.Now() < h.since+moment && !history.isOfThisRun(h.letter) && slices.ContainsFunc(in.env.Home().Relays[:], mayGreet)
}

// mayBeReplayed reports whether a letter is late, and a lost store may have taken it.
func (in *Inbox) mayBeReplayed(q *queue, h *held) bool {
	if !in.lostStoreMayHave(h) || !in.wouldBeLate(q, h) {
		return false
	}
	last := h
	for _, next := range q.letters {
		if next.letter.After.ID == last.ref.ID {
			last = next
		}
	}
	return in.wouldBeLate(q, last) // or it would hold up new mail that names it
}

// wouldBeLate heeds a phone's clock too. That proves nothing, but is reason enough to ask before a letter is shown.
func (in *Inbox) wouldBeLate(q *queue, h *held) bool {
	from := in.ledger.correspondent(q.name)
	return from.isBelow(from.highest, h.letter, in.now())
}
