// Package blobstore keeps one copy of each blob that a relay needs, in a file, and moves chunks in
// and out (rules 18 and 19). It knows nothing of mailboxes.
//
// A Copy lives while it has users: claims, and senders that stage it (stage.go). It is filled by its
// sender or from other relays (sources.go), and read by whoever names it (readers.go). Every chunk is
// checked on its way in and on its way out, so nobody has to be trusted with one. A file that fails is kept
// (doubt.go), and so is one that no row names, until the store is known to be whole.
package blobstore

import (
	"cmp"
	"container/list"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/sweep"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// An Observer follows the copies.
type Observer interface {
	// BlobSynced says that a whole blob is on disk.
	BlobSynced(wire.Blob)
	// BlobFailed says that it may no longer be.
	BlobFailed(wire.Blob)
	// ListingChanged follows a change in Unlisted.
	ListingChanged()
	// GiveUpRoom asks for the release of blobs that are owed to nobody, and returns their size.
	GiveUpRoom(bytes int64) int64
}

// A Store is all of a relay's copies.
type Store struct {
	node     *node.Node
	mesh     *mesh.Mesh
	files    host.Files
	observer Observer
	reserve  int64   // of the disk, for letters
	custody  Custody // see prospects.go

	copies     map[wire.Blob]*Copy
	bytes      int64               // in their files
	strays     map[wire.Blob]int64 // the files that were found at the start, and not known to be whole
	jobs       list.List           // when each that is on the disk, or waits for it, was begun
	readers    lists.Map[wire.Blob, *reader]
	links      map[*mesh.Contact]*link
	sources    map[uint64]*source  // by handle
	lastGains  map[roster.Key]gain // by the relay that brought it
	lastHandle uint64
	lastLink   uint64
	stages     lists.Map[roster.Key, *stage] // by sender, the oldest first
	ration     ration
	spare      spare
	started    bool

	// The same copies, stages and readers again, for sweeps.
	count        uint64 // of all that there have been, which gives each its order
	allCopies    sweep.Line[*Copy]
	allStages    sweep.Line[*stage]
	allReaders   sweep.Line[*reader]
	copySweeps   *sweep.Sweeper[*Copy]
	stageSweeps  *sweep.Sweeper[*stage]
	readerSweeps *sweep.Sweeper[*reader]
	unswept      []wire.Blob // the strays, and some that have ceased to be
	intake
	turns
	rooms
	patrol
}

// A link is the transfers that the other end of a link has opened, by its handles.
type link struct {
	contact *mesh.Contact
	number  uint64 // tells links apart in a way that a simulation replays
	readers map[uint64]*reader
	uploads map[uint64]*upload
	queue   list.List // the readers that wait for the disk; see turns.go
	active  bool      // it waits for its turn at the disk, has it, or rests
	hurries bool      // its last turn went to the reader that was nearest its end
	flow    flow
}

// Open lists the files. The caller must Use every copy that it needs, and then call Start. A folder that
// cannot be listed passes for empty: each promised file is then tried until it can be read.
func Open(n *node.Node, links *mesh.Mesh, files host.Files, reserve int64, observer Observer) *Store {
	found, err := listBlobs(files)
	if err != nil {
		n.Log.Error("the folder of attachments cannot be read", "error", err)
	}
	s := &Store{
		node: n, mesh: links, files: files, observer: observer, reserve: reserve, strays: found,
		copies: make(map[wire.Blob]*Copy), links: make(map[*mesh.Contact]*link),
		sources: make(map[uint64]*source), lastGains: make(map[roster.Key]gain),
	}
	s.copySweeps, s.stageSweeps, s.readerSweeps = sweep.New[*Copy](n.Host), sweep.New[*stage](n.Host), sweep.New[*reader](n.Host)
	s.unswept = slices.SortedFunc(maps.Keys(found), compareBlobs)
	s.scrubAt = n.Host.Now() + timers.ScrubRest/12
	s.unlisted = err != nil
	s.ration.allowances = recent.New[roster.Key, pace.Account](allowancesKept)
	return s
}

// Start checks the files that are not known to be whole.
func (s *Store) Start() {
	s.loadStages()
	for _, c := range s.allCopies {
		if !c.synced && (c.promised || c.isStray()) {
			c.checkNow()
		}
	}
	s.unswept = slices.DeleteFunc(s.unswept, func(b wire.Blob) bool { return !s.isStray(b) })
	s.started = true
}

// Sweep removes the files that nothing names. The caller must know that the store is whole: one that is new,
// or went back, does not name all that the relay has promised.
func (s *Store) Sweep() {
	const aTurn = 1024
	for range min(len(s.unswept), aTurn) {
		b := s.unswept[0]
		s.unswept = pace.Shift(s.unswept)
		if s.isStray(b) {
			delete(s.strays, b)
			s.Use(b).Release()
		}
	}
}

func (s *Store) isStray(b wire.Blob) bool {
	_, found := s.strays[b]
	return found
}

// An arrival is the place of a copy, a stage or a reader among all.
type arrival uint64

// Order implements sweep.Item.
func (a arrival) Order() uint64 { return uint64(a) }

func (s *Store) arrive() arrival {
	s.count++
	return arrival(s.count)
}

// eachCopy takes several turns of the loop if there are many. Done may be nil.
func (s *Store) eachCopy(job string, visit func(*Copy), done func()) {
	s.copySweeps.Start(sweep.Sweep[*Copy]{Job: job, Line: s.allCopies.Now, Visit: visit, Done: done}, sweep.ATurn)
}

// offLoop runs work on the files.
func (s *Store) offLoop(work, done func()) {
	job := s.jobs.PushBack(s.node.Host.Now())
	s.node.Host.InLane(host.FileLane, work, func() {
		s.jobs.Remove(job)
		done()
	})
}

func compareBlobs(a, b wire.Blob) int {
	return cmp.Or(slices.Compare(a.ID[:], b.ID[:]), cmp.Compare(a.Size, b.Size))
}

// Use returns a blob's copy, which may be empty. Release must follow.
func (s *Store) Use(b wire.Blob) *Copy {
	c := s.copies[b]
	if c == nil {
		c = &Copy{arrival: s.arrive(), store: s, name: FileName(b), cursor: blob.Cursor{Blob: b}}
		s.copies[b], s.allCopies = c, append(s.allCopies, c)
		if s.started && c.isStray() {
			c.checkNow()
		}
	}
	c.users++
	return c
}

// Usage counts the copies and their bytes.
func (s *Store) Usage() (copies int, bytes int64) { return len(s.copies), s.bytes }

func (s *Store) linkOf(c *mesh.Contact) *link {
	l := s.links[c]
	if l == nil {
		s.lastLink++
		l = &link{contact: c, number: s.lastLink, readers: make(map[uint64]*reader), uploads: make(map[uint64]*upload)}
		s.links[c] = l
	}
	return l
}

// forget ends the transfers of a link that is closed.
func (s *Store) forget(l *link) {
	for _, r := range l.readers {
		s.stopReader(r)
	}
	for _, u := range l.uploads {
		u.end()
	}
	delete(s.links, l.contact)
}

// TakeChunks takes a frame from a relay that was asked for it, or from a device that stages a blob.
func (s *Store) TakeChunks(from *mesh.Contact, f *wire.Chunks) {
	if from.Session() != nil {
		s.takeUpload(from, f)
		return
	}
	if f.Mark != 0 {
		from.Send(&wire.Fetch{Mark: f.Mark})
	}
	if src := s.sources[f.Handle]; src != nil && src.asked == from {
		src.copy.takeFrom(src, f)
	}
}

// Housekeep forgets closed links and old stages, and looks for files that are gone or damaged.
func (s *Store) Housekeep() {
	var blocked []*link
	for c, l := range s.links {
		if c.Closed() {
			s.forget(l)
		} else if l.flow.blocked {
			blocked = append(blocked, l)
		}
	}
	slices.SortFunc(blocked, func(a, b *link) int { return cmp.Compare(a.number, b.number) })
	for _, l := range blocked {
		l.repeatMark()
	}
	s.retell()
	s.expireStages()
	s.endIdleBookings()
	s.Look(func() {})
	s.scrub()
}
