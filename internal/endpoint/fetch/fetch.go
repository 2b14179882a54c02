// Package fetch gets the blobs that a device's letters name, and answers their claims.
//
// A blob is wanted from the moment that a letter names it until it is whole, or until every message that
// names it has declined it or is deleted. Then its claims are answered. A trace of each blob stays,
// to tell one that was dealt with from one whose letter fell in a gap.
package fetch

import (
	"container/list"
	"crypto/subtle"
	"time"

	"tideline.example/driftwood/internal/endpoint/bulk"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/expiry"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Hooks connect a Fetcher to the inbox.
type Hooks struct {
	Changed   func(pos uint64) // a message's attachments have another state, or more bytes
	Awaited   func(pos uint64) // Awaits may have another answer for one of them; it may write
	BodyMoved func(wire.Blob, Progress)
	Answer    func(Claim, wire.AnswerKind) // once all that is written is on disk
}

// A Fetcher is the blobs that a device still wants.
type Fetcher struct {
	env       *env.Env
	shelf     *shelf.Shelf
	lives     *expiry.Schedule
	downloads *bulk.Downloader
	hooks     Hooks
	// ComesByPouch, if it is set, reports whether the next part of a body may be weeks away.
	ComesByPouch func() bool

	wants               map[wire.Blob]*want
	senders             map[string]*sender
	bodies              lists.Map[roster.Key, *want] // by sender
	owed                map[wire.ID]*want            // by claim
	unsynced            map[wire.Blob]bool           // whole, but not yet on disk
	unfetched           map[wire.Blob]wire.ID        // see mayRead
	displaced           map[wire.Blob]bool           // see makeRoomForBody
	limit               int64
	roomLook, reviewing host.Alarm
}

type want struct {
	blob      wire.Blob
	claims    []Claim
	waiters   uint64     // see waiters.go
	positions []uint64   // the waiter, if it is a lone one. Releases up to 3.0.0 kept all here
	bodyFrom  roster.Key // the sender of a letter that waits for it as its body, or zero
	bodyOf    wire.ID    // that letter's
	since     time.Time  // for a body, about when some of it last came
	home      roster.Key // stands for the home relays of that time
	urged     bool       // the user has asked for it, whatever the limit
	lapsed    bool       // it was shown as lost, and none of it has come since
	answered  bool       // a lost store had answered its claims
	nearby    bool       // a claim on it came from nearby
	givenUp   bool       // the sender of its only claim will upload no more of it
	recovered bool       // its message is a former phone's, which may have answered for it

	from    string        // see senders.go
	asked   bool          // it has one of that sender's places
	place   *list.Element // or waits here for one
	noticed bool          // an owner or its sender has said in this run that it has the blob
	came    bool          // it is whole, and its waiters are being told

	wait                         wait
	shownAt                      time.Duration
	lostLook, staleLook, showing host.Alarm
}

// A wait is why a blob is not being fetched.
type wait uint8

const (
	fetching wait = iota
	putOff
	noRoom
	lost
	crowdedOut
	noLetter // a body's letter has not been delivered again since the start
	unwanted // as yet, or any longer
)

var waitReasons = map[wait]string{
	putOff:     "it is larger than this device fetches unasked",
	noRoom:     "this device's disk has no room for it: free some space, or delete some mail",
	lost:       "the relays no longer have it: ask its sender for it again",
	crowdedOut: "many other files from its sender come first",
}

func (w *want) Code(c *wire.Coder) {
	w.blob.Code(c)
	// Releases before 3 kept claims here, and a segment below. The owners' notices stand in for those claims.
	wire.List(c, new([][32]byte), 16, func(old *[32]byte, c *wire.Coder) { c.Fixed(old[:]) })
	wire.List(c, &w.positions, 1<<24, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
	c.Fixed(w.bodyFrom[:])
	c.Time(&w.since)
	c.Flags(&w.urged, &w.lapsed, &w.answered, &w.nearby, &w.givenUp, &w.recovered)
	if c.More() {
		c.Fixed(w.bodyOf[:])
		c.Uint(new(uint64))
	}
	if c.More() {
		c.Fixed(w.home[:])
	}
	if c.More() {
		wire.List(c, &w.claims, mostClaims, (*Claim).Code)
	}
	if c.More() {
		c.Uint(&w.waiters)
	}
}

func (w *want) key() []byte { return wire.Marshal([]byte{rows.FetchTable}, &w.blob) }

func (w *want) isBody() bool { return w.bodyFrom != roster.Key{} }

// New reads what is wanted. It fetches nothing until Start.
func New(env *env.Env, links *links.Set, shelf *shelf.Shelf, lives *expiry.Schedule, hooks Hooks) *Fetcher {
	f := &Fetcher{env: env, shelf: shelf, lives: lives, hooks: hooks}
	f.wants, f.owed, f.unsynced = make(map[wire.Blob]*want), make(map[wire.ID]*want), make(map[wire.Blob]bool)
	f.downloads = bulk.NewDownloader(env, links, shelf, bulk.DownloadHooks{Moved: f.moved, Lacking: f.lacking})
	f.senders, f.unfetched = make(map[string]*sender), make(map[wire.Blob]wire.ID)
	f.displaced = make(map[wire.Blob]bool)
	var stored []*want
	for _, w := range record.Values[want](env.Store, []byte{rows.FetchTable}, nil) {
		stored = append(stored, w)
	}
	for _, w := range stored {
		f.load(w)
	}
	return f
}

func (f *Fetcher) load(w *want) {
	f.wants[w.blob] = w
	if len(w.positions) > 0 && w.waiters == 0 {
		for _, pos := range w.positions {
			f.addWaiter(w, pos)
		}
		f.save(w)
	}
	if w.waiters == 0 {
		w.wait = noLetter
	}
	for _, claim := range w.claims {
		f.owed[claim.ID], w.from = w, w.claims[0].From
	}
	if w.isBody() {
		f.bodies.Add(w.bodyFrom, w)
		f.watchBody(w)
	}
}

// A Cursor is a place among the wants. The first is nil.
type Cursor []byte

// someWants returns as many as suit one turn of the loop, and the place of the next, or nil.
func (f *Fetcher) someWants(from Cursor) (some []*want, next Cursor) {
	const aTurn = 512 // wants and their claims
	count := 0
	for key, stored := range record.Values[want](f.env.Store, []byte{rows.FetchTable}, from) {
		if count >= aTurn {
			return some, key
		}
		some, count = append(some, f.wants[stored.blob]), count+1+len(stored.claims)
	}
	return some, nil
}

// Downloads is what takes the frames, and follows the paths.
func (f *Fetcher) Downloads() *bulk.Downloader { return f.downloads }

// SetLimit puts off the attachments that are larger than so many bytes, or with zero none. It also
// starts the fetching.
func (f *Fetcher) SetLimit(bytes int64) {
	f.limit = bytes
	f.reviewFrom(nil)
}

// HasLimit reports whether there is one, by which a user says that the link is metered.
func (f *Fetcher) HasLimit() bool { return f.limit > 0 }

func (f *Fetcher) reviewFrom(from Cursor) {
	some, next := f.someWants(from)
	f.reviewing.Stop()
	if next != nil {
		f.env.After(&f.reviewing, timers.BetweenSteps, func() { f.reviewFrom(next) })
	}
	for _, w := range some {
		if w.lapsed && w.wait != lost && w.waiters > waitersATurn {
			f.show(w) // the last run may have ended before it had told them all
		}
		if w.wait != noLetter && w.wait != lost {
			f.review(w)
		}
	}
}

func (f *Fetcher) lookForRoomLater() {
	f.roomLook.NoLater(f.env.Host, f.env.Now()+timers.RoomLook, func() {
		if f.reviewing.IsSet() {
			f.lookForRoomLater()
		} else {
			f.reviewFrom(nil)
		}
	})
}

func (f *Fetcher) wantFor(b wire.Blob, from string) *want {
	w := f.wants[b]
	if w == nil {
		w = &want{blob: b, from: from, since: f.begin(), home: f.homeSum(), wait: unwanted}
		f.wants[b] = w
	}
	return w
}

// A want's age is on the clock of lives, which no date moves: giving a file up starts its message's life.
func (f *Fetcher) begin() time.Time { return f.lives.BeginWait() }

func (f *Fetcher) age(w *want) time.Duration {
	if w.since.After(f.lives.Latest()) { // it began under a clock that has proved fast
		w.since = f.begin()
		f.save(w)
	}
	return max(f.lives.Steady().Sub(w.since), 0)
}

func (f *Fetcher) save(w *want) { record.Put(f.env.Store, w.key(), w) }

// Hold keeps, and if need be fetches, an attachment of the message at a position.
func (f *Fetcher) Hold(b wire.Blob, from string, pos uint64) {
	if b.Size == 0 {
		return
	}
	f.shelf.Hold(b)
	if !f.shelf.Whole(b) {
		w := f.wantFor(b, from)
		// The message has a claim of its own, so the wait begins again, whatever became of the earlier ones.
		w.since, w.answered, w.recovered, w.came = f.begin(), false, false, false
		f.setLapsed(w, false)
		f.addWaiter(w, pos)
		f.save(w)
		f.review(w)
	}
}

// Release undoes Hold, for an attachment that is declined or a message that is deleted.
func (f *Fetcher) Release(b wire.Blob, pos uint64) {
	if w := f.wants[b]; w != nil {
		f.removeWaiter(w, pos)
		f.GiveUp(b)
		f.settle(w)
	}
	f.shelf.Release(b)
}

// GiveUp notes that a blob is declined or deleted before it has come, so that no claim on it is answered as fetched.
func (f *Fetcher) GiveUp(b wire.Blob) { f.env.PutTrace(rows.GivenUpKey(b), rows.Trace{}, nil) }

// gaveUp reports whether a blob that is no longer wanted never came whole.
func (f *Fetcher) gaveUp(b wire.Blob) bool { return f.env.Store.Get(rows.GivenUpKey(b)) != nil }

// Awaits reports whether an attachment is still to come: it is neither whole, nor given up, nor lost.
func (f *Fetcher) Awaits(b wire.Blob) bool {
	w := f.wants[b]
	return w != nil && w.waiters > 0 && !w.lapsed && !w.came
}

// PutsOff reports whether the limit keeps an attachment from being fetched.
func (f *Fetcher) PutsOff(b wire.Blob) bool { return f.wants[b] != nil && f.putsOff(f.wants[b]) }

func (f *Fetcher) putsOff(w *want) bool {
	return f.limit > 0 && w.blob.Size > f.limit && !w.urged && !w.isBody()
}

// Urge fetches an attachment that was put off, or seemed lost.
func (f *Fetcher) Urge(b wire.Blob) {
	if w := f.wants[b]; w != nil {
		w.urged = true
		f.setLapsed(w, w.answered && w.lapsed)
		f.save(w)
		f.review(w)
	}
}

// settle ends a want that nothing waits for.
func (f *Fetcher) settle(w *want) {
	if w.waiters > 0 || w.isBody() {
		f.save(w)
		return
	}
	f.downloads.Stop(w.blob)
	f.env.Store.Delete(w.key())
	delete(f.wants, w.blob)
	f.seat(w, unwanted)
	w.showing.Stop()
	w.lostLook.Stop()
	for _, claim := range w.claims {
		delete(f.owed, claim.ID)
		f.hooks.Answer(claim, f.Outcome(w.blob))
	}
}

// roomFor leaves room for texts, since a write that the disk refuses holds up every later one.
func (f *Fetcher) roomFor(w *want) bool {
	left := w.blob.Size - f.downloads.Fetched(w.blob)
	return f.env.Store.Room() >= left*9/8+shelf.ForTexts && f.env.Store.Take(min(w.blob.Size, blob.PageSize))
}

// review starts or stops the download.
func (f *Fetcher) review(w *want) {
	switch {
	case f.shelf.Whole(w.blob):
		if w.waiters > 0 && !w.came { // this device has made the same tiny blob itself, or stopped while it told the waiters
			f.env.Host.After(0, func() { f.moved(w.blob) })
		}
	case f.putsOff(w):
		f.setWait(w, putOff)
	case !f.roomFor(w):
		f.setWait(w, noRoom)
		f.lookForRoomLater()
	case f.isCrowdedOut(w):
		f.setWait(w, crowdedOut)
	default:
		f.setWait(w, fetching)
		f.downloads.Start(w.blob, w.isBody())
	}
}

func (f *Fetcher) setWait(w *want, why wait) {
	if why != fetching {
		f.downloads.Stop(w.blob)
	}
	f.seat(w, why)
	// A want's first state is no change: its message is told with it.
	changed := w.wait != why && w.wait != unwanted
	if w.wait = why; changed {
		f.show(w)
	}
}

func (f *Fetcher) setLapsed(w *want, lapsed bool) {
	if w.lapsed != lapsed {
		w.lapsed = lapsed
		f.save(w)
		f.show(w)
	}
}

func (f *Fetcher) moved(b wire.Blob) {
	w := f.wants[b]
	if w == nil {
		return
	}
	f.setLapsed(w, false)
	if w.isBody() && f.age(w) > time.Hour {
		w.since = f.begin()
		f.save(w)
	}
	switch {
	case f.downloads.Fetched(b) == b.Size && f.shelf.Sound(b): // its ack will erase every other copy
		f.unsynced[b] = true
		f.env.Store.Sync(func() { delete(f.unsynced, b) })
		w.came = true
		if f.gaveUp(b) {
			f.env.Store.Delete(rows.GivenUpKey(b))
		}
		f.dismissWaiters(w)
		if w.isBody() {
			f.hooks.BodyMoved(b, Whole)
		}
	case !f.roomFor(w) || !f.downloads.Started(b):
		f.review(w) // what has come was not all stored, or damage has cost some
		if w.isBody() {
			f.hooks.BodyMoved(b, Stalled)
		}
	case w.isBody():
		f.hooks.BodyMoved(b, Partial)
	case f.env.Now()-w.shownAt >= timers.ShowProgress:
		w.shownAt = f.env.Now()
		for _, pos := range f.someWaiters(w, 0) {
			f.hooks.Changed(pos)
		}
	}
}

// lacking shows an attachment as lost once an upload of it to the present owners would have expired, and two of them expect
// none. Until then its sender may only be away. That makes no answer: two relays may be wrong, and a notice starts the download again.
func (f *Fetcher) lacking(b wire.Blob) {
	w := f.wants[b]
	if w == nil {
		return
	}
	if w.answered {
		f.setLapsed(w, true)
		return
	}
	if w.isBody() {
		f.hooks.BodyMoved(b, Stalled)
		return
	}
	if home := f.homeSum(); w.home != home && !w.lapsed { // new owners may still be being filled
		w.since, w.home = f.begin(), home
		f.save(w)
	}
	patience := timers.LostAfter
	if w.nearby {
		patience = timers.LostInCampAfter
	}
	if wait := patience - f.age(w); wait > 0 && !w.givenUp {
		f.env.After(&w.lostLook, wait+time.Second, func() {
			if f.wants[b] == w && w.wait == fetching {
				f.review(w)
			}
		})
		return
	}
	if f.downloads.Unexpected(b) {
		f.setLapsed(w, true)
		f.setWait(w, lost)
	} else if w.givenUp || f.age(w) >= timers.LostInCampAfter { // a claim outlasts any patience, and its sender's word that no more will come
		f.setLapsed(w, true)
	}
}

func (f *Fetcher) homeSum() (sum roster.Key) {
	for _, relay := range f.env.Home().Relays {
		subtle.XORBytes(sum[:], sum[:], relay.Key[:])
	}
	return sum
}

// Describe fills in how far an attachment that is held has come.
func (f *Fetcher) Describe(b wire.Blob, a *report.Attachment) {
	a.Bytes = f.downloads.Fetched(b)
	switch w := f.wants[b]; {
	case f.unsynced[b]:
	case a.Bytes == b.Size:
		a.State = report.Complete
	case w == nil:
		a.State, a.Reason = report.Lost, "this device's disk has damaged it: ask its sender for it again"
	case w.lapsed && w.answered:
		a.State, a.Reason = report.Lost, "this device had fetched or declined it before it was restored or replaced, so "+waitReasons[lost]
	case w.lapsed:
		a.State, a.Reason = report.Lost, waitReasons[lost]
	default:
		a.Reason = waitReasons[w.wait]
	}
}
