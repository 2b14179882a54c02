package inbox

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A message's place is proved in one of two ways. Its letter names the last message of that name that came in its turn. Or it
// follows a break, and two owners that have been handed all of the mailbox list nothing earlier. An owner that is still
// being handed it has said "not yet", and one that has ceased to expect the rest has said "unknown". Neither has said "none".
//
// Any other message is marked: as late if there is a sign that it was written before one that has been shown, and otherwise as of
// unknown order. Dates sort what is held, and can give that sign. They never prove a place.

// A count is how many owners have given each kind of reply about a letter.
type count struct{ whole, notYet, unknown int }

func (in *Inbox) countTakeovers(h *held) (c count) {
	for _, owner := range in.env.Home().Relays {
		switch r := h.replies[owner.Key]; {
		case !h.hasReplyFrom(owner.Key):
		case !r.Incomplete:
			c.whole++
		case r.UnderWay:
			c.notYet++
		default:
			c.unknown++
		}
	}
	return c
}

// isPlacedByOwners reports whether a letter whose turn has come has the second proof, or follows no break.
func (in *Inbox) isPlacedByOwners(h *held) bool {
	if h.continues {
		first, _ := in.unbroken.Get(stretchOf(h.letter))
		return !first.unplaced
	}
	return !h.isAfterBreak() || h.turn != nil || (!h.overruled && !h.passedLister && in.countTakeovers(h).whole >= 2)
}

// awaitsTakeover reports whether a letter needs the word of two owners that have all of the mailbox, and may yet get it. While two keep
// saying "not yet", one of them is honest and the move is under way. Only timers.LongestLag ends that wait.
func (in *Inbox) awaitsTakeover(q *queue, h *held) bool {
	c := in.countTakeovers(h)
	mayBeOld := in.lostStoreMayHave(h) && h.letter.Written().Add(timers.DateMargin) < in.history.brokeAt
	if h.overruled || h.hasWaitedEnough() || !(h.isAfterBreak() || mayBeOld) || c.whole >= 2 || c.unknown >= 2 || c.notYet+c.unknown == 0 {
		return false
	}
	if c.notYet >= 2 && len(in.owners.ways()) >= 2 {
		in.stopwatchOf(q).credit(timers.LongestHold)
	}
	if h.overruled = in.hasRunOut(q, h, false); !h.overruled {
		in.forgetRepliesBefore(q, in.env.Now()-in.replyLife())
	}
	return !h.overruled
}

// mark moves a name's mail on to a letter that is to be shown, and gives its message its marks.
func (in *Inbox) mark(q *queue, h *held, from *correspondent) {
	l, m := h.letter, &h.message
	inTurn := !l.After.IsZero() && l.After.ID == from.last && !from.lastLate // so only earlier mail has been shown meanwhile
	overtaken := in.precedes(h.from, from.phone) || (!inTurn && in.ledger.overtaken(q.name, h.ref.ID, from.last))
	// A date in the future would hide that a letter is late. One that follows a break may well be new.
	branches := !h.isLegacy && in.branchesOff(l, from)
	ahead := in.isDatedAhead(l) && (branches || (from.lastLate && !names(l, from.tip)))
	overtaken = overtaken || (ahead && !l.Break)
	late := from.take(l, h.from.Key, overtaken, in.now())
	m.Late = m.Late || overtaken || (late && h.goesByDate(from.highest))
	m.OrderUnknown = !m.Late && (m.OrderUnknown || ahead || (branches && !h.isAfterBreak()))
}

// names reports whether a letter says that a message comes just before its own.
func names(l *wire.Letter, id wire.ID) bool {
	return id != wire.ID{} && (l.After.ID == id || l.Follows == id.Short())
}

// branchesOff reports whether other mail has been shown since the message that a letter names. One that names a message
// which only a lost store had comes behind a reported gap instead.
func (in *Inbox) branchesOff(l *wire.Letter, from *correspondent) bool {
	switch {
	case from.tip == wire.ID{}, names(l, from.last), names(l, from.tip):
		return false
	case cmp.Or(l.Follows, l.After.ID.Short()) == wire.ShortID{}:
		return from.highest > old.LastDate // no letter can name a converted one
	}
	return !in.ledger.followsLost(l)
}

func (in *Inbox) isDatedAhead(l *wire.Letter) bool {
	const relaysSlack = 2 * time.Minute // by which two cells' agreed times may differ
	now, known := in.env.Keeper.Agreed()
	return known && l.Date > wire.DateOf(now.Add(relaysSlack))
}

// noteUnshown follows a letter that is acknowledged in its turn and not shown. The next one may name it.
func (in *Inbox) noteUnshown(l *wire.Letter) {
	if from := in.ledger.correspondent(l.From); from.last != (wire.ID{}) && l.Written() >= from.highest {
		from.tip = l.ID
		in.ledger.putCorrespondent(l.From, from)
	}
}
