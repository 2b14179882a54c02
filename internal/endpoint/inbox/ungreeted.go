package inbox

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
)

// Until two owners have answered its greeting, a store may be a copy that was put back by hand. So it marks older mail as a possible
// repeat, and takes those marks back if the second answer shows that it never went back.

// mostUnproved bounds the marks that a run can take back in one turn.
const mostUnproved = 1024

// mayBeRepeatUnawares reports whether a letter needs such a mark.
func (in *Inbox) mayBeRepeatUnawares(h *held) bool {
	return in.countTakeovers(h).sure < 2 && !in.history.Greeted() && !h.wasCarried() && !in.history.isOfThisRun(h.letter)
}

// noteUnproved follows a message that has no other cause for its mark.
func (h *History) noteUnproved(pos uint64) {
	if len(h.unproved) < mostUnproved {
		h.unproved = append(h.unproved, pos)
	}
}

// takeBackMarks follows the second answer to the greeting.
func (h *History) takeBackMarks() {
	in, unproved := h.in, h.unproved
	if h.unproved = nil; h.wary() || h.Copied() {
		return
	}
	for _, pos := range unproved {
		var m rows.Message
		if in.find(pos, &m) && in.env.Store.Take(int64(len(m.Body))+forSending) {
			m.MayRepeat = false
			record.Put(in.env.Store, rows.PositionKey(rows.InboxTable, pos), &m)
			in.answers.tell(report.Event{Kind: report.ConversationChanged, Conversation: m.Conversation()})
		}
	}
}
