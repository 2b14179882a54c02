package inbox

import (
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

// A coverSearch says, of each owner that has given notice of a claim on one such message, whether it has a cover of use.
type coverSearch map[roster.Key]bool

func (s coverSearch) without() (owners int) {
	for _, has := range s {
		if !has {
			owners++
		}
	}
	return owners
}

// mayReopen takes the notice of a file that this store does not know, and reports false if that is to be given up.
func (f *Files) mayReopen(way Way, n *wire.ClaimNotice) bool {
	in, want := f.in, wire.WantCover{From: n.From, Message: n.Message}
	if !in.ledger.lacks(n.From, n.Message) {
		return false
	}
	search, found := f.covers.Get(want)
	if !found {
		search = make(coverSearch)
		f.covers.Put(want, search)
	}
	owner, isOwner := way.Owner()
	if isOwner {
		search[owner] = n.HasCover
	}
	switch {
	case !isOwner, len(search) < 2, !in.history.isOnlyStore():
	case n.Cover != nil:
		if in.reopen(way, n) {
			return true
		}
		search[owner] = false
	case n.HasCover && isLink(way):
		way.Send(&want)
	}
	return search.without() < 2
}

// mayNeedCover reports whether a letter's key must outlast a repeat of it. It is then erased like the lost store's other keys.
func (in *Inbox) mayNeedCover(l *wire.Letter, m *rows.Message) bool {
	return len(m.Fields.Attachments()) > 0 && in.ledger.lacks(l.From, l.ID)
}

// reopen reports false if a notice's cover is of no use. One that has no room yet is asked for again at the next notice.
func (in *Inbox) reopen(way Way, n *wire.ClaimNotice) (isOfUse bool) {
	l := &n.Cover.Letter
	if l.From != n.From || l.ID != n.Message || l.To != in.env.Identity.Name || l.ToKey != in.keyID {
		return false
	}
	in.learnEnds(n.Cover)
	sender := in.senderOf(l.Route, n.Cover.Card)
	if sender == nil || !letter.Signed(sender.Key, l) {
		return false
	}
	h := &held{letter: l, ref: letter.RefOf(l), from: sender, ways: []carrier{{Way: way}}, since: in.env.Now()}
	m := &h.message
	if in.open(h); h.contents != opened || h.isLegacy || !readable(m) || m.Fields.Automatic() || len(m.Fields.Attachments()) == 0 {
		return false
	}
	if !in.hasRoom(h) {
		in.followRoom()
		return true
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
	in.files.took(h, show)
	if in.followNotice(h); n.Cover.GivenUp {
		in.files.StopAwaiting(sender.Key, l.ID)
	}
	in.files.checkAgain() // the lost store may have fetched some of them
	in.answers.commit()
	return true
}
