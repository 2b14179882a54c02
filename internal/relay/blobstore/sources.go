package blobstore

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A copy's sources are the relays that may have its blob. One brings it, and rivals.go decides which.
//
// In a refill a transfer may wait for hours for its turn at the source, which says nothing meanwhile. So silence ends no
// transfer. Its request is only repeated, which costs it neither its place in line nor the chunks that are on their way.

const (
	sourceWindow = 1024 // chunks
	sourceRun    = 32
)

// supply is where a copy's chunks may come from.
type supply struct {
	sources  []*source
	gained   int           // chunks since the last review
	activeAt time.Duration // of the last gain or offer
	urgent   bool          // somebody waits for the blob
	paused   bool          // its sources are granted nothing until the disk has caught up
	rivalry
}

type source struct {
	copy   *Copy
	key    roster.Key
	caller *mesh.Contact // a link that it dialled, which is the only way to a removed relay
	whole  bool          // it says that it has the whole blob

	asked       *mesh.Contact // nil unless a transfer is open
	handle      uint64
	from, until int // of the last grant
	rival

	heardAt      time.Duration // when the transfer was last requested, or last brought a frame
	excusedUntil time.Duration // see awaitsTurn
}

// FetchNow asks a relay for what the copy lacks. Somebody waits for the blob, so it does not stand in line behind a refill.
func (c *Copy) FetchNow(relay roster.Key) {
	if src := c.sourceFor(relay); src != nil {
		c.urgent = true
		src.repeatIfSilent()
		c.ask(src)
		if c.paused && c.store.unwritten+c.store.expected < pauseAbove {
			c.resume()
		}
	}
}

// followEntry is FetchNow from the relay to which the blob is now being uploaded, which no other can be ahead of for long.
func (c *Copy) followEntry(relay roster.Key) {
	c.FetchNow(relay)
	if src := c.sourceFor(relay); src != nil && src.open() {
		c.promote(src)
	}
}

// FetchIfStalled names a relay that may have the blob.
func (c *Copy) FetchIfStalled(relay roster.Key) { c.sourceFor(relay) }

// Offered names a relay that says that it has the whole blob, and the link on which it said so.
func (c *Copy) Offered(by *mesh.Contact) {
	src := c.sourceFor(by.Link().Peer())
	if src == nil {
		return
	}
	src.caller, src.whole = by, true
	src.repeatIfSilent()
	if !slices.ContainsFunc(c.sources, (*source).brings) && !c.ask(src) && src.open() {
		c.promote(src)
	}
}

// Starved reports whether the copy lacks chunks, and for so long has had none, and no offer.
func (c *Copy) Starved(long time.Duration) bool {
	return !c.cursor.Whole() && c.gained == 0 && c.store.node.Host.Now()-c.activeAt > long
}

// sourceFor returns nil if the copy needs no such source.
func (c *Copy) sourceFor(relay roster.Key) *source {
	if c.cursor.Whole() || relay == c.store.node.Key {
		return nil
	}
	c.reviewLater()
	if at := slices.IndexFunc(c.sources, func(src *source) bool { return src.key == relay }); at >= 0 {
		return c.sources[at]
	}
	c.sources = append(c.sources, &source{copy: c, key: relay})
	return c.sources[len(c.sources)-1]
}

func (src *source) open() bool { return src.asked != nil && !src.asked.Closed() }

// contact is the link on which to ask, or nil.
func (src *source) contact() *mesh.Contact {
	if src.caller != nil && !src.caller.Closed() {
		return src.caller
	}
	s := src.copy.store
	if cell, seat, seated := s.node.Roster().Find(src.key); seated {
		return s.mesh.Cell(cell)[seat].Contact()
	}
	return nil
}

// ask opens a transfer, unless one is open, and reports whether it did.
func (c *Copy) ask(src *source) bool {
	contact, s := src.contact(), c.store
	if src.open() || contact == nil || c.checking {
		return false
	}
	src.stop()
	if s.diskIsBehind() || (len(s.paused) > 0 && !slices.ContainsFunc(c.sources, (*source).open)) {
		c.pause()
	}
	s.lastHandle++
	src.role, src.has, src.answered = bringing, 0, false
	if slices.ContainsFunc(c.sources, (*source).brings) {
		src.role = watching
	}
	src.asked, src.handle, src.until = contact, s.lastHandle, src.grantEnd()
	s.sources[src.handle], src.heardAt = src, s.node.Host.Now()
	// The lot gives a second source its blobs in another order. Otherwise both would send the same chunks at the same time.
	src.excusedUntil = src.heardAt + timers.BusySource + time.Duration(s.node.Chance.Int64N(int64(2*timers.BusySource)))
	contact.Send(c.grant(src, new(c.cursor.Blob)))
	return true
}

func (c *Copy) grant(src *source, opens *wire.Blob) *wire.Fetch {
	src.from = c.cursor.Have
	return &wire.Fetch{Handle: src.handle, Blob: opens, From: src.from, Until: min(src.until, c.cursor.Blob.Chunks()), Run: sourceRun, Marks: true}
}

// grantEnd is the chunk before which a new grant ends.
func (src *source) grantEnd() int {
	switch c := src.copy; {
	case c.paused || src.role == watching:
		return c.cursor.Have
	case src.role == onTrial:
		return c.cursor.Have + sourceRun
	default:
		return c.cursor.Have + sourceWindow
	}
}

// regrant needs a transfer that is open.
func (src *source) regrant() {
	src.until = src.grantEnd()
	src.asked.Send(src.copy.grant(src, nil))
}

// grantSources follows the disk, so that a slow one holds its sources back.
func (c *Copy) grantSources() {
	for _, src := range c.sources {
		if src.brings() && !c.paused && src.until < min(c.written+sourceWindow*3/4, c.cursor.Blob.Chunks()) {
			src.until = c.written + sourceWindow
			src.asked.Send(c.grant(src, nil))
		}
	}
}

// repeatIfSilent makes a request again, since a relay that is behind on the roster drops a stranger's without a word.
// If there is a newer link to the source, it lets the source be asked on that.
func (src *source) repeatIfSilent() {
	c := src.copy
	switch now := c.store.node.Host.Now(); {
	case !src.open() || now-src.heardAt < timers.SilentSource:
	case src.asked != src.contact():
		src.stop()
	default:
		src.heardAt = now
		src.asked.Send(c.grant(src, new(c.cursor.Blob)))
	}
}

func (src *source) stop() {
	if src.asked != nil {
		src.asked.Send(&wire.Fetch{Handle: src.handle, Stop: true})
		delete(src.copy.store.sources, src.handle)
		src.asked = nil
	}
}

func (c *Copy) takeFrom(src *source, f *wire.Chunks) {
	src.whole, src.heardAt = f.Have >= c.cursor.Blob.Chunks(), c.store.node.Host.Now()
	first, before := !src.answered, c.gained
	src.answered, src.has = true, f.Have
	switch {
	case len(f.Data) == 0:
		c.takeNews(src, first)
	case !c.add(f):
		src.stop()
		c.putLast(src)
	case c.gained > before:
		c.store.lastGains[src.key] = gain{c.cursor.Blob, src.heardAt}
		c.takeGain(src)
		c.spareAllBut(src)
	default:
		c.takeRepeat(src)
	}
}

// putLast has a source asked again only after the others.
func (c *Copy) putLast(src *source) { c.sources = append(lists.Without(c.sources, src), src) }

// spareAllBut tells the other sources how much one has brought, so that they do not send it again in their turns.
func (c *Copy) spareAllBut(bringer *source) {
	for _, src := range c.sources {
		if src != bringer && src.brings() && c.cursor.Have >= src.from+sourceRun {
			src.asked.Send(c.grant(src, nil))
		}
	}
}

func (c *Copy) stopSources() {
	c.review.Stop()
	c.trial.Stop()
	for _, src := range c.sources {
		src.stop()
	}
}

func (c *Copy) forgetSources() {
	c.stopSources()
	c.sources = nil
}
