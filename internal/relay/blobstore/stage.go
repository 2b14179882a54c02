package blobstore

import (
	"bytes"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/sweep"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A sender uploads a blob once, to one relay, and its other home relays copy it from there as it
// comes. Owners fetch it from any of the three, each at its own pace. So a slow owner holds up nobody,
// a recipient whose card is found late costs no second upload, and the sender can change relays in
// mid-blob.
//
// A stage promises nothing. It is charged to no quota: a sender's newer ones push out its older.

// Once all senders together have mostStages, each may still have an album's worth.
const mostStages, stagesAssured = 1 << 16, 16

// A stage is one sender's use of a copy.
type stage struct {
	arrival
	sender  roster.Key
	blob    wire.Blob
	copy    *Copy
	written int       // at the last look
	grewAt  time.Time // or when it was last asked for
	carried bool      // it comes by pouch, so its next part may be weeks away
}

func (st *stage) Code(c *wire.Coder) {
	c.Fixed(st.sender[:])
	st.blob.Code(c)
	c.Time(&st.grewAt)
	if c.More() {
		c.Flags(&st.carried)
	}
}

func (st *stage) key() []byte {
	return wire.Marshal(record.Key(node.StageTable, st.sender[:]), &st.blob)
}

// An upload is a device's link to one of its stages.
type upload struct {
	user
	handle   uint64
	stage    *stage
	entry    bool // the device sends this relay the chunks
	reported int
	rewound  bool // it has been told that its chunks are of no use, and has sent no good one since
}

func (s *Store) loadStages() {
	for _, st := range record.Values[stage](s.node.Store, []byte{node.StageTable}, nil) {
		s.enterStage(st)
		s.stages.Add(st.sender, st)
	}
}

func (s *Store) enterStage(st *stage) {
	st.copy, st.arrival = s.Use(st.blob), s.arrive()
	s.allStages = append(s.allStages, st)
}

// Stage takes a request from a device that may upload.
func (s *Store) Stage(from *mesh.Contact, f *wire.Stage) {
	by, isEntry := user{from, f.Body}, bytes.HasPrefix(s.node.Key[:], f.Entry[:])
	if f.Optional && !isEntry && s.pressed() && s.findStage(from.Link().Peer(), f.Blob) == nil {
		from.Send(&wire.Staged{Handle: f.Handle, Have: s.readable(f.Blob), Abstains: true, Wait: s.wait(by)})
		return
	}
	if s.shedding(by) || !s.mayStage(from.Link().Peer(), f.Blob) {
		from.Send(s.busy(by, f.Handle))
		return
	}
	if refused := s.RoomFor(f.Blob); refused != wire.None || f.Blob.Size == 0 {
		from.Send(&wire.Staged{Handle: f.Handle, Refused: refused})
		return
	}
	st, l := s.stageFor(from.Link().Peer(), f.Blob), s.linkOf(from)
	for _, old := range slices.Concat(st.copy.uploads, []*upload{l.uploads[f.Handle]}) {
		if old != nil && old.stage.sender == st.sender && (old.stage == st || old.handle == f.Handle) {
			old.end()
		}
	}
	c := st.copy
	u := &upload{user: by, handle: f.Handle, stage: st, entry: isEntry, reported: c.written}
	l.uploads[f.Handle], c.uploads = u, append(c.uploads, u)
	from.Send(&wire.Staged{Handle: f.Handle, Have: c.written, Wait: s.wait(by)})
	for _, p := range s.mesh.Peers() {
		if key := s.node.Roster().Cells[p.Cell()].Relays[p.Seat()].Key; bytes.HasPrefix(key[:], f.Entry[:]) {
			c.followEntry(key)
		}
	}
}

// StageCarried is Stage for a request in a pouch.
func (s *Store) StageCarried(from *mesh.Contact, f *wire.Stage) {
	s.Stage(from, f)
	if st := s.findStage(from.Link().Peer(), f.Blob); st != nil && f.Blob.Size > pouch.MaxBlob {
		st.carried, st.copy.inParts = true, true
		s.touch(st)
	}
}

func (s *Store) findStage(sender roster.Key, b wire.Blob) *stage {
	return lists.Find(s.stages.Of(sender), func(st *stage) bool { return st.blob == b })
}

func (s *Store) mayStage(sender roster.Key, b wire.Blob) bool {
	return s.stages.Total() < mostStages || len(s.stages.Of(sender)) < stagesAssured || s.findStage(sender, b) != nil
}

func (s *Store) stageFor(sender roster.Key, b wire.Blob) *stage {
	st := s.findStage(sender, b)
	if st == nil {
		st = &stage{sender: sender, blob: b}
		s.enterStage(st)
	}
	s.stages.Remove(sender, st)
	s.stages.Add(sender, st)
	s.touch(st)
	total := int64(0)
	for i, other := range slices.Backward(slices.Clone(s.stages.Of(sender))) {
		total += other.blob.Size
		if total > wire.MaxStagedBytes || len(s.stages.Of(sender))-i > wire.MaxStages {
			s.dropStage(other)
		}
	}
	return st
}

func (s *Store) touch(st *stage) {
	st.grewAt, st.written = s.node.Host.Clock().Wall, st.copy.written
	record.Put(s.node.Store, st.key(), st)
}

func (s *Store) dropStage(st *stage) {
	s.stages.Remove(st.sender, st)
	s.allStages = s.allStages.Without(st)
	for _, u := range slices.Clone(st.copy.uploads) {
		if u.stage == st {
			u.end()
		}
	}
	s.node.Store.Delete(st.key())
	st.copy.Release()
}

// Unstage ends a stage that its sender has finished with.
func (s *Store) Unstage(from *mesh.Contact, f *wire.Unstage) {
	if u := s.linkOf(from).uploads[f.Handle]; u != nil {
		s.dropStage(u.stage)
	}
}

func (s *Store) expireStages() {
	cramped := s.roomLeft(s.reserve*3/2) < 0
	s.stageSweeps.Start(sweep.Sweep[*stage]{Job: "expire", Line: s.allStages.Now, Visit: func(st *stage) {
		life := timers.StagedPart
		if st.copy.cursor.Whole() || cramped {
			life = timers.StagedWhole
		} else if st.carried {
			life = pouch.LongestTrip
		}
		if st.copy.written > st.written {
			s.touch(st)
		} else if s.node.Host.Clock().Wall.Sub(st.grewAt).Abs() > life {
			s.dropStage(st)
		}
	}}, sweep.ATurn)
}

func (u *upload) end() {
	c := u.stage.copy
	c.uploads = lists.Without(c.uploads, u)
	if l := c.store.links[u.contact]; l.uploads[u.handle] == u {
		delete(l.uploads, u.handle)
	}
}

func (s *Store) takeUpload(from *mesh.Contact, f *wire.Chunks) {
	u := s.linkOf(from).uploads[f.Handle]
	if u == nil {
		return
	}
	if s.shedding(u.user) {
		u.end()
		from.Send(s.busy(u.user, u.handle))
		return
	}
	c := u.stage.copy
	taken := c.add(f)
	if !taken && !u.rewound {
		answer := &wire.Staged{Handle: u.handle, Have: c.cursor.Have, Rewind: true}
		if !c.mayWrite() {
			answer.Refused = wire.DiskFull
		}
		from.Send(answer)
	}
	u.rewound = !taken
}

// report tells the device how far the copy has come.
func (u *upload) report() {
	c := u.stage.copy
	if c.written != u.reported && (u.entry || c.written >= u.reported+wire.StagedEvery || c.written == c.cursor.Blob.Chunks()) {
		wait := c.store.charge(u.user, max(c.written-u.reported, 0))
		u.reported = c.written
		u.contact.Send(&wire.Staged{Handle: u.handle, Have: c.written, Wait: wait})
	}
}
