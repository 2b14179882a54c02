package blobstore

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
)

const mostUnwritten = 4 << 20 // of one copy; more is dropped, and fetched again

// A Copy is one blob at this relay, whole or not.
type Copy struct {
	arrival
	store *Store
	name  string
	users int

	cursor    blob.Cursor
	unwritten []byte // the records from written up to the cursor that no job has taken
	writing   int    // the bytes that a job has taken
	written   int    // chunks that can be read
	synced    bool   // all of them are on disk
	needsSync bool   // a claim waits for that; a staged copy needs none
	inParts   bool   // it comes by pouch, where a lost write costs a trip, so each is synced
	promised  bool   // it has been synced, so a receipt may rest on its file
	stale     bool   // the file must go before anything more is written
	busy      bool   // a job is changing the file, or checking it
	syncedBy  int    // how many looks had begun when it was synced
	era       int    // rises when the copy starts again, so that older jobs count for nothing

	uploads []*upload
	supply
	doubts
	booking
}

// Synced reports whether the whole blob is on disk.
func (c *Copy) Synced() bool { return c.synced }

// Sync has the observer told once the whole blob is on disk.
func (c *Copy) Sync() {
	c.needsSync = true
	c.work()
}

// Promised is for a relay that is starting, and has a record that it once had the whole blob on disk.
// If it still had it when it stopped, a file of the right size is taken for whole.
func (c *Copy) Promised(wasWhole bool) {
	c.promised, c.needsSync = true, true
	b := c.cursor.Blob
	if size, found := c.store.strays[b]; wasWhole && found && size >= fileSize(b) {
		c.cursor.Have, c.synced = b.Chunks(), true
		c.setWritten(b.Chunks())
		delete(c.store.strays, b)
	}
}

func (c *Copy) isStray() bool { return c.store.isStray(c.cursor.Blob) }

// Release undoes Use. The last user's file is removed once the store no longer names it.
func (c *Copy) Release() {
	c.users--
	if c.users > 0 {
		return
	}
	c.store.node.Store.Sync(func() {
		if c.users == 0 && c.store.copies[c.cursor.Blob] == c {
			c.forgetSources()
			c.empty()
		}
	})
}

func (c *Copy) setWritten(chunks int) {
	c.store.bytes += offsetOf(c.cursor.Blob, chunks) - offsetOf(c.cursor.Blob, c.written)
	c.written = chunks
	if c.booked > 0 {
		c.book(c.rest())
	}
}

// startAgain forgets what the file holds, and leaves it as it is.
func (c *Copy) startAgain() {
	c.book(0)
	c.setWritten(0)
	c.store.unwritten -= len(c.unwritten)
	c.cursor, c.unwritten, c.synced = blob.Cursor{Blob: c.cursor.Blob}, nil, false
	c.era++
}

// empty is the only way in which a file is removed. No claim that was held may name it.
func (c *Copy) empty() {
	c.startAgain()
	c.endDoubts()
	c.promised, c.stale = false, true
	c.work()
}

// add takes a frame's chunks, and reports whether the next ones can follow.
func (c *Copy) add(f *wire.Chunks) bool {
	if c.checking || len(c.unwritten) > mostUnwritten || c.store.unwritten > dropAbove || !c.mayWrite() {
		return false
	}
	fresh, ok := c.cursor.Take(f)
	before := len(c.unwritten)
	c.unwritten = slices.Grow(c.unwritten, len(fresh.After)*recordSize)
	for i, after := range fresh.After {
		c.unwritten = append(append(c.unwritten, blob.Slice(fresh.Data, i, i+1)...), after[:]...)
	}
	if len(fresh.After) > 0 {
		c.gained += len(fresh.After)
		c.grew()
	}
	if c.cursor.Whole() {
		c.stopSources()
	}
	c.store.tookIn(len(c.unwritten) - before)
	c.work()
	return ok
}

// work starts the next job on the file, if none is under way.
func (c *Copy) work() {
	files, b := c.store.files, c.cursor.Blob
	switch {
	case c.busy:
	case c.stale:
		c.remove()
	case len(c.unwritten) > 0:
		records, first, have := c.unwritten, c.written, c.cursor.Have
		c.unwritten, c.writing = nil, len(records)
		sync := c.inParts
		c.run(func() error {
			if err := files.WriteAt(c.name, records, offsetOf(b, first)); err != nil || !sync {
				return err
			}
			return files.Sync(c.name)
		}, func() {
			c.setWritten(have)
			c.passOn(first, records)
			c.advance()
		})
	case c.checkDue:
		c.check()
	case c.needsSync && !c.synced && c.written == b.Chunks() && !c.resync.IsSet():
		c.seal()
	}
}

// seal syncs the whole file and reads it back, since the sync may know nothing of an earlier write that failed.
// A file that reads right and cannot be synced is still served.
func (c *Copy) seal() {
	s, b := c.store, c.cursor.Blob
	var unsynced error
	c.run(func() error {
		unsynced = s.files.Sync(c.name)
		return readOn(s.files, &blob.Cursor{Blob: b}, nil)
	}, func() {
		if unsynced != nil {
			s.writeFailed(unsynced)
			c.syncLater()
			return
		}
		c.synced, c.promised, c.syncedBy = true, true, s.looks
		s.observer.BlobSynced(b)
	})
}

// remove leaves a stray for the sweep, and so too a file that cannot be removed now.
func (c *Copy) remove() {
	s, b, stays := c.store, c.cursor.Blob, c.isStray()
	c.stale = false
	c.run(func() error { stays = stays || s.files.Remove(c.name) != nil; return nil }, func() {
		if stays && !s.isStray(b) {
			s.unswept = append(s.unswept, b)
		}
		if stays {
			s.strays[b] = 0
		}
		if c.users == 0 && s.copies[b] == c {
			c.forgetSources() // or it would go on writing to the file of the blob's next copy
			delete(s.copies, b)
			s.allCopies = s.allCopies.Without(c)
		}
	})
}

func (c *Copy) run(job func() error, done func()) {
	var err error
	era := c.era
	c.busy = true
	c.store.offLoop(func() { err = job() }, func() {
		c.store.unwritten -= c.writing
		c.busy, c.writing = false, 0
		switch {
		case c.era != era:
		case err != nil:
			c.store.writeFailed(err)
			for _, u := range c.uploads { // their senders may have nothing more to send until they hear
				u.contact.Send(&wire.Staged{Handle: u.handle, Have: c.written, Rewind: true, Refused: wire.DiskFull})
			}
			c.doubt(err)
		default:
			done()
		}
		c.work()
		c.store.resumeCopies()
	})
}

// advance follows a rise in what can be read.
func (c *Copy) advance() {
	for _, u := range c.uploads {
		u.report()
	}
	for _, r := range slices.Clone(c.store.readers.Of(c.cursor.Blob)) {
		c.store.serve(r)
	}
	c.grantSources()
}
