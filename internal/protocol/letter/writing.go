package letter

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// BreakLead is added to the dates that follow a break. The lost store heard the time at another moment, perhaps
// from other relays, and its last letter must still come first.
const BreakLead = 5 * time.Second

// A Timing is how much a letter's sender knew of when the message was written. The header has no bit left, so Waited carries it,
// in forms that release 3.0.0 reads as nearly the true time, as the time of sealing, or as the earliest time.
type Timing uint8

const (
	// Timed is the usual case: relays told the time.
	Timed Timing = iota
	// Guessed says that it was written after its sender's break, at a time that no relay gave.
	Guessed
	// Untimed says that only its sender's own clock says when, and that it may have been in a copy of the store.
	Untimed
)

// A letter whose time is a guess is marked Again, and its Waited is a multiple of guessGrain plus a note, which is below mostNotes.
// The note is the message's backlog, or zero if that is unknown or too large.
const (
	guessGrain = 1 << 14 // microseconds
	mostNotes  = 32
)

func hasNote(l *wire.Letter) bool {
	return l.Again && l.Waited%guessGrain < mostNotes && l.Break == (l.Waited < guessGrain) && l.Written() != 0
}

// SetWriting enters a time of writing in a letter that has its date and its marks. See Backlog for the last argument.
func SetWriting(l *wire.Letter, written wire.Date, timing Timing, backlog uint64) {
	var note wire.Date
	if backlog < mostNotes && l.Again {
		note = wire.Date(backlog)
	}
	switch l.Waited = l.Date - written; {
	case timing == Untimed:
		l.Waited = l.Date + written
	case timing == Guessed && l.Break:
		l.Waited = note
	case timing == Guessed:
		l.Waited = max(l.Waited-l.Waited%guessGrain, guessGrain) + note
	case hasNote(l), l.Break && l.Waited == 0:
		l.Waited += mostNotes
	}
}

// Writing reads what SetWriting has entered. For a letter that is Guessed, it gives the time of sealing. A sender that knows of
// no break may be an old copy all the same, so its guess is Untimed.
func Writing(l *wire.Letter) (written wire.Date, timing Timing) {
	switch {
	case l.Waited != 0 && l.Written() == 0:
		return min(l.Waited-l.Date, l.Date), Untimed
	case l.Form == wire.Converted:
	case l.Break && (l.Waited == 0 || hasNote(l)):
		return l.Date.Add(-BreakLead), Guessed
	case hasNote(l):
		return l.Written(), Untimed
	}
	return l.Written(), Timed
}

// Backlog is how many messages to that name had no ack just after this one was written, itself included. All before those had
// been shown by then, whatever any clock says. Only a letter whose time is a guess says so.
func Backlog(l *wire.Letter) (messages uint64, known bool) {
	note := uint64(l.Waited % guessGrain)
	return note, hasNote(l) && note > 0 && l.Form != wire.Converted
}
