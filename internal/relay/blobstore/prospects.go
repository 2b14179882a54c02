package blobstore

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/sweep"
)

// A device gives up a blob that two owners lack. So a relay that lacks one also says whether it may yet come, and says
// so again when that changes.

// prospects are the flags of wire.Chunks that say so.
type prospects struct{ mending, claimed, sure bool }

// Custody says what the relay may lack of the files that its cell has saved.
type Custody interface {
	// AwaitsFiles reports whether other relays are still handing it some.
	AwaitsFiles() bool
	// MayLackFiles reports whether some may be with a burned relay, in a lost store, or with relays that it has ceased to wait for.
	MayLackFiles() bool
}

// outlook is the prospects of a blob of which the store knows nothing.
func (s *Store) outlook() prospects {
	if s.custody == nil {
		return prospects{}
	}
	return prospects{mending: s.custody.AwaitsFiles(), sure: !s.custody.MayLackFiles()}
}

// Follow gives the store its Custody.
func (s *Store) Follow(custody Custody) { s.custody = custody }

func (s *Store) prospectsOf(b wire.Blob, outlook prospects) prospects {
	c := s.copies[b]
	switch {
	case c == nil:
		return outlook
	case c.synced:
		return prospects{}
	}
	return prospects{mending: outlook.mending || c.promised, claimed: c.users > 0, sure: outlook.sure}
}

// retell serves the devices' readers whose last answer is out of date.
func (s *Store) retell() {
	outlook := s.outlook()
	s.readerSweeps.Start(sweep.Sweep[*reader]{Job: "retell", Line: s.allReaders.Now, Visit: func(r *reader) {
		if r.contact.Session() != nil && r.answered && r.next < r.blob.Chunks() && r.told != s.prospectsOf(r.blob, outlook) {
			r.answered = false
			s.serve(r)
		}
	}}, sweep.ATurn)
}
