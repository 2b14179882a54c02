package send

import (
	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// TakeStatus takes an owner's answer, which counts only with its proof.
func (x *Claimer) TakeStatus(p *links.Path, f *wire.OldClaimStatus) {
	for _, c := range x.byID[f.Claim] {
		if !c.acked && c.terms != nil {
			x.takeStatus(p, c, f)
		}
	}
}

func (x *Claimer) takeStatus(p *links.Path, c *claim, f *wire.OldClaimStatus) {
	seat := f.Vouch.Seat
	pair := x.env.Pairs.With(x.env.CellOf(c.terms.To).Relays[seat].Key)
	switch {
	case pair == nil:
	case f.State == wire.ClaimHeld:
		stamps, ok := pair.CheckOldReceipt(proof.ClaimContent(c.terms), f.Vouch.Version, f.Vouch.Proof)
		if ok && f.Vouch.Version <= x.env.Roster().Version {
			c.vouched[seat], c.stamps[seat] = true, stamps
			x.countReceipts(c)
		}
	case !pair.CheckLacks(f, c.nonce):
	case f.State == wire.ClaimRefused && (f.Reason == wire.BadCard || f.Reason == wire.BadProof):
		// The entry relay adds the card, and can spoil it or the signature. So the upload goes on, and the
		// next offer takes another way.
		c.spoiled[seat] = true
		if trues(c.spoiled) >= 2 && !c.secure {
			x.explain(c, f.Reason.String())
		}
	case f.State == wire.ClaimRefused:
		c.refused[seat] = true
		if trues(c.refused) >= 2 && trues(c.lacking) == 0 && !c.secure {
			x.setNeeding(c, false)
			x.explain(c, f.Reason.String())
			x.review(c)
			// A refusal hides whether the owners still know the letter, which a restored recipient must be shown.
			if e := c.enclosure; e.header != nil && e.segment != e.ack.Segment {
				x.book.moveToAck(e)
			}
		}
	default:
		x.takeLack(p, c, seat, f.State)
	}
}

func trues(flags [3]bool) (count int) {
	for _, flag := range flags {
		if flag {
			count++
		}
	}
	return count
}

// takeLack answers an owner that has admitted a claim, and cannot hold it yet. A saved blob goes up again
// only for two owners: one alone is being repaired, or lying.
func (x *Claimer) takeLack(p *links.Path, c *claim, seat int, state wire.ClaimState) {
	if c.lacking[seat] || !x.letters.mayUpload() {
		return
	}
	e := c.enclosure
	if state == wire.LacksLetter && e.header != nil && e.segment != e.ack.Segment && (!c.secure || trues(c.lacking) == 1) {
		x.book.moveToAck(e)
		return
	}
	if state == wire.LacksLetter {
		x.showLetter(c, p)
	}
	c.lacking[seat], c.vouched[seat] = true, false
	if c.secure && trues(c.lacking) == 2 || !c.secure && trues(c.lacking) == 1 {
		if c.secure {
			c.vouched, c.current, c.tries, c.since = [3]bool{}, false, 0, x.env.Now()
		}
		x.setSecure(c, false)
		x.uploads.Again(c.blob, p)
		x.setNeeding(c, true)
		x.review(c)
	}
}

// showLetter gives the owners the ack of a letter that is delivered, which they may have trimmed.
func (x *Claimer) showLetter(c *claim, p *links.Path) {
	e := c.enclosure
	if e.header == nil || c.letterShown {
		return
	}
	c.letterShown = true
	opening := &wire.Opening{Header: *e.header}
	proof.SignHeader(x.env.Identity.Key, e.ack.Segment, &opening.Header)
	p.Send(&wire.OldOffer{To: e.stream.to, Holding: wire.Holding{Ack: e.ack}, Opening: opening})
}

// countReceipts is rule 7 for a claim.
func (x *Claimer) countReceipts(c *claim) {
	paired := false
	var names []string
	for seat, owner := range x.env.CellOf(c.enclosure.stream.to).Relays {
		next := (seat + 1) % len(c.vouched)
		paired = paired || c.vouched[seat] && c.vouched[next] && c.stamps[seat].Agree(c.stamps[next])
		if c.vouched[seat] {
			names = append(names, owner.Name)
		}
	}
	if !paired || !x.letters.fresh.Vouched() {
		return
	}
	c.current = true
	if !c.enclosure.vouched {
		c.enclosure.relays = names
		defer x.book.vouch(c.enclosure)
	}
	if c.doubted {
		c.doubted = false
		x.letters.countReceipts(c.enclosure.stream)
		x.review(c)
	}
	if c.secure {
		return
	}
	x.answeredAt, x.answeredOfferAt = x.env.Now(), c.offeredAt
	c.tries, c.since, c.offeredAt, c.reason, c.queued = 0, x.env.Now(), x.env.Now(), "", false
	x.setSecure(c, true)
	x.review(c)
	if !c.saved {
		c.saved = true
		x.book.claimMoved(c)
	}
}

// countAllReceipts counts those that came while the device had no good freshness proof.
func (x *Claimer) countAllReceipts() {
	for _, sh := range x.order {
		for _, c := range sh.claims {
			x.countReceipts(c)
		}
	}
}

// TakeAck needs no owner: only the recipient can sign one. It is ignored once that key is known to have
// ended, since the message is then owed to the replacement.
func (x *Claimer) TakeAck(p *links.Path, f *wire.ClaimAck) {
	for _, c := range x.byID[f.Claim] {
		x.takeAck(p, c, f)
	}
}

func (x *Claimer) takeAck(p *links.Path, c *claim, f *wire.ClaimAck) {
	if c.terms == nil || c.acked || x.letters.cards.View(c.terms.To).Excludes(c.terms.ToKey) || !proof.CheckClaimAck(c.terms, f) {
		return
	}
	p.Earned()
	if c.secure && c.tries > 0 {
		x.links.Budget().Charge(budget.Background, -4*pollBytes) // a poll that brings news pays for more
	}
	if !c.secure && c.tries > 0 {
		defer x.offerNextRefused(c.enclosure.stream)
	}
	x.acknowledged(c, f)
	if c.doubted {
		x.letters.countReceipts(c.enclosure.stream)
	}
	if c.enclosure.header == nil {
		x.letters.TakeDelivered(p, f.Of(c.terms))
	}
}

func (x *Claimer) acknowledged(c *claim, f *wire.ClaimAck) {
	c.saved, c.acked, c.missed, c.reason = true, true, f.Missed, ""
	x.setSecure(c, true)
	x.review(c)
	x.book.claimMoved(c)
}

// offerNextRefused follows the delivery of a blob that was never saved. It went through lent room, which
// is free again, so a full quota passes files at the pace of their recipient and not of the retries.
func (x *Claimer) offerNextRefused(s *stream) {
	// An owner may not have seen the latest acks yet, so half of the room is left for those blobs.
	room := wire.LentBlobs / 2
	for _, e := range s.enclosures {
		for _, c := range e.claims {
			if c.secure || !c.started || room == 0 {
				continue
			}
			room--
			if !c.needing && !c.queued && trues(c.refused) >= 2 {
				c.tries, c.since = 1, x.env.Now() // it may come just before its recipient asks for it
				x.enqueue(c)
			}
		}
	}
	x.flush()
}
