package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A claim is offered again when its deadline passes, or when the links or the roster change.

// review sets the claim's alarm.
func (x *claimer) review(c *claim) {
	if !c.started || !c.open() || (c.need == staging && x.uploads.Busy(c.blob)) {
		c.alarm.Stop()
		return
	}
	const ownersRate = 8 << 20 // bytes a second, at least, between relays and to their disks
	timeout, waited, from := x.links.Budget().RetryTimeout(), c.offeredAt-c.since, c.offeredAt
	var wait time.Duration
	switch {
	case c.isPolled():
		wait = timers.Poll.Wait(max(timers.FirstPoll, 4*timeout), c.tries, waited)
	case c.need == staging:
		from = max(from, x.shipments[c.blob].stagedAt)
		if c.offeredAt >= x.answeredOfferAt {
			from = max(from, x.answeredAt)
		}
		wait = timers.Silence.Wait(timeout+timers.OwnersFetch+pace.Transfer(int(c.blob.Size), ownersRate), c.tries/3, waited)
	default:
		wait = timers.Refusal.Wait(timeout+timers.OwnersFetch, c.tries, waited)
	}
	c.alarm.Set(x.env.Host, max(from+wait, x.links.Overload().Postponed(c.via, c.offeredAt, c.tries)), func() {
		switch {
		case c.need == staging && c.offeredAt >= x.answeredOfferAt && x.answeredAt > from:
			x.review(c) // its answers may be queued behind those of the claims before it, which are still coming
		case x.hopeless(c):
			x.giveUp(c)
		default:
			c.tries++
			x.enqueue(c)
			x.flush()
		}
	})
}

func (x *claimer) enqueue(c *claim) {
	switch {
	case !c.started || !c.open() || c.line == laterRetries:
	case !c.isPolled():
		c.line, x.retries = laterRetries, append(x.retries, c)
	case c.line != polls:
		c.line, x.polls = polls, append(x.polls, c)
	}
}

// flush offers the claims that are due, within the link's budget.
func (x *claimer) flush() {
	for firstDue(&x.retries, laterRetries) != nil && x.outbox.transmitter.mayUpload() {
		if wait := x.links.Budget().Wait(budget.Retries); wait > 0 {
			x.nextFlush.NoLater(x.env.Host, x.env.Now()+wait, x.flush)
			break
		}
		c := x.retries[0]
		x.retries = pace.Shift(x.retries)
		x.offerAgain(c, budget.Retries)
	}
	x.outbox.transmitter.servePolls()
}

// firstDue drops the claims at a line's head that have since moved on. It returns nil if none is left.
func firstDue(claims *[]*claim, l line) *claim {
	for ; len(*claims) > 0; *claims = pace.Shift(*claims) {
		if c := (*claims)[0]; c.line == l && c.open() {
			return c
		}
	}
	return nil
}

func (x *claimer) offerAgain(c *claim, class budget.Class) {
	s := c.message.stream
	ways := x.outbox.transmitter.ways(s)
	path := newerWay(ways, c.via, c.offeredAt, ways[(slices.Index(ways, c.via)+1)%len(ways)])
	if entry := x.uploads.Entry(c.blob); c.via == nil && entry != nil {
		path = entry
	}
	silent := c.objecting(refuses)+c.objecting(lacksPart) == 0
	if c.need != secure && c.tries > len(ways) && silent && s.standing == addressed && x.outbox.parts.Fresh.Vouched() {
		x.links.Detour(x.env.CellOf(s.to))
	}
	x.links.Budget().Charge(class, x.offer(c, path))
	x.outbox.askedAboutClaims(c.message)
	x.review(c)
}

// termsOf signs the claim when it is first needed.
func (x *claimer) termsOf(c *claim) *wire.Claim {
	if c.terms == nil {
		m, id := c.message, x.env.Identity
		c.terms = &wire.Claim{
			Route: wire.Route{From: id.Name, FromKey: id.KeyID(), To: m.row.Peer, ToKey: m.toKey},
			Date:  m.ref.Date, Message: m.ref.ID, Blob: c.blob,
		}
		letter.SignClaim(id.Key, c.terms)
	}
	return c.terms
}

// offer returns what it has cost the link.
func (x *claimer) offer(c *claim, p *links.Path) (cost int) {
	c.line, c.offeredAt, c.via, c.nonce = noLine, x.env.Now(), p, 0
	clear(c.objections[:])
	if c.message.stream.standing != addressed {
		if c.need == staging {
			x.setNeed(c, paused)
		}
		x.explain(c, wire.RecipientRevoked.String())
		return 0
	}
	if c.tries > 0 || c.need != staging {
		c.nonce = 1 + x.env.Chance.Uint64N(1<<28-1)
	}
	frame := x.frameFor(c, c.terms == nil && c.state == report.Queued)
	if c.tries > 0 {
		return x.outbox.transmitter.repeat(p, frame)
	}
	p.Send(frame)
	return links.Cost(frame)
}

// frameFor can add the letter, if its ack may have had the owners delete it; see covers.go.
func (x *claimer) frameFor(c *claim, withCover bool) *wire.OfferClaim {
	m := c.message
	f := &wire.OfferClaim{Claim: *x.termsOf(c), Nonce: c.nonce, Ack: m.ack, Body: c == m.body(), HasCover: true}
	if c.showedAll = withCover && m.ack != nil; c.showedAll {
		f.Cover = x.outbox.coverOf(m)
	}
	return f
}

// hurry offers again, at once, the claims for which a wait has become pointless.
func (x *claimer) hurry(due func(*claim) bool) {
	x.each(func(c *claim) {
		awaitsTurn := c.need == staging && x.uploads.Busy(c.blob) && x.uploads.Entry(c.blob) == nil
		if c.started && due(c) && !awaitsTurn {
			c.tries, c.via = min(c.tries, 1), nil
			x.enqueue(c)
		}
	})
	x.takeTurns()
	x.flush()
}

func (x *claimer) each(visit func(*claim)) {
	for _, s := range x.outbox.active {
		for _, m := range s.enclosed {
			for _, c := range m.claims {
				visit(c)
			}
		}
	}
}

func (x *claimer) mayPoll(c *claim) bool {
	return !c.isPolled() || c.terms == nil || x.env.Now()-c.offeredAt > timers.ReconnectPoll
}

// resume starts again after the links or the gate had stopped everything.
func (x *claimer) resume() {
	x.hurry(x.mayPoll)
	x.uploads.Resume()
}

// pathsLost does not wait for answers that would have come over paths that have closed.
func (x *claimer) pathsLost(lost []*links.Path) {
	x.uploads.PathsLost()
	x.hurry(func(c *claim) bool { return slices.Contains(lost, c.via) && x.mayPoll(c) })
}

// forgetOwners drops the receipts of the owners that a roster has replaced, and takes back a "saved" that is not on disk yet.
func (x *claimer) forgetOwners(old *roster.Roster) {
	x.each(func(c *claim) {
		seats := changedSeats(old, x.env.Roster(), c.message.row.Peer)
		if len(seats) == 0 {
			return
		}
		for _, seat := range seats {
			c.receipts[seat], c.objections[seat] = receipt{}, noObjection
		}
		c.current, c.since = false, x.env.Now()
		if c.state == report.Saved && c.shown < report.Saved {
			c.state, c.era = report.Queued, c.era+1
			x.setNeed(c, paused)
			c.message.save(x.env.Store)
		}
		if len(c.receipts.vouchers(x.env.CellOf(c.message.row.Peer))) < 2 {
			c.doubt()
		}
	})
}

// followRoster offers new owners what the old ones had.
func (x *claimer) followRoster(old *roster.Roster) {
	x.hurry(func(c *claim) bool {
		return c.need != secure || len(changedSeats(old, x.env.Roster(), c.message.row.Peer)) > 0
	})
}
