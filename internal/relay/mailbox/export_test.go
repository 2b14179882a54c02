package mailbox

import (
	"fmt"
	"slices"
)

const (
	CardDoubts  = int(cardDoubts)
	PurgedATurn = purgedATurn
	HashedATurn = hashedATurn
	MostCached  = mostCached
)

func QueueLimit(queues int64) Limits   { return Limits{senderQueues: queues} }
func LetterLimit(letters int64) Limits { return Limits{queueLetters: letters} }
func AnswerLimit(answers int64) Limits { return Limits{answers: answers} }

func (s *Store) SetDiskReserve(bytes int64) { s.limits.DiskReserve = bytes }

// A Memory counts what the store keeps in memory, other than for each name or key.
type Memory struct{ Mailboxes, Queues, Entries, Answers int }

func (s *Store) Memory() (count Memory) {
	count.Queues, count.Answers = len(s.cached), len(s.recent.young.ids)+len(s.recent.old.ids)
	for m := range s.tree.All {
		count.Mailboxes++
		for _, q := range m.queues {
			count.Queues, count.Entries = count.Queues+1, count.Entries+cap(q.front)
		}
	}
	return count
}

func (s *Store) SetIdleSenders(most int) { s.limits.idleSenders = most }

// Counts describes every total that the store keeps.
func (s *Store) Counts() []string {
	counts := []string{fmt.Sprint(s.waiting)}
	for m := range s.tree.All {
		counts = append(counts, fmt.Sprint(m.address, m.tally, m.mail, m.ended, m.converted))
		for q := range m.allQueues {
			for _, own := range q.shares {
				counts = append(counts, fmt.Sprint(m.address, q.from, q.refused, q.tally, own.from.id, own.amount, own.from.waiting, own.from.aside))
			}
		}
	}
	slices.Sort(counts)
	return counts
}
