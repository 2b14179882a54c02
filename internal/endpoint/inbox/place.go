package inbox

import (
	"bytes"
	"cmp"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A name's tip is the last of its messages that was not late. A message's place is proved when two things are:
//
//   - Nothing that comes before it is still out. Its letter shows that by naming only mail that has been taken. After a break
//     it cannot, so two owners that have all of the mailbox must list nothing earlier.
//   - Nothing that has been shown comes after it. Its letter shows that by naming a tip whose own place is proved. After a
//     break it may not, so the relays' time must put its writing after the tip's. If no relay timed the tip, all that is known
//     is that it was written before it was shown.
//
// Any other message is marked: as late if there is a sign that it was written before the tip, and otherwise as of unknown order.
// A wait (turn.go) only gives a proof the time to come, so its end proves nothing. Nor does a phone's clock.
// Mail that the device goes on without is reported as a gap.

// A place is what is known of where a message belongs among its sender's.
type place uint8

const (
	proved place = iota
	unproved
	late
)

// placeOf applies the rule to a letter whose turn has come.
func (in *Inbox) placeOf(h *held, from *correspondent) place {
	isBelow := from.showsLater(h.letter, in.now()) && h.goesByDate(from.highest)
	belowThiefs := isBelow && in.isThiefsDate(from.highestSure) // as every true date is
	switch {
	case in.isOvertaken(h, from):
		return late
	case belowThiefs && in.endsGap(h, from):
		return unproved
	case isBelow && !(belowThiefs && from.isInTurn(h.letter)):
		return late
	case !h.mayPassEarlier && in.followsAllShown(h, from):
		return proved
	}
	return unproved
}

// leavesNothingOut is the first half of the rule. A letter that continues a box shares the owners' word on the first.
func (in *Inbox) leavesNothingOut(h *held) bool {
	l := h.letter
	switch first, _ := in.unbroken.Get(stretchOf(l)); {
	case !l.After.IsZero() && !in.ledger.knows(l.From, l.After.ID):
		return false
	case h.continues:
		return !first.unplaced
	}
	return !h.isAfterBreak() || (!h.overruled && !h.passedLister && !h.passedLetter && in.countTakeovers(h).whole >= 2)
}

// followsAllShown is the second half.
func (in *Inbox) followsAllShown(h *held, from *correspondent) bool {
	l := h.letter
	written, timing := letter.Writing(l)
	timed := timing == letter.Timed && !in.isDatedAhead(l)
	sinceJoin := timed && written > in.history.latestTimeOf(from.joinedAt)
	switch {
	case from.last == wire.ID{} && from.joinedAt != 0: // all that has been shown is from a former phone's backup
		return names(l, from.tip) || sinceJoin
	case from.tip == wire.ID{}, h.isLegacy, namesNothing(l) && from.highest <= old.LastDate: // no letter can name a converted one
		return true
	case from.isNamedBy(h): // a doubt ends with the first message that was written after a doubtful one had been shown
		backlog, counted := letter.Backlog(l)
		return from.unplaced == 0 || (sinceJoin && (l.Break || !l.Again)) || (counted && backlog <= from.unplaced)
	}
	return in.hasCauseToBranch(h, from) && (sinceJoin || (timed && !from.joinedOnGuess))
}

// hasCauseToBranch reports whether a letter may leave the tip unnamed though its sender's copy is current. One of the two
// ends has broken off, or the tip is a long text, which its sender may have given up.
func (in *Inbox) hasCauseToBranch(h *held, from *correspondent) bool {
	return h.letter.Break || h.followsUnknown || in.ledger.followsLost(h.letter) || (from.tipIsLong && from.phone == h.from.Key)
}

// isNamedBy reports whether a letter comes straight after the tip. So does the notice that gives the tip up.
func (v *correspondent) isNamedBy(h *held) bool {
	givenUp, _ := h.message.Fields.Get(label.GivenUp)
	return v.isInTurn(h.letter) || bytes.Equal(givenUp, v.tip[:])
}

func (v *correspondent) isInTurn(l *wire.Letter) bool {
	return names(l, v.tip) || (names(l, v.last) && !v.lastLate)
}

// isOvertaken looks for the signs of a late letter that need no time of writing. One is a date that only a root thief's relays
// can have given, since no letter leaves after its roster has expired. But the first letter after a gap cannot name the tip.
func (in *Inbox) isOvertaken(h *held, from *correspondent) bool {
	l := h.letter
	inTurn := !l.After.IsZero() && l.After.ID == from.last && !from.lastLate // so only earlier mail has been shown meanwhile
	return in.precedes(h.from, from.phone) || (!inTurn && in.ledger.overtaken(l.From, l.ID, from.last)) ||
		(in.isThiefsDate(l.Date) && !l.Break && !names(l, from.tip) && !in.followsAllShown(h, from) && !in.endsGap(h, from))
}

// endsGap reports whether a letter follows mail that this store lacks, and is the first to be shown since the store went back.
func (in *Inbox) endsGap(h *held, from *correspondent) bool {
	return from.takenAfter < in.history.rollbacks && (h.followsUnknown || in.ledger.followsLost(h.letter))
}

// showsLater reports whether a letter was written before mail which has been shown, by no phone's own clock.
func (v *correspondent) showsLater(l *wire.Letter, now wire.Date) bool {
	_, timing := letter.Writing(l)
	return timing == letter.Timed && v.isBelow(v.highestSure, l, now)
}

// isBelow reports whether a letter's time of writing is below one of mail which has been shown. A guess at
// the time does not tell which of two stores that broke off came first.
func (v *correspondent) isBelow(shown wire.Date, l *wire.Letter, now wire.Date) bool {
	written, timing := letter.Writing(l)
	if l.Break && v.joinedOnGuess {
		shown = v.highestTimed
	}
	followsProved := v.isInTurn(l) && v.unplaced == 0
	return timing != letter.Guessed && written < min(shown, now.Add(timers.DateMargin)) && !followsProved
}

// precedes reports whether a phone had its name before another did. Their cards say so, whatever the dates of their letters.
func (in *Inbox) precedes(phone *card.Card, other roster.Key) bool {
	if phone.Key == other || phone.Serial == 0 {
		return false
	}
	next := in.cards.View(phone.Name).Proof(other)
	return next != nil && !next.Revoked && next.Serial > phone.Serial
}

// names reports whether a letter says that a message comes just before its own.
func names(l *wire.Letter, id wire.ID) bool {
	return id != wire.ID{} && (l.After.ID == id || l.Follows == id.Short())
}

func namesNothing(l *wire.Letter) bool { return l.After.IsZero() && l.Follows == wire.ShortID{} }

func (in *Inbox) isDatedAhead(l *wire.Letter) bool { return in.isAhead(l.Date) }

func (in *Inbox) isThiefsDate(date wire.Date) bool {
	return in.isAhead(date) && date > wire.DateOf(in.env.Roster().Expires)
}

func (in *Inbox) isAhead(date wire.Date) bool {
	const relaysSlack = 2 * time.Minute // by which two cells' agreed times may differ
	now, known := in.env.Keeper.Agreed()
	return known && date > wire.DateOf(now.Add(relaysSlack))
}

// mark gives a message that is to be shown its marks, and moves its name's mail on to it.
func (in *Inbox) mark(h *held, from *correspondent) {
	if fields := h.message.Fields; fields.Has(label.GivenUp) && fields.Automatic() {
		in.passUnshown(h, from) // the text may come all the same, and is not late for following its notice
		return
	}
	l, m, at := h.letter, &h.message, in.placeOf(h, from)
	if !names(l, from.tip) && in.isStoodInFor(h, from) {
		m.OrderUnknown = from.unplaced > 0
		from.last, from.lastLate, from.runSum = l.ID, false, wire.ID{}
		return
	}
	m.Late = m.Late || at == late
	m.OrderUnknown = !m.Late && at == unproved
	m.SeemsLate = m.OrderUnknown && in.mayPrecedeShown(h, from)
	if names(l, from.last) && l.After.ID == from.last {
		from.runSum = letter.ExtendRun(cmp.Or(from.runSum, from.last), l.ID)
	} else {
		from.runSum = wire.ID{}
	}
	from.last, from.lastLate, from.lastTicked = l.ID, at == late, letter.IsTicked(l)
	if at != late {
		in.moveTip(h, from, at)
	}
}

// mayPrecedeShown is for a letter of unknown order. One that only its phone's clock has timed may have waited in a backup, whatever that clock says.
func (in *Inbox) mayPrecedeShown(h *held, from *correspondent) bool {
	_, timing := letter.Writing(h.letter)
	return (timing == letter.Untimed && !in.followsAllShown(h, from)) || (from.isBelow(from.highest, h.letter, in.now()) && h.goesByDate(from.highest))
}

// moveTip remembers no time above now, or a thief's could make all true mail late. But a sender adds some seconds after a break.
func (in *Inbox) moveTip(h *held, v *correspondent, at place) {
	l, now, named := h.letter, in.now(), v.isNamedBy(h)
	written, timing := letter.Writing(l)
	_, knowsTime := in.env.Keeper.Agreed()
	isGuess := timing != letter.Timed || in.isDatedAhead(l) || (!knowsTime && written > now.Add(timers.DateMargin))
	if at == proved || !named {
		v.unplaced = 0
	}
	if at == unproved {
		v.unplaced++
	}
	if isGuess || v.unplaced == 1 {
		v.joinedAt = in.history.timeStamp()
	}
	v.joinedOnGuess = isGuess || (v.joinedOnGuess && (at != proved || written < v.highest))
	if l.Break {
		now = now.Add(timers.DateMargin)
	}
	if !isGuess {
		v.highestTimed = max(v.highestTimed, min(written, now))
	}
	if timing != letter.Untimed {
		v.highestSure = max(v.highestSure, min(written, now))
	}
	v.tip, v.tipIsLong = l.ID, h.message.Fields.Has(label.LargeBody)
	v.highest, v.phone, v.shownSinceGap = max(v.highest, min(written, now)), h.from.Key, true
}

// moveTipToBackup follows a message from a former phone's backup. That has no letter, and is known only to be no later than the backup's
// tip. A restored sender may yet send earlier ones again, so only a letter that follows that tip has a proved place.
func (in *Inbox) moveTipToBackup(a *Awaited) {
	from, backup := in.ledger.correspondent(a.message.Peer), &a.reached
	if from.last != (wire.ID{}) && from.highest >= backup.highest {
		return
	}
	from.tip, from.tipIsLong, from.joinedAt, from.joinedOnGuess = backup.tip, false, backup.highest, true
	if backup.joinedOnGuess {
		from.joinedAt = in.history.timeStamp()
	}
	if backup.tip == a.ID() {
		from.highest, from.highestTimed, from.highestSure = backup.highest, backup.highestTimed, backup.highestSure
	}
	if from.last != (wire.ID{}) { // a letter that names that one proves nothing now
		from.unplaced = 1
	}
	in.ledger.putCorrespondent(a.message.Peer, from)
}

// noteUnshown follows a letter that is acknowledged in its turn and not shown.
func (in *Inbox) noteUnshown(h *held) {
	if from := in.ledger.correspondent(h.letter.From); in.passUnshown(h, &from) {
		in.ledger.putCorrespondent(h.letter.From, from)
	}
}

// passUnshown makes such a letter the tip, since the next may name it. But it lends the next no proof that it lacks itself.
func (in *Inbox) passUnshown(h *held, from *correspondent) (moved bool) {
	moved = from.last != wire.ID{} && (from.isNamedBy(h) || (h.letter.Written() >= from.highest && in.followsAllShown(h, from)))
	if moved {
		from.tip = h.ref.ID
	}
	return moved
}
