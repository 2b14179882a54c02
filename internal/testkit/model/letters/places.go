package letters

import (
	"fmt"

	"tideline.example/driftwood/internal/testkit/model/search"
)

// The third model has the rule by which the recipient marks messages. A sender writes with any clock, cancels, and goes back
// twice. There are no owners and no waits: any letter may be shown at any time, even ahead of the one that it names. So
// what holds here does not depend on how a wait ends. A message that follows a later one must be marked, and late must be true
// if relays have timed all the mail.

const (
	guessIsSaid       rule = "a letter after a break says that its date is a guess"
	copyIsUntimed     rule = "a store that finds that it went back gives its offline mail no time"
	backupIsEarliest  rule = "a restore gives the backup's offline mail the earliest time"
	branchNeedsBreak  rule = "a letter that does not name the tip is proved only after a break"
	doubtIsInherited  rule = "naming an unproved tip proves nothing"
	guessNeedsOneJoin rule = "a guessed date proves a place only at a name's only break"
	timeBeatsGuess    rule = "after a guessed tip, a message must have been written since that was shown"
)

const lateByAClock fault = "limit: marked late though in order, by a time of writing that no relay gave"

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
}

// A draft is a message in a sender's store.
type draft struct {
	waits, sealed bool
	inCopy        bool // so it may have left, and cannot be cancelled
	timing        timing
	written       uint8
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

type marking struct {
	now, backup writer
	notes       [messages + 1]note
	count       uint8
	written     uint8
	rollbacks   uint8

	inTurn                  ids // those that were shown, and not as late
	shown, passed           ids
	tip                     uint8
	unplaced, joinedOnGuess bool
	offline                 bool // for the checker: some message was written so
	highest, joinedAt       uint8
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
		do("m%d is written offline", m, func() { t.now.drafts[m], t.written, t.offline = draft{waits: true, timing: guessed}, m+1, true })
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
		do("store %d is lost, and the copy is restored", s.rollbacks, func() { p.goBack(&t, true) })
		do("store %d is lost, and the copy is put back by hand", s.rollbacks, func() { p.goBack(&t, false) })
	}
	for at, l := range s.notes[:s.count] {
		if !s.shown.has(l.message) {
			try("L%d is shown", uint8(at), func() fault { return p.show(&t, l) })
		}
	}
}

func (p places) seal(s *marking, m, date uint8) {
	w, d, isGuess := &s.now, &s.now.drafts[m], date != s.clock()
	if d.timing == untimed {
		d.written = date
	}
	if d.timing == guessed {
		if d.written = date; !isGuess {
			d.timing = timed
		}
	}
	if d.sealed = true; d.timing != untimed {
		own := d.written
		for _, earlier := range w.drafts[:m] {
			d.written = max(d.written, earlier.written+1, w.floor+1)
		}
		if !isGuess {
			d.written = min(d.written, date+m)
		}
		if w.afterBreak && d.timing == timed && d.written > own && (isGuess || (d.inCopy && own > slow)) {
			d.timing = untimed
		}
	}
	l := note{message: m, names: w.acked, follows: true, afterBreak: w.afterBreak, again: isGuess, timing: d.timing, written: d.written}
	if l.timing == guessed && (!w.afterBreak || p.without == guessIsSaid) {
		l.timing = timed
	}
	for earlier := range m {
		if w.drafts[earlier].waits && (w.acked == none || earlier > w.acked) {
			l.names, l.follows = earlier, false
		}
	}
	s.notes[s.count] = l
	s.count++
}

func (p places) goBack(s *marking, restored bool) {
	s.now, s.rollbacks = s.backup, s.rollbacks+1
	s.now.afterBreak = true
	if s.rollbacks == p.rollbacks {
		s.backup = writer{}
	}
	for m := range s.now.drafts {
		d := &s.now.drafts[m]
		switch d.inCopy = d.waits; {
		case !d.waits || d.timing == timed:
		case restored && p.without != backupIsEarliest:
			d.timing, d.written = timed, slow
		case !restored && p.without != copyIsUntimed:
			d.timing = untimed
		}
	}
}

// isProved is followsAllShown of package inbox. No date is taken to be ahead, since any may have passed.
func (p places) isProved(s *marking, l note) bool {
	vouched := l.timing == timed && (l.afterBreak || !l.again)
	switch {
	case s.tip == none:
		return true
	case l.names == s.tip:
		return !s.unplaced || p.without == doubtIsInherited || (vouched && l.written > s.joinedAt) || (l.follows && (l.timing == guessed || !l.afterBreak))
	case l.timing == untimed, !l.afterBreak:
		return !l.afterBreak && p.without == branchNeedsBreak
	case !vouched:
		return s.joinedAt == 0 || p.without == guessNeedsOneJoin
	}
	return !s.joinedOnGuess || l.written > s.joinedAt || p.without == timeBeatsGuess
}

func (p places) show(s *marking, l note) (f fault) {
	now := s.clock() + messages
	namesTip := l.names != none && l.names == s.tip
	late := s.passed.has(l.message) || (l.timing != guessed && l.written < s.highest && !namesTip && !(l.afterBreak && s.joinedOnGuess))
	skips := l.names != none && !s.shown.has(l.names)
	if skips {
		s.passed |= 1 << l.names
	}
	proved := !late && !skips && p.isProved(s, l)
	switch overtaken := s.shown>>l.message != 0; {
	case s.inTurn>>l.message != 0 && proved:
		f = unmarked
	case overtaken || !late:
	case s.offline:
		f = lateByAClock
	default:
		f = falseLate
	}
	s.shown |= 1 << l.message
	if late {
		return f
	}
	if l.afterBreak || (!proved && !(s.unplaced && namesTip)) {
		s.joinedAt, s.joinedOnGuess = now, l.timing != timed || (s.joinedOnGuess && l.written <= s.joinedAt)
	}
	if l.timing == timed && l.afterBreak && namesTip && l.written >= s.highest {
		s.joinedOnGuess = false
	}
	s.inTurn |= 1 << l.message
	s.tip, s.unplaced, s.highest = l.message, !proved, max(s.highest, min(l.written, now))
	return f
}
