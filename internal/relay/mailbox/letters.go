package mailbox

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A Place names a letter, whether or not it is here.
type Place struct {
	To   Address
	From string
	Ref  wire.Ref
}

// PlaceOf is the place of the letter with a ref on a route.
func PlaceOf(route *wire.Route, ref wire.Ref) Place {
	return Place{Address{route.To, route.ToKey}, route.From, ref}
}

// Queue returns nil if no letter from the name waits for the device.
func (s *Store) Queue(to Address, from string) *Queue { return s.Mailbox(to).Queue(from) }

// locate finds a letter, whether it waits or has been refused. The queue is nil if it is not here.
func (s *Store) locate(p Place) (*Queue, Entry) {
	for _, q := range s.Mailbox(p.To).Pair(p.From) {
		if e, found := q.Find(p.Ref); found {
			return q, e
		}
	}
	return nil, Entry{}
}

// Holds reports whether a letter is here, waiting or refused.
func (s *Store) Holds(p Place) bool {
	q, _ := s.locate(p)
	return q != nil
}

// Holding is the reply to a relay that offers a letter. It confirms only one that this relay owns, since what has been
// handed off may be deleted. A lost phone's mail is not wanted back once it is purged, or it would go round for ever.
// A letter that has been refused is wanted as any other is.
func (s *Store) Holding(p Place) wire.LetterHolding {
	if s.Holds(p) {
		return wire.LetterHolding{Held: s.Mailbox(p.To).Owned()}
	}
	if kept := s.LikelyAnswerTo(p); s.isBelieved(kept) && deletes(&kept.Answer) {
		return wire.LetterHolding{Answer: kept.Handed()}
	}
	return wire.LetterHolding{Purged: s.hasOutlived(p.To)}
}

// isBelieved reports whether there is an answer, and it cannot be that of a thief who hides a lost phone's mail.
func (s *Store) isBelieved(k *Kept) bool {
	return k != nil && (k.Counts || !s.cards.View(k.Answer.To).Gone(k.Answer.ToKey))
}

// HoldsMessage reports whether the queue, which may be nil, has any sealing of a message. The ref's digest is ignored.
// A sealing with another date is found only near the front.
func (q *Queue) HoldsMessage(ref wire.Ref) bool {
	return len(q.sealings(ref.Date, ref.ID, 1)) > 0 || len(q.sealingsInFront(ref.ID)) > 0
}

// ReadSealing returns a letter with a ref's date and id, or nil. The queue may be nil.
func (q *Queue) ReadSealing(ref wire.Ref) *wire.Letter {
	if found := q.sealings(ref.Date, ref.ID, 1); len(found) > 0 {
		return q.Read(found[0].Ref)
	}
	return nil
}

// HoldsOtherSealing reports whether the queue has another letter with a ref's date and id.
func (q *Queue) HoldsOtherSealing(ref wire.Ref) bool {
	_, found := q.SealingBesides(ref, ref.Date)
	return found
}

// SealingBesides finds another letter with a ref's id, and some date.
func (q *Queue) SealingBesides(ref wire.Ref, date wire.Date) (other wire.Ref, found bool) {
	for _, e := range q.sealings(date, ref.ID, 2) {
		if e.Ref != ref {
			return e.Ref, true
		}
	}
	return other, false
}

// undatedSearch is how far into a queue an id without a date is looked for.
const undatedSearch = 64

func (q *Queue) sealingsInFront(id wire.ID) (found []Entry) {
	if q != nil {
		q.Next(wire.Ref{}) // keeps the front in memory
	}
	looked := 0
	q.Each(wire.Ref{}, func(e Entry) bool {
		if e.Ref.ID == id {
			found = append(found, e)
		}
		looked++
		return looked < undatedSearch
	})
	return found
}

// sealings lists the first few letters with a date and an id.
func (q *Queue) sealings(date wire.Date, id wire.ID, most int) (found []Entry) {
	q.Each(wire.Ref{Date: date, ID: id}, func(e Entry) bool {
		same := e.Ref.Date == date && e.Ref.ID == id
		if same {
			found = append(found, e)
		}
		return same && len(found) < most
	})
	return found
}

func (s *Store) read(prefix *queuePrefix, ref wire.Ref) *wire.Letter {
	l := new(wire.Letter)
	if !record.Get(s.node.Store, prefix.key(node.LetterBodyTable, ref), l) {
		return nil
	}
	return l
}

// An Outcome is what became of a letter that was handed to the store.
type Outcome struct {
	Refused wire.Reason // None if the letter is now here, or is not needed
	Answer  *Kept       // by which it is not needed
	Refusal *Kept       // its recipient's, by which it is kept and not delivered
	New     bool        // it was stored just now
}

// Add stores a letter unless it is here already, has been acknowledged, would leave a gap or does not fit. The caller
// has checked its tag or its signature against a verified card, and that this relay owns the recipient's name. The
// letter is not on disk until the store's next sync.
func (s *Store) Add(l *wire.Letter, ref wire.Ref, from *card.Card, allowed Allowance) Outcome {
	place := PlaceOf(&l.Route, ref)
	if q, e := s.locate(place); q != nil {
		return q.addAgain(e)
	}
	kept := s.earlierAnswer(l, place)
	switch {
	case !s.isBelieved(kept):
	case deletes(&kept.Answer):
		return Outcome{Answer: kept}
	case s.setsAside(&kept.Answer):
		reason := s.addNew(l, place, from, allowed, &kept.Answer)
		return Outcome{Refused: reason, Refusal: kept, New: reason == wire.None}
	}
	reason := s.addNew(l, place, from, allowed, nil)
	return Outcome{Refused: reason, New: reason == wire.None}
}

// addAgain is Add for a letter that is here. One whose refusal is not kept waits again, or its sender would never hear of it.
func (q *Queue) addAgain(e Entry) Outcome {
	if !q.refused {
		return Outcome{}
	}
	switch kept := q.to.store.AnswerTo(q.Place(e.Ref)); {
	case kept == nil:
		q.move(e, refusal{})
		return Outcome{}
	case deletes(&kept.Answer):
		return Outcome{Answer: kept}
	default:
		return Outcome{Refusal: kept}
	}
}

// addNew stores a letter that is not here. It goes among the refused ones if a refusal is given.
func (s *Store) addNew(l *wire.Letter, place Place, from *card.Card, allowed Allowance, refusedBy *wire.Answer) wire.Reason {
	follows, behind, reason := s.checkAfter(l)
	if reason == wire.Gap && allowed.orphan {
		behind, reason = &gap{ref: place.Ref, orphaned: true}, wire.None
	}
	if reason != wire.None {
		return reason
	}
	sender := s.senderFor(from)
	if from.Name != l.From || sender.id != l.FromKey || sender.card.Key != from.Key {
		return wire.BadCard
	}
	// What another relay hands on may have been saved before there was this limit.
	if allowed == ForUploads && len(s.Queue(place.To, l.From).sealings(l.Date, l.ID, mostSealings)) == mostSealings {
		return wire.SenderQuota
	}

	if allowed == ForUploads && s.isOneKeyTooMany(place.To) {
		return wire.SenderQuota
	}

	m := s.mailboxAt(place.To)
	inReserve, reason := m.roomFor(sender, !follows, allowed)
	if reason != wire.None {
		m.forgetIfUnused()
		return reason
	}
	q, e := m.queueFrom(l.From, refusedBy != nil), Entry{Ref: place.Ref, After: l.After, Size: SizeOf(l), from: sender, gap: behind}
	e.standsIn, e.misdated = q.shareOf(sender).standsForConverted(l, e.Ref), misdated(l)
	if inReserve {
		q.reserved++
	}
	var why refusal
	if refusedBy != nil {
		why = s.refusalOf(refusedBy)
	}
	s.node.Store.Insert(q.indexKey(e.Ref), q.indexValue(e, why))
	s.node.Store.Insert(q.prefix.key(node.LetterBodyTable, e.Ref), letterRow(l))
	s.node.Counters.Stored++
	q.enter(e, why, l)
	return wire.None
}

// earlierAnswer looks for an answer to a letter that has just come. One that is not marked again was first sealed
// at its date. Most others have only waited a moment for a look-up, and must not cost a read for each day that has
// answers. In an overload they may have waited long for it. After a break the sender may not know when it wrote.
func (s *Store) earlierAnswer(l *wire.Letter, place Place) *Kept {
	switch {
	case !l.Again, !l.Break && s.node.Overloaded():
		return s.LikelyAnswerTo(place)
	case !l.Break && s.recent.lacks(s.hashOf(l.To), wire.Ref{Date: l.Written(), ID: l.ID}):
		return nil
	}
	return s.AnswerTo(place)
}

// checkAfter keeps gaps out of a queue. A receipt for a letter thus covers all those before it. Only a refusal may stand for
// a letter that waits, since the mail behind that must still be handed on. That is returned as a gap.
func (s *Store) checkAfter(l *wire.Letter) (waits bool, behind *gap, reason wire.Reason) {
	if l.After.IsZero() {
		return false, nil, wire.None
	}
	place := PlaceOf(&l.Route, l.After)
	switch q, before := s.locate(place); {
	case l.After.Date >= l.Date || (q != nil && before.from.id != l.FromKey):
		return false, nil, wire.BadProof
	case q != nil && q.refused:
		return false, &gap{ref: l.After}, wire.None
	case q != nil:
		return true, before.gap, wire.None
	}
	switch kept := s.AnswerTo(place); {
	case kept == nil:
		return false, nil, wire.Gap
	case kept.Answer.Kind == wire.Refused:
		return false, &gap{ref: l.After}, wire.None
	}
	return false, nil, wire.None
}

// RefusalBefore returns the refusal that stood for an earlier letter when a waiting one came. It returns nil if there was none, or that
// message has since been acknowledged. Until then the waiting letter must get no receipt, which would cover mail that nobody has.
func (q *Queue) RefusalBefore(e Entry) *wire.Answer {
	if e.gap == nil || e.gap.orphaned {
		return nil
	}
	kept := q.to.store.AnswerTo(q.Place(e.gap.ref))
	if kept == nil || kept.Answer.Kind != wire.Refused {
		return nil
	}
	return &kept.Answer
}

// CameInBacklog notes that the letter just added has waited so long that a copy would gain it little.
func (s *Store) CameInBacklog(p Place) {
	if m := s.Mailbox(p.To); m != nil && m.reader != nil {
		m.reader.SpareCopy(p.Ref)
	}
}

// CopyAfterAll takes that back, if the letter still waits.
func (s *Store) CopyAfterAll(p Place) {
	q := s.Queue(p.To, p.From)
	if e, waits := q.Find(p.Ref); waits && q.Mailbox().reader != nil {
		q.Mailbox().reader.CopyAfterAll(q, e)
	}
}

// CameAsCopy notes that the letter just added is a copy whose original has not come.
func (s *Store) CameAsCopy(p Place) {
	if m := s.Mailbox(p.To); m != nil && m.reader != nil {
		m.reader.Overdue(p.Ref)
	}
}
