package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A shipment is the claims on one blob, which is uploaded once for them all.
type shipment struct {
	claims []*claim
	needs  [staging + 1]int // how many of them have each
	reason string

	stagedAt  time.Duration
	shownAt   time.Duration
	damagedAt time.Duration // when its upload last met damage
}

// ship adds a claim, as one that is secure.
func (x *claimer) ship(c *claim) {
	sh := x.shipments[c.blob]
	if sh == nil {
		sh = new(shipment)
		x.shipments[c.blob] = sh
	}
	c.place, sh.claims = len(sh.claims), append(sh.claims, c)
	sh.needs[secure]++
}

// unship removes a claim that is secure.
func (x *claimer) unship(c *claim) {
	sh := x.shipments[c.blob]
	last := sh.claims[len(sh.claims)-1]
	last.place, sh.claims[c.place] = c.place, last
	sh.claims = sh.claims[:len(sh.claims)-1]
	sh.needs[secure]--
	if len(sh.claims) == 0 {
		delete(x.shipments, c.blob)
	}
}

// setNeed keeps a blob going up while any claim needs that, and lets the staged copies go when all are secure.
func (x *claimer) setNeed(c *claim, next need) {
	sh, was := x.shipments[c.blob], c.need
	if was == next {
		return
	}
	c.need = next
	sh.needs[was]--
	sh.needs[next]++
	switch {
	case next == staging:
		x.uploads.Want(c.blob)
	case sh.needs[secure] == len(sh.claims):
		x.uploads.Release(c.blob)
	case was == staging && sh.needs[staging] == 0:
		x.uploads.Pause(c.blob)
	}
}

func (x *claimer) isBody(b wire.Blob) bool {
	c := x.shipments[b].claims[0]
	return c == c.message.body()
}

// began follows the start of an upload through some relay.
func (x *claimer) began(b wire.Blob) {
	for _, c := range x.shipments[b].claims {
		if c.started && c.need != secure {
			c.via = nil
			x.enqueue(c)
		}
	}
	x.flush()
}

// staged follows an upload's progress. Claims are not late while their blob is on its way.
func (x *claimer) staged(b wire.Blob) {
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
			x.outbox.announce(c.message, report.Transferring)
		}
	}
}

func (x *claimer) stuck(b wire.Blob, why string) {
	if sh := x.shipments[b]; sh != nil && sh.reason != why {
		sh.reason = why
		for _, c := range sh.claims {
			x.outbox.announce(c.message, report.Progressed)
		}
	}
}

// damaged follows an upload that has met a page which cannot be read. Relays may still have all of the blob,
// so its claims go on being offered.
func (x *claimer) damaged(b wire.Blob) {
	if sh := x.shipments[b]; sh != nil {
		sh.damagedAt = x.env.Now()
	}
	x.abandonHopeless(b)
}

// makeWay follows a letter that waits for the given message, which may have a large body.
func (x *claimer) makeWay(m *message) {
	if c := m.body(); c != nil && x.hopeless(c) {
		x.abandonHopeless(c.blob)
	}
}

func (x *claimer) abandonHopeless(b wire.Blob) {
	x.env.Host.After(0, func() {
		for x.shipments[b] != nil {
			claims := x.shipments[b].claims
			at := slices.IndexFunc(claims, x.hopeless)
			if at < 0 {
				for _, c := range claims {
					x.review(c)
					x.outbox.announce(c.message, report.Progressed)
				}
				return
			}
			x.giveUp(claims[at])
		}
	})
}

// giveUp follows a claim that is hopeless. That is final unless its files are only away.
func (x *claimer) giveUp(c *claim) {
	if x.outbox.parts.Shelf.Away(c.blob) {
		x.outbox.setAside(c.message)
	} else {
		x.outbox.abandon(c.message)
	}
}

// hopeless reports a claim whose blob neither this device nor its owners can supply.
func (x *claimer) hopeless(c *claim) bool {
	switch m := c.message; {
	case c.need == secure || !x.uploads.Damaged(c.blob):
		return false
	case x.outbox.parts.Shelf.Away(c.blob) && !x.holdsUpMail(c):
		return false
	case c.state == report.Queued && !m.unspared: // it has never been saved
		return true
	case c != m.body() && m.stage < acknowledged: // giving up would take back a letter that holds up nothing
		return false
	}
	return c.objecting(lacksPart) >= 2 && x.env.Now()-x.shipments[c.blob].damagedAt >= timers.DamagedPatience
}

// holdsUpMail reports a claim on a body, behind which waits a message that could go.
func (x *claimer) holdsUpMail(c *claim) bool {
	m, shelf := c.message, x.outbox.parts.Shelf
	if c != m.body() || !m.stream.queues(m) {
		return false
	}
	for later := m.stream.after(m.pos); later != nil; later = m.stream.after(later.pos) {
		if body := later.body(); body == nil || shelf.Sound(body.blob) {
			return true
		}
	}
	return false
}
