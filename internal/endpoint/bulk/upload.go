package bulk

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// UploadHooks connect an Uploader to the outbox.
type UploadHooks struct {
	MayUpload func() bool
	IsBody    func(wire.Blob) bool          // it is a text, and goes before any attachment
	Began     func(wire.Blob)               // its claims should be offered now, through Entry
	Moved     func(wire.Blob)               // more of it is staged, or all
	Stuck     func(b wire.Blob, why string) // or with an empty reason, no longer
	Damaged   func(wire.Blob)               // this device cannot read it
}

// An Uploader sends each blob to one relay, its entry. The other home relays copy it from there and say
// how far they have got (witnesses.go). The entry's word counts only a little beyond theirs, so one that keeps the blob to
// itself stalls the upload, as one that has failed does.
type Uploader struct {
	mover
	hooks UploadHooks

	uploads  map[wire.Blob]*upload
	byHandle map[uint64]*upload // of its ports, and of its former entry
	uploadTurns
	page        blob.Run // of pageOf
	pageOf      wire.Blob
	pumping     bool
	sentAt      time.Duration // of the last chunks
	comparisons pace.Ration   // see judge
}

type upload struct {
	transfer
	blob        wire.Blob
	body        bool
	busy        bool  // it is wanted and not whole, and so is running or in a line
	counted     bool  // it is among the staged
	entry       *port // nil until it has begun, and after its path is lost
	next, acked int
	sent        int  // how far chunks have gone to any entry, since the last rewind
	doubled     int  // the same, when this entry was entered
	trial       bool // the entry is new, and gets part of the window until it has answered
	insists     bool // its witnesses may not abstain
	resting     bool
	stuck       bool
	damaged     bool // this device cannot read it

	beganAt     time.Duration // when it first had an entry
	wholeAt     time.Duration // when it was first staged whole
	neededAt    time.Duration // and last, which follows each owner's word that it lacks it
	saidAtProbe int           // how much the entry had said by then that it had
	clearAt     time.Duration // when what went to earlier entries has left the link
	refusals    int
	verdict     verdict
	misers      int         // entries that were left for keeping the blob from their cellmates
	miser       *links.Path // the last of them
}

// NewUploader returns one with nothing to do.
func NewUploader(env *env.Env, links *links.Set, shelf *shelf.Shelf, hooks UploadHooks) *Uploader {
	return &Uploader{mover: mover{env: env, links: links, shelf: shelf}, hooks: hooks, uploads: make(map[wire.Blob]*upload), byHandle: make(map[uint64]*upload)}
}

func (u *upload) whole() bool { return u.acked == u.blob.Chunks() }

// Want stages a blob, unless that has been done.
func (x *Uploader) Want(b wire.Blob) {
	u := x.uploads[b]
	if u == nil {
		u = &upload{blob: b, body: x.hooks.IsBody(b)}
		x.uploads[b] = u
	}
	if !u.whole() && !u.damaged && !u.busy {
		x.joinLine(u)
		x.Resume()
	}
}

// Again is Want for a blob that an owner lacks. If it seemed to be staged, the relay on the given path
// is asked, and is sent what it lacks.
func (x *Uploader) Again(b wire.Blob, via *links.Path) {
	u := x.uploads[b]
	if u != nil && u.whole() && !u.busy && x.hooks.MayUpload() && !via.Closed() {
		x.run(u)
		x.enter(u, via)
		x.watch(u)
	}
	x.Want(b)
}

// Pause stops sending a blob that no owner would take now. Relays keep part of a blob for a day, so one that
// has only just begun is withdrawn.
func (x *Uploader) Pause(b wire.Blob) {
	const justBegun = 2 * time.Second
	switch u := x.uploads[b]; {
	case u == nil || !u.busy:
	case !u.whole() && x.env.Now()-u.beganAt < justBegun:
		x.Release(b)
	default:
		x.retire(u)
		x.Resume()
	}
}

func (x *Uploader) retire(u *upload) {
	u.alarm.Stop()
	u.flights, u.next, u.resting = nil, u.acked, false
	if !u.whole() {
		u.entry = nil
	}
	x.withdraw(u)
	if !x.Moving() {
		x.page = blob.Run{}
	}
}

// Release tells the relays that the owners have the blob, and forgets it.
func (x *Uploader) Release(b wire.Blob) {
	u := x.uploads[b]
	if u == nil {
		return
	}
	for _, p := range u.ports {
		p.path.Send(&wire.Unstage{Handle: p.handle})
	}
	x.forgetPorts(u, nil)
	delete(x.uploads, b)
	x.retire(u)
	x.Resume()
}

// Busy reports whether a blob is being sent, or waits for its turn.
func (x *Uploader) Busy(b wire.Blob) bool { return x.uploads[b] != nil && x.uploads[b].busy }

// Moving reports whether any blob is on its way up.
func (x *Uploader) Moving() bool { return len(x.running)+len(x.bodies)+len(x.files) > 0 }

// Damaged reports whether a blob's upload has ended at a page that cannot be read.
func (x *Uploader) Damaged(b wire.Blob) bool { return x.uploads[b] != nil && x.uploads[b].damaged }

// Entry is the path that a blob takes or took, or nil.
func (x *Uploader) Entry(b wire.Blob) *links.Path {
	if u := x.uploads[b]; u != nil && u.entry != nil && !u.entry.path.Closed() {
		return u.entry.path
	}
	return nil
}

// Staged is how many bytes of a blob its entry has.
func (x *Uploader) Staged(b wire.Blob) int64 {
	if u := x.uploads[b]; u != nil {
		return b.Bytes(u.acked)
	}
	return 0
}

// PathsLost goes on through other relays.
func (x *Uploader) PathsLost() {
	for _, u := range x.running {
		if u.entry != nil && u.entry.path.Closed() {
			u.entry, u.flights, u.next, u.trial = nil, nil, u.acked, true
		}
	}
	x.Resume()
}

// Resume sends whatever the window allows.
func (x *Uploader) Resume() {
	if x.pumping || !x.Moving() || !x.hooks.MayUpload() {
		return
	}
	x.pumping = true
	defer func() { x.pumping = false }()
	x.window.Begin(x.env.Now(), x.links.Budget().RoundTrip(), x.links.Budget().Rate())
	x.window.StartWithin(x.links.Budget().BlindRoom())
	for u := x.mostUrgent(); u != nil; u = x.mostUrgent() {
		flying := 0
		for _, other := range x.running {
			flying += other.flying()
		}
		if room := x.window.Room(flying, x.env.Now()); room <= 0 || u.trial && 3*flying > room {
			x.pause(x.window.HeldUntil(), x.Resume)
			return
		}
		if !x.links.HasRoom(budget.Chunks, &x.unheld, x.Resume) {
			return
		}
		// Owners stop asking for a blob that has long stood still, until they are offered it again.
		if u.entry == nil || len(u.flights) == 0 && x.env.Now()-u.stall.since > mostStallWait {
			x.run(u)
			x.enter(u, x.firstChoice())
			x.hooks.Began(u.blob)
			x.watch(u)
		} else {
			x.send(u, flying)
		}
	}
}

func (x *Uploader) send(u *upload, flying int) {
	if x.pageOf != u.blob || u.next < x.page.First || u.next >= x.page.End() {
		page, ok := x.shelf.Run(u.blob, u.next/blob.PageChunks)
		if !ok {
			u.damaged = true
			x.retire(u)
			x.hooks.Damaged(u.blob)
			return
		}
		x.page, x.pageOf = page, u.blob
	}
	frame := x.page.Frame(u.entry.handle, u.next, min(u.next+x.window.Run(), x.page.End()))
	if now := x.env.Now(); len(u.flights) == 0 && now > u.stall.since { // it has waited for its turn
		u.audit.at, u.audit.chunks = now, u.acked
		u.stall.end(now)
	}
	u.next += blob.Count(frame.Data)
	u.sent = max(u.sent, u.next)
	u.flights = append(u.flights, flight{x.window.Launch(len(frame.Data), flying, x.env.Now()), u.next})
	u.entry.path.Send(frame)
	x.sentAt = x.env.Now()
	x.links.Budget().NoteBulk()
	x.watch(u)
}
