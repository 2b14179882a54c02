package inbox

import (
	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A lost store may have taken a text, and never fetched its files. The owners then still have those, and the letter as their cover.
// So a store that went back takes that message again, as a possible repeat and outside its sender's order.
//
// One owner decides nothing. A liar could otherwise replay any message that had a file, or have a saved file given up.

// A coverSearch is what this run has heard of one such message.
type coverSearch struct {
	has    map[roster.Key]bool // of each owner that has given notice of a claim, whether it has a cover of use
	opened bool                // some cover has been read
}

func (s *coverSearch) without() (owners int) {
	for _, has := range s.has {
		if !has {
			owners++
		}
	}
	return owners
}

// mayReopen takes the notice of a blob that this store does not know, and reports false if that is to be given up.
func (f *Files) mayReopen(way Way, n *wire.ClaimNotice) bool {
	in, want := f.in, wire.WantCover{From: n.From, Message: n.Message}
	owner, isOwner := way.Owner()
	if lacks := in.ledger.lacks(n.From, n.Message); !lacks || !isOwner {
		return lacks
	}
	search, found := f.covers.Get(want)
	if !found {
		search = &coverSearch{has: make(map[roster.Key]bool)}
		f.covers.Put(want, search)
	}
	search.has[owner] = n.HasCover
	mayTake := len(search.has) >= 2 && in.history.isOnlyStore()
	if n.Cover == nil {
		if n.HasCover && isLink(way) && (mayTake || !search.opened) {
			way.Send(&want)
		}
		return search.without() < 2
	}
	h := in.openCover(way, n)
	if h == nil {
		search.has[owner] = false
		return search.without() < 2
	}
	search.opened = true
	f.answerForBody(h)
	if mayTake && len(h.message.Fields.Attachments()) > 0 {
		in.reopen(h, n.Cover.GivenUp)
	}
	return true
}

// answerForBody need not wait for another copy of this store. That had the long text before it acknowledged the letter.
func (f *Files) answerForBody(h *held) {
	if body, isLong := h.message.Fields.LargeBody(); isLong {
		claim := fetch.Claim{From: h.letter.From, Message: h.ref.ID, ID: letter.ClaimID(h.from.Key, h.ref.ID, body.Blob)}
		f.in.ledger.noteClaimAnswer(claim.From, claim.ID, wire.FileCame)
		f.answer(claim, wire.FileCame, nil)
	}
}

// mayNeedCover reports whether a letter's key must outlast a repeat of it. It is then erased like the lost store's other keys.
func (in *Inbox) mayNeedCover(l *wire.Letter, m *rows.Message) bool {
	return len(m.Fields.Attachments()) > 0 && in.ledger.lacks(l.From, l.ID)
}

// openCover returns nil if a notice's cover is false, does not open, or holds no message for the user.
func (in *Inbox) openCover(way Way, n *wire.ClaimNotice) *held {
	l := &n.Cover.Letter
	if l.From != n.From || l.ID != n.Message || l.To != in.env.Identity.Name || l.ToKey != in.keyID {
		return nil
	}
	in.learnEnds(n.Cover)
	sender := in.senderOf(l.Route, n.Cover.Card)
	if sender == nil || !letter.Signed(sender.Key, l) {
		return nil
	}
	h := &held{letter: l, ref: letter.RefOf(l), from: sender, ways: []carrier{{Way: way}}, since: in.env.Now()}
	m := &h.message
	if in.open(h); h.contents != opened || h.isLegacy || !readable(m) || m.Fields.Automatic() || len(m.Fields.Blobs()) == 0 {
		return nil
	}
	return h
}

// reopen shows a cover's message. One that has no room yet is asked for again at the next notice.
func (in *Inbox) reopen(h *held, givenUp bool) {
	l, m, sender := h.letter, &h.message, h.from
	if !in.hasRoom(h) {
		in.followRoom()
		return
	}
	in.ledger.noteReopened(l.From, l.ID)
	in.eraseKeyOf(h)
	from := in.ledger.correspondent(l.From)
	m.MayRepeat, m.Late = true, from.showsLater(l, in.now())
	m.OrderUnknown = !m.Late
	isLong := m.Fields.Has(label.LargeBody)
	show := isLong || !in.absorbResend(h)
	if show {
		in.attribute(m, address.Of(sender))
		in.hooks.Taking(m, sender.KeyID())
		if isLong { // the lost store had the text, so the owners have deleted it
			m.Fate = label.Incomplete
		}
		in.add(m)
	}
	if show && !m.Late { // what is lost behind it needs a gap of its own
		from = in.ledger.correspondent(l.From)
		from.shownSinceGap = true
		in.ledger.putCorrespondent(l.From, from)
	}
	in.files.took(h, show)
	if in.followNotice(h); givenUp {
		in.files.StopAwaiting(sender.Key, l.ID)
	}
	in.files.checkAgain() // the lost store may have fetched some of them
	in.answers.commit()
}
