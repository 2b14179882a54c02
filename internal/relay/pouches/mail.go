package pouches

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// A question would cost the device a day. So the reply answers beforehand what it might ask about each letter.

// fill adds what waits for the device: letters first, and then blobs. But letters never crowd out a blob that they may wait for.
func (v *visit) fill() {
	v.state = fetching
	for _, f := range v.receipts {
		if _, awaited := v.unanswered[f.Ref.ID]; awaited {
			v.keep(f)
		}
	}
	to, serves := v.Ingress.CarriedMailbox(v.contact)
	v.reply.Serves = serves && v.Owner.MayReply(to.Name)
	v.notYet = serves && !v.reply.Serves
	if v.reply.Serves {
		word := v.Owner.ReplyToRecipient(to, &wire.Ask{To: to.Name})
		v.reply.Unsure, v.reply.Takeover, v.notYet = word.Unsure, word.Takeover, word.UnderWay
		first, others := v.Claims.HeldFor(to, v.contact)
		booked := v.fetchBlobs(first, min(costOf(pouch.MaxBlob), v.load.Room-pouch.Room/16))
		v.load.Within(v.load.Room-booked, func() { v.addLetters(to) })
		v.fetchBlobs(slices.Concat(first, others), v.load.Room-booked)
	}
	v.awaitBlobs()
}

// A turn is how far the reply has come through one sender's letters.
type turn struct {
	queue *mailbox.Queue
	last  wire.Ref
	key   wire.KeyID // whose card went with the last letter
}

// addLetters takes the senders in turn, and each one's letters by date.
func (v *visit) addLetters(to mailbox.Address) {
	const mostLooks = 1 << 14
	box := v.Mail.Mailbox(to)
	if box == nil {
		return
	}
	var turns []*turn
	for _, q := range box.Queues() {
		if q.Deliverable() {
			turns = append(turns, &turn{queue: q})
		}
	}
	replaces := v.Mail.HasAnswersOfOthers(to)
	for looks := 0; len(turns) > 0; looks++ {
		t := turns[0]
		turns = turns[1:]
		e, found := t.queue.Next(t.last)
		if !found {
			continue
		}
		if looks >= mostLooks || (!e.Void() && !v.addLetter(t, e, replaces)) {
			return
		}
		t.last, turns = e.Ref, append(turns, t)
	}
}

func (v *visit) addLetter(t *turn, e mailbox.Entry, replaces bool) bool {
	q := t.queue
	l := q.Read(e.Ref)
	if l == nil {
		return false
	}
	deliver := &wire.Deliver{Letter: *l, Behind: q.Behind(e)}
	if t.key != l.FromKey {
		t.key, deliver.Card, deliver.Ends = l.FromKey, e.Sender().Bytes(), v.Mail.EndsOf(e)
	}
	frames := []wire.Frame{deliver}
	// A store that went back may not know the letter before. And the ack of a first sealing leaves a second one here.
	var answered []wire.Ref
	if _, waits := q.Find(e.After); !waits && !e.After.IsZero() {
		answered = append(answered, e.After)
	}
	if l.Again {
		answered = append(answered, e.Ref)
	}
	for _, ref := range answered {
		if kept := v.Mail.AnswerTo(q.Place(ref)); kept != nil {
			frames = append(frames, &wire.Shown{Answers: []wire.Answer{kept.Answer}})
		}
	}
	if l.Again && replaces {
		to := q.Mailbox().Address()
		ask := &wire.Ask{From: l.From, To: l.To, IDs: []wire.ID{l.ID}}
		if reply := v.Owner.ReplyToRecipient(to, ask); len(reply.Answers) > 0 {
			frames = append(frames, reply)
		}
	}
	return v.load.Add(frames...)
}

// costOf is the most that a blob's frames take.
func costOf(size int64) int { return int(size + size/128 + 128) }

// fetchBlobs asks for as many as fit in some room, and returns how much they will take. Each of the three replies may bring different ones.
func (v *visit) fetchBlobs(blobs []wire.Blob, room int) (booked int) {
	pouch.DrawBlobs(v.Node.Chance, blobs, func(b wire.Blob) wire.Blob { return b })
	for _, b := range blobs {
		if b.Size > pouch.MaxBlob || booked+costOf(b.Size) > room || slices.Contains(v.blobs, b) {
			continue
		}
		fetch := &wire.Fetch{Handle: uint64(len(v.blobs)), Blob: &b, Until: b.Chunks(), Run: wire.MaxRun}
		v.blobs, v.reading, booked = append(v.blobs, b), v.reading+1, booked+costOf(b.Size)
		v.load.Add(fetch) // it tells the device which blob the handle stands for
		v.Claims.Blobs().Fetch(v.contact, fetch)
	}
	return booked
}

func (v *visit) takeChunks(f *wire.Chunks) {
	v.load.Add(f)
	if f.First+blob.Count(f.Data) == v.blobs[f.Handle].Chunks() {
		v.reading--
	}
	v.awaitBlobs()
}

func (v *visit) awaitBlobs() {
	wait := timers.VisitBlobs
	if v.reading == 0 {
		wait = 0
	}
	v.Node.After(&v.deadline, wait, v.seal)
}
