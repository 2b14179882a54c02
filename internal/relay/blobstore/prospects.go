package blobstore

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/sweep"
)

// A device gives up a blob that two owners lack. So a relay that lacks one also says whether it may yet come, and says
// so again when that changes.

// prospects are the flags of wire.Chunks that say so.
type prospects struct{ mending, claimed bool }

// FollowTakeover gives the store a way to learn whether other relays are still handing this one files.
func (s *Store) FollowTakeover(awaitsFiles func() bool) { s.awaitsFiles = awaitsFiles }

func (s *Store) prospectsOf(b wire.Blob, awaitsFiles bool) prospects {
	c := s.copies[b]
	switch {
	case c == nil:
		return prospects{mending: awaitsFiles}
	case c.synced:
		return prospects{}
	}
	return prospects{mending: awaitsFiles || c.promised, claimed: c.users > 0}
}

// retell serves the devices' readers whose last answer is out of date.
func (s *Store) retell() {
	awaitsFiles := s.awaitsFiles()
	s.readerSweeps.Start(sweep.Sweep[*reader]{Job: "retell", Line: s.allReaders.Now, Visit: func(r *reader) {
		if r.link.contact.Session() != nil && r.answered && r.next < r.blob.Chunks() && r.told != s.prospectsOf(r.blob, awaitsFiles) {
			r.answered = false
			s.serve(r)
		}
	}}, sweep.ATurn)
}
