package mailbox

import (
	"slices"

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

// Holds reports whether a letter waits here.
func (s *Store) Holds(p Place) bool {
	_, found := s.Queue(p.To, p.From).Find(p.Ref)
	return found
}

// Holding is the reply to a relay that offers a letter. It confirms only one that this relay owns, since what has been
// handed off may be deleted. A lost phone's mail is not wanted back once it is purged, or it would go round for ever.
func (s *Store) Holding(p Place) wire.LetterHolding {
	if s.Holds(p) {
		return wire.LetterHolding{Held: s.Mailbox(p.To).Owned()}
	}
	if kept := s.LikelyAnswerTo(p); s.endsLetters(kept) {
		return wire.LetterHolding{Answer: kept.Handed()}
	}
	return wire.LetterHolding{Purged: s.cards.View(p.To.Name).Gone(p.To.Key) && s.node.Store.Get(p.To.row(node.PurgedTable)) != nil}
}

// endsLetters reports whether there is an answer, and it cannot be that of a thief who hides a lost phone's mail.
func (s *Store) endsLetters(k *Kept) bool {
	return k != nil && (k.Counts || !s.cards.View(k.Answer.To).Gone(k.Answer.ToKey))
}

// HoldsMessage reports whether any sealing of a message waits here. The place's digest is ignored. A sealing
// with another date is found only near the front of its queue.
func (s *Store) HoldsMessage(p Place) bool {
	q := s.Queue(p.To, p.From)
	return len(q.sealings(p.Ref.Date, p.Ref.ID)) > 0 || len(q.sealingsInFront(p.Ref.ID)) > 0
}

// HoldsOnlyRefused reports whether some refusals end every letter that HoldsMessage finds.
func (s *Store) HoldsOnlyRefused(p Place, refusals []wire.KeptAnswer) bool {
	q := s.Queue(p.To, p.From)
	unrefused := func(e Entry) bool {
		return !slices.ContainsFunc(refusals, func(k wire.KeptAnswer) bool { return k.Answer.Ref == e.Ref })
	}
	return !slices.ContainsFunc(q.sealings(p.Ref.Date, p.Ref.ID), unrefused) && !slices.ContainsFunc(q.sealingsInFront(p.Ref.ID), unrefused)
}

// undatedSearch is how far into a queue an id without a date is looked for.
const undatedSearch = 64

func (q *Queue) sealingsInFront(id wire.ID) (found []Entry) {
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

// sealings lists the letters with a date and an id.
func (q *Queue) sealings(date wire.Date, id wire.ID) (found []Entry) {
	q.Each(wire.Ref{Date: date, ID: id}, func(e Entry) bool {
		same := e.Ref.Date == date && e.Ref.ID == id
		if same {
			found = append(found, e)
		}
		return same
	})
	return found
}

// Read returns nil for a letter that is not here. It may run off the loop. The letter must not be changed.
func (s *Store) Read(p Place) *wire.Letter {
	prefix := prefixOf(p.To.order(), p.To, p.From)
	return s.read(&prefix, p.Ref)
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
	Refused wire.Reason // None if the letter now waits here, or has been answered
	Answer  *Kept       // if it has been answered
	New     bool        // it was stored just now
}

// Add stores a letter unless it is here already, has been answered, would leave a gap or does not fit. The caller
// has checked its tag or its signature against a verified card, and that this relay owns the recipient's name. The
// letter is not on disk until the store's next sync.
func (s *Store) Add(l *wire.Letter, ref wire.Ref, from *card.Card, allowed Allowance) Outcome {
	place := PlaceOf(&l.Route, ref)
	q := s.Queue(place.To, place.From)
	if _, held := q.Find(ref); held {
		return Outcome{}
	}
	if kept := s.earlierAnswer(l, place); s.endsLetters(kept) {
		return Outcome{Answer: kept}
	}
	before, follows := q.Find(l.After)
	refused, reason := s.checkAfter(l, before, follows)
	if reason != wire.None {
		return Outcome{Refused: reason}
	}
	sender := s.senderFor(from)
	if from.Name != l.From || from.KeyID() != l.FromKey || sender.card.Key != from.Key {
		return Outcome{Refused: wire.BadCard}
	}

	m := s.mailboxAt(place.To)
	inReserve, reason := m.roomFor(sender, q, !follows, allowed)
	if reason != wire.None {
		m.forgetIfUnused()
		return Outcome{Refused: reason}
	}
	q = m.queueFrom(l.From)
	if inReserve {
		q.reserved++
	}
	q.store(l, Entry{Ref: ref, After: l.After, Size: SizeOf(l), from: sender, refused: refused})
	if l.Break {
		q.noteBreak(sender, l.Date)
	}
	return Outcome{New: true}
}

// earlierAnswer looks for an answer to a letter that has just come. One that is not marked again was first sealed
// at its date. Most others have only waited a moment for a look-up, and must not cost a read for each day that has
// answers. In an overload they may have waited long for it. After a break the sender may not know when it wrote.
func (s *Store) earlierAnswer(l *wire.Letter, place Place) *Kept {
	switch {
	case !l.Again, !l.Break && s.node.Overloaded():
		return s.LikelyAnswerTo(place)
	case !l.Break && s.recent.lacks(hashName(l.To), wire.Ref{Date: l.Written(), ID: l.ID}):
		return nil
	}
	return s.AnswerTo(place)
}

// checkAfter keeps gaps out of a queue. A receipt for a letter thus covers all those before it. Only a refusal may stand for
// an undelivered letter, since the mail behind that must still be handed on. The ref of such a letter is returned.
func (s *Store) checkAfter(l *wire.Letter, before Entry, held bool) (refused *wire.Ref, reason wire.Reason) {
	switch {
	case l.After.IsZero():
		return nil, wire.None
	case l.After.Date >= l.Date || (held && before.from.id != l.FromKey):
		return nil, wire.BadProof
	case held:
		return before.refused, wire.None
	}
	kept := s.AnswerTo(PlaceOf(&l.Route, l.After))
	switch {
	case kept == nil:
		return nil, wire.Gap
	case kept.Answer.Kind == wire.Refused:
		return new(l.After), wire.None
	}
	return nil, wire.None
}

// RefusalBefore returns the refusal that stood for an earlier letter when a waiting one came. It returns nil if there was none, or that
// message has since been acknowledged. Until then the waiting letter must get no receipt, which would cover mail that nobody has.
func (q *Queue) RefusalBefore(e Entry) *wire.Answer {
	if e.refused == nil {
		return nil
	}
	kept := q.to.store.AnswerTo(q.Place(*e.refused))
	if kept == nil || kept.Answer.Kind != wire.Refused {
		return nil
	}
	return &kept.Answer
}

func (q *Queue) store(l *wire.Letter, e Entry) {
	s := q.to.store
	index, body := letterRows(l, e.refused)
	s.node.Store.Insert(q.prefix.key(node.IndexTable, e.Ref), index)
	s.node.Store.Insert(q.prefix.key(node.LetterBodyTable, e.Ref), body)
	q.insert(e)
	s.node.Counters.Stored++
	for _, o := range s.observers {
		o.LetterAdded(q, e)
	}
	if q.to.reader != nil {
		q.to.reader.Arrived(q, e, l)
	}
}

// CameAsCopy notes that the letter just added is a copy whose original has not come.
func (s *Store) CameAsCopy(p Place) {
	if m := s.Mailbox(p.To); m != nil && m.reader != nil {
		m.reader.Overdue(p.Ref)
	}
}

// DropFalse deletes a letter whose signature is false, and the letters that depend on it. Those are all from the
// key that tagged it, so no other key's mail is harmed, and earlier mail stays.
func (s *Store) DropFalse(p Place) {
	q := s.Queue(p.To, p.From)
	e, held := q.Find(p.Ref)
	if !held {
		return
	}
	if !e.from.forged {
		e.from.forged = true
		s.node.Log.Warn("a device uploaded mail with a false signature", "device", p.From)
	}
	q.dropChains(e.Ref, func(other Entry) bool { return other.Ref == e.Ref })
}

// dropChains deletes the letters from a ref on that are doomed, and all that follow from those.
func (q *Queue) dropChains(from wire.Ref, doomed func(Entry) bool) {
	var entries []Entry
	gone := make(map[wire.Ref]bool)
	q.Each(from, func(e Entry) bool {
		if gone[e.After] || doomed(e) {
			entries, gone[e.Ref] = append(entries, e), true
		}
		return true
	})
	// The last goes first, so that a reader never finds a gap.
	for _, e := range slices.Backward(entries) {
		q.remove(e)
	}
}
