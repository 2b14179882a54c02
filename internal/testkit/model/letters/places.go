package letters

import (
	"fmt"

	"tideline.example/driftwood/internal/testkit/model/search"
)

// The third model has the rule by which the recipient marks messages. A sender writes with any clock, cancels, and goes back
// twice, with or without finding out. There are no owners and no waits: any letter may be shown at any time, even ahead of the one that it names. So
// what holds here does not depend on how a wait ends. A message that follows a later one must be marked, and late must be true
// if relays have timed all the mail.

const (
	guessIsSaid      rule = "a letter says that its date is a guess"
	copyIsUntimed    rule = "a store that finds that it went back gives its offline mail no time"
	branchNeedsBreak rule = "a letter that does not name the tip is proved only after a break"
	doubtIsInherited rule = "naming an unproved tip proves nothing"
	guessIsNoProof   rule = "a guessed date proves no place"
	backlogEndsDoubt rule = "a doubt ends only with a message that was written after an ack of its chain"
	timeBeatsGuess   rule = "after a guessed tip, a message must have been written since that was shown"
)

const lateByAClock fault = "limit: marked late though in order, by offline mail that was timed afterwards, or by an old copy that never finds out"

type timing uint8

const (
	timed timing = iota
	guessed
	untimed
)

// A note is a letter, as far as its place goes.
type note struct {
	message, names uint8
	follows        bool // its sender had the ack of the one that it names
	afterBreak     bool
	again          bool
	timing         timing
	written        uint8
	backlog        uint8 // or zero if the letter does not say
}

// A draft is a message in a sender's store.
type draft struct {
	waits, sealed bool
	inCopy        bool // so it may have left, and cannot be cancelled
	timing        timing
	written       uint8
	backlog       uint8
}

type writer struct {
	drafts     [messages]draft
	acked      uint8
	floor      uint8 // for times of writing
	afterBreak bool
}

func (w *writer) end(m uint8) {
	for _, d := range w.drafts[:m+1] {
		w.floor = max(w.floor, d.written)
	}
	w.drafts[m] = draft{}
}

// backlog counts the next message too.
func (w *writer) backlog() (count uint8) {
	for _, d := range w.drafts {
		if d.waits {
			count++
		}
	}
	return count + 1
}

type marking struct {
	now, backup writer
	notes       [messages + 1]note
	count       uint8
	written     uint8
	rollbacks   uint8

	inTurn                          ids // those that were shown, and not as late
	shown, passed                   ids
	tip                             uint8
	unplaced                        uint8
	joinedOnGuess                   bool
	offline                         bool // for the checker: some message was written so
	unaware                         bool // likewise: some copy has never found out that it went back
	timedLater                      bool // likewise: a letter gives the relays' time, and that is later than its writing offline
	highest, highestTimed, joinedAt uint8
	highestSure                     uint8
}

// clock is the true time. Message m is written at 8m+8.
func (s *marking) clock() uint8 { return 8*s.written + 4 }

type places struct {
	without   rule
	rollbacks uint8
	letters   uint8
}

func (p places) system() search.System[marking] {
	empty := writer{acked: none}
	return search.System[marking]{
		Start: marking{now: empty, backup: empty, tip: none},
		Steps: p.steps,
		Test:  func(*marking) fault { return "" },
		Print: func(_ *marking, by step) string { return fmt.Sprintf(by.Format, by.A) },
	}
}

func (p places) steps(s *marking, next func(step, *marking, fault)) {
	var t marking
	try := func(format string, about uint8, change func() fault) {
		t = *s
		f := change()
		next(step{Format: format, A: int(about)}, &t, f)
	}
	do := func(format string, about uint8, change func()) {
		try(format, about, func() fault { change(); return "" })
	}
	if m := s.written; m < messages {
		do("m%d is written", m, func() { t.now.drafts[m], t.written = draft{waits: true, written: 8*m + 8}, m+1 })
		do("m%d is written offline", m, func() {
			t.now.drafts[m], t.written, t.offline = draft{waits: true, timing: guessed, backlog: s.now.backlog()}, m+1, true
		})
	}
	isFirst := true
	for m := range s.written {
		switch d := s.now.drafts[m]; {
		case !d.waits:
		case d.sealed && s.shown.has(m):
			do("the sender has the ack of m%d", m, func() { t.now.end(m); t.now.acked = max(t.now.acked+1, m+1) - 1 })
		case !d.sealed:
			if !d.inCopy {
				do("m%d is cancelled", m, func() { t.now.end(m); t.now.floor += m + 1 })
			}
			for _, date := range []uint8{s.clock(), slow, fast} {
				if isFirst && s.count < p.letters {
					do("the next is sealed with the date %d", date, func() { p.seal(&t, m, date) })
				}
			}
			isFirst = false
		}
	}
	if s.rollbacks < p.rollbacks {
		do("store %d is copied", s.rollbacks, func() { t.backup = s.now })
		do("store %d is lost, and the copy is restored", s.rollbacks, func() { p.goBack(&t) })
		do("store %d is lost, and the copy never finds that out", s.rollbacks, func() { p.putBack(&t); t.unaware = true })
	}
	for at, l := range s.notes[:s.count] {
		if !s.shown.has(l.message) {
			try("L%d is shown", uint8(at), func() fault { return p.show(&t, l) })
		}
	}
}

func (p places) seal(s *marking, m, date uint8) {
	w, d, isGuess := &s.now, &s.now.drafts[m], date != s.clock()
	isExact := d.timing == timed
	if d.timing == untimed {
		d.written = date
	}
	if d.timing == guessed {
		if d.written = date; !isGuess {
			d.timing = timed
		}
		if !isGuess && w.afterBreak && !d.inCopy { // by the machine's uptime; after a reboot it stays a guess
			d.written, isExact = 8*m+8, true
		}
	}
	if d.sealed = true; d.timing != untimed {
		own := d.written
		for _, earlier := range w.drafts[:m] {
			if !isExact {
				d.written = max(d.written, earlier.written+1, w.floor+1)
			} else if earlier.timing == timed {
				d.written = max(d.written, earlier.written+1)
			}
		}
		if !isGuess {
			d.written = min(d.written, date+m)
		}
		if w.afterBreak && d.timing == timed && d.written > own && (isGuess || (d.inCopy && own > slow)) {
			d.timing = untimed
		}
	}
	l := note{message: m, names: w.acked, follows: true, afterBreak: w.afterBreak, again: isGuess || d.backlog > 0, timing: d.timing, written: d.written}
	if l.timing == guessed {
		if l.backlog = d.backlog; p.without == guessIsSaid {
			l.timing = timed
		} else if !w.afterBreak {
			l.timing = untimed
		}
	}
	for earlier := range m {
		if w.drafts[earlier].waits && (w.acked == none || earlier > w.acked) {
			l.names, l.follows = earlier, false
		}
	}
	s.timedLater = s.timedLater || (l.timing == timed && d.backlog > 0 && l.written > 8*m+8)
	s.notes[s.count] = l
	s.count++
}

func (p places) putBack(s *marking) {
	s.now, s.rollbacks = s.backup, s.rollbacks+1
	if s.rollbacks == p.rollbacks {
		s.backup = writer{}
	}
}

func (p places) goBack(s *marking) {
	p.putBack(s)
	s.now.afterBreak = true
	for m := range s.now.drafts {
		d := &s.now.drafts[m]
		if d.inCopy = d.waits; d.waits && d.timing != timed && p.without != copyIsUntimed {
			d.timing = untimed
		}
	}
}

// isProved is followsAllShown of package inbox. No date is taken to be ahead, since any may have passed.
func (p places) isProved(s *marking, l note) bool {
	sinceJoin := l.timing == timed && l.written > s.joinedAt
	switch {
	case s.tip == none:
		return true
	case l.names == s.tip:
		return s.unplaced == 0 || (sinceJoin && (l.afterBreak || !l.again)) || (l.backlog > 0 && l.backlog <= s.unplaced) ||
			p.without == doubtIsInherited || (l.follows && p.without == backlogEndsDoubt)
	case !l.afterBreak:
		return p.without == branchNeedsBreak
	case l.timing != timed:
		return l.timing == guessed && s.joinedAt == 0 && p.without == guessIsNoProof
	}
	return sinceJoin || !s.joinedOnGuess || p.without == timeBeatsGuess
}

func (p places) show(s *marking, l note) (f fault) {
	now := s.clock() + messages
	namesTip := l.names != none && l.names == s.tip
	highest := s.highestSure
	if l.afterBreak && s.joinedOnGuess {
		highest = s.highestTimed
	}
	late := s.passed.has(l.message) || (l.timing == timed && l.written < highest && !namesTip)
	skips := l.names != none && !s.shown.has(l.names)
	if skips {
		s.passed |= 1 << l.names
	}
	proved := !late && !skips && p.isProved(s, l)
	switch overtaken := s.shown>>l.message != 0; {
	case s.inTurn>>l.message != 0 && proved:
		f = unmarked
	case overtaken || !late:
	case s.timedLater || (s.offline && s.unaware):
		f = lateByAClock
	default:
		f = falseLate
	}
	s.shown |= 1 << l.message
	if late {
		return f
	}
	if proved || !namesTip {
		s.unplaced = 0
	}
	if !proved {
		s.unplaced++
	}
	if l.timing != timed || s.unplaced == 1 {
		s.joinedAt = now
	}
	if l.timing == timed {
		s.highestTimed = max(s.highestTimed, min(l.written, now))
	}
	if l.timing != untimed {
		s.highestSure = max(s.highestSure, min(l.written, now))
	}
	s.joinedOnGuess = l.timing != timed || (s.joinedOnGuess && (!proved || l.written < s.highest))
	s.inTurn |= 1 << l.message
	s.tip, s.highest = l.message, max(s.highest, min(l.written, now))
	return f
}
