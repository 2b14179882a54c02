package blobstore

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/timers"
)

// A file that fails may be sound, and all three owners may see the same fault. So no fault removes one, and
// none need be told from another. The copy starts again, reads its file for as far as that is right, and
// fetches the rest over it. While it lacks any of a promised blob, it also goes on trying its own file.

type doubts struct {
	checking bool // nothing is taken from elsewhere until the file has been read
	checkDue bool
	recheck  host.Alarm
	resync   host.Alarm
	faults   int // that came in a row
	faultAt  time.Duration
	stalls   int // checks or syncs in a row that came to nothing
}

func (c *Copy) doubt(why error) {
	n := c.store.node
	if n.Host.Now()-c.faultAt > 2*timers.SlowestRecheck {
		c.faults = 0
	}
	if c.faults == 0 {
		n.Log.Warn("an attachment's file has failed, and is read again or fetched again", "file", c.name, "error", why)
	}
	wasSynced := c.synced
	c.stopSources()
	c.startAgain()
	c.endDoubts()
	c.checking = true
	n.After(&c.recheck, pace.Backoff(timers.FirstRecheck, c.faults, timers.SlowestRecheck), c.checkNow)
	c.faults, c.faultAt = c.faults+1, n.Host.Now()
	if wasSynced {
		c.store.observer.BlobFailed(c.cursor.Blob)
	}
	c.reviewLater()
}

func (c *Copy) endDoubts() {
	c.recheck.Stop()
	c.resync.Stop()
	c.checking, c.checkDue, c.stalls = false, false, 0
}

func (c *Copy) checkNow() {
	c.checking, c.checkDue = true, true
	c.work()
}

// check reads on in the file, from what has been written.
func (c *Copy) check() {
	sound, files := c.cursor, c.store.files
	c.checkDue = false
	c.run(func() error { readOn(files, &sound, nil); return nil }, func() {
		if sound.Have > c.cursor.Have {
			c.stalls = 0
		}
		c.checking, c.cursor = false, sound
		if sound.Whole() {
			c.stopSources()
		} else if c.promised {
			c.checkWhenStalled()
		}
		c.setWritten(sound.Have)
		c.advance()
	})
}

func (c *Copy) checkWhenStalled() {
	had := c.cursor.Have
	c.store.node.After(&c.recheck, pace.Backoff(timers.StalledRecheck, c.stalls, timers.SlowestRecheck), func() {
		switch {
		case c.cursor.Whole():
		case c.cursor.Have > had:
			c.stalls = 0
			c.checkWhenStalled()
		default:
			c.stalls++
			c.checkNow()
		}
	})
}

func (c *Copy) syncLater() {
	c.store.node.After(&c.resync, pace.Backoff(timers.StalledRecheck, c.stalls, timers.SlowestRecheck), c.work)
	c.stalls++
}
