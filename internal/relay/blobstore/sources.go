package blobstore

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A copy is fetched from one relay at first. While that brings too little, the others that may have
// the blob are asked as well, one after another. So a liar can cost time, and some chunks that come
// twice, but can hold nothing back.

const (
	sourceWindow = 1024 // chunks
	sourceRun    = 32
	// briskGain is what a relay that has the whole blob brings between two reviews, at least.
	briskGain = 128
)

// supply is where a copy's chunks may come from.
type supply struct {
	sources  []*source
	gained   int           // chunks since the last review
	activeAt time.Duration // of the last gain or offer
	review   host.Alarm
	urgent   bool // somebody waits for the blob
	paused   bool // its sources are granted nothing until the disk has caught up
}

type source struct {
	copy   *Copy
	key    roster.Key
	caller *mesh.Contact // a link that it dialled, which is the only way to a removed relay
	whole  bool          // it says that it has the whole blob

	asked  *mesh.Contact // nil unless a transfer is open
	handle uint64
	until  int

	openedAt time.Duration
	heardAt  time.Duration // when the transfer was opened, or last brought a frame
}

// FetchNow fetches what the copy lacks from a relay, besides any other. Somebody waits for the blob, so it
// does not stand in line behind a refill.
func (c *Copy) FetchNow(relay roster.Key) {
	if src := c.sourceFor(relay); src != nil {
		c.urgent = true
		src.stopIfSilent()
		c.ask(src)
		if c.paused && c.store.unwritten+c.store.expected < pauseAbove {
			c.resume()
		}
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
	src.stopIfSilent()
	if !slices.ContainsFunc(c.sources, (*source).open) {
		c.ask(src)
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
	src.asked, src.handle, src.until = contact, s.lastHandle, c.grantEnd()
	s.sources[src.handle], src.openedAt, src.heardAt = src, s.node.Host.Now(), s.node.Host.Now()
	contact.Send(c.grant(src, new(c.cursor.Blob)))
	return true
}

func (c *Copy) grant(src *source, opens *wire.Blob) *wire.Fetch {
	return &wire.Fetch{Handle: src.handle, Blob: opens, From: c.cursor.Have, Until: min(src.until, c.cursor.Blob.Chunks()), Run: sourceRun}
}

// grantSources follows the disk, so that a slow one holds its sources back.
func (c *Copy) grantSources() {
	for _, src := range c.sources {
		if src.open() && !c.paused && src.until < min(c.written+sourceWindow*3/4, c.cursor.Blob.Chunks()) {
			src.until = c.written + sourceWindow
			src.asked.Send(c.grant(src, nil))
		}
	}
}

// stopIfSilent lets the source be asked afresh. A relay that is behind on the roster drops a stranger's
// request without a word.
func (src *source) stopIfSilent() {
	if src.copy.store.node.Host.Now()-src.heardAt >= timers.SilentSource {
		src.stop()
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
	before := c.gained
	follows := len(f.Data) == 0 || c.add(f)
	if c.gained > before {
		c.store.lastGains[src.key] = gain{c.cursor.Blob, src.heardAt}
	}
	if !follows {
		src.stop()
		// It is asked again after the others.
		c.sources = append(lists.Without(c.sources, src), src)
	}
}

func (c *Copy) stopSources() {
	c.review.Stop()
	for _, src := range c.sources {
		src.stop()
	}
}

func (c *Copy) forgetSources() {
	c.stopSources()
	c.sources = nil
}

func (c *Copy) reviewLater() {
	c.activeAt = c.store.node.Host.Now()
	c.review.NoLater(c.store.node.Host, c.activeAt+timers.SourceReview, c.reviewSources)
}

// A gain is a frame that brought new chunks.
type gain struct {
	blob wire.Blob
	at   time.Duration
}

// awaitsTurn reports whether the copy's source is only busy with this relay's other blobs, as in a refill. A second
// source would then bring the same chunks again. That excuse soon ends, since a liar could keep itself busy.
func (c *Copy) awaitsTurn() bool {
	now := c.store.node.Host.Now()
	return !c.urgent && slices.ContainsFunc(c.sources, func(src *source) bool {
		last := c.store.lastGains[src.key]
		return src.open() && last.blob != c.cursor.Blob && now < last.at+timers.SourceReview && now < src.openedAt+timers.BusySource
	})
}

func (c *Copy) reviewSources() {
	h, gained := c.store.node.Host, c.gained
	c.gained = 0
	if gained > 0 || c.paused {
		c.activeAt = h.Now()
	}
	if h.Now()-c.activeAt > timers.SourcesIdle {
		c.stopSources()
		return
	}
	for _, src := range c.sources {
		tooLittle := gained == 0 || (gained < briskGain && src.whole)
		if tooLittle && !c.paused && !c.awaitsTurn() && !src.open() && c.mayWrite() && c.ask(src) {
			break
		}
	}
	c.review.Set(h, h.Now()+timers.SourceReview, c.reviewSources)
}
