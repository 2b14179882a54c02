package fetch

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A letter whose body is a blob is taken only once that is whole. Until then the blob is held for a
// message that no user can see or delete, so such blobs are bounded, in number and in age.

// mostBodies is for one sender. An honest one has a body under way for each time that it was restored.
const mostBodies = 8

// Progress is what has become of a body.
type Progress uint8

const (
	Partial Progress = iota // more of it has come
	Whole
	Stalled // two owners lack the rest, or the disk has no room for it
)

// Body returns a letter's body, or starts to fetch it and returns nil. BodyMoved follows.
func (f *Fetcher) Body(from roster.Key, message wire.ID, body blob.Secret) []byte {
	b := body.Blob
	if f.shelf.Whole(b) {
		if plain := f.shelf.Read(body); plain != nil {
			return plain
		}
		f.BodyUsed(b) // damage has cost a page
	}
	if w := f.wants[b]; w == nil || !w.isBody() {
		f.dropStaleBodies(from)
		f.shelf.Hold(b)
	}
	w := f.wantFor(b)
	w.bodyFrom, w.bodyOf, w.since = from, message, f.begin()
	f.save(w)
	f.review(w)
	return nil
}

// BodyUsed lets go of a body that is in its message now.
func (f *Fetcher) BodyUsed(b wire.Blob) {
	if w := f.wants[b]; w != nil && w.isBody() {
		w.bodyFrom = roster.Key{}
		f.settle(w)
		f.shelf.Release(b)
	}
}

// BodyPassed lets go of a body whose message has become known without it.
func (f *Fetcher) BodyPassed(b wire.Blob, message wire.ID) {
	if w := f.wants[b]; w != nil && w.bodyOf == message {
		f.BodyUsed(b)
	}
}

// dropStaleBodies also makes room for one more from a sender. The newest makes way, since relays deliver
// a thief's letters after saved mail.
func (f *Fetcher) dropStaleBodies(from roster.Key) {
	count := 0
	for _, w := range slices.Clone(f.order) {
		if w.isBody() && w.bodyFrom == from {
			count++
		}
		if w.isBody() && (f.age(w) > timers.UnclaimedBody || w.bodyFrom == from && count >= mostBodies) {
			f.BodyUsed(w.blob)
		}
	}
}

// Wants reports whether a blob is wanted, and is not in its message yet.
func (f *Fetcher) Wants(b wire.Blob) bool { return f.wants[b] != nil }
