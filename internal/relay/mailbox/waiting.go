package mailbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// lettersJudged is how many letters of former phones one count looks at. The rest count as not sent again.
const lettersJudged = rowsATurn

// Waiting counts the mail for each name, with what its former phones left and no sender has sent again.
func (s *Store) Waiting(names ...string) []wire.Mailbox {
	counts, budget := make([]wire.Mailbox, len(names)), lettersJudged
	for i, name := range names {
		var sum tally
		boxes := s.presentFirst(name)
		for at, m := range boxes {
			sum.add(m.mail, 1)
			if m.revoked {
				sum.add(m.sentAgain(boxes[:at], &budget), -1)
			}
		}
		counts[i] = wire.Mailbox{Adopted: wire.Adopted{Name: name}, Letters: sum.letters, Bytes: sum.bytes}
	}
	return counts
}

func (s *Store) presentFirst(name string) []*Mailbox {
	boxes := slices.Clone(s.mailboxes[name])
	if at := slices.IndexFunc(boxes, func(m *Mailbox) bool { return !m.revoked }); at > 0 {
		boxes[0], boxes[at] = boxes[at], boxes[0]
	}
	return boxes
}

// sentAgain counts the letters whose messages have been taken, or are in one of some other mailboxes.
func (m *Mailbox) sentAgain(others []*Mailbox, budget *int) (sum tally) {
	for _, q := range m.queues {
		if *budget <= 0 {
			break
		}
		var letters []Entry
		q.Each(wire.Ref{}, func(e Entry) bool {
			letters = append(letters, e)
			*budget--
			return *budget > 0
		})
		for _, e := range letters {
			holds := func(other *Mailbox) bool { return other.Queue(q.from).HoldsMessage(e.Ref) }
			if !e.Ref.IsKeyLetter() && !e.isConverted() && (slices.ContainsFunc(others, holds) || q.wasTaken(e.Ref)) {
				sum.add(tally{1, int64(e.Size)}, 1)
			}
		}
	}
	return sum
}
