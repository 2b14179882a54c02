package blobstore

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A copy that grows too slowly may have a bad source. More often its sender's link is slow, or every relay is busy, and a
// second source would only bring the same chunks again. So the others are asked, one at each review, merely to watch: to
// say when they have more. One that is ahead is granted a single run, and takes over only if that comes first.
//
// A liar can hold nothing back. Its word takes no grant from another, and nor does its silence on trial. It can take over
// only with true chunks, and only so often: after that the two sources both keep their grants.

const (
	// briskGain is what a relay that has the whole blob brings between two reviews, at least.
	briskGain = 128
	// trickleReviews is how many may find less than that before others watch a source that says it has no more.
	trickleReviews = 5
	changesAtOnce  = 2
)

// rivalry is a copy's part in that.
type rivalry struct {
	review, trial host.Alarm
	slowReviews   int // in a row
	changes       pace.Ration
}

// A rival is a source's part.
type rival struct {
	role     role
	answered bool // since its transfer was opened
	has      int  // chunks, as it last said
	had      int  // and had said when the trial's alarm was set

	watches, losses  int
	watchAt, trialAt time.Duration // the earliest for the next of each
}

type role uint8

const (
	watching role = iota
	onTrial
	bringing
)

func (src *source) brings() bool { return src.open() && src.role == bringing }

func (src *source) watching() bool { return src.open() && src.role == watching }

func (src *source) take(r role) {
	if src.role != r {
		src.role = r
		src.regrant()
	}
}

func (c *Copy) reviewLater() {
	c.activeAt = c.store.node.Host.Now()
	c.review.NoLater(c.store.node.Host, c.activeAt+timers.SourceReview, c.reviewSources)
}

func (c *Copy) reviewSources() {
	h, gained := c.store.node.Host, c.gained
	c.gained = 0
	if gained > 0 || c.paused {
		c.activeAt = h.Now()
	}
	if h.Now()-c.activeAt > timers.SourcesIdle && !slices.ContainsFunc(c.sources, (*source).mayBeInLine) {
		c.stopSources()
		return
	}
	if c.slowReviews++; gained >= briskGain || c.paused {
		c.slowReviews = 0
	}
	c.endLostTrials()
	if c.wantsRival() {
		c.watchAgain()
		c.planTrial()
		for _, src := range c.sources {
			if (gained == 0 || src.whole || c.slowReviews >= trickleReviews) && c.ask(src) {
				break
			}
		}
	}
	c.review.Set(h, h.Now()+timers.SourceReview, c.reviewSources)
}

func (c *Copy) wantsRival() bool {
	return c.slowReviews > 0 && c.gained < briskGain && !c.paused && !c.awaitsTurn() && c.mayWrite()
}

// watchAgain tells the watchers whose news is old how far the copy has come, since each speaks only once.
func (c *Copy) watchAgain() {
	now := c.store.node.Host.Now()
	for _, src := range c.sources {
		if src.watching() && src.from < src.has && src.has <= c.cursor.Have && now >= src.watchAt {
			src.watchAt = now + pace.Backoff(timers.SourceReview, src.watches, timers.SlowestWatch)
			src.watches++
			src.regrant()
		}
	}
}

// takeNews follows a source's word of how much it has. If that is its first, a whole exchange has passed since the review.
func (c *Copy) takeNews(src *source, first bool) {
	switch {
	case !c.wantsRival():
	case first && c.gained == 0 && c.mayTry(src, src.has):
		src.take(onTrial)
	default:
		c.planTrial()
	}
}

func (c *Copy) mayTry(src *source, has int) bool {
	return src.watching() && has > c.cursor.Have && c.store.node.Host.Now() >= src.trialAt
}

// planTrial tries the first watcher that stays ahead for a while. The wait varies, or a liar could time its own chunks to win.
func (c *Copy) planTrial() {
	if c.trial.IsSet() || !slices.ContainsFunc(c.sources, func(src *source) bool { return c.mayTry(src, src.has) }) {
		return
	}
	for _, src := range c.sources {
		src.had = src.has
	}
	c.store.node.After(&c.trial, c.store.node.Chance.Jitter(timers.SourceLead), func() {
		at := slices.IndexFunc(c.sources, func(src *source) bool { return c.mayTry(src, src.had) })
		if at >= 0 && c.wantsRival() {
			c.sources[at].take(onTrial)
		}
	})
}

// takeGain follows new chunks, after which the copy may be whole and every transfer closed.
func (c *Copy) takeGain(src *source) {
	if src.open() && src.role == onTrial {
		src.losses = 0
		c.promote(src)
	}
}

func (c *Copy) promote(src *source) {
	src.take(bringing)
	for _, other := range c.sources {
		if other != src && other.brings() && c.mayChange() {
			other.take(watching)
		}
	}
}

// takeRepeat follows chunks that had all come already.
func (c *Copy) takeRepeat(src *source) {
	if src.brings() && slices.ContainsFunc(c.sources, func(other *source) bool { return other != src && other.brings() }) && c.mayChange() {
		src.take(watching)
	}
}

// endLostTrials ends those whose run another source has brought.
func (c *Copy) endLostTrials() {
	for _, src := range slices.Clone(c.sources) {
		if src.open() && src.role == onTrial && c.cursor.Have >= min(src.until, src.has) {
			src.trialAt = c.store.node.Host.Now() + pace.Backoff(timers.SourceReview, src.losses, timers.SlowestTrial)
			src.losses++
			src.take(watching)
			c.putLast(src)
		}
	}
}

func (c *Copy) mayChange() bool {
	return c.changes.Take(c.store.node.Host.Now(), timers.SourceChange, changesAtOnce)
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
		return src.brings() && last.blob != c.cursor.Blob && now < last.at+timers.BusySource && now < src.excusedUntil
	})
}

// mayBeInLine reports whether a source has offered the blob, and is bringing others.
func (src *source) mayBeInLine() bool {
	s := src.copy.store
	return src.open() && src.whole && s.node.Host.Now() < s.lastGains[src.key].at+timers.SourcesIdle
}
