package letter

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// BreakLead is added to the dates that follow a break. The lost store heard the time at another moment, perhaps
// from other relays, and its last letter must still come first.
const BreakLead = 5 * time.Second

// A Timing is how much a letter's sender knew of when the message was written. It is carried by a Waited that is zero, or
// above the date. Release 3.0.0 reads those as the time of sealing, and as the earliest time.
type Timing uint8

const (
	// Timed is the usual case. After a break it means that relays told the time.
	Timed Timing = iota
	// Guessed says that it was written after its sender's break, and that the letter's date is a guess.
	Guessed
	// Untimed says that it may have been written before that break, and that only its sender's own clock says when.
	Untimed
)

// SetWriting enters a time of writing in a letter that has its date and its marks.
func SetWriting(l *wire.Letter, written wire.Date, timing Timing) {
	switch {
	case timing == Untimed:
		l.Waited = l.Date + written
	case !l.Break:
		l.Waited = l.Date - written
	case timing == Guessed:
		l.Waited = 0
	default:
		l.Waited = max(l.Date-written, 1)
	}
}

// Writing reads what SetWriting has entered. For a letter that is Guessed, it gives the time of sealing.
func Writing(l *wire.Letter) (written wire.Date, timing Timing) {
	switch {
	case l.Waited != 0 && l.Written() == 0:
		return min(l.Waited-l.Date, l.Date), Untimed
	case l.Break && l.Waited == 0 && l.Form != wire.Converted:
		return l.Date.Add(-BreakLead), Guessed
	}
	return l.Written(), Timed
}
