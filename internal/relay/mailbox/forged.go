package mailbox

import "tideline.example/driftwood/internal/protocol/wire"

// An owner takes letters and answers on their tags, so a device can have it store a false signature. Whatever depends on
// that could never be handed on, and is deleted with it. One queue is cleared of one such fault at a time. A second is
// ignored meanwhile: it is disputed again, or found again when a peer does not take its letter.

// DropFalse deletes a letter whose signature is false, and the letters that depend on it. Those are all from the
// key that tagged it, so no other key's mail is harmed, and earlier mail stays.
func (s *Store) DropFalse(p Place) {
	q, e := s.locate(p)
	if q == nil || s.dropping[q] != nil {
		return
	}
	if !e.from.forged {
		e.from.forged = true
		s.node.Log.Warn("a device uploaded mail with a false signature", "device", p.From)
	}
	q.dropChains(e.Ref, func(other Entry) bool { return other.Ref == e.Ref })
}

// DropFalseAnswer deletes an answer whose signature is false, and the letters that could be handed on only with
// it. The device that tagged it thus harms only its own mail.
func (s *Store) DropFalseAnswer(a *wire.Answer) {
	book, pair := s.ledger(a.To), s.Mailbox(Address{a.To, a.ToKey}).Pair(a.From)
	if book == nil || s.dropping[pair[0]] != nil || s.dropping[pair[1]] != nil {
		return
	}
	dropped := false
	for _, day := range []wire.Day{a.Day, Pinned} {
		if k := s.get(book, (&Kept{Answer: *a, Under: day}).key(book.hash)); k != nil && k.Answer == *a {
			s.forget(book, k)
			dropped = true
		}
	}
	for _, q := range pair {
		if !dropped || q == nil {
			continue
		}
		s.node.Log.Warn("a device gave an answer with a false signature", "device", a.To)
		id := a.Ref.ID
		q.dropChains(wire.Ref{}, func(e Entry) bool {
			after := q.Place(e.After)
			return !e.After.IsZero() && e.After.ID == id && !s.Holds(after) && s.AnswerTo(after) == nil
		})
	}
}

// A dropping finds the letters of a queue that are doomed, and all that follow from those, and then deletes them.
type dropping struct {
	queue    *Queue
	isDoomed func(Entry) bool
	next     wire.Ref // where the search goes on
	searched bool
	doomed   []wire.Ref // each behind the one that it follows
	gone     map[wire.Ref]bool
}

// dropChains begins with the letter at a ref. It takes several turns of the loop if the queue is long.
func (q *Queue) dropChains(from wire.Ref, isDoomed func(Entry) bool) {
	d := &dropping{queue: q, isDoomed: isDoomed, next: from, gone: make(map[wire.Ref]bool)}
	q.to.store.dropping[q] = d
	d.step()
}

// judge is also given each letter that comes meanwhile. It may be called on nil.
func (d *dropping) judge(e Entry) {
	if d != nil && (d.gone[e.After] || d.isDoomed(e)) {
		d.doomed, d.gone[e.Ref] = append(d.doomed, e.Ref), true
	}
}

func (d *dropping) step() {
	q, s, budget := d.queue, d.queue.to.store, rowsATurn
	if !d.searched {
		d.searched = true
		q.Each(d.next, func(e Entry) bool {
			if budget == 0 {
				d.next, d.searched = e.Ref, false
				return false
			}
			d.judge(e)
			budget--
			return true
		})
	}
	// The last goes first, so that neither a reader nor a restart finds a gap.
	for ; budget > 0 && len(d.doomed) > 0; budget-- {
		last := len(d.doomed) - 1
		e, held := q.Find(d.doomed[last])
		d.doomed = d.doomed[:last]
		if held {
			q.remove(e)
		}
	}
	if d.searched && len(d.doomed) == 0 {
		delete(s.dropping, q)
	} else {
		s.node.Host.After(walkPause, d.step)
	}
}
