package blobstore

import (
	"sync"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// The patrol finds lost and damaged files before anybody asks for them, while other owners still have theirs.

const (
	// lookRest is how many times its own length a look is followed by no other. Anyone can ask for one.
	lookRest = 9
	// These bound what is read in each round of housekeeping.
	scrubChunks, scrubFiles = 10 << 10, 256
)

type patrol struct {
	looking  bool
	looks    int // that have begun
	restEnds time.Duration
	unlisted bool // the last look failed

	scrubbing bool
	scrubAt   time.Duration
	unread    uint64 // the order of the copy at which the pass goes on
	readTo    int    // in that copy
}

// Unlisted reports whether the folder cannot be read, so that any file may be gone.
func (s *Store) Unlisted() bool { return s.unlisted }

// Look finds the files that have gone, and then calls done. It does not wait long for a disk that hangs.
func (s *Store) Look(done func()) {
	h := s.node.Host
	if s.looking || h.Now() < s.restEnds || len(s.copies) == 0 && !s.unlisted {
		done()
		return
	}
	finish := sync.OnceFunc(done)
	began, patience := h.Now(), h.After(timers.LongestLook, finish)
	var sizes map[wire.Blob]int64
	var err error
	s.looking, s.looks = true, s.looks+1
	s.offLoop(func() { sizes, err = listBlobs(s.files) }, func() {
		s.eachCopy("look", func(c *Copy) {
			if err == nil && c.synced && c.syncedBy < s.looks && sizes[c.cursor.Blob] < fileSize(c.cursor.Blob) {
				c.doubt(errMissing)
			}
		}, func() {
			s.looking, s.restEnds = false, h.Now()+min(lookRest*(h.Now()-began), timers.Housekeeping)
			if s.unlisted != (err != nil) {
				s.unlisted = err != nil
				s.observer.ListingChanged()
			}
			patience.Stop()
			finish()
		})
	})
}

// A stretch is some chunks of a file, and what came of reading them.
type stretch struct {
	copy        *Copy
	blob        wire.Blob
	era         int
	from, until int
	err         error
}

// scrub reads on through the synced files.
func (s *Store) scrub() {
	now := s.node.Host.Now()
	if s.scrubbing || now < s.scrubAt {
		return
	}
	stretches := s.nextStretches()
	if len(s.allCopies.From(s.unread)) == 0 {
		s.unread, s.scrubAt = 0, now+timers.ScrubRest
	}
	s.scrubbing = true
	s.offLoop(func() {
		for _, st := range stretches {
			for at := st.from; at < st.until && st.err == nil; at += readChunks {
				_, st.err = readRun(s.files, st.blob, at, min(at+readChunks, st.until))
			}
		}
	}, func() {
		s.scrubbing = false
		for _, st := range stretches {
			if st.err != nil && st.copy.era == st.era {
				st.copy.doubt(st.err)
			}
		}
	})
}

func (s *Store) nextStretches() (stretches []*stretch) {
	rest, left := s.allCopies.From(s.unread), scrubChunks
	for _, c := range rest[:min(len(rest), scrubFiles)] {
		if left == 0 {
			break
		}
		if c.Order() != s.unread {
			s.unread, s.readTo = c.Order(), 0
		}
		until := min(s.readTo+left, c.cursor.Blob.Chunks())
		if c.synced {
			stretches = append(stretches, &stretch{copy: c, blob: c.cursor.Blob, era: c.era, from: s.readTo, until: until})
			left -= until - s.readTo
		}
		s.readTo = until
		if !c.synced || until == c.cursor.Blob.Chunks() {
			s.unread, s.readTo = c.Order()+1, 0
		}
	}
	return stretches
}
