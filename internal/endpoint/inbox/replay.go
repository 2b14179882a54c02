package inbox

// Any liar can replay a letter that a lost store took. A device in reach of one owner takes mail on that owner's word,
// since it may be urgent. But a letter that is late already can wait until two have said that they have no ack of it.

// mayBeReplayed reports whether a letter must wait for a second owner, however long that takes.
func (in *Inbox) mayBeReplayed(q *queue, h *held) bool {
	lostStoreMayHave := in.history.rollbacks > 0 && in.history.mayRepeat(h.letter)
	if !lostStoreMayHave || in.countReplies(h) >= 2 || !in.wouldBeLate(q, h) {
		return false
	}
	last := h
	for _, next := range q.letters {
		if next.letter.After.ID == last.ref.ID {
			last = next
		}
	}
	return in.wouldBeLate(q, last) // or it would hold up new mail that names it
}

func (in *Inbox) wouldBeLate(q *queue, h *held) bool {
	from := in.ledger.correspondent(q.name)
	return h.turn == nil && from.take(h.letter, h.from.Key, false, in.now())
}
