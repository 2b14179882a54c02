package mailbox

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// Stranded lists the senders whose mail a device's predecessors left untaken, and who have not sent it again and
// are unlikely to. Nobody else can: only the lost phone could open what the owners hold. The list is in the order
// of the names, starts after one, and ends with the name that takes it to the given length.
func (s *Store) Stranded(to Address, after string, most int) (senders []wire.Sender) {
	var queues []*Queue
	for _, m := range s.mailboxes[to.Name] {
		if m.Lost() {
			at, found := m.findQueue(after)
			if found {
				at++
			}
			queues = append(queues, m.queues[at:]...)
		}
	}
	slices.SortStableFunc(queues, func(a, b *Queue) int { return cmp.Compare(a.from, b.from) })
	for _, q := range queues {
		if len(senders) >= most && senders[len(senders)-1].From != q.from {
			break
		}
		for _, share := range q.shares {
			item, stranded := q.stranded(share.from)
			if stranded && !slices.Contains(senders, item) {
				senders = append(senders, item)
			}
		}
	}
	return senders
}

func (q *Queue) stranded(from *sender) (item wire.Sender, stranded bool) {
	s := q.to.store
	away := q.to.aside != nil && s.node.Host.Clock().Wall.Sub(q.to.aside.since) > timers.SenderAway
	if from.void || !(away || s.cards.View(q.from).Gone(from.id)) {
		return item, false
	}
	// A sender seals its messages again in order, so the last one speaks for all.
	var last wire.Ref
	if e, waits := q.Find(q.last); waits && e.from == from {
		last = e.Ref
	}
	q.Each(last, func(e Entry) bool {
		if e.from == from {
			last = e.Ref
		}
		return true
	})
	item = wire.Sender{From: q.from, Key: from.id}
	if l := s.Read(Place{q.to.address, q.from, last}); l != nil && l.Form == wire.Converted {
		item.Key, item.Converted = wire.KeyID(from.card.Key[:]), true
	}
	return item, !q.sentAgain(from, last)
}

// sentAgain reports whether a sender has gone on to another of the name's keys, with a letter or what came after it.
func (q *Queue) sentAgain(from *sender, last wire.Ref) bool {
	s, name := q.to.store, q.to.address.Name
	for _, m := range s.mailboxes[name] {
		if other := m.Queue(q.from); m != q.to && other.shareOf(from) != nil && other.last.Date >= last.Date {
			if !m.Lost() || other.last.Date > last.Date || m.order > q.to.order {
				return true // of two lost mailboxes that have the message, one reports it
			}
		}
	}
	return slices.ContainsFunc(s.cards.View(name).Keys(), func(key wire.KeyID) bool {
		k := s.LikelyAnswerTo(Place{Address{name, key}, q.from, last})
		return k != nil && k.Counts && k.Answer.Kind == wire.Acked
	})
}
