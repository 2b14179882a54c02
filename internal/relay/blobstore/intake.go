package blobstore

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// Chunks wait in memory for the disk, and a refill fetches thousands of blobs at once. So when the disk falls behind,
// every transfer's grant is taken back, and the copies go on in turn as it catches up.
//
// Only chunks that have come count for long. If grants did, a liar could take them all and send nothing.

// These are bytes of all copies together that wait for the disk.
const (
	resumeBelow = 32 << 20 // above it, devices are told to wait too
	pauseAbove  = 48 << 20
	dropAbove   = 96 << 20 // which leaves room for what was under way at the pause
)

type intake struct {
	unwritten int
	paused    []*Copy // in the order in which they go on; one that has done so out of turn is passed over
	expected  int     // bytes that were granted to resumed copies just now, and have not come
	lapse     host.Alarm
}

func (s *Store) diskIsBehind() bool { return s.unwritten > resumeBelow }

// tookIn counts records that a copy has been sent.
func (s *Store) tookIn(bytes int) {
	crosses := s.unwritten <= pauseAbove && s.unwritten+bytes > pauseAbove
	s.unwritten += bytes
	s.expected = max(s.expected-bytes, 0)
	if crosses {
		for _, handle := range slices.Sorted(maps.Keys(s.sources)) {
			s.sources[handle].copy.pause()
		}
	}
}

// pause leaves the transfers open, so the chunks that are under way are not wasted.
func (c *Copy) pause() {
	if c.paused || c.cursor.Whole() {
		return
	}
	c.paused, c.store.paused = true, append(c.store.paused, c)
	c.regrant()
	c.store.resumeLater()
}

func (c *Copy) resume() {
	c.paused = false
	c.store.expected += min(c.cursor.Blob.Chunks()-c.cursor.Have, sourceWindow) * wire.ChunkSize
	c.regrant()
}

func (c *Copy) regrant() {
	for _, src := range c.sources {
		if src.open() {
			src.heardAt = c.store.node.Host.Now()
			src.regrant()
		}
	}
}

// resumeCopies follows each write.
func (s *Store) resumeCopies() {
	for len(s.paused) > 0 && s.unwritten+s.expected < resumeBelow {
		c := s.paused[0]
		s.paused = pace.Shift(s.paused)
		if c.paused {
			c.resume()
		}
	}
	s.resumeLater()
}

func (s *Store) resumeLater() {
	if len(s.paused) > 0 && !s.lapse.IsSet() {
		s.node.After(&s.lapse, timers.SourceReview, func() {
			s.expected = 0
			s.resumeCopies()
		})
	}
}
