package mailbox

import (
	"tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A sender that upgrades from release 2 sends all its undelivered messages again, so each then has two letters here. The
// converted ones must neither take the room that the others need, nor be counted as more mail.

// isConverted goes by the date, because the rows that a conversion writes have no mark.
func (e Entry) isConverted() bool { return e.Ref.Date <= legacy.LastDate && !e.misdated }

// misdated reports whether a letter only has the date of a converted one. A sender may give a letter any date.
func misdated(l *wire.Letter) bool { return l.Date <= legacy.LastDate && l.Form != wire.Converted }

// standsForConverted reports whether a new letter is one of a set that repeats all of a share's converted ones. That takes a
// sender who has lost none of its mail. The share may be nil.
func (s *share) standsForConverted(l *wire.Letter, ref wire.Ref) bool {
	return s != nil && s.converted.letters > 0 && !l.Break && !ref.IsKeyLetter()
}

// repeated is how many of the share's letters are no further messages.
func (s *share) repeated() int64 { return min(s.converted.letters, s.standIns) }

// counted leaves converted mail out of the bytes that stand in an upload's way. For a hand-off it counts, or it would have no bound.
func (a Allowance) counted(bytes, converted int64) int64 {
	if a == ForUploads {
		return bytes - converted
	}
	return bytes / a.quotas
}
