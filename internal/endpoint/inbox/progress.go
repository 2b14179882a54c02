package inbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A name's waits for replies, for earlier mail and for a new sealing share one stopwatch, which starts again when the
// awaited mail makes progress. Not every letter is progress. A lying owner may have any number to hand out slowly:
// a thief's, ones that it kept to itself, or ones that a lost store took.
//
// Some such mail cannot be told from saved mail, as when a second owner is down, or the liar has the sender's key. So a
// second stopwatch, the lag, runs through the whole wait. No progress starts it again: mail only takes off the time that
// the thinnest link would need for it. Honest owners keep that pace, and a trickle does not.
//
// The lag runs whatever a letter waits for, so it is the one bound on them all. Only a body that is being mended may take it
// past timers.LongestLag, and one more timers.LongestHold may follow: six minutes in all.

func (in *Inbox) stopwatchOf(q *queue) *stopwatch {
	if q.stuck == nil {
		q.stuck = loadStopwatch(in.env, record.Key(rows.StuckTable, q.name))
		q.lag = loadStopwatch(in.env, record.Key(rows.StuckTable, q.name+"\x00lag"))
	}
	return q.stuck
}

// noteBrought follows some bytes of mail that took so many round trips. Every name's count, since they share the link.
// Half of the link is left for whatever else it carries.
func (in *Inbox) noteBrought(bytes, trips int) {
	in.linkTime += pace.Transfer(bytes, pace.LeastRate/2) + time.Duration(trips)*in.links.Budget().RetryTimeout()
}

// noteBroughtByOne is noteBrought at the pace of the device's own link. That is measured on handshakes, so it leaves more to spare.
func (in *Inbox) noteBroughtByOne(bytes int) {
	in.linkTime += pace.Transfer(bytes, max(in.links.Budget().DownRate()/4, pace.LeastRate/2))
}

// countLag counts a moment of a letter's wait, and returns its name's lag.
func (in *Inbox) countLag(q *queue, waiter *held) time.Duration {
	in.stopwatchOf(q)
	q.lag.waiter = max(q.lag.waiter, waiter.ref.Date)
	q.lag.credit(in.linkTime - q.credited)
	q.credited = in.linkTime
	return q.lag.tick()
}

// awaitsMending reports whether a letter still waits for an earlier one whose body only an owner that cannot read it has.
func (in *Inbox) awaitsMending(q *queue, waiter, earlier *held) bool {
	return !waiter.hasWaitedEnough() && in.files.awaitsMending(earlier) && in.countLag(q, waiter) < timers.LongestMending
}

// hasRunOut counts a moment of a wait that makes no progress, and reports whether it must end. Just after one has run out,
// the next is short, unless it is for a body. Otherwise a liar could make each of a name's letters wait in turn.
func (in *Inbox) hasRunOut(q *queue, waiter *held, forBody bool) bool {
	return in.hasRunOutSince(in.overruledAt, q, waiter, forBody)
}

// awaitsNewSealing counts a moment of the wait of a letter that names a refused one. A letter is refused only in its turn, so
// its sender could do nothing during earlier waits. Only other waits for a sealing cut this one short.
func (in *Inbox) awaitsNewSealing(q *queue, waiter *held) bool {
	if waiter.vainSealings >= mostVainWaits {
		return false
	}
	if !in.hasRunOutSince(in.unsealedAt, q, waiter, false) {
		return true
	}
	for _, h := range q.letters {
		h.vainSealings++
	}
	return false
}

func (in *Inbox) hasRunOutSince(ranOutAt *recent.Map[string, time.Duration], q *queue, waiter *held, forBody bool) bool {
	limit := timers.LongestHold
	if at, lately := ranOutAt.Get(q.name); lately && !forBody && in.env.Now() < at+timers.LongestHold {
		limit = timers.AwayAfter
	}
	stuck := in.stopwatchOf(q)
	stuck.waiter = max(stuck.waiter, waiter.ref.Date)
	if in.countLag(q, waiter) < timers.LongestLag && stuck.tick() < limit {
		return false
	}
	if limit == timers.LongestHold {
		ranOutAt.Put(q.name, in.env.Now())
		in.overruledAt.Put(q.name, in.env.Now())
	}
	stuck.reset()
	q.lag.credit(max(q.lag.spent-timers.LongestLag, 0) + timers.LongestHold) // so that the next letter's wait does not end before it has begun
	for _, h := range q.letters {
		h.vainWaits++
	}
	return true
}

// hasWaitedEnough reports whether a letter no longer waits for mail that may never come. A stolen key can put any number
// of such waits in a row. After only one, the mail behind it still keeps its order, which covers any single fault.
func (h *held) hasWaitedEnough() bool { return h.vainWaits >= mostVainWaits }

const mostVainWaits = 2

// noteAnswered follows a letter that leaves its queue. The lag ends with the last letter that has waited.
func (in *Inbox) noteAnswered(q *queue, h *held) {
	in.noteBrought(h.size(), 1)
	in.noteProgress(q, h, false)
	if q.lag == nil || h.ref.Date < q.lag.waiter {
		return
	}
	q.lag.waiter = 0
	if !slices.ContainsFunc(q.letters, func(e *held) bool { return e != h && e.isTimed() }) {
		q.lag.reset()
	}
}

// size is about what a letter takes on the link.
func (h *held) size() int {
	const besideSeal = 200 // bytes of header and signature
	return besideSeal + len(h.letter.Seal)
}

// isTimed reports whether a letter is in a wait that can run out.
func (h *held) isTimed() bool {
	return h.state == awaitsReplies || h.state == awaitsEarlier || h.state == awaitsSealing
}

// noteProgress follows a letter that is answered, or more of its body. A body that other letters are seen to wait for needs
// no listings, which short wakes never bring: the lag bounds it.
func (in *Inbox) noteProgress(q *queue, moved *held, awaitedBody bool) {
	worth := in.worthOf(q, moved)
	if worth == noProgress {
		return
	}
	q.movedAt = in.env.Now()
	if q.stuck == nil && !moved.isAfterBreak() && !moved.behind {
		return // ordinary mail reads no stopwatch from the store
	}
	if stuck := in.stopwatchOf(q); worth == sureProgress || awaitedBody || moved.ref.Date >= stuck.waiter {
		stuck.reset()
	} else {
		stuck.rewind() // or one old letter at the start of each wake would keep the wait from adding up
	}
}

// progress is what a letter that moves is worth to those that wait.
type progress uint8

const (
	noProgress progress = iota
	// possibleProgress is for want of evidence: no letter that waits is here, or too few owners have listed their mail.
	possibleProgress
	sureProgress
)

func (in *Inbox) worthOf(q *queue, moved *held) progress {
	worth, onTwoOwners, lackedByTwo := possibleProgress, false, false
	for _, h := range q.letters {
		switch {
		case h == moved:
		case h.state == awaitsSealing && in.mendsChainOf(h, moved):
			return sureProgress
		case h.state == awaitsSealing:
			worth = noProgress
		case (h.state == awaitsEarlier || h.state == awaitsReplies) && h.listsEarlier():
			having, lacking := in.countHolders(h, moved)
			onTwoOwners = onTwoOwners || having >= 2
			if lacking >= 2 {
				lackedByTwo = true
				in.doubtLists(h)
			}
		}
	}
	switch {
	case lackedByTwo:
		return noProgress
	case onTwoOwners:
		return sureProgress
	}
	return worth
}

// mendsChainOf reports whether a letter is a sound sealing of one that awaits that, of the one that it names, or of an earlier one that was refused.
func (in *Inbox) mendsChainOf(blocked, moved *held) bool {
	if moved.contents != opened || moved.from.Key != blocked.from.Key {
		return false
	}
	if moved.ref.ID == blocked.ref.ID || moved.ref.ID == blocked.letter.After.ID {
		return true
	}
	return moved.ref.Date < blocked.ref.Date && in.ledger.refusedAnySealing(moved.letter.From, moved.ref)
}

// notePageTurned follows a full list with nothing new in it, as when a restored sender repeats its mail. Earlier mail may lie
// behind many of those, so they are progress. It takes two owners, since a liar could list known letters for ever.
// And the list must go further than before: a question can name only so many stuck letters, so those come round again.
func (in *Inbox) notePageTurned(q *queue, owner roster.Key, last wire.Ref) {
	if last.Compare(q.listedTo[owner]) <= 0 {
		return
	}
	if q.listedTo == nil {
		q.listedTo = make(map[roster.Key]wire.Ref)
	}
	q.listedTo[owner] = last
	if isSecond(&q.turnedPage, owner) {
		q.turnedPage = nil
		in.noteBrought(0, wire.MaxEarlier)
		in.stopwatchOf(q).reset()
	}
}

// countHolders goes by what the owners had when they were last asked about a blocked letter, since a liar can hand its letters
// to them too. A list leaves out the letters that the device held by then, so for those it is enough that the owner has brought them.
func (in *Inbox) countHolders(blocked, moved *held) (having, lacking int) {
	for _, owner := range in.env.Home().Relays {
		list := blocked.lastLists[owner.Key]
		if list == nil {
			continue
		}
		brought := slices.ContainsFunc(moved.ways, func(c carrier) bool { key, _ := c.Owner(); return key == owner.Key })
		if len(list.refs) == wire.MaxEarlier || slices.Contains(list.refs, moved.ref) || (brought && moved.since <= list.at) {
			having++
		} else if !list.incomplete {
			lacking++
		}
	}
	return having, lacking
}

// doubtLists has the owners asked once more, half way through a wait in which unlisted mail moves. The liar may be
// one of the two that lacked it, and the other has been given all saved mail by then.
func (in *Inbox) doubtLists(blocked *held) {
	if blocked.doubted || in.env.Now() < blocked.since+timers.LongestHold/2 {
		return
	}
	blocked.doubted = true
	for _, r := range blocked.replies {
		if r.listing != nil {
			r.listing.outdated = true
		}
	}
}
