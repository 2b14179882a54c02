package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// A held claim whose file fails is short. The relay has given its word for it, so it keeps the claim and
// the file, and says that it may lack saved mail. That ends when the blob is whole again or acknowledged,
// or after a roster's longest life.

type shortfall struct {
	short    map[*mailbox.Mailbox]*shortBox
	worsened bool // since the last review
	review   host.Alarm
	reviewAt time.Duration // the earliest for the next
}

// A shortBox counts a mailbox's short claims whose messages are not absent. A failed disk makes every claim short,
// so none is searched for (rule 26).
type shortBox struct {
	byRoute   map[wire.Route]int
	unrefused int
}

// countShort adds a claim to those counts, or takes it out.
func (s *shortfall) countShort(c *claim, sign int) {
	if !c.short || c.message == absent {
		return
	}
	counts := s.short[c.box]
	if counts == nil {
		counts = &shortBox{byRoute: make(map[wire.Route]int)}
		s.short[c.box] = counts
	}
	addTo(counts.byRoute, c.Route, sign)
	if c.message != unopened {
		counts.unrefused += sign
	}
	if len(counts.byRoute) == 0 {
		delete(s.short, c.box)
	}
}

// reviewMessage is the only way in which a claim's message changes.
func (t *Table) reviewMessage(c *claim) {
	t.countShort(c, -1)
	c.message = t.findMessage(c)
	t.countShort(c, 1)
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
	t.countShort(c, 1)
	t.save(c)
	if c.isNeeded() {
		t.worsen()
	}
}

func (t *Table) endShort(c *claim) {
	if c.short {
		t.countShort(c, -1)
		c.short = false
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
	for box, counts := range t.short {
		if counts.unrefused > 0 && !box.SetAside() {
			return true
		}
	}
	return t.blobs.Unlisted() && t.HasPromised()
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
	for box, counts := range t.short {
		if box.OwedTo() != cell || box.Lost() {
			continue
		}
		for route := range counts.byRoute {
			if t.isProven(route) {
				return true
			}
		}
	}
	return false
}
