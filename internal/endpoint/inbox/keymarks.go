package inbox

import (
	"crypto/sha256"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A store that went back has lost the gists of the mail that it lacks, and a new phone never had them. So each message that was sent
// under a key also leaves a mark with the owners, who keep it like any ack. Its id covers only the key. Its sum is a hash of the gist under
// this device's secret, since a relay and the sender's phone could otherwise test a guess at the text. So a restored device knows a
// resend, and a new phone knows only that the key has been used.

// A keyMark is what a held letter needs of that. It is zero for one that was sent under no key.
type keyMark struct {
	id       wire.ID
	resent   bool      // its sender may not know which keys it has used
	lostSums []wire.ID // of this device's own marks with that id, as owners have shown them

	lostArrears []wire.Answer // see arrears.go
	searchedBy  []roster.Key  // the owners that have looked for all those marks, and have all the name's answers
}

// readKeyMark follows the opening of a letter.
func (h *held) readKeyMark() {
	tag, found := h.message.Fields.SendTag()
	if !found {
		return
	}
	sum := sha256.Sum256(append([]byte("driftwood/3 used key\x00"), tag[:]...))
	h.keyMark.id, h.keyMark.resent = wire.MarkOf(wire.StartID(sum[:])), h.letter.Break || h.message.Fields.Has(label.Forgetful)
	if h.keyMark.resent {
		h.askAbout(append(arrearsIDs(h.letter.From), h.keyMark.id))
	}
}

// mayBeResentToAnother reports whether another store of this name may have taken a letter's message under another id.
func (in *Inbox) mayBeResentToAnother(h *held) bool { return h.keyMark.resent && in.history.wary() }

// mayBeResentToItself is the same for mail to the device's own name. That has no gist, so only the restore can tell of a repeat.
func (in *Inbox) mayBeResentToItself(h *held) bool {
	return h.letter.FromKey == in.keyID && h.message.Fields.Has(label.Forgetful) && in.history.rollbacks > 0 && in.history.wary()
}

func (in *Inbox) noteKeyMarks(h *held, f *wire.Reply) {
	if !h.keyMark.resent {
		return
	}
	for _, kept := range f.Answers {
		a, mark := &kept.Answer, &h.keyMark
		if a.Ref.ID.IsMark() && !slices.Contains(mark.lostArrears, *a) && in.isOfLostArrears(h.letter.From, a) {
			mark.lostArrears = append(mark.lostArrears, *a)
		}
		if a.Ref.ID == mark.id && !slices.Contains(mark.lostSums, a.RunSum) && in.isOwn(a) {
			mark.lostSums = append(mark.lostSums, a.RunSum)
		}
	}
}

func (in *Inbox) gistSum(h *held) wire.ID {
	return wire.ID(in.ledger.sum(h.message.Peer, label.Gist(h.message.Fields, h.message.Body)))
}

// lostStoreShowed is for a whole message whose gist this store lacks, and reports whether to hide it. If no other store has shown it, it leaves the message's mark.
func (in *Inbox) lostStoreShowed(h *held) bool {
	from, sum := h.message.Peer, in.gistSum(h)
	if slices.Contains(h.keyMark.lostSums, sum) {
		if len(h.message.Fields.Attachments()) > 0 { // a mark says that the text was shown, and not that its files came
			h.message.MayRepeat = true
			return false
		}
		in.reportLost(from, false)
		return true
	}
	unsearched := in.mayBeResentToAnother(h) && len(h.keyMark.searchedBy) < 2 // as in a camp, where mail does not wait for that
	mayBeUsed := unsearched || (h.keyMark.resent && in.wasInArrears(h)) || in.formerAcks(h, h.keyMark.id) != nil
	if mayBeUsed && in.formerAcks(h, h.ref.ID) == nil { // or it has come again only for its files
		h.message.MayRepeat = true
	}
	mark, owed := subject{kind: wire.Acked, from: from, ref: wire.Ref{ID: h.keyMark.id}, sum: sum}, unreportedRow{}
	if h.keyMark.resent && record.Get(in.env.Store, mark.unreportedKey(), &owed) && owed.sum == sum {
		h.message.MayRepeat = true // damage has taken the gist, and the owners have yet to be given its mark
	}
	in.unreported.leaveKeyMark(mark, h.carriers())
	return false
}

// A device sends a few marks at once. All are given later, at the pace of retries, until two owners show them. So they take little from a
// backlog or a busy cell.
const (
	keyMarksAtOnce = 4
	keyMarkGap     = 5 * time.Second
	keyMarkDelay   = 30 * time.Second
)

func (u *unreported) leaveKeyMark(mark subject, carriers []Way) {
	in, links := u.in, slices.DeleteFunc(slices.Clone(carriers), func(way Way) bool { return !isLink(way) })
	if owners := in.owners.ways(); len(links) == 1 && len(owners) > 1 { // one relay could pass the ack on, and drop the mark
		links = append(links, owners[slices.IndexFunc(owners, func(way Way) bool { return way != links[0] })])
	}
	switch {
	case len(links) > 0 && u.keyMarks.Take(in.env.Now(), keyMarkGap, keyMarksAtOnce):
		// The message's own ack leaves first, and has the later serial, so that it is the one which owners show to a store that went back.
		in.answers.sign(mark)
		in.answers.afterCommit(func() { in.answers.give(mark, 0, links) })
	case u.mayFallBehind(mark.from):
		u.fallBehind(mark.from, links)
	case len(links) > 0: // no mark of arrears covers it, so it leaves ahead of the message's ack
		in.answers.give(mark, 0, links)
	default:
		u.addAt(mark.answerKey(), mark, 0)
	}
	u.store(mark)
	u.later.NoLater(in.env.Host, in.env.Now()+keyMarkDelay, func() {
		u.none = false
		u.resume()
	})
}
