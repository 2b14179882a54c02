package send

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/bulk"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Claimer is the Transmitter of claims. It offers each to its owners while its blob is staged, and again
// until the recipient has acknowledged it (rules 14 and 19). It stores nothing.
// Offers are in claimoffers.go, and answers in claimanswers.go.
type Claimer struct {
	env     *env.Env
	links   *links.Set
	letters *Transmitter
	book    *enclosures
	uploads *bulk.Uploader

	byID      map[wire.ClaimID][]*claim // two messages share one if moveToAck ties them to the same letter
	shipments map[wire.Blob]*shipment
	order     []*shipment
	retries   []*claim // whose deadlines have passed
	polls     []*claim
	nextFlush host.Alarm

	// When an open claim was last answered, and when that one had been offered.
	answeredAt, answeredOfferAt time.Duration
}

// A shipment is the claims on one blob.
type shipment struct {
	blob     wire.Blob
	claims   []*claim
	open     int // that are not secure
	needing  int // for which the blob is being staged
	stagedAt time.Duration
	shownAt  time.Duration
	reason   string

	damagedAt time.Duration // when its upload last met damage
}

type claim struct {
	enclosure *enclosure
	blob      wire.Blob

	saved, acked, missed bool
	shown                report.State // as far as that is on disk
	era                  int          // rises when it is taken back, so that callbacks from before can tell

	// doubted marks a large body that is saved, but whose receipts are from before a start or a change of owners.
	doubted bool
	urged   bool // it is doubted, and has been put ahead of the polls

	// current marks one whose receipts were counted in this run, from its present owners.
	current bool

	place   int  // in its shipment
	secure  bool // two owners are believed to hold it, or it is acknowledged
	needing bool
	offering
}

// offering is what has happened since a claim was last tied to a letter.
type offering struct {
	terms   *wire.OldClaim // nil until it can be offered
	started bool
	queued  bool
	polling bool // it is queued among the polls
	alarm   host.Alarm
	reason  string

	since, offeredAt time.Duration
	tries            int
	via              *links.Path
	vouched          [3]bool
	stamps           [3]proof.Stamps

	// Since the last offer:
	nonce            uint64
	refused, lacking [3]bool
	spoiled          [3]bool // refused for what the entry relay may have done
	letterShown      bool
}

func (c *claim) state() report.State {
	switch {
	case c.acked:
		return report.Delivered
	case c.saved:
		return report.Saved
	}
	return report.Queued
}

func (c *claim) doubt() { c.doubted, c.urged = c.saved && c.enclosure.body == c, false }

// holdsUpSaving reports whether later letters have their receipts, and wait for the owners to vouch for
// this body again. Its recipient could take none of them if the body were lost with its former owners.
func (c *claim) holdsUpSaving() bool {
	e := c.enclosure
	return c.doubted && !c.acked && e.last > e.stream.delivered && e.stream.confirmed() > max(e.last, e.stream.saved)
}

// isPolled reports whether only the claim's ack is awaited. Otherwise some message is not saved for want of its receipts.
func (c *claim) isPolled() bool {
	return c.secure && !c.holdsUpSaving() && (c.current || c.enclosure.vouched)
}

func newClaimer(letters *Transmitter, book *enclosures) *Claimer {
	x := &Claimer{
		env: letters.env, links: letters.links, letters: letters, book: book,
		byID: make(map[wire.ClaimID][]*claim), shipments: make(map[wire.Blob]*shipment),
	}
	x.uploads = bulk.NewUploader(x.env, x.links, book.shelf, bulk.UploadHooks{MayUpload: letters.mayUpload, Began: x.began, Moved: x.staged, Stuck: x.stuck, Damaged: x.damaged})
	return x
}

// Uploads is what takes the relays' answers to chunks.
func (x *Claimer) Uploads() *bulk.Uploader { return x.uploads }

func (x *Claimer) track(c *claim) {
	sh := x.shipments[c.blob]
	if sh == nil {
		sh = &shipment{blob: c.blob}
		x.shipments[c.blob], x.order = sh, append(x.order, sh)
	}
	c.place, sh.claims = len(sh.claims), append(sh.claims, c)
	c.secure = true
	x.setSecure(c, c.saved)
}

func (x *Claimer) forget(c *claim) {
	x.stop(c)
	c.era++
	x.setSecure(c, true)
	sh := x.shipments[c.blob]
	last := sh.claims[len(sh.claims)-1]
	last.place, sh.claims[c.place] = c.place, last
	sh.claims = sh.claims[:len(sh.claims)-1]
	if len(sh.claims) == 0 {
		delete(x.shipments, c.blob)
		x.order = slices.DeleteFunc(x.order, func(other *shipment) bool { return other == sh })
	}
}

func (x *Claimer) stop(c *claim) {
	if c.terms != nil {
		id := proof.ClaimID(c.terms)
		x.byID[id] = slices.DeleteFunc(slices.Clone(x.byID[id]), func(other *claim) bool { return other == c })
		if len(x.byID[id]) == 0 {
			delete(x.byID, id)
		}
	}
	c.alarm.Stop()
	c.offering = offering{}
	x.setNeeding(c, false)
}

// reset makes a claim start afresh, for another letter.
func (x *Claimer) reset(c *claim) {
	x.stop(c)
	c.era++
	c.saved, c.acked, c.missed, c.doubted, c.current, c.shown = false, false, false, false, false, report.Queued
	x.setSecure(c, false)
}

// setSecure lets the staged copies go with the last claim that is open.
func (x *Claimer) setSecure(c *claim, secure bool) {
	sh := x.shipments[c.blob]
	switch {
	case c.secure == secure:
	case secure:
		c.secure, sh.open = true, sh.open-1
		if sh.open == 0 {
			x.uploads.Release(c.blob)
		}
		x.setNeeding(c, false)
	default:
		c.secure, sh.open = false, sh.open+1
	}
}

func (x *Claimer) setNeeding(c *claim, needing bool) {
	sh := x.shipments[c.blob]
	switch {
	case c.needing == needing:
	case needing:
		c.needing, sh.needing = true, sh.needing+1
		x.uploads.Want(c.blob)
	default:
		c.needing, sh.needing = false, sh.needing-1
		if sh.needing == 0 {
			x.uploads.Pause(c.blob)
		}
	}
}

// start offers the claims of a letter that has left. One whose blob waits for its turn is offered then.
func (x *Claimer) start(e *enclosure) {
	for _, c := range e.claims {
		if e.last == 0 || c.started || c.acked {
			continue
		}
		c.started, c.since, c.offeredAt = true, x.env.Now(), x.env.Now()
		x.setNeeding(c, !c.secure)
		if entry := x.uploads.Entry(c.blob); entry != nil && c.via == nil && x.letters.mayUpload() {
			x.offer(c, entry)
		}
		x.review(c)
	}
}

// savable is the last of a stream's letters that may be called saved. It asks at once about all the bodies
// that are in the way, since new mail must not wait for the polls' share of the link.
func (x *Claimer) savable(s *stream) uint64 {
	last := s.confirmed()
	for _, e := range s.enclosures {
		c := e.body
		if c == nil || !c.holdsUpSaving() {
			continue
		}
		last = min(last, e.last)
		if !c.urged {
			c.urged, c.tries, c.since = true, 0, x.env.Now()
			x.enqueue(c)
			x.nextFlush.NoLater(x.env.Host, x.env.Now(), x.flush)
		}
	}
	return last
}

// stageEarly uploads the blobs of a message whose letter may not leave yet.
func (x *Claimer) stageEarly(e *enclosure) {
	for _, c := range e.claims {
		if !c.secure {
			x.uploads.Want(c.blob)
		}
	}
}

// began follows the start of an upload through some relay.
func (x *Claimer) began(b wire.Blob) {
	for _, c := range x.shipments[b].claims {
		if c.started && !c.secure {
			c.via = nil
			x.enqueue(c)
		}
	}
	x.flush()
}

// staged follows an upload's progress. Claims are not late while their blob is on its way.
func (x *Claimer) staged(b wire.Blob) {
	sh, now := x.shipments[b], x.env.Now()
	if sh == nil {
		return
	}
	whole := !x.uploads.Busy(b)
	if whole {
		sh.stagedAt = now
		for _, c := range sh.claims {
			x.review(c)
		}
	}
	if whole || now-sh.shownAt >= timers.ShowProgress {
		const mostShown = 16 // a post to many shows its progress on the first few of its messages
		sh.shownAt = now
		for _, c := range sh.claims[:min(len(sh.claims), mostShown)] {
			x.book.announce(c.enclosure, report.Transferring)
		}
	}
}

func (x *Claimer) stuck(b wire.Blob, why string) {
	if sh := x.shipments[b]; sh != nil && sh.reason != why {
		sh.reason = why
		for _, c := range sh.claims {
			x.book.announce(c.enclosure, report.Progressed)
		}
	}
}

// damaged follows an upload that has met a page which cannot be read. Relays may still have all of the blob,
// so its claims go on being offered.
func (x *Claimer) damaged(b wire.Blob) {
	if sh := x.shipments[b]; sh != nil {
		sh.damagedAt = x.env.Now()
	}
	x.env.Host.After(0, func() {
		for x.shipments[b] != nil {
			claims := x.shipments[b].claims
			at := slices.IndexFunc(claims, x.hopeless)
			if at < 0 {
				for _, c := range claims {
					x.review(c)
					x.book.announce(c.enclosure, report.Progressed)
				}
				return
			}
			x.book.abandon(claims[at].enclosure)
		}
	})
}

// hopeless reports a claim whose blob neither this device nor its owners can supply.
func (x *Claimer) hopeless(c *claim) bool {
	switch e := c.enclosure; {
	case c.secure || !x.uploads.Damaged(c.blob):
		return false
	case !c.saved && !e.unspared && !e.vouched: // it has never been saved
		return true
	case c != e.body && e.header == nil: // giving up would take back a letter that holds up nothing
		return false
	}
	return trues(c.lacking) >= 2 && x.env.Now()-x.shipments[c.blob].damagedAt >= timers.DamagedPatience
}

// reason is why a claim waits, if anything is known.
func (x *Claimer) reason(c *claim) string {
	if c.secure {
		return c.reason
	}
	if x.uploads.Damaged(c.blob) {
		return cmp.Or(c.reason, "this device's copy is damaged, so it waits for relays that have theirs")
	}
	return cmp.Or(c.reason, x.shipments[c.blob].reason)
}

func (x *Claimer) explain(c *claim, reason string) {
	if c.reason != reason {
		c.reason = reason
		x.book.announce(c.enclosure, report.Progressed)
	}
}

// saving reports whether any claim is not saved yet, and has no known reason to wait.
func (x *Claimer) saving() bool {
	return slices.ContainsFunc(x.order, func(sh *shipment) bool {
		return slices.ContainsFunc(sh.claims, func(c *claim) bool {
			return (c.shown < report.Saved || !c.enclosure.vouched && !c.current && !c.acked) && x.reason(c) == "" && c.enclosure.stream.reason == ""
		})
	})
}
