package inbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Legacy deals with mail that was under way when the network left release 2.1.0. Such a message may come both
// as a converted letter and sealed anew, under two ids.
type Legacy interface {
	// Open opens a converted letter, whose signature is true. An error has it refused.
	Open(l *wire.Letter, from *card.Card) (rows.Message, error)
	// AskAbout is called for each letter that opens, and again once its large body is in m. It returns nil for ordinary
	// mail. Otherwise the letter waits until the owners have been asked about these ids too.
	AskAbout(l *wire.Letter, from *card.Card, m *rows.Message) []wire.ID
	// Follows is asked about a converted letter once the owners have replied. If they have given it a turn, it waits
	// for that letter, or for none if that is zero, and not for those with earlier dates.
	Follows(l *wire.Letter, from *card.Card) (before wire.ShortID, given bool)
	// AwaitsOrder reports whether the replies leave such a letter's place in the order in doubt. GuessOrder follows when
	// the wait for better ones has run out.
	AwaitsOrder(l *wire.Letter, from *card.Card, evidence Evidence) bool
	GuessOrder(from string)
	// IsRepeat reports whether Take would hide such a letter. It is asked before the large body is fetched, which the
	// relays may no longer have.
	IsRepeat(l *wire.Letter, from *card.Card, m *rows.Message, evidence Evidence) bool
	// Take decides on such a letter in its turn, in the transaction that stores its id. It may change m. Unless the
	// letter must wait, the inbox also notes and acknowledges the ids that it returns. A shown message's fingerprint is the last.
	Take(l *wire.Letter, from *card.Card, m *rows.Message, evidence Evidence) (verdict Verdict, alsoAck []wire.ID)
	// ClaimedAs is the id that the claims of a converted letter's message bear in place of the letter's own.
	ClaimedAs(l *wire.Letter, from *card.Card) wire.ID
	// OldID returns the id that a message had before it was sealed anew, if it was.
	OldID(m *rows.Message) (id proof.MessageID, resent bool)
	// HasHeardFrom reports whether this phone has had old mail, in either form, from the key that starts so.
	HasHeardFrom(from string, keyStart [8]byte) bool
	// Knows reports whether an earlier release took the message that a claim names.
	Knows(from string, id wire.ID) bool
	// Surveys reports whether an owner has yet to say what this key had acknowledged before the upgrade.
	Surveys(owner roster.Key) bool
	// Suspects reports whether one owner says that another copy of the store took mail, while no two have said otherwise.
	Suspects(from string) (ofAnyName, ofThatName bool)
}

// A Verdict is what becomes of a letter that Legacy has looked at.
type Verdict uint8

const (
	Show           Verdict = iota // it is new
	Hide                          // its id is noted and acknowledged, and nothing is shown
	PredecessorHad                // so too, and its sender is told that its files came
	Wait                          // the owners are asked again
)

// Evidence is what the device knows of the ids that it has asked about.
type Evidence struct {
	Mine       func(wire.ID) bool // this store knows the id, or has been shown its own key's ack
	Formers    func(wire.ID) bool // two owners count a former key's ack
	AllReplied bool               // no owner was passed over
	Complete   []roster.Key       // the owners that have replied, and were no longer being handed the mailbox
	Overruled  bool               // a wait for the owners, or for earlier mail, has run out
}

// UseLegacy must come before Start. Without it, converted letters wait.
func (in *Inbox) UseLegacy(l Legacy) { in.legacy = l }

// awaitsOldAcks holds a converted store's first message for each owner that is not away. The store may be a copy that was
// put back by hand. Nothing else would show that in time for its positions to leap.
func (in *Inbox) awaitsOldAcks(h *held) (awaits bool) {
	if in.legacy == nil || in.counts.LastMessage() > in.history.inherited {
		return false
	}
	for _, owner := range in.env.Home().Relays {
		if in.legacy.Surveys(owner.Key) && in.owners.awaitReply(owner.Key, h.since) {
			awaits = true
		}
	}
	return awaits
}

// heedOldAck comes before a message is shown. One owner's word proves no rollback, but it is enough to leave the lost copy's
// positions alone, and to say that there may be a gap.
func (in *Inbox) heedOldAck(from string) {
	if in.legacy == nil {
		return
	}
	ofAnyName, ofThatName := in.legacy.Suspects(from)
	if ofThatName && in.ledger.correspondent(from).last == (wire.ID{}) {
		in.addGap(from, true)
	}
	if ofAnyName && in.counts.LastMessage() == in.history.inherited {
		in.leapPositions(max(in.now(), wire.DateOf(in.env.Keeper.Told())), false)
	}
}

// awaitsOrder holds old mail while its owners may yet be handed earlier letters or their turns, and asks them again.
func (in *Inbox) awaitsOrder(q *queue, h *held) bool {
	if !h.isLegacy || h.contents != opened || !in.legacy.AwaitsOrder(h.letter, h.from, in.evidenceFor(q, h)) {
		return false
	}
	if len(in.owners.ways()) > 0 && in.hasRunOut(q, h, false) {
		in.legacy.GuessOrder(q.name)
		return false
	}
	if h.retry.due(in.env.Now(), max(in.links.Budget().RetryTimeout(), time.Second)) {
		clear(h.replies)
		h.retry.tries = min(h.retry.tries, 1) // or the wait could run out on stale replies
	}
	return true
}

// completeOwners lists those whose reply about a letter was not partial.
func (in *Inbox) completeOwners(h *held) (owners []roster.Key) {
	for _, owner := range in.env.Home().Relays {
		if h.hasReplyFrom(owner.Key) && !h.replies[owner.Key].partial {
			owners = append(owners, owner.Key)
		}
	}
	return owners
}

// hasGivenTurn reports whether a letter's place in the order is the owners' word, and not its date.
func (in *Inbox) hasGivenTurn(h *held) bool {
	if h.turn == nil && h.letter.Form == wire.Converted && h.contents == opened {
		if before, given := in.legacy.Follows(h.letter, h.from); given {
			h.turn = &before
		}
	}
	return h.turn != nil
}

// goesByDate reports whether a letter's time says if it was written before one with another date. A turn orders only converted
// letters. The date of such a letter is no time, so it says nothing of old mail that has been sealed anew.
func (h *held) goesByDate(other wire.Date) bool {
	return other > old.LastDate || (h.turn == nil && (h.letter.Form == wire.Converted || !h.isLegacy))
}

// awaitsGivenTurn is hasEarlier for such a letter. Its wait always has an end of its own, since two owners that
// differ and a liar could give turns that form a ring.
// Letters are pushed by date, so the one with the first turn may come last. Those before it earn their time on the link.
func (in *Inbox) awaitsGivenTurn(q *queue, h *held) bool {
	if q.oldBytes > 0 {
		in.noteBrought(q.oldBytes, 0)
		in.stopwatchOf(q).credit(pace.Transfer(q.oldBytes, pace.LeastRate/2))
		q.oldBytes = 0
	}
	switch {
	case h.overruled || *h.turn == (wire.ShortID{}) || in.ledger.knowsStart(q.name, *h.turn):
		return false
	case in.roomWanted > 0 && slices.ContainsFunc(q.letters, func(e *held) bool { return e.state == awaitsRoom }):
		return true
	case in.takesTurns(q, h, in.arrivedAt) || !in.hasRunOut(q, h, true):
		return true
	}
	for _, e := range q.letters {
		if e.ref.ID.Short() == *h.turn {
			in.pass(q, e)
		}
	}
	h.overruled = true
	return false
}

// Review looks again at a name's waiting letters.
func (in *Inbox) Review(from string) {
	if q := in.queues[from]; q != nil {
		in.reviewSoon(q)
	}
}

// Owners lists the ways to the owners that serve the device now.
func (in *Inbox) Owners() []Way { return in.owners.ways() }

// Add lists what is left of an old message.
func (in *Inbox) Add(m *rows.Message) (pos uint64) {
	pos = in.add(m)
	in.answers.commit()
	return pos
}

// Remove takes it out again, if it is still there.
func (in *Inbox) Remove(pos uint64) {
	var m rows.Message
	if in.find(pos, &m) {
		in.erase(pos, &m)
	}
}

// ReportGap reports that some of a name's mail was delivered, and is not in this inbox.
func (in *Inbox) ReportGap(from string) { in.reportLost(from, false) }

// WentBack takes proof that another copy of the store has gone on, before the upgrade or in a camp.
func (in *Inbox) WentBack() {
	if h := in.history; !h.learnedNow {
		h.reusedLate = h.reusedLate || in.counts.LastMessage() > h.inherited
		h.wentBack(in.serials.last + 1)
	}
}
