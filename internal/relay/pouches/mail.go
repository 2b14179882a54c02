package pouches

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// A question would cost the device a day. So the reply answers beforehand what it might ask about each letter.

// fill adds what waits for the device: letters, blobs, and parts of long texts. Each kind has room of its own, since
// letters that cannot be taken yet come again in every reply.
func (v *visit) fill() {
	v.state = fetching
	for _, f := range v.receipts {
		if _, awaited := v.unanswered[f.Ref.ID]; awaited {
			v.keep(f)
		}
	}
	for _, handle := range slices.Sorted(maps.Keys(v.staged)) {
		if f := v.staged[handle]; f != nil {
			v.load.Add(f)
		}
	}
	to, serves := v.Ingress.CarriedMailbox(v.contact)
	v.reply.Serves = serves && v.Owner.MayReply(to.Name)
	v.notYet = serves && !v.reply.Serves
	if v.reply.Serves {
		word := v.Owner.ReplyToRecipient(to, &wire.Ask{To: to.Name})
		v.reply.Unsure, v.reply.Takeover, v.notYet = word.Unsure, word.Takeover, word.UnderWay
		first, others := v.Claims.HeldFor(to, v.contact)
		v.dropLackedParts(to)
		v.sayHeld(v.Claims.WaitingBlobs(to, mostSaidHeld))
		forParts := min(len(v.parts), 1) * (costOf(blob.PageChunks*wire.ChunkSize) + wire.ChunkSize)
		forBlobs := min(costOf(pouch.MaxBlob), v.load.Room-forParts-pouch.Room/16)
		booked := v.fetchBlobs(first, forBlobs)
		booked += v.fetchBlobs(others, forBlobs-booked)
		v.load.Within(v.load.Room-booked-forParts, func() { v.addLetters(to) })
		booked += v.fetchBlobs(slices.Concat(first, others), v.load.Room-booked-forParts)
		v.fetchParts(v.load.Room - booked)
	}
	v.awaitBlobs()
}

// dropLackedParts ends each request for a text that the relay does not hold. If it is sure of that, it says so.
func (v *visit) dropLackedParts(to mailbox.Address) {
	v.parts = slices.DeleteFunc(v.parts, func(f *wire.Fetch) bool {
		lacked := !v.Claims.HoldsFor(to, *f.Blob)
		if lacked && !v.reply.Unsure && !v.notYet {
			v.load.Add(&wire.Fetch{Handle: wire.MaxFetches, Blob: f.Blob, Stop: true}) // no chunks have this handle
		}
		return lacked
	})
}

// mostSaidHeld keeps those frames to a few kilobytes.
const mostSaidHeld = 64

// sayHeld names blobs that the relay has whole, whether or not they fit. One may be a text that later mail should wait for.
func (v *visit) sayHeld(blobs []wire.Blob) {
	for _, b := range blobs {
		v.load.Add(&wire.Fetch{Handle: wire.MaxFetches, Blob: &b})
	}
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
	// Nor may that store know that it had refused this one.
	var answered []wire.Ref
	if _, waits := q.Find(e.After); !waits && !e.After.IsZero() {
		answered = append(answered, e.After)
	}
	if l.Again || v.Mail.HasRecalled(q.Mailbox().Address()) {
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
		if booked+costOf(b.Size) > room || len(v.fetches) >= wire.MaxFetches-mostParts || v.brings(b) {
			continue
		}
		booked += v.fetch(b, 0, b.Chunks())
	}
	return booked
}

func (v *visit) brings(b wire.Blob) bool {
	return slices.ContainsFunc(v.fetches, func(f *wire.Fetch) bool { return *f.Blob == b })
}

// fetchParts fills some room with the next parts of the long texts that the device has asked for.
func (v *visit) fetchParts(room int) {
	for _, f := range v.parts {
		fitting := (room - costOf(0)) / (costOf(wire.ChunkSize) - costOf(0))
		until := min(f.From+fitting, f.Blob.Chunks())
		if until < f.Blob.Chunks() {
			until -= until % blob.PageChunks // the device stores only whole pages
		}
		if until > f.From && !v.brings(*f.Blob) { // a device also asks for short texts that were given up
			room -= v.fetch(*f.Blob, f.From, until)
		}
	}
}

// fetch asks for some chunks, and returns how much room they will take.
func (v *visit) fetch(b wire.Blob, from, until int) (cost int) {
	f := &wire.Fetch{Handle: uint64(len(v.fetches)), Blob: &b, From: from, Until: until, Run: wire.MaxRun}
	v.fetches, v.reading = append(v.fetches, f), v.reading+1
	v.load.Add(f) // it tells the device which blob the handle stands for
	v.Claims.Blobs().Fetch(v.contact, f)
	return costOf(b.Bytes(until) - b.Bytes(from))
}

func (v *visit) takeChunks(f *wire.Chunks) {
	v.load.Add(f)
	if f.First+blob.Count(f.Data) == v.fetches[f.Handle].Until {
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
