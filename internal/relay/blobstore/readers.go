package blobstore

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// Any device or relay that knows a blob's id may fetch it, even before it is here. It is ciphertext,
// and only its recipients and their relays learn the id.

const (
	relayReaders = 1 << 14
	mostReaders  = 1 << 17 // of all links together
	chunksATurn  = 1024    // that are passed on after one write
)

// A reader is one transfer from this relay.
type reader struct {
	arrival
	user
	link        *link
	handle      uint64
	blob        wire.Blob
	next, until int
	run         int
	answered    bool          // since it was opened
	toldOf      int           // the most chunks that it has been told are here
	told        prospects     // as it was last told
	waitedUntil int           // it was granted the chunks before this one while they were not here
	busy        bool          // its chunks are being read
	place       *list.Element // in its link's line, while it waits for that
	stopped     bool
	dueAt       time.Duration // by when it must ask again, since it has been sent or offered chunks; or zero
}

// Fetch opens, extends or ends a transfer to a device or a relay.
func (s *Store) Fetch(from *mesh.Contact, f *wire.Fetch) {
	l := s.linkOf(from)
	if f.Mark != 0 {
		s.takeMark(l, f.Mark)
		return
	}
	if f.Marks && from.MayHandIn() {
		l.flow.begin()
	}
	r := l.readers[f.Handle]
	// A device opens a transfer again to go back to an earlier chunk. A relay only repeats a request that may be waiting in line.
	opens := f.Blob != nil && (r == nil || r.blob != *f.Blob || from.Session() != nil)
	if r != nil && (f.Stop || opens) {
		s.stopReader(r)
		r = nil
	}
	if opens && !f.Stop {
		most := wire.MaxFetches
		if from.MayHandIn() {
			most = relayReaders
		}
		if len(l.readers) >= most {
			for _, oldest := range slices.Sorted(maps.Keys(l.readers))[:most/8] {
				s.stopReader(l.readers[oldest])
			}
		}
		r = &reader{arrival: s.arrive(), user: user{from, f.Body}, link: l, handle: f.Handle, blob: *f.Blob}
		l.readers[f.Handle], s.allReaders = r, append(s.allReaders, r)
		s.readers.Add(r.blob, r)
		if s.readers.Total() > mostReaders {
			s.closeLargestLink()
		}
	}
	if r != nil {
		r.next, r.until, r.run, r.dueAt = max(r.next, f.From), f.Until, max(f.Run, 1), 0
		s.serve(r)
	}
}

// closeLargestLink hangs up on the link with the most readers. Its other end then knows that it must ask again.
func (s *Store) closeLargestLink() {
	largest := slices.MaxFunc(slices.Collect(maps.Values(s.links)), func(a, b *link) int {
		return cmp.Or(len(a.readers)-len(b.readers), cmp.Compare(a.number, b.number))
	})
	s.forget(largest)
	s.mesh.HangUp(largest.contact)
}

func (s *Store) stopReader(r *reader) {
	r.stopped, s.allReaders = true, s.allReaders.Without(r)
	r.link.leave(r)
	delete(r.link.readers, r.handle)
	s.readers.Remove(r.blob, r)
}

// AskedOn reports whether a blob is being asked for on a link. A reader that leaves what is here does not
// count: the link of a phone that has gone can stay open for minutes.
func (s *Store) AskedOn(b wire.Blob, link *mesh.Contact) bool {
	return slices.ContainsFunc(s.readers.Of(b), func(r *reader) bool {
		return r.contact == link && (r.dueAt == 0 || s.node.Host.Now() < r.dueAt)
	})
}

// readable is how many chunks of a blob can be read.
func (s *Store) readable(b wire.Blob) int {
	if c := s.copies[b]; c != nil {
		return c.written
	}
	return 0
}

// serve puts a reader in line for what it has granted, or tells it why not.
func (s *Store) serve(r *reader) {
	if r.busy || r.stopped || r.contact.Closed() {
		return
	}
	have := s.readable(r.blob)
	if r.next >= have {
		r.waitedUntil = r.until
	} else {
		r.expectRequest(s.node.Host.Now())
	}
	wait := s.wait(r.user)
	if wait > mostDebt && r.until > r.next {
		s.node.Counters.Refused[wire.Busy]++
		r.until, r.answered = r.next, false
	}
	if min(r.until, have) > r.next {
		s.joinLine(r)
	} else if !r.answered || have > r.next && r.toldOf <= r.next {
		r.answered, r.toldOf, r.told = true, have, s.prospectsOf(r.blob, s.outlook())
		r.contact.Send(&wire.Chunks{Handle: r.handle, Have: have, Mending: r.told.mending, Claimed: r.told.claimed, Sure: r.told.sure, Wait: wait})
	}
}

func (r *reader) expectRequest(now time.Duration) { r.dueAt = cmp.Or(r.dueAt, now+timers.LentLife) }

// read sends a reader its next chunks, of which there must be some.
func (s *Store) read(r *reader, done func()) {
	var run blob.Run
	var err error
	c := s.copies[r.blob]
	from, until, era := r.next, min(r.until, c.written, r.next+r.link.flow.chunks()), c.era
	r.busy = true
	s.offLoop(func() { run, err = readRun(s.files, r.blob, from, until) }, func() {
		r.busy = false
		if err == nil && !r.stopped {
			c.send(r, run, until)
		} else if err != nil && c.era == era {
			c.doubt(err)
		}
		s.serve(r)
		done()
	})
}

// send gives a reader what it has granted of a run, up to some chunk.
func (c *Copy) send(r *reader, run blob.Run, until int) {
	s := c.store
	ahead := s.prospectsOf(r.blob, s.outlook())
	for r.next < min(until, r.until) {
		f := run.Frame(r.handle, r.next, min(r.next+r.run, until, r.until))
		f.Have, f.Waited = max(c.written, until), r.next < r.waitedUntil
		f.Mending, f.Claimed, f.Sure, r.told = ahead.mending, ahead.claimed, ahead.sure, ahead
		r.next, r.answered, r.toldOf = f.First+blob.Count(f.Data), true, f.Have
		f.Wait = s.charge(r.user, blob.Count(f.Data))
		r.link.flow.count(f, s.node.Host.Now())
		r.contact.Send(f)
	}
}

// passOn sends the records that have just been written to the readers that wait for them, if their links have nothing else to do.
// That spares each a turn at the disk, and a second check of chunks that have not left memory.
func (c *Copy) passOn(first int, records []byte) {
	s, left := c.store, chunksATurn
	var run blob.Run
	for _, r := range s.readers.Of(c.cursor.Blob) {
		until := min(r.until, c.written, r.next+r.link.flow.chunks())
		if r.next < first || r.next >= until || until-r.next > left || !r.link.idle() || s.wait(r.user) > mostDebt {
			continue
		}
		if run.After == nil {
			run = runOf(first, records)
		}
		left -= until - r.next
		r.expectRequest(s.node.Host.Now())
		c.send(r, run, until)
	}
}
