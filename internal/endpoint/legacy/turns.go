package legacy

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// The order of two stores' old mail is what two owners say: the same turn for a letter, or that it has none and its date
// holds. An owner that is still being handed the mailbox cannot say that there is none. If the wait for that word runs
// out, the device goes by the dates, and marks late whatever may then be out of its turn.

// Follows gives the converted letter that comes before one, if two owners say that the dates are no guide.
func (r *Reader) Follows(l *wire.Letter, sender *card.Card) (before wire.ShortID, given bool) {
	turn, marked := r.turnsOf(l, sender).agreedTurn(r.env.Home()), record.Key(markedTable, sender.Name)
	if turn.Proof == old.IfMarked {
		o, err := r.open(l, sender)
		if err == nil && o.label.fields.Has(label.AfterBreak) {
			r.env.Store.Put(marked, []byte{1})
		}
	}
	return turn.After, turn.Proof == old.Certain || (turn.Proof > 0 && r.env.Store.Get(marked) != nil)
}

// turnsOf is what the owners have said of a letter's turn. Only a converted letter has one.
func (r *Reader) turnsOf(l *wire.Letter, sender *card.Card) words {
	envelope, exact := old.Unwrap(l, old.SenderOn(sender))
	if !exact {
		return nil
	}
	if said, found := r.words.Get(envelope.Place(old.SenderOn(sender)).ID()); found {
		return *said
	}
	return nil
}

// agreedTurn is zero unless two of a cell's relays give the same.
func (w words) agreedTurn(cell *roster.Cell) (turn old.Turn) {
	for _, one := range w {
		if proof := w.agreed(cell, one.hasKey); proof > uint64(turn.Proof) {
			turn = old.Turn{After: wire.ShortID(one.toKey), Proof: old.TurnProof(proof)}
		}
	}
	return turn
}

// knowsOrder reports whether two owners agree on a letter's place in the order, or all three have said all they know.
func (r *Reader) knowsOrder(l *wire.Letter, sender *card.Card, ev inbox.Evidence) bool {
	if len(ev.Complete) == len(r.env.Home().Relays) {
		return true
	}
	turns, without := r.turnsOf(l, sender), 0
	for _, owner := range ev.Complete {
		if !slices.ContainsFunc(turns, func(w word) bool { return w.relay == owner }) {
			without++
		}
	}
	return without >= 2 || turns.agreedTurn(r.env.Home()).Proof > 0
}

// A guessRow is kept for a name once some of its old mail has been taken without the owners' word on the order.
type guessRow struct {
	impatient bool    // a wait for that word has run out, and it has come for no letter since
	forked    bool    // a letter has since been taken that did not follow the one before
	last      wire.ID // of the converted letter that was taken last
	lastPlace wire.ID
}

func (v *guessRow) Code(c *wire.Coder) {
	c.Flags(&v.impatient, &v.forked)
	c.Fixed(v.last[:])
	c.Fixed(v.lastPlace[:])
}

func (r *Reader) guessOf(from string) (guess guessRow, found bool) {
	found = record.Get(r.env.Store, record.Key(guessTable, from), &guess)
	return guess, found
}

// AwaitsOrder reports whether a letter should wait until the owners know more of its place in the order.
func (r *Reader) AwaitsOrder(l *wire.Letter, sender *card.Card, ev inbox.Evidence) bool {
	if r.knowsOrder(l, sender, ev) {
		return false
	}
	guess, _ := r.guessOf(sender.Name)
	return !guess.impatient
}

// GuessOrder ends that wait for all of a name's letters, so that they do not each wait in turn.
func (r *Reader) GuessOrder(from string) {
	guess, _ := r.guessOf(from)
	guess.impatient = true
	record.Put(r.env.Store, record.Key(guessTable, from), &guess)
}

// noteOrder follows a converted letter that is new, and reports whether it may have been written before one that was taken earlier.
func (r *Reader) noteOrder(l *wire.Letter, o *opened, sender *card.Card, ev inbox.Evidence) (late bool) {
	guess, guessed := r.guessOf(sender.Name)
	if !guessed && !ev.Overruled {
		return false
	}
	before, _ := o.before()
	follows := before.ID() == guess.lastPlace
	if turn, given := r.Follows(l, sender); given && turn == guess.last.Short() {
		follows = true
	}
	guess.forked = guess.forked || (!follows && guess.last != wire.ID{})
	guess.impatient = guess.impatient && !r.knowsOrder(l, sender, ev)
	guess.last, guess.lastPlace = l.ID, o.place.ID()
	record.Put(r.env.Store, record.Key(guessTable, sender.Name), &guess)
	return guess.forked
}
