package inbox

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Legacy deals with mail that was under way when the network left release 2.1.0. Such a message may come both
// as a converted letter and sealed anew, under two ids.
type Legacy interface {
	// Open opens a converted letter, whose signature is true. An error has it refused.
	Open(l *wire.Letter, from *card.Card) (rows.Message, error)
	// AskAbout is called for each letter that opens, and again once its large body is in m. It returns nil for ordinary
	// mail. Otherwise the letter waits until the owners have been asked about these ids too.
	AskAbout(l *wire.Letter, from *card.Card, m *rows.Message) []wire.ID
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
	// Knows reports whether an earlier release took the message that a claim names.
	Knows(from string, id wire.ID) bool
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
	Overruled  bool               // a wait for the owners, or for earlier mail, has run out
}

// UseLegacy must come before Start. Without it, converted letters wait.
func (in *Inbox) UseLegacy(l Legacy) { in.legacy = l }

// goesByDate reports whether a letter's time says if it was written before one with another date. The date of a
// converted letter is no time, so it says nothing of old mail that has been sealed anew.
func (h *held) goesByDate(other wire.Date) bool {
	return other > old.LastDate || h.letter.Form == wire.Converted || !h.isLegacy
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

// WentBack takes proof that another copy of the store has gone on in a camp.
func (in *Inbox) WentBack() {
	if h := in.history; !h.learnedNow {
		h.reusedLate = h.reusedLate || in.counts.LastMessage() > h.inherited
		h.wentBack(in.serials.last + 1)
	}
}
