package outbox

import (
	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// takeStatus takes an owner's answer, which counts only with its proof.
func (x *claimer) takeStatus(p *links.Path, f *wire.ClaimStatus) {
	c := x.byID[f.Claim]
	if c == nil || !c.open() || c.terms == nil {
		return
	}
	to, seat := c.terms.Route.To, f.Vouch.Seat
	if f.State == wire.ClaimHeld {
		if stamps, ok := x.outbox.transmitter.checkReceipt(to, letter.ClaimRef(x.outbox.key(), c.terms), f.Vouch); ok {
			c.receipts[seat] = receipt{given: true, stamps: stamps}
			x.countReceipts(c)
		}
		return
	}
	pair := x.env.Pairs.With(x.env.CellOf(to).Relays[seat].Key)
	switch {
	case pair == nil || !pair.CheckClaimLacks(f, c.nonce):
	case f.State == wire.LacksBlob || f.State == wire.LacksLetter:
		x.takeLack(p, c, seat, f.State)
	case f.State != wire.ClaimRefused:
	case f.Reason == wire.BadCard || f.Reason == wire.BadProof:
		// The upload goes on, and the next offer takes another way.
		c.objections[seat] = findsFalse
		if c.objecting(findsFalse) >= 2 && c.need != secure {
			x.explain(c, f.Reason.String())
		}
	default:
		c.objections[seat] = refuses
		if c.objecting(refuses) >= 2 && c.objecting(lacksPart) == 0 && c.need != secure {
			x.setNeed(c, paused)
			x.explain(c, f.Reason.String())
			x.review(c)
		}
	}
}

// takeLack answers an owner that has admitted a claim, and cannot hold it yet. A saved blob goes up again
// only for two owners: one alone is being repaired, or lying.
func (x *claimer) takeLack(p *links.Path, c *claim, seat int, state wire.ClaimState) {
	if c.objections[seat] == lacksPart || !x.outbox.transmitter.mayUpload() {
		return
	}
	if state == wire.LacksLetter && c.message.ack != nil && !c.showedAll {
		x.outbox.transmitter.repeat(p, x.frameFor(c, true))
	}
	if c.nonce == 0 { // no answer was asked for, so this one may be old
		return
	}
	c.objections[seat], c.receipts[seat] = lacksPart, receipt{}
	switch lacking := c.objecting(lacksPart); {
	case c.need == secure && lacking == 2:
		c.receipts = receipts{}
		c.current, c.tries, c.since = false, 0, x.env.Now()
		x.setNeed(c, paused)
	case c.need == secure || lacking > 1:
		return
	}
	x.uploads.Again(c.blob, p)
	x.setNeed(c, staging)
	x.review(c)
}

// countReceipts counts none without a good freshness proof, as for a letter.
func (x *claimer) countReceipts(c *claim) {
	m, now := c.message, x.env.Now()
	if !c.open() || !c.receipts.paired() || m.stream.standing != addressed || !x.outbox.parts.Fresh.Vouched() {
		return
	}
	c.current = true
	if !m.saved {
		m.relays = c.receipts.vouchers(x.env.CellOf(m.row.Peer))
	}
	if c.need != secure {
		x.answeredAt = now
		if c.tries == 0 { // after a repeat this may answer the first offer, and so has overtaken nothing
			x.answeredOfferAt = c.offeredAt
		}
		c.tries, c.since, c.offeredAt, c.reason, c.line = 0, now, now, "", noLine
		x.setNeed(c, secure)
		x.review(c)
	}
	if c.state == report.Queued {
		x.setState(c, report.Saved)
	}
	x.endDoubt(c)
	x.outbox.vouch(m)
}

func (x *claimer) endDoubt(c *claim) {
	if c.doubted {
		c.doubted = false
		x.outbox.transmitter.countReceipts(c.message.stream)
		x.review(c)
	}
}

// takeAck takes the recipient's true answer to a claim.
func (x *claimer) takeAck(c *claim, a *wire.Answer) {
	m, wasSecure, retried := c.message, c.need == secure, c.tries > 0
	if wasSecure && retried {
		x.links.Budget().Charge(budget.Background, -4*answerBytes) // a poll that brings news pays for more
	}
	c.missed, c.reason = a.Kind == wire.FileMissed, ""
	c.alarm.Stop()
	x.setNeed(c, secure)
	x.setState(c, report.Delivered)
	x.endDoubt(c)
	if m.stage < acknowledged {
		x.outbox.transmitter.chaseAcks(m.stream, m.pos+1) // whoever answers a claim has its letter
	}
	if !wasSecure && retried {
		x.offerNextRefused(m.stream)
	}
}

// offerNextRefused follows the delivery of a blob that was never saved. It went through lent room, which
// is free again, so a full quota passes files at the pace of their recipient and not of the retries.
func (x *claimer) offerNextRefused(s *stream) {
	// An owner may not have seen the latest acks yet, so half of the room is left for those blobs.
	room := wire.LentBlobs / 2
	for _, m := range s.enclosed {
		for _, c := range m.claims {
			if c.need == secure || !c.started || room == 0 {
				continue
			}
			room--
			if c.need == paused && c.line == noLine && c.objecting(refuses) >= 2 {
				c.tries, c.since = 1, x.env.Now() // it may come just before its recipient asks for it
				x.enqueue(c)
			}
		}
	}
	x.flush()
}
