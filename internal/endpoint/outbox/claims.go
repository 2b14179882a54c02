package outbox

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/bulk"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A message with blobs is an ordinary letter, and a claim for each blob. It is saved, or delivered, when
// all of those are, and no other message waits for its attachments.

// A claimer offers each claim to its owners while its blob is staged, and again until the recipient has
// acknowledged it. Offers are in claimoffers.go, answers in claimanswers.go, and the blobs' progress in shipment.go.
type claimer struct {
	env     *env.Env
	links   *links.Set
	outbox  *Outbox
	uploads *bulk.Uploader

	byID      map[wire.ID]*claim
	shipments map[wire.Blob]*shipment
	retries   []*claim // whose deadlines have passed
	polls     []*claim
	nextFlush host.Alarm

	// When an open claim was last answered, and when the last that needed no repeat had been offered.
	answeredAt, answeredOfferAt time.Duration
}

// A claim is one recipient's hold on one blob.
type claim struct {
	message *message
	blob    wire.Blob
	id      wire.ID

	state  report.State // which is stored
	missed bool         // it is delivered, and its recipient does not have the file
	shown  report.State // as far as the state is on disk
	era    int          // rises when it is taken back, so that a sync from before can tell

	current bool // its receipts were counted in this run, from its present owners
	// doubted marks a large body that is saved, but whose receipts are from before a start or a change of owners.
	doubted bool
	urged   bool // it is doubted, and has been put ahead of the polls

	need  need
	place int // in its shipment
	offering
}

// A need is what a claim asks of its blob's upload.
type need uint8

const (
	secure  need = iota // nothing, since two owners are believed to hold the blob, or the recipient has answered
	paused              // nothing yet, since its letter has not left or owners refuse it
	staging             // to be staged
)

// offering is what has happened since a claim's letter left.
type offering struct {
	started bool
	terms   *wire.Claim // nil until it is first offered
	line    line        // laterRetries or polls, once its deadline has passed
	alarm   host.Alarm
	reason  string
	// earlyAck is a body's ack that has overtaken its letter's, and counts only with that. Until then the letter may go again,
	// to a store that has lost the body.
	earlyAck *wire.Answer

	since, offeredAt time.Duration
	tries            int
	via              *links.Path
	nonce            uint64
	showedAll        bool // the latest offer had the letter's ack, and all else that an owner which lacks the letter needs
	receipts         receipts
	objections       [3]objection // by seat, to the latest offer
}

// An objection is why an owner gives no receipt.
type objection uint8

const (
	noObjection objection = iota
	lacksPart             // it has admitted the claim, and lacks the blob or the letter
	refuses
	findsFalse // the card or the signature, which the entry relay may have spoiled
)

func (c *claim) open() bool { return c.state != report.Delivered }

func (c *claim) ackKind() wire.AnswerKind {
	if c.missed {
		return wire.FileMissed
	}
	return wire.FileCame
}

// objecting counts the owners that have given one objection to the latest offer.
func (c *claim) objecting(why objection) (count int) {
	for _, given := range c.objections {
		if given == why {
			count++
		}
	}
	return count
}

func (c *claim) doubt() {
	c.doubted, c.urged = c.state == report.Saved && c.message.body() == c, false
}

// holdsUpSaving reports whether later letters have their receipts, and wait for the owners to vouch for
// this body again. Its recipient could take none of them if the body were lost with its former owners.
func (c *claim) holdsUpSaving() bool {
	m, s := c.message, c.message.stream
	return c.doubted && c.open() && m.stage < acknowledged && len(s.between(max(m.pos, s.saved), s.confirmed)) > 0
}

// isPolled reports whether only the claim's ack is awaited. Otherwise some message is not saved for want of its receipts.
func (c *claim) isPolled() bool {
	return c.need == secure && !c.holdsUpSaving() && (c.current || c.message.saved)
}

func newClaimer(o *Outbox) *claimer {
	x := &claimer{env: o.env, links: o.parts.Links, outbox: o, byID: make(map[wire.ID]*claim), shipments: make(map[wire.Blob]*shipment)}
	x.uploads = bulk.NewUploader(x.env, x.links, o.parts.Shelf, bulk.UploadHooks{
		MayUpload: o.transmitter.mayUpload, IsBody: x.isBody,
		Began: x.began, Moved: x.staged, Stuck: x.stuck, Damaged: x.damaged,
	})
	return x
}

// track gives a message a claim for each of its blobs, in the state that was stored for it, if any.
func (x *claimer) track(m *message) {
	stored := m.claims
	m.claims = nil
	for i, blob := range m.row.Fields.Blobs() {
		c := &claim{message: m, blob: blob, id: letter.ClaimID(x.outbox.key(), m.ref.ID, blob)}
		if i < len(stored) {
			c.state, c.missed, c.shown = stored[i].state, stored[i].missed, stored[i].state
		}
		m.claims, x.byID[c.id] = append(m.claims, c), c
		c.doubt()
		x.ship(c)
		if c.state == report.Queued {
			x.setNeed(c, paused)
		}
	}
}

func (x *claimer) forget(c *claim) {
	x.stop(c)
	c.era++
	x.setNeed(c, secure)
	x.unship(c)
	delete(x.byID, c.id)
}

func (x *claimer) stop(c *claim) {
	c.alarm.Stop()
	c.offering = offering{}
}

// reset makes a claim start afresh with its message's next letter.
func (x *claimer) reset(c *claim) {
	x.stop(c)
	c.era++
	c.state, c.shown, c.missed, c.doubted, c.current = report.Queued, report.Queued, false, false, false
	x.setNeed(c, paused)
}

// start offers the claims of a letter that has left. One whose blob waits for its turn is offered then.
func (x *claimer) start(m *message) {
	for _, c := range m.claims {
		if m.stage == written || c.started || !c.open() {
			continue
		}
		c.started, c.since, c.offeredAt = true, x.env.Now(), x.env.Now()
		if c.need == paused {
			x.setNeed(c, staging)
		}
		if entry := x.uploads.Entry(c.blob); entry != nil && c.via == nil && x.outbox.transmitter.mayUpload() {
			x.offer(c, entry)
		}
		x.review(c)
	}
}

// stageEarly uploads the blobs of a message whose letter may not leave yet.
func (x *claimer) stageEarly(m *message) {
	for _, c := range m.claims {
		if c.need != secure {
			x.uploads.Want(c.blob)
		}
	}
}

// savable is the last of a stream's letters that may be called saved. It asks at once about all the bodies
// that are in the way, since new mail must not wait for the polls' share of the link.
func (x *claimer) savable(s *stream) uint64 {
	last := s.confirmed
	for _, m := range s.enclosed {
		if m.holdsBack() && s.queues(m) { // the letters behind it were sealed to be carried
			last = min(last, m.pos)
		}
		c := m.body()
		if c == nil || !c.holdsUpSaving() {
			continue
		}
		last = min(last, m.pos)
		if !c.urged {
			c.urged, c.tries, c.since = true, 0, x.env.Now()
			x.enqueue(c)
			x.nextFlush.NoLater(x.env.Host, x.env.Now(), x.flush)
		}
	}
	return last
}

// setState stores a claim's progress. Letters that wait behind a body go on once that is on disk.
func (x *claimer) setState(c *claim, state report.State) {
	m, era := c.message, c.era
	c.state = state
	m.save(x.env.Store)
	x.env.Store.Sync(func() {
		if c.era == era {
			heldBack := m.holdsBack() && len(m.stream.between(m.pos, m.stream.confirmed)) > 0
			c.shown = max(c.shown, state)
			if heldBack {
				x.outbox.transmitter.countReceipts(m.stream)
			}
			x.outbox.transmitter.proceed(m.stream)
		}
	})
	x.outbox.advance(m)
}

// reason is why a claim waits, if anything is known.
func (x *claimer) reason(c *claim) string {
	switch {
	case c.need == secure:
		return c.reason
	case x.outbox.parts.Shelf.Away(c.blob):
		return "files of mail.bulk are missing: put them back, and start the device again"
	case c.message.where.Place >= report.WithCourier && c.blob.Size > pouch.MaxBlob && c != c.message.body() && !x.links.Connected():
		return report.TooLargeToCarry
	case x.uploads.Damaged(c.blob):
		return cmp.Or(c.reason, "this device's copy is damaged, so it waits for relays that have theirs")
	}
	return cmp.Or(c.reason, x.shipments[c.blob].reason)
}

func (x *claimer) explain(c *claim, reason string) {
	if c.reason != reason {
		c.reason = reason
		x.outbox.announce(c.message, report.Progressed)
	}
}

// saving reports whether a message waits for a claim that has no known reason to wait.
func (x *claimer) saving(m *message) bool {
	if m.saved && m.shown < report.Saved {
		return true
	}
	return slices.ContainsFunc(m.claims, func(c *claim) bool {
		needsReceipts := !m.saved && c.open() && !c.current
		return (c.shown < report.Saved || needsReceipts) && x.reason(c) == ""
	})
}

// CountClaims is how many blobs a waiting letter names.
func (o *Outbox) CountClaims(id wire.ID) int {
	if m := o.byID[id]; m != nil {
		return len(m.claims)
	}
	return 0
}
