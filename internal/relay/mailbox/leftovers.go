package mailbox

import (
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Leftovers fills in a page of the letters that are kept for a name's former phone, and that none of its phones has
// acknowledged, or whose files none has. It is for the phone that has the name now. A page is short, since it may have to cross a thin link.
func (s *Store) Leftovers(name string, page *wire.Leftovers) {
	m := s.Mailbox(Address{name, page.Key})
	page.Through, page.Last = page.After, m == nil || !m.gone
	for looked, size := 0, 0; !page.Last && looked < wire.MaxLeftovers && size < wire.MaxPart; looked++ {
		q, e := m.letterAfter(page.Through)
		if at, found := s.pins.CoverAfter(m.address, page.Through); found && (q == nil || at.Compare(wire.Bookmark{From: q.from, Ref: e.Ref}) < 0) {
			page.Through = at
			if cover := s.AsCover(s.pins.StrandedCover(m.address, at)); cover != nil {
				size += addLeftover(page, cover)
			}
			continue
		}
		if page.Last = q == nil; page.Last {
			return
		}
		page.Through = wire.Bookmark{From: q.from, Ref: e.Ref}
		acked, counts := s.acksOf(name, q.from, e.Ref.ID)
		if e.Ref.IsKeyLetter() || (counts && !s.pins.AwaitsFile(m.address, page.Through)) {
			continue
		}
		l := q.Read(e.Ref)
		if l == nil { // the store has found damage, and stops the relay after this turn
			page.NotYet = true
			return
		}
		size += addLeftover(page, s.asLeftover(l, e, acked))
	}
}

func addLeftover(page *wire.Leftovers, item *wire.Deliver) (size int) {
	page.Letters = append(page.Letters, *item)
	return len(wire.Marshal(nil, item))
}

func (s *Store) asLeftover(l *wire.Letter, e Entry, acked bool) *wire.Deliver {
	item := &wire.Deliver{Letter: *l, Card: e.Sender().Bytes(), Ends: s.EndsOf(e), Acked: acked}
	item.GivenUp, _ = s.acksOf(l.To, l.From, letter.GivenUpMark(l.FromKey, l.ID))
	return item
}

// AsCover adds its sender's records to a letter that was kept for its files. It returns nil if either is missing.
func (s *Store) AsCover(l *wire.Letter) *wire.Deliver {
	if l == nil || s.sender(l.From, l.FromKey) == nil {
		return nil
	}
	return s.asLeftover(l, Entry{from: s.sender(l.From, l.FromKey)}, true)
}

// SendCover answers a phone that lacks such a letter.
func (s *Store) SendCover(to Address, f *wire.WantCover) { s.pins.SendCover(to, f) }

// letterAfter finds the next letter, waiting or refused. The queue is nil if there is none.
func (m *Mailbox) letterAfter(mark wire.Bookmark) (first *Queue, next Entry) {
	for _, list := range [][]*Queue{m.queues, m.refused} {
		at, _ := findQueue(list, mark.From)
		for _, q := range list[at:min(at+2, len(list))] { // the first may be the bookmark's own, and have no more
			var after wire.Ref
			if q.from == mark.From {
				after = mark.Ref
			}
			e, found := q.Next(after)
			if found && (first == nil || (wire.Bookmark{From: q.from, Ref: e.Ref}).Compare(wire.Bookmark{From: first.from, Ref: next.Ref}) < 0) {
				first, next = q, e
			}
		}
	}
	return first, next
}

// wasTaken reports whether any of the recipient's phones has acknowledged a letter's message while it had the name.
func (q *Queue) wasTaken(ref wire.Ref) bool {
	return q.to.store.wasTaken(q.to.address.Name, q.from, ref.ID)
}

func (s *Store) wasTaken(name, from string, id wire.ID) bool {
	_, counts := s.acksOf(name, from, id)
	return counts
}

// acksOf also reports an ack that does not count.
func (s *Store) acksOf(name, from string, id wire.ID) (acked, counts bool) {
	for _, key := range s.cards.View(name).Keys() {
		if k := s.Ack(Address{name, key}, from, id); k != nil && k.Answer.Kind == wire.Acked {
			acked, counts = true, counts || k.Counts
		}
	}
	return acked, counts
}
