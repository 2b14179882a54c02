package inbox

import (
	"iter"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
)

// attribute notes the address of a new message's sender. If that is the user's own, the message may be what she has sent to someone else.
func (in *Inbox) attribute(m *rows.Message, address string) {
	if address != m.Peer {
		m.Address = address
	}
	if note, _ := m.Fields.Copy(); note.Unplaced && !m.Late {
		m.OrderUnknown = true
	}
	if address != in.cards.Address() || m.Peer == in.env.Identity.Name || !readable(m) {
		return
	}
	m.To = m.Fields.OwnCopyTo()
	if ref, isPost := m.Fields.Team(label.Post); isPost {
		m.To = ref.String()
	}
}

// Senders yields those who have written, from a name on, with the date of the last letter. That is zero if none was for the user.
func (in *Inbox) Senders(from string) iter.Seq2[string, time.Time] {
	return func(yield func(string, time.Time) bool) {
		for key, v := range record.Values[correspondent](in.env.Store, []byte{rows.CorrespondentTable}, record.Key(rows.CorrespondentTable, from)) {
			var last time.Time
			if !v.onlyUnseen {
				last = v.highest.Time()
			}
			if !yield(string(key[1:]), last) {
				return
			}
		}
	}
}

// OwnCopies lists the positions of what the user has sent from her other devices, and of blocked mail, among at most so many rows after a position. It also
// returns the last position that it has read, or zero at the end.
func (in *Inbox) OwnCopies(after uint64, limit int) (positions []uint64, last uint64) {
	rows.Page(in.env.Store, rows.InboxTable, after, in.synced, limit, func(pos uint64, m *rows.Message) {
		if last = pos; m.IsAside() {
			positions = append(positions, pos)
		}
	})
	return positions, last
}
