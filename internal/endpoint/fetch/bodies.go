package fetch

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A letter whose body is a blob is taken only once that is whole. Until then the blob is held for a
// message that no user can see or delete, so such blobs are bounded, in number and in age.

// mostBodies is for one sender. An honest one has a body under way for each time that it was restored.
const mostBodies = 8

// displacedFor is how long a body that has made way takes no other's place.
const displacedFor = time.Minute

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
		if !f.mayRead(b, message) {
			return nil
		}
		if plain := f.shelf.Read(body); plain != nil {
			return plain
		}
		f.BodyUsed(b) // damage has cost a page
	}
	if w := f.wants[b]; w == nil || !w.isBody() {
		if !f.makeRoomForBody(from, b) {
			return nil
		}
		f.shelf.Hold(b)
		f.wantFor(b, "").since = f.begin()
	}
	w := f.wants[b]
	if w.bodyFrom != from {
		f.bodies.Remove(w.bodyFrom, w)
		f.bodies.Add(from, w)
	}
	w.bodyFrom, w.bodyOf = from, message
	f.save(w)
	f.watchBody(w)
	f.review(w)
	return nil
}

// mayRead lets a blob that was not fetched as a body be that of one message, as when a device writes to its own name.
// Otherwise short letters could each turn one file into a copy of it, which no link or quota would slow.
func (f *Fetcher) mayRead(b wire.Blob, message wire.ID) bool {
	if w := f.wants[b]; w != nil && w.isBody() {
		return true
	}
	if _, used := f.unfetched[b]; !used {
		f.unfetched[b] = message
	}
	return f.unfetched[b] == message
}

// BodyUsed lets go of a body that is in its message now.
func (f *Fetcher) BodyUsed(b wire.Blob) {
	if w := f.wants[b]; w != nil && w.isBody() {
		f.bodies.Remove(w.bodyFrom, w)
		w.bodyFrom = roster.Key{}
		w.staleLook.Stop()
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

// watchBody erases a body that has stood still for too long. Relays may deliver its letter for ever, so that does not count.
func (f *Fetcher) watchBody(w *want) {
	f.env.After(&w.staleLook, min(f.bodyLife()-f.age(w), time.Hour), func() {
		if f.age(w) < f.bodyLife() {
			f.watchBody(w)
			return
		}
		f.BodyUsed(w.blob)
		f.env.Store.Sync(func() {})
	})
}

func (f *Fetcher) bodyLife() time.Duration {
	if f.ComesByPouch != nil && f.ComesByPouch() {
		return pouch.LongestTrip
	}
	return timers.UnclaimedBody
}

// AwaitedBodies lists the blobs that letters wait for, or did in an earlier run, in an order that a simulation can replay.
func (f *Fetcher) AwaitedBodies() (blobs []wire.Blob) {
	for sender := range f.bodies.Keys() {
		for _, w := range f.bodies.Of(sender) {
			blobs = append(blobs, w.blob)
		}
	}
	slices.SortFunc(blobs, func(a, b wire.Blob) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return blobs
}

// makeRoomForBody reports whether a sender has a place for another. One that the owners lack makes way first, as when its sender
// gave it up, and otherwise the newest, since relays deliver a thief's letters after saved mail. A body that has made way takes no
// other's place for a while, or they would do that in turns and none would come.
func (f *Fetcher) makeRoomForBody(from roster.Key, b wire.Blob) bool {
	bodies := f.bodies.Of(from)
	if len(bodies) < mostBodies {
		return true
	}
	if f.displaced[b] {
		return false
	}
	lacking := lists.Find(bodies, func(w *want) bool { return f.downloads.Gone(w.blob) })
	other := cmp.Or(lacking, bodies[len(bodies)-1]).blob
	f.BodyUsed(other)
	f.displaced[other] = true
	f.env.Host.After(displacedFor, func() {
		delete(f.displaced, other)
		f.hooks.BodyMoved(other, Stalled)
	})
	return true
}

// Wants reports whether a blob is wanted, and is not in its message yet.
func (f *Fetcher) Wants(b wire.Blob) bool { return f.wants[b] != nil }
