package claims

import (
	"maps"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A held claim whose file fails is short. The relay has given its word for it, so it keeps the claim and
// the file, and says that it may lack saved mail. That ends when the blob is whole again or acknowledged,
// or after a roster's longest life.

type shortfall struct {
	short    claimSet
	worsened bool // since the last review
	review   host.Alarm
	reviewAt time.Duration // the earliest for the next
}

// BlobFailed implements blobstore.Observer.
func (t *Table) BlobFailed(b wire.Blob) {
	t.sweep(job{"fall short", b}, t.byBlob.At(b), fewClaims, func(c *claim) {
		if c.held && !c.copy.Synced() {
			t.fallShort(c)
		}
		t.fetchFromCell(c, t.Node.Roster().Home(c.Route.To))
	})
}

// ListingChanged implements blobstore.Observer.
func (t *Table) ListingChanged() { t.followShortfall() }

func (t *Table) fallShort(c *claim) {
	c.held, c.short, c.offeredAt = false, true, t.Node.Keeper.Now()
	t.short[c] = true
	t.save(c)
	if c.isNeeded() {
		t.worsen()
	}
}

func (t *Table) endShort(c *claim) {
	if c.short {
		c.short = false
		delete(t.short, c)
		t.reviewSoon()
	}
}

func (t *Table) worsen() {
	if !t.worsened {
		t.worsened = true
		t.Stamps.LoseBlobs()
	}
	t.reviewSoon()
}

// isNeeded is false for a claim that is set aside, or whose letter has been refused. A sender that seals that again needs new receipts for its claims.
func (c *claim) isNeeded() bool {
	return !c.box.SetAside() && c.message != absent && c.message != unopened
}

func (t *Table) lacksBlobs() bool {
	return anyOf(maps.Keys(t.short), (*claim).isNeeded) || (t.blobs.Unlisted() && t.HasPromised())
}

// followShortfall catches up with mailboxes that were set aside or came back.
func (t *Table) followShortfall() {
	switch lacks := t.lacksBlobs(); {
	case lacks == t.Stamps.LacksBlobs():
	case lacks:
		t.worsen()
	default:
		t.reviewSoon()
	}
}

// reviewSoon has everything offered anew, so that a blob which is back is confirmed before the relay is settled.
func (t *Table) reviewSoon() {
	h := t.Node.Host
	t.review.NoLater(h, max(h.Now(), t.reviewAt), func() {
		t.worsened, t.reviewAt = false, h.Now()+timers.ShortfallReview
		t.Stamps.FollowBlobs(t.lacksBlobs())
	})
}

// ShortFor implements replicate.Custodian.
func (t *Table) ShortFor(cell int) bool {
	return anyOf(maps.Keys(t.short), func(c *claim) bool { return t.cellOwed(c) == cell && !c.box.Lost() })
}
