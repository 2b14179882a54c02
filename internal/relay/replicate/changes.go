package replicate

import (
	"cmp"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

type span = mailbox.Span

// wholeOf leaves out the letters that come later, so that a round ends however fast they come.
func wholeOf(q *mailbox.Queue) span { return span{Queue: q, Last: q.Last().Date} }

func wholeOfEach(queues []*mailbox.Queue) (spans []span) {
	for _, q := range queues {
		spans = append(spans, wholeOf(q))
	}
	return spans
}

// A spanSet has one span for each of some queues, which covers all that were added for it.
type spanSet struct {
	byQueue map[*mailbox.Queue]orderedSpan
	added   int
}

type orderedSpan struct {
	span
	order int
}

func (set *spanSet) add(s span) {
	if set.byQueue == nil {
		set.byQueue = make(map[*mailbox.Queue]orderedSpan)
	}
	wider, known := set.byQueue[s.Queue]
	if !known {
		set.added++
		wider = orderedSpan{s, set.added}
	}
	if s.First.Compare(wider.First) < 0 {
		wider.First = s.First
	}
	wider.Last = max(wider.Last, s.Last)
	set.byQueue[s.Queue] = wider
}

func (set *spanSet) empty() bool { return len(set.byQueue) == 0 }

// take empties the set, and returns its spans in the order in which they were first added.
func (set *spanSet) take() (spans []span) {
	for _, s := range slices.SortedFunc(maps.Values(set.byQueue), func(a, b orderedSpan) int { return cmp.Compare(a.order, b.order) }) {
		spans = append(spans, s.span)
	}
	*set = spanSet{}
	return spans
}

// changes lists the letters that a cellmate may lack since a round last offered them. While their link
// lasts the cellmate has not restarted, so it still has all that it confirmed. A queue that is delivered
// before the next round leaves the list again, and costs the round nothing.
type changes struct {
	spanSet
	kept bool
}

// begin starts a list, just before all the mail is compared.
func (ch *changes) begin() { *ch = changes{kept: true} }

// end gives up the list, so the next round compares all the mail.
func (ch *changes) end() { *ch = changes{} }

func (ch *changes) note(s span) {
	if ch.kept && s.Queue.Len() > 0 {
		ch.add(s)
	}
}

const mostUnlisted = 2048

// LetterAdded implements mailbox.Observer. Letters are listed in batches, by when most have been delivered.
// What a relay is given while it catches up is not listed, since offering it all back would cost more than a comparison.
func (r *Replicator) LetterAdded(q *mailbox.Queue, e mailbox.Entry) {
	if r.phase == catchingUp {
		r.SharingChanged()
		return
	}
	r.unlisted = append(r.unlisted, span{Queue: q, First: e.Ref, Last: e.Ref.Date})
	if len(r.unlisted) == mostUnlisted {
		r.listChanges()
	}
}

// AnswerChanged implements mailbox.Observer. Letters whose ack does not count are offered again, since both cellmates may count it.
// They must say so while they can, or the mail would go to the next phone as soon as one of them failed.
func (r *Replicator) AnswerChanged(k mailbox.Kept) {
	if a := &k.Answer; !k.Counts && a.Kind == wire.Acked {
		if q := r.mail.Queue(mailbox.Address{Name: a.To, Key: a.ToKey}, a.From); q != nil {
			for _, c := range r.mates {
				c.changes.note(wholeOf(q))
			}
		}
	}
}

// listChanges must come before any cellmate's changes are read.
func (r *Replicator) listChanges() {
	for _, s := range r.unlisted {
		for _, c := range r.mates {
			c.changes.note(s)
		}
	}
	clear(r.unlisted)
	r.unlisted = r.unlisted[:0]
}

// LetterRemoved implements mailbox.Observer.
func (r *Replicator) LetterRemoved(q *mailbox.Queue, _ mailbox.Entry) {
	if q.Len() == 0 {
		for _, c := range r.mates {
			delete(c.changes.byQueue, q)
		}
	}
}

// SharingChanged implements mailbox.Observer.
func (r *Replicator) SharingChanged() {
	for _, c := range r.mates {
		c.changes.end()
	}
}

// Hurry starts the next round now with each cellmate that may lack some of a queue, which may be nil. It is for a
// sender that has had to try again. If one owner has failed, the other may be refusing the letter for want of
// earlier ones, and only this relay can give it those.
func (r *Replicator) Hurry(q *mailbox.Queue) {
	r.listChanges()
	for _, c := range r.mates {
		if _, changed := c.changes.byQueue[q]; changed && c.round == nil && c.next.IsSet() && c.flaws == 0 {
			c.startRound()
		}
	}
}
