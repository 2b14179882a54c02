package mailbox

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
