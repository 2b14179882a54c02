package inbox

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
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
		in.forgetStaleReplies(h)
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
func (in *Inbox) forgetStaleReplies(h *held) bool {
	now, had := in.env.Now(), len(h.replies)
	keeps := max(time.Second+2*in.links.Budget().RetryTimeout(), (now-h.since)/4)
	maps.DeleteFunc(h.replies, func(_ roster.Key, r reply) bool { return now > r.at+keeps })
	return len(h.replies) < had
}

// mayBeReplayed reports whether a letter is late, and a lost store may have taken it.
func (in *Inbox) mayBeReplayed(q *queue, h *held) bool {
	lostStoreMayHave := in.history.rollbacks > 0 && in.history.mayRepeat(h.letter)
	if !lostStoreMayHave || !in.wouldBeLate(q, h) {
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

func (in *Inbox) wouldBeLate(q *queue, h *held) bool {
	from := in.ledger.correspondent(q.name)
	return h.turn == nil && from.take(h.letter, h.from.Key, false, in.now())
}
