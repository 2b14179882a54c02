package send

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A claim is offered again when its deadline passes, or when the links or the roster change.

// review sets the claim's alarm.
func (x *Claimer) review(c *claim) {
	if !c.started || c.acked || c.needing && x.uploads.Busy(c.blob) {
		c.alarm.Stop()
		return
	}
	const ownersRate = 8 << 20 // bytes a second, at least, between relays and to their disks
	timeout, waited, from := x.links.Budget().RetryTimeout(), c.offeredAt-c.since, c.offeredAt
	var wait time.Duration
	switch {
	case c.isPolled():
		wait = timers.Poll.Wait(max(timers.FirstPoll, 4*timeout), c.tries, waited)
	case c.needing:
		from = max(from, x.shipments[c.blob].stagedAt)
		if c.offeredAt >= x.answeredOfferAt {
			from = max(from, x.answeredAt)
		}
		wait = timers.Silence.Wait(timeout+timers.OwnersFetch+pace.Transfer(int(c.blob.Size), ownersRate), c.tries/3, waited)
	default:
		wait = timers.Refusal.Wait(timeout+timers.OwnersFetch, c.tries, waited)
	}
	c.alarm.Set(x.env.Host, max(from+wait, x.links.Overload().Postponed(c.via, c.offeredAt)), func() {
		// Its answers may be queued behind those of the claims before it, which are still coming.
		if c.needing && c.offeredAt >= x.answeredOfferAt && x.answeredAt > from {
			x.review(c)
			return
		}
		if x.hopeless(c) {
			x.book.abandon(c.enclosure)
			return
		}
		c.tries++
		x.enqueue(c)
		x.flush()
	})
}

func (x *Claimer) enqueue(c *claim) {
	poll := c.isPolled()
	switch {
	case c.queued && (poll || !c.polling) || !c.started || c.acked:
	case poll:
		c.queued, c.polling, x.polls = true, true, append(x.polls, c)
	default:
		c.queued, c.polling, x.retries = true, false, append(x.retries, c)
	}
}

// flush offers the claims that are due, within the link's budget.
func (x *Claimer) flush() {
	for c := firstDue(&x.retries); c != nil && x.letters.mayUpload(); c = firstDue(&x.retries) {
		if wait := x.links.Budget().Wait(budget.Retries); wait > 0 {
			x.nextFlush.NoLater(x.env.Host, x.env.Now()+wait, x.flush)
			break
		}
		x.retries = pace.Shift(x.retries)
		x.offerAgain(c, budget.Retries)
	}
	x.letters.servePolls()
}

// firstDue drops the claims at a queue's head that have since moved on. It returns nil if none is left.
func firstDue(queue *[]*claim) *claim {
	for ; len(*queue) > 0; *queue = pace.Shift(*queue) {
		if c := (*queue)[0]; c.queued && !c.acked {
			return c
		}
	}
	return nil
}

func (x *Claimer) offerAgain(c *claim, class budget.Class) {
	ways := x.letters.ways(c.enclosure.stream)
	path := ways[(slices.Index(ways, c.via)+1)%len(ways)]
	if entry := x.uploads.Entry(c.blob); c.via == nil && entry != nil {
		path = entry
	}
	if !c.secure && c.tries > len(ways) && !slices.Contains(c.refused[:], true) && !slices.Contains(c.lacking[:], true) && x.letters.fresh.Vouched() {
		x.links.Detour(x.env.CellOf(c.enclosure.stream.to))
	}
	x.links.Budget().Charge(class, x.offer(c, path))
	x.book.askedAbout(c.enclosure)
	x.review(c)
}

// termsOf is nil while the device has no usable card for the key that the letter was sealed to.
func (x *Claimer) termsOf(c *claim) *wire.OldClaim {
	e := c.enclosure
	to := x.letters.cards.Usable(e.stream.to)
	if to == nil || to.KeyID() != e.toKey {
		return nil
	}
	if c.terms == nil {
		c.terms = &wire.OldClaim{
			From: roster.KeyOf(x.env.Identity.Key), To: to.Name, ToKey: e.toKey, Recipient: to.Key,
			Subject: wire.Subject{Blob: c.blob, Segment: e.segment, Seq: e.seq},
		}
		proof.SignClaim(x.env.Identity.Key, c.terms)
		id := proof.ClaimID(c.terms)
		x.byID[id] = append(x.byID[id], c)
	}
	return c.terms
}

// offer returns what it has cost the link.
func (x *Claimer) offer(c *claim, p *links.Path) (cost int) {
	c.queued, c.offeredAt, c.via = false, x.env.Now(), p
	wasRefused := trues(c.refused) >= 2
	c.refused, c.lacking, c.spoiled, c.letterShown, c.nonce = [3]bool{}, [3]bool{}, [3]bool{}, false, 0
	terms := x.termsOf(c)
	if terms == nil {
		x.setNeeding(c, false)
		x.explain(c, wire.RecipientRevoked.String())
		x.letters.cards.Search(c.enclosure.stream.to)
		return 0
	}
	if c.tries > 0 || !c.needing {
		c.nonce = 1 + x.env.Chance.Uint64N(1<<28-1)
	}
	if wasRefused {
		x.showLetter(c, p) // so that the owners can ask the recipient whether it still wants the blob
	}
	frame := &wire.OldOfferClaim{Claim: *terms, Nonce: c.nonce}
	if c.tries > 0 {
		return x.letters.repeat(p, frame)
	}
	p.Send(frame)
	return links.Cost(frame)
}

// hurry offers again, at once, the claims for which a wait has become pointless.
func (x *Claimer) hurry(due func(*claim) bool) {
	for _, sh := range x.order {
		for _, c := range sh.claims {
			if c.started && due(c) && (!c.needing || !x.uploads.Busy(c.blob) || x.uploads.Entry(c.blob) != nil) {
				c.tries, c.via = min(c.tries, 1), nil
				x.enqueue(c)
			}
		}
	}
	x.takeTurns()
	x.flush()
}

func (x *Claimer) mayPoll(c *claim) bool {
	return !c.isPolled() || c.terms == nil || x.env.Now()-c.offeredAt > timers.ReconnectPoll
}

// resume starts again after the links or the gate had stopped everything.
func (x *Claimer) resume() {
	x.hurry(x.mayPoll)
	x.uploads.Resume()
}

// pathsLost does not wait for answers that would have come over paths that have closed.
func (x *Claimer) pathsLost(lost []*links.Path) {
	x.uploads.PathsLost()
	x.hurry(func(c *claim) bool { return slices.Contains(lost, c.via) && x.mayPoll(c) })
}

// followRoster is Transmitter.FollowRoster for claims. It takes back a "saved" that is not on disk yet.
func (x *Claimer) followRoster(old *roster.Roster) {
	x.hurry(func(c *claim) bool {
		to, moved := c.enclosure.stream.to, false
		for seat, owner := range x.env.CellOf(to).Relays {
			if owner.Key != old.Cells[old.Home(to)].Relays[seat].Key {
				c.vouched[seat], moved = false, true
			}
		}
		if moved && c.saved && !c.acked && c.shown < report.Saved {
			c.saved, c.era = false, c.era+1
			x.setSecure(c, false)
			x.book.save(c.enclosure)
		}
		if moved {
			c.since = x.env.Now()
		}
		if moved && trues(c.vouched) < 2 {
			c.doubt()
		}
		return moved || !c.secure
	})
}
