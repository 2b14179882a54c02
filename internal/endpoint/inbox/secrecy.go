package inbox

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// takeKeyLetter hands a truly signed ask or grant to package grants. It is no message, so it joins no queue, and a refusal ends it.
func (in *Inbox) takeKeyLetter(way Way, f *wire.Deliver, ref wire.Ref, from *card.Card) {
	if !in.grants.TakeLetter(&f.Letter, from) {
		way.Account(f, links.Unchecked)
		way.Send(&wire.Postpone{From: from.Name, Refs: []wire.Ref{ref}})
		return
	}
	way.Account(f, links.Needed)
	in.ledger.refuse(from.Name, ref, 0)
	in.answers.refuse(from.Name, ref, way)
}

// expectsSoundSealing holds for a moment if a protected letter follows a message that came without protection. Its sender has probably
// sealed a whole backlog again, and each new letter comes beside the old. A refusal would report a gap where there is none.
func (in *Inbox) expectsSoundSealing(q *queue, h *held) bool {
	from := in.ledger.correspondent(q.name)
	followsUnprotected := letter.IsTicked(h.letter) && !h.letter.After.IsZero() && h.letter.After.ID == from.last && !from.lastTicked
	return followsUnprotected && !q.hasOpened(h.ref) && in.env.Now() < max(h.since, q.movedAt)+timers.AwayAfter+2*in.links.Budget().RetryTimeout()
}

// eraseKeyOf follows a letter whose id is known, at the latest in this transaction.
func (in *Inbox) eraseKeyOf(h *held) {
	l := h.letter
	if h.contents != opened || !letter.IsTicked(l) || in.mayNeedCover(l, &h.message) {
		return
	}
	in.noteLostBody(l, h.from, &h.message)
	if kept := in.grants.Erase(h.from.Key, l, in.now()); kept {
		from := in.ledger.correspondent(l.From)
		from.lastTicked, from.protected = false, false
		in.ledger.putCorrespondent(l.From, from)
	}
}

// eraseKeyOfRepeat is for a letter whose id was known when it came. Another copy of its sender may have given it another key.
func (in *Inbox) eraseKeyOfRepeat(f *wire.Deliver) {
	l := &f.Letter
	if !letter.IsTicked(l) {
		return
	}
	from := in.senderOf(l.Route, f.Card)
	if from == nil || in.grants.KeyOf(from.Key, l).IsZero() || !in.env.Store.Take(forSending) {
		return
	}
	if m, err := in.openBoxed(l, from); err == nil && !in.mayNeedCover(l, &m) {
		in.noteLostBody(l, from, &m)
		in.grants.Erase(from.Key, l, in.now())
	}
}

// noteLostBody comes before a letter's key is erased, since its cover could then no longer show that a blob is the long text which a lost store had.
func (in *Inbox) noteLostBody(l *wire.Letter, from *card.Card, m *rows.Message) {
	if body, isLong := m.Fields.LargeBody(); isLong && in.ledger.lacks(l.From, l.ID) {
		claim := letter.ClaimID(from.Key, l.ID, body.Blob)
		if _, isAnswered := in.ledger.claimAnswer(l.From, claim); !isAnswered {
			in.ledger.noteClaimAnswer(l.From, claim, wire.FileCame)
		}
	}
}

// noteProtection follows a letter that has been taken. One that no user sees says nothing of the messages that she has.
func (v *correspondent) noteProtection(h *held, was correspondent) {
	if h.message.Fields.Automatic() {
		v.protected, v.onlyUnseen = was.protected && v.phone == was.phone, was.onlyUnseen || was.last == wire.ID{}
	} else {
		v.protected, v.onlyUnseen = letter.IsTicked(h.letter) && v.phone == h.from.Key, false
	}
}

// Protected reports whether the user has had any message from a name, and whether the last had a key of its own. That counts only
// while its phone holds the name.
func (in *Inbox) Protected(name string) (heard, protected bool) {
	from := in.ledger.correspondent(name)
	heard = from.last != wire.ID{} && !from.onlyUnseen
	if !from.protected {
		return heard, false
	}
	holder := in.cards.View(name).Holder
	return heard, holder != nil && holder.Key == from.phone
}
