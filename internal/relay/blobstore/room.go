package blobstore

import (
	"errors"
	"math/bits"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A copy that begins to grow books the room for all the rest of it, so parts cannot fill the disk and leave
// none able to finish. A booking lapses when the copy stands still, and its part then gives way to others.

const (
	// A smallBlob may be a text's body, which holds up the texts behind it. It has room that larger ones leave.
	smallBlob = 64 << 10
	// folderSlack is left on the folder's disk, which may not be the store's.
	folderSlack = 1 << 20

	probeFile = "probe"
)

var (
	errNoRoom = errors.New("there is too little room for them")
	errHangs  = errors.New("their disk does not answer")
)

// A booking is one copy's.
type booking struct {
	booked int64
	grewAt time.Duration
}

// rooms is what the store knows of its disk's state.
type rooms struct {
	allBooked  int64
	folderRoom int64
	measuredTo time.Duration // until when that stands

	failure   error // of the last write, until a probe succeeds
	crampedTo time.Duration
	clearing  host.Alarm
	clearedAt time.Duration
}

// Room is how many more bytes the folder can take.
func (s *Store) Room() int64 {
	if s.failure != nil {
		return 0
	}
	if now := s.node.Host.Now(); now >= s.measuredTo {
		s.folderRoom, s.measuredTo = s.files.Room(), now+timers.RoomMeasure
	}
	return s.folderRoom
}

// Trouble says why the relay cannot take blobs, or is nil.
func (s *Store) Trouble() error {
	switch now := s.node.Host.Now(); {
	case s.failure != nil:
		return s.failure
	case s.jobs.Len() > 0 && now-s.jobs.Front().Value.(time.Duration) > timers.HungDisk:
		return errHangs
	case now < s.crampedTo:
		return errNoRoom
	}
	return nil
}

// roomLeft is the room that is left if the store's disk keeps so much.
func (s *Store) roomLeft(kept int64) int64 {
	return min(s.node.Store.Room()-kept, s.Room()-folderSlack)
}

// floor is the room on the store's disk at which a copy stops growing. It needs a quarter of the
// reserve above that to begin, and a new one half.
func (s *Store) floor(b wire.Blob) int64 {
	switch c := s.copies[b]; {
	case c != nil && c.promised: // it only takes back what it had
		return s.reserve / 4
	case b.Size <= smallBlob:
		return s.reserve
	}
	return s.reserve * 3 / 2
}

// RoomFor says whether the disk can take a blob, and still leave letters their room.
func (s *Store) RoomFor(b wire.Blob) wire.Reason {
	c := s.copies[b]
	if s.node.Store.Failing() != nil || c == nil && !s.fits(b, b.Size, s.reserve/2) || c != nil && !c.mayWrite() {
		return wire.DiskFull
	}
	return wire.None
}

// Growing reports whether chunks have come lately, and more are due.
func (c *Copy) Growing() bool { return c.booked > 0 }

func (c *Copy) rest() int64 { return c.cursor.Blob.Size - c.cursor.Blob.Bytes(c.written) }

func (c *Copy) mayWrite() bool {
	s, b := c.store, c.cursor.Blob
	if c.booked > 0 {
		return c.cursor.Whole() || s.roomLeft(s.floor(b)) >= 0
	}
	return c.cursor.Whole() || s.fits(b, c.rest(), s.reserve/4)
}

// fits also starts to clear room that would be lacking even without the bookings.
func (s *Store) fits(b wire.Blob, bytes, margin int64) bool {
	lack := bytes - s.roomLeft(s.floor(b)+margin)
	if h := s.node.Host; lack > 0 && s.failure == nil {
		s.crampedTo = h.Now() + timers.Cramped
		s.clearing.NoLater(h, max(h.Now(), s.clearedAt+timers.Clearing), func() { s.clear(lack, b) })
	}
	if lack+s.allBooked > 0 {
		return false
	}
	if b.Size > smallBlob {
		s.crampedTo = 0
	}
	return true
}

func (c *Copy) book(bytes int64) {
	c.store.allBooked += bytes - c.booked
	c.booked = bytes
}

func (c *Copy) grew() {
	c.grewAt = c.store.node.Host.Now()
	c.book(c.rest())
}

func (s *Store) endIdleBookings() {
	s.eachCopy("end bookings", func(c *Copy) {
		if c.booked > 0 && s.node.Host.Now()-c.grewAt > timers.Booking {
			c.book(0)
		}
	}, nil)
}

// clear makes room for a blob: from what is spare, and then from the least of the parts that stand still. One sweep adds those up
// by their size, to the next power of two. If they are enough, a second empties them.
func (s *Store) clear(lack int64, wanted wire.Blob) {
	const job = "clear"
	if s.copySweeps.Busy(job) {
		return
	}
	s.clearedAt = s.node.Host.Now()
	if lack -= s.observer.GiveUpRoom(lack); lack <= 0 {
		return
	}
	idlePart := func(c *Copy) (bytes int64, class int) {
		if c.cursor.Blob != wanted && c.booked == 0 && !c.promised && !c.cursor.Whole() && !c.isStray() {
			bytes = c.cursor.Blob.Bytes(c.written)
		}
		return bytes, bits.Len64(uint64(bytes))
	}
	var byClass [64]int64
	s.eachCopy(job, func(c *Copy) {
		bytes, class := idlePart(c)
		byClass[class] += bytes
	}, func() {
		for class := range byClass {
			byClass[class] = min(byClass[class], lack)
			lack -= byClass[class]
		}
		if lack > 0 {
			return
		}
		s.eachCopy(job, func(c *Copy) {
			if bytes, class := idlePart(c); byClass[class] > 0 {
				byClass[class] -= bytes
				c.stopSources()
				c.empty()
			}
		}, nil)
	})
}

// writeFailed has blobs refused, so that nobody sends one in vain, until a write of the relay's own succeeds.
func (s *Store) writeFailed(err error) {
	if s.failure == nil {
		s.node.Log.Error("attachments cannot be written, and are refused until they can: check their disk", "error", err)
		s.probeLater(0)
	}
	s.failure = err
}

func (s *Store) probeLater(failures int) {
	s.node.Host.After(pace.Backoff(timers.FirstRecheck, failures, timers.Housekeeping), func() {
		var err error
		s.offLoop(func() { err = s.probe() }, func() {
			if s.failure = err; err != nil {
				s.probeLater(failures + 1)
			} else {
				s.node.Log.Info("attachments can be written again")
			}
		})
	})
}

// probe writes and syncs a small file, and removes it whether or not that worked.
func (s *Store) probe() error {
	err := s.files.WriteAt(probeFile, make([]byte, smallBlob), 0)
	if err == nil {
		err = s.files.Sync(probeFile)
	}
	return errors.Join(err, s.files.Remove(probeFile))
}
