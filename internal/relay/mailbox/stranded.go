package mailbox

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// Stranded lists the senders whose mail a device's predecessors left untaken, and who have not sent it again.
// Only the lost phone's keys open what the owners hold. The list is in the order
// of the names, starts after one, and ends with the name that takes it to the given length.
func (s *Store) Stranded(to Address, after string, most int) []wire.Sender {
	senders := slices.Concat(s.strandedLetters(to, after, most), s.strandedFiles(to.Name, after), s.notedSenders(to, after))
	slices.SortStableFunc(senders, func(a, b wire.Sender) int {
		return cmp.Or(cmp.Compare(a.From, b.From), slices.Compare(a.Key[:], b.Key[:]))
	})
	senders = slices.Compact(senders)
	for end := most; end < len(senders); end++ {
		if senders[end].From != senders[end-1].From {
			return senders[:end]
		}
	}
	return senders
}

// HasLostMail reports whether Stranded has anything to look through for a name.
func (s *Store) HasLostMail(name string) (has bool) {
	has = slices.ContainsFunc(s.mailboxes[name], func(m *Mailbox) bool { return m.revoked && m.hasMail() })
	if !has {
		s.node.Store.Scan(notesOf(name), nil, func(_, _ []byte) bool { has = true; return false })
	}
	return has
}

// noteArrival follows a letter or a claim.
func (m *Mailbox) noteArrival() {
	if m.revoked {
		m.store.tellStranding(m.address.Name)
	}
}

func (s *Store) tellStranding(name string) {
	if s.stranding != nil {
		s.stranding(name)
	}
}

// strandedFiles is for messages whose letters a lost phone took, and whose files it did not.
func (s *Store) strandedFiles(name, after string) (senders []wire.Sender) {
	for _, m := range s.mailboxes[name] {
		if m.Lost() {
			senders = append(senders, m.strandedFiles()...)
		}
	}
	return slices.DeleteFunc(senders, func(item wire.Sender) bool { return item.From <= after })
}

func (m *Mailbox) strandedFiles() []wire.Sender {
	return slices.DeleteFunc(m.store.pins.StrandedFiles(m.address), func(item wire.Sender) bool {
		from := m.store.sender(item.From, item.Key)
		return from == nil || !m.mayStrand(from)
	})
}

// mayStrand reports whether a key's mail for a lost phone is worth telling its replacement of by now.
func (m *Mailbox) mayStrand(from *sender) bool {
	return !from.void && (!m.awaitsSenders() || m.store.cards.View(from.card.Name).Gone(from.id))
}

func (s *Store) strandedLetters(to Address, after string, most int) (senders []wire.Sender) {
	var queues []*Queue
	for _, m := range s.mailboxes[to.Name] {
		for q := range m.allQueues {
			if m.Lost() && q.from > after {
				queues = append(queues, q)
			}
		}
	}
	slices.SortStableFunc(queues, func(a, b *Queue) int { return cmp.Compare(a.from, b.from) })
	budget := strandedSearch
	for _, q := range queues {
		if len(senders) >= most && senders[len(senders)-1].From != q.from {
			break
		}
		for _, share := range q.shares {
			item, _, stranded := q.stranded(share.from, &budget)
			if stranded && !slices.Contains(senders, item) {
				senders = append(senders, item)
			}
		}
	}
	return senders
}

// strandedSearch is how many letters are looked through for one list. After that a sender's last letter stands for all.
const strandedSearch = 1 << 14

// awaitsSenders reports whether a phone's loss is so new that its senders may be sending their mail again just now.
func (m *Mailbox) awaitsSenders() bool {
	return m.aside == nil || m.store.node.Host.Clock().Wall.Sub(m.aside.since).Abs() <= timers.SenderAway
}

// MayStrandMore reports whether Stranded may soon list more for a name.
func (s *Store) MayStrandMore(name string) bool {
	return slices.ContainsFunc(s.mailboxes[name], func(m *Mailbox) bool { return m.revoked && m.hasMail() && m.awaitsSenders() })
}

func (q *Queue) stranded(from *sender, budget *int) (item wire.Sender, last wire.Ref, stranded bool) {
	if !q.to.mayStrand(from) {
		return item, last, false
	}
	ends := slices.DeleteFunc(q.chainEnds(from, budget), wire.Ref.IsKeyLetter)
	if len(ends) > 1 && q.presentQueue().HoldsMessage(ends[len(ends)-1]) {
		return item, last, false // the present phone has yet to read whether the other chains were given up
	}
	for _, last := range ends {
		if q.sentAgain(last) || q.wasGivenUp(from, last, budget) {
			continue
		}
		if l := q.Read(last); l == nil || l.Form != wire.Converted {
			return wire.Sender{From: q.from, Key: from.id}, last, true
		}
		// A converted letter is sent again under another id, so any mail for the present phone must stand for it.
		if q.presentQueue().shareOf(from) == nil {
			return wire.Sender{From: q.from, Key: wire.KeyID(from.card.Key[:]), Converted: true}, last, true
		}
	}
	return item, last, false
}

// chainEnds lists a key's letters that no other names. A sender seals its messages again in order, so each speaks for its chain.
func (q *Queue) chainEnds(from *sender, budget *int) (ends []wire.Ref) {
	const mostChains = 16
	q.Each(wire.Ref{}, func(e Entry) bool {
		if e.from == from {
			ends = append(slices.DeleteFunc(ends, func(end wire.Ref) bool { return end == e.After }), e.Ref)
		}
		*budget--
		return *budget > 0 && len(ends) < mostChains
	})
	if e, waits := q.Find(q.last); waits && e.from == from && !slices.Contains(ends, e.Ref) {
		ends = append(ends, e.Ref)
	}
	return ends
}

// presentQueue is the same name's mail for the phone that now has the recipient's name, or nil.
func (q *Queue) presentQueue() *Queue {
	s, name := q.to.store, q.to.address.Name
	if holder := s.cards.View(name).Holder; holder != nil {
		return s.Queue(Address{name, holder.KeyID()}, q.from)
	}
	return nil
}

// sentAgain reports whether a letter's message waits for the present phone, or one of the name's phones has taken it.
func (q *Queue) sentAgain(ref wire.Ref) bool {
	return q.presentQueue().HoldsMessage(ref) || q.wasTaken(ref)
}

// wasGivenUp reports whether the present phone has word that a letter's text was given up. That word must be in this queue
// too, so that nobody who steals the sender's key afterwards can hide a gap.
func (q *Queue) wasGivenUp(from *sender, ref wire.Ref, budget *int) (givenUp bool) {
	s, name := q.to.store, q.to.address.Name
	holder := s.cards.View(name).Holder
	if holder == nil {
		return false
	}
	if mark := s.Ack(Address{name, holder.KeyID()}, q.from, letter.GivenUpMark(from.id, ref.ID)); mark != nil {
		q.Each(ref, func(e Entry) bool {
			*budget--
			givenUp = e.from == from && e.Ref.ID == mark.Answer.RunSum
			return !givenUp && *budget > 0
		})
	}
	return givenUp
}
