package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/bulk"
	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A sender that gives up a long text says so in a message of its own. The text's letter is then refused, so that relays stop
// bringing it. That also takes the word of all three owners that they lack the body, so a thief of the sender's key can recall
// nothing that was saved. An ack would be a false "delivered" to a sender that is restored with the text in its outbox.

// A notice serves once. Such a sender seals the text again, and must then have the time to upload it.
const (
	noticeOpen byte = iota + 1
	noticeUsed
)

// noticeKey binds a notice to its sender's key, so that a phone can give up only its own texts.
func noticeKey(h *held, message wire.ID) []byte {
	return noticeKeyOf(h.letter.From, h.from.Key, message)
}

func noticeKeyOf(from string, sender roster.Key, message wire.ID) []byte {
	return idKey(rows.GivenUpTable, from, letter.ClaimID(sender, message, wire.Blob{}))
}

// readNotice does not wait for the notice's turn, since that comes after the text's.
func (in *Inbox) readNotice(h *held) {
	if id, _ := h.message.Fields.Get(label.GivenUp); len(id) == len(wire.ID{}) {
		if key := noticeKey(h, wire.ID(id)); in.env.Store.Get(key) == nil {
			in.env.Store.Put(key, []byte{noticeOpen})
			in.markGivenUp(h, wire.ID(id), h.ref.ID)
			in.files.StopAwaiting(h.from.Key, wire.ID(id))
			if in.ledger.knows(h.letter.From, wire.ID(id)) {
				in.markForBackups(h, wire.ID(id))
			}
		}
	}
}

// followNotice is for a text that has come all the same, after its notice. The rest of its files will not.
func (in *Inbox) followNotice(h *held) {
	if in.hasOpenNotice(h) {
		in.files.StopAwaiting(h.from.Key, h.ref.ID)
		if len(h.message.Fields.Attachments()) > 0 {
			in.markForBackups(h, h.ref.ID)
		}
	}
}

// markForBackups is for a text that has come. A store that goes back takes it again for its files, and gets no second notice.
// A replacement has left that mark already.
func (in *Inbox) markForBackups(h *held, text wire.ID) {
	if !in.stranded.needed() {
		in.giveGivenUpMark(h, text, h.ref.ID)
	}
}

// followOldNotices is for those that release 4.0.0 took. It noted them, and went on awaiting the files.
func (in *Inbox) followOldNotices(from fetch.Cursor) {
	in.env.Host.After(timers.BetweenSteps, func() {
		claims, next := in.files.Claims(from, false)
		for _, c := range claims {
			sender := in.ledger.correspondent(c.From).phone
			if slices.Contains(in.env.Store.Get(noticeKeyOf(c.From, sender, c.Message)), noticeOpen) {
				in.files.StopAwaiting(sender, c.Message)
			}
		}
		if next != nil {
			in.followOldNotices(next)
		}
	})
}

// markGivenUp tells the owners of a replacement, which would otherwise list the text as mail that its predecessor never took.
// They may list it as soon as they have the letter's answer, so the mark leaves ahead of that.
func (in *Inbox) markGivenUp(h *held, text, toldBy wire.ID) {
	if in.stranded.needed() {
		in.giveGivenUpMark(h, text, toldBy)
	}
}

func (in *Inbox) giveGivenUpMark(h *held, text, toldBy wire.ID) {
	mark := subject{kind: wire.Acked, from: h.letter.From, ref: wire.Ref{ID: letter.GivenUpMark(h.letter.FromKey, text)}, sum: toldBy}
	in.unreported.add(mark, 0)
	in.answers.give(mark, 0, h.carriers())
}

// markErased follows the notice of an erased text, whose gap has just been reported. The owners would list that text's old letter for a second one.
// They need not find the notice in the old queue: a thief's false notice leaves a gap too, and so hides none.
func (in *Inbox) markErased(notice *held) {
	if erased, isNotice := notice.message.Fields.ErasedID(); isNotice && readable(&notice.message) && !in.ledger.knows(notice.letter.From, erased) {
		in.markGivenUp(notice, erased, erased)
		in.env.Store.Put(standInKey(notice, erased), notice.ref.ID[:])
	}
}

// standInKey names the row that has the id of an erased text's notice.
func standInKey(h *held, erased wire.ID) []byte { return append(noticeKey(h, erased), 0) }

// isStoodInFor reports whether a name's tip is the notice of this very text. A backup may still open or send that, and its place is then the notice's.
func (in *Inbox) isStoodInFor(h *held, from *correspondent) bool {
	return from.last == from.tip && from.phone == h.from.Key && slices.Equal(in.env.Store.Get(standInKey(h, h.ref.ID)), from.tip[:])
}

func (in *Inbox) hasOpenNotice(h *held) bool {
	return h.message.Fields.Has(label.LargeBody) && slices.Contains(in.env.Store.Get(noticeKey(h, h.ref.ID)), noticeOpen)
}

// mayBeGivenUp is also true of a text that some store of this device has refused. A restore recalls that refusal, and the notice does not come again.
func (in *Inbox) mayBeGivenUp(h *held) bool {
	return in.hasOpenNotice(h) || (h.message.Fields.Has(label.LargeBody) && in.ledger.refused(h.letter.From, h.ref))
}

func (in *Inbox) hasNotice(from string, sender roster.Key, message wire.ID) bool {
	return in.env.Store.Get(noticeKeyOf(from, sender, message)) != nil
}

// wouldBeMissed is false for a text that its sender has given up, which leaves no gap.
func (in *Inbox) wouldBeMissed(h *held) bool {
	return !h.message.Fields.Has(label.LargeBody) || !in.hasNotice(h.letter.From, h.from.Key, h.ref.ID)
}

// refuseIfGivenUp reports whether it has answered a letter.
func (in *Inbox) refuseIfGivenUp(q *queue, h *held) bool {
	if !in.mayBeGivenUp(h) || !in.noOwnerHasBody(h) {
		return false
	}
	if in.hasOpenNotice(h) {
		if !slices.ContainsFunc(q.letters, func(other *held) bool { return other != h && other.ref.ID == h.ref.ID }) {
			in.env.Store.Put(noticeKey(h, h.ref.ID), []byte{noticeUsed})
		}
		in.pass(q, h)
		in.markGivenUp(h, h.ref.ID, h.ref.ID)
	}
	body, _ := h.message.Fields.LargeBody()
	in.files.BodyPassed(body.Blob, h.ref.ID)
	in.ledger.refuse(q.name, h.ref, in.serials.noted)
	in.noteAnswered(q, h)
	in.answers.refuse(q.name, h.ref, h.carriers()...)
	return true
}

func (in *Inbox) noOwnerHasBody(h *held) bool {
	body, _ := h.message.Fields.LargeBody()
	onLinks := in.files.Downloads().Holdings(body.Blob)
	return !in.files.shelf.Whole(body.Blob) && !slices.ContainsFunc(in.env.Home().Relays[:], func(owner roster.Relay) bool {
		if word := onLinks[owner.Key]; word != bulk.Unsaid {
			return word != bulk.Lacking || !in.files.lacksBody(h)
		}
		return !slices.ContainsFunc(h.ways, func(c carrier) bool {
			reply, carried := c.Way.(*Carrier)
			return carried && reply.From == owner.Key && slices.Contains(reply.Lacks, body.Blob)
		})
	})
}

// GivenUpBodies lists the texts of which a pouch should ask whether the owners have them.
func (in *Inbox) GivenUpBodies() (blobs []wire.Blob) {
	for _, q := range in.sortedQueues() {
		for _, h := range q.letters {
			if body, _ := h.message.Fields.LargeBody(); in.mayBeGivenUp(h) {
				blobs = append(blobs, body.Blob)
			}
		}
	}
	return blobs
}

// WasGivenUp reports whether the letter's sender has said that its text will not come.
func (o *Leftover) WasGivenUp() bool { return !o.in.wouldBeMissed(o.h) }
