package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A lost store may have taken a text, and never fetched its files. The owners then still have those, and the letter as their cover.
// So a store that went back takes that message again, as a possible repeat and outside its sender's order.
//
// The want of a cover is no reason to give a file up, since its sender or a former owner may yet bring one. A cover that does not open is
// refused like any letter, and its sender then seals another. The claim stays open until that sender says that she cannot.

// A coverSearch is what this run has heard of one such message.
type coverSearch struct {
	has   map[roster.Key]bool // of each owner that has given notice of a claim, whether it has a cover
	tried bool                // one has been read
}

// seekCover takes the notice of a claim whose message only a lost store had.
func (f *Files) seekCover(way Way, n *wire.ClaimNotice, claim fetch.Claim) {
	in, want := f.in, wire.WantCover{From: n.From, Message: n.Message}
	owner, isOwner := way.Owner()
	if !isOwner {
		return
	}
	search, found := f.covers.Get(want)
	if !found {
		search = &coverSearch{has: make(map[roster.Key]bool)}
		f.covers.Put(want, search)
	}
	search.has[owner] = n.HasCover
	mayTake := len(search.has) >= 2 && in.history.isOnlyStore() // one liar could replay any message that had a file
	switch {
	case n.Cover != nil:
		if h := in.openCover(way, n); h != nil {
			search.tried = true
			f.takeCover(h, n, claim, mayTake)
		}
	case n.HasCover:
		if isLink(way) && (mayTake || !search.tried) {
			way.Send(&want)
		}
	case mayTake && in.hasNotice(n.From, n.Sender, n.Message) && search.isVain(in.env.Home()):
		f.answer(claim, wire.FileMissed, way)
	}
}

// isVain takes the word of all three owners, so that a thief of the sender's key can recall nothing that one of them could still open.
func (s *coverSearch) isVain(home *roster.Cell) bool {
	return !slices.ContainsFunc(home.Relays[:], func(owner roster.Relay) bool {
		has, heard := s.has[owner.Key]
		return has || !heard
	})
}

// openCover returns nil for a cover that its sender has not signed, or whose card cannot be checked yet.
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
	in.open(h)
	return h
}

// takeCover leaves a message that cannot be taken yet for the next notice.
func (f *Files) takeCover(h *held, n *wire.ClaimNotice, claim fetch.Claim, mayTake bool) {
	in, m := f.in, &h.message
	f.answerForBody(h)
	switch {
	case !mayTake, h.contents == unknownForm:
	case h.contents == falseSeal:
		in.ledger.refuse(n.From, h.ref, in.serials.noted)
		in.answers.refuse(n.From, h.ref, h.carriers()...)
	case !slices.Contains(m.Fields.Blobs(), n.Blob): // no message will ever ask for it
		f.answer(claim, wire.FileMissed, nil)
	case len(m.Fields.Attachments()) == 0:
	case !in.hasRoom(h):
		in.followRoom()
	default:
		if m.Fields.Has(label.LargeBody) { // the lost store had the text, so the owners have deleted it
			m.Fate = label.Incomplete
		}
		in.takeAgain(h, !in.isResend(h))
		in.eraseKeyOf(h)
		if n.Cover.GivenUp {
			f.StopAwaiting(h.from.Key, h.ref.ID)
		}
	}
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

// takeAgain is take for a message that a lost store has acknowledged. It has had its turn, so it moves nothing on.
func (in *Inbox) takeAgain(h *held, show bool) {
	show = show && !h.message.Fields.Automatic()
	in.ledger.noteReopened(h.letter.From, h.ref.ID)
	if show {
		in.show(h, in.markAgain)
	}
	in.files.took(h, show)
	in.followNotice(h)
	in.files.checkAgain() // the lost store may have fetched some of them
	in.answers.commit()
}

func (in *Inbox) markAgain(h *held, from *correspondent) {
	m := &h.message
	m.MayRepeat, m.Late = true, from.showsLater(h.letter, in.now())
	m.OrderUnknown = !m.Late
	from.shownSinceGap = from.shownSinceGap || !m.Late // what is lost behind it needs a gap of its own
}
