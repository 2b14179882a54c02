package fetch

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// mostClaims bounds those that wait for one blob. Any more are answered on their owners' notices.
const mostClaims = 256

// A Claim is a sender's hold on a blob at the relays, for one message. It lasts until this device answers it.
type Claim struct {
	From        string
	Message, ID wire.ID
}

func (v *Claim) Code(c *wire.Coder) { c.Name(&v.From); c.Fixed(v.Message[:]); c.Fixed(v.ID[:]) }

// Named leaves a trace of a blob that a message from a key has named.
func (f *Fetcher) Named(from roster.Key, b wire.Blob) {
	f.env.PutTrace(rows.BlobKey(from, b), rows.Trace{}, nil)
}

// WasNamed tells a blob that this store has dealt with from one whose message fell in a gap. An old trace alone
// shows nothing, since the one which said that the blob was given up may have been swept before it.
func (f *Fetcher) WasNamed(from roster.Key, b wire.Blob) bool {
	var named rows.Trace
	return record.Get(f.env.Store, rows.BlobKey(from, b), &named) &&
		(!named.MayBeSwept(f.env.Keeper.Now()) || f.Wants(b) || f.gaveUp(b) || f.shelf.Whole(b))
}

// Outcome is the answer to a claim on a blob that is no longer wanted. A sender must not hear that one came if it never came whole.
func (f *Fetcher) Outcome(b wire.Blob) wire.AnswerKind {
	if f.gaveUp(b) {
		return wire.FileMissed
	}
	return wire.FileCame
}

// Owe answers a claim now, or once its blob is no longer wanted.
func (f *Fetcher) Owe(claim Claim, b wire.Blob) {
	switch w := f.wants[b]; {
	case w == nil:
		f.hooks.Answer(claim, f.Outcome(b))
	case len(w.claims) < mostClaims && f.owed[claim.ID] == nil:
		w.claims, w.answered, w.givenUp, f.owed[claim.ID] = append(w.claims, claim), false, false, w
		f.save(w)
	}
}

// Remind follows an owner's notice of a claim on a blob that is wanted. That owner has the blob, so it is asked for again.
func (f *Fetcher) Remind(claim Claim, b wire.Blob) {
	f.Owe(claim, b)
	f.wants[b].noticed = true
	f.review(f.wants[b])
}

// AwaitUpload follows a claim that came from nearby. Its sender may reach no relay for weeks, so the wait
// after which the blob shows as lost is longer, and starts only when the owners first say that they lack it.
func (f *Fetcher) AwaitUpload(b wire.Blob) {
	if w := f.wants[b]; w != nil && (w.home != roster.Key{} || !w.nearby) {
		w.home, w.nearby = roster.Key{}, true
		f.save(w)
	}
}

// Owes reports whether a claim waits for its blob.
func (f *Fetcher) Owes(claim wire.ID) bool { return f.owed[claim] != nil }

// OwesInVain reports, of a claim that does, whether two owners lack the blob.
func (f *Fetcher) OwesInVain(claim wire.ID) bool { return f.downloads.Lacked(f.owed[claim].blob) }

// Claims lists some of those that wait, and gives the place of the next, or nil. With onlyLacked it leaves out the
// claims whose blobs the owners may have.
func (f *Fetcher) Claims(from Cursor, onlyLacked bool) (claims []Claim, next Cursor) {
	some, next := f.someWants(from)
	for _, w := range some {
		if !onlyLacked || f.downloads.Lacked(w.blob) {
			claims = append(claims, w.claims...)
		}
	}
	return claims, next
}

// Answered takes the news that a lost store had answered a claim that is owed. The relays have then deleted the blob,
// unless another claim keeps it. So it shows as lost at once, and is still fetched if they have it. They may have set aside
// one that was missed or reopened, so that is lost only once they say so.
func (f *Fetcher) Answered(a *wire.Answer) Claim {
	id, mayBeSetAside := a.Ref.ID, a.Kind == wire.FileMissed || a.RunSum == wire.Reopened
	w := f.owed[id]
	at := slices.IndexFunc(w.claims, func(c Claim) bool { return c.ID == id })
	claim := w.claims[at]
	w.claims = slices.Delete(w.claims, at, at+1)
	delete(f.owed, id)
	if len(w.claims) == 0 && w.waiters > 0 {
		w.answered = true
		f.setLapsed(w, w.lapsed || !mayBeSetAside || f.downloads.Lacked(w.blob))
		f.show(w)
	}
	f.save(w)
	return claim
}

// AnsweredByFormer is Answered for a blob of a message that a former phone has had. Another message's claim outweighs that.
func (f *Fetcher) AnsweredByFormer(b wire.Blob, message wire.ID) {
	if w := f.wants[b]; w != nil && !slices.ContainsFunc(w.claims, func(c Claim) bool { return c.Message != message }) {
		w.answered = true
		f.save(w)
	}
}

// Recovered is for a blob whose letter a former phone has acknowledged. Only an answer to its claim shows that this phone had the blob too.
func (f *Fetcher) Recovered(b wire.Blob) (claims []Claim) {
	w := f.wants[b]
	if w == nil {
		return nil
	}
	w.recovered = true
	f.save(w)
	return w.claims
}

// AwaitsFormersAnswer reports whether a claim is on such a blob.
func (f *Fetcher) AwaitsFormersAnswer(from string, claim wire.ID) bool {
	w := f.owed[claim]
	return w != nil && w.recovered && !w.answered && slices.ContainsFunc(w.claims, func(c Claim) bool { return c.ID == claim && c.From == from })
}

// TakeFormersAnswer takes that answer.
func (f *Fetcher) TakeFormersAnswer(claim wire.ID) {
	w := f.owed[claim]
	at := slices.IndexFunc(w.claims, func(c Claim) bool { return c.ID == claim })
	if f.AnsweredByFormer(w.blob, w.claims[at].Message); w.answered && f.downloads.Lacked(w.blob) {
		f.setLapsed(w, true)
	}
}

// StopAwaiting follows a sender's word that it will upload no more of a message. A file that only that message claims then shows
// as lost as soon as the owners lack it. One that they have is still fetched, so a thief of that key can recall nothing.
func (f *Fetcher) StopAwaiting(sender roster.Key, message wire.ID) {
	var ended []*want
	for b, w := range f.wants {
		if !w.givenUp && len(w.claims) == 1 && w.claims[0].Message == message && w.claims[0].ID == letter.ClaimID(sender, message, b) && !w.isBody() {
			ended = append(ended, w)
		}
	}
	slices.SortFunc(ended, func(a, b *want) int { return bytes.Compare(a.key(), b.key()) })
	for _, w := range ended {
		w.givenUp = true
		f.save(w)
		f.review(w)
	}
}
