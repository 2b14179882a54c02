package mailbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An owner takes letters and answers on their tags, so a device can have it store a false signature. Such a letter could
// never be handed on, and is deleted with those that follow it. A queue is cleared in passes, each of which takes
// all the faults that were found before it began.

// DropFalse deletes a letter whose signature is false, and the letters that depend on it. Those are all from the
// key that tagged it, so no other key's mail is harmed, and earlier mail stays.
func (s *Store) DropFalse(p Place) {
	q, e := s.locate(p)
	if q == nil {
		return
	}
	if !e.from.forged {
		e.from.forged = true
		s.node.Log.Warn("a device uploaded mail with a false signature", "device", p.From)
	}
	if d := s.dropping[q]; d != nil {
		d.later = append(d.later, e.Ref)
	} else {
		q.dropLetters([]wire.Ref{e.Ref})
	}
}

// DropFalseAnswer deletes an answer whose signature is false. The letters that name its message are other people's mail, and
// stay as orphans.
func (s *Store) DropFalseAnswer(a *wire.Answer) {
	book := s.ledger(a.To)
	if book == nil {
		return
	}
	for _, day := range []wire.Day{a.Day, Pinned} {
		if k := s.get(book, (&Kept{Answer: *a, Under: day}).key(book.hash)); k != nil && k.Answer == *a {
			s.node.Log.Warn("a device gave an answer with a false signature", "device", a.To)
			s.forget(book, k)
		}
	}
}

// mayReplace reports whether a later answer may take the place of one that is kept. A tag is not enough for that. Nor may a key that
// has lost its name take back an ack that counts, or the name's next phone would be sent that message again.
func (s *Store) mayReplace(old *Kept, a *wire.Answer) bool {
	if old.Counts && old.Answer.Kind == wire.Acked && (a.Kind != wire.Acked || a.From != old.Answer.From) && s.cards.View(a.To).Gone(a.ToKey) {
		return false
	}
	signer := s.cards.Bearing(a.To, a.ToKey)
	return signer != nil && letter.AnswerSigned(signer.Key, a)
}

// A dropping finds the letters of a queue that follow from some false ones, and then deletes them all.
type dropping struct {
	queue    *Queue
	isFalse  map[wire.Ref]bool
	next     wire.Ref // where the search goes on
	searched bool
	doomed   []wire.Ref // each behind the one that it follows
	gone     map[wire.Ref]bool
	later    []wire.Ref // false letters that have been found since it began
}

// dropLetters takes several turns of the loop if the queue is long.
func (q *Queue) dropLetters(refs []wire.Ref) {
	d := &dropping{queue: q, next: slices.MinFunc(refs, wire.Ref.Compare), isFalse: make(map[wire.Ref]bool), gone: make(map[wire.Ref]bool)}
	for _, ref := range refs {
		d.isFalse[ref] = true
	}
	q.to.store.dropping[q] = d
	d.step()
}

// judge is also given each letter that comes meanwhile. It may be called on nil.
func (d *dropping) judge(e Entry) {
	if d != nil && (d.gone[e.After] || d.isFalse[e.Ref]) {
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
	if !d.searched || len(d.doomed) > 0 {
		s.node.Host.After(walkPause, d.step)
		return
	}
	// The pause lets the rest of a parcel's false letters join one pass.
	s.node.Host.After(walkPause, func() {
		if delete(s.dropping, q); len(d.later) > 0 {
			q.dropLetters(d.later)
		}
	})
}
