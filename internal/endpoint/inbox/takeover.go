package inbox

import (
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Only an owner that has been handed all of the mailbox can say that it has no such letter or ack. One that is still being
// handed it has said "not yet", and one that has ceased to expect the rest has said "unknown".

// A count is how many owners have given each kind of reply about a letter.
type count struct {
	whole, notYet, unknown int
	sure                   int // of the whole ones, those that have all its answers too
}

func (in *Inbox) countTakeovers(h *held) (c count) {
	for _, owner := range in.env.Home().Relays {
		switch r := h.replies[owner.Key]; {
		case !h.hasReplyFrom(owner.Key):
		case !r.Incomplete:
			c.whole++
			if !r.unsure {
				c.sure++
			}
		case r.UnderWay:
			c.notYet++
		default:
			c.unknown++
		}
	}
	return c
}

// awaitsTakeover reports whether a letter needs the word of two owners that have all of the mailbox, and may yet get it. While two keep
// saying "not yet", one of them is honest and the move is under way. Only timers.LongestLag ends that wait.
func (in *Inbox) awaitsTakeover(q *queue, h *held) bool {
	c := in.countTakeovers(h)
	if c.whole >= 2 {
		in.takeover.reset()
	}
	mayBeOld := in.lostStoreMayHave(h) && h.letter.Written().Add(timers.DateMargin) < in.history.brokeAt
	if h.overruled || h.hasWaitedEnough() || !(h.isAfterBreak() || mayBeOld) || c.whole >= 2 || c.unknown >= 2 || c.notYet+c.unknown == 0 {
		return false
	}
	isUnderWay := c.notYet >= 2 && len(in.owners.ways()) >= 2
	if in.hasTakeoverRunOut(isUnderWay) {
		return false
	}
	if isUnderWay {
		in.stopwatchOf(q).credit(timers.LongestHold)
	}
	if h.overruled = in.hasRunOut(q, h, false); !h.overruled {
		in.forgetRepliesBefore(q, in.env.Now()-in.replyLife())
	}
	return !h.overruled
}

// hasTakeoverRunOut counts a moment of that wait for the mailbox as a whole, or each later batch of letters would wait again. The
// count starts afresh once two owners have all of the mailbox, and under each roster, which may begin another move.
func (in *Inbox) hasTakeoverRunOut(isUnderWay bool) bool {
	wait, limit := in.takeover, timers.LongestHold
	if isUnderWay {
		limit = timers.LongestLag
	}
	if issued := wire.DateOf(in.env.Roster().Issued); wait.waiter != issued {
		wait.reset()
		wait.waiter = issued
	}
	return wait.spent >= limit || wait.tick() >= limit
}
