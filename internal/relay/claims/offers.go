package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// TakeOffer answers a sender's claim. The entry relay may be lying about the device.
//
// A refusal may make the recipient ask for the blob, though perhaps only for a few seconds. Room is lent while it
// asks, so the offer is then looked at again.
func (t *Table) TakeOffer(from node.Origin, device roster.Key, f *wire.OldOfferClaim) {
	terms := f.Claim
	terms.From = device
	t.takeOffer(from, device, f)
	if c, refused := t.refused.Get(proof.ClaimID(&terms)); refused && c.asked {
		c.asked = false
		t.Node.Host.After(timers.AfterQuestion, func() {
			if t.claims[c.id] == nil && t.mayLend(&terms) {
				t.takeOffer(from, device, f)
			}
		})
	}
}

func (t *Table) takeOffer(from node.Origin, device roster.Key, f *wire.OldOfferClaim) {
	terms := f.Claim
	terms.From = device
	status := &wire.OldClaimStatus{Claim: proof.ClaimID(&terms), Vouch: wire.Vouch{Seat: max(t.Node.Seat(), 0)}}
	if ack := t.ackOf(&terms); ack != nil {
		t.acknowledgeLetter(&terms, ack) // a restored sender may have brought it back
		t.Reply(from, ack)
		if t.Cards.View(terms.To).Excludes(terms.ToKey) {
			status.State = wire.ClaimAcked
			t.replyWithProof(from, device, status, f.Nonce)
		}
		return
	}
	c, home, refused := t.admit(from, &terms, f.Card)
	if c != nil {
		c.origin, c.heard = from, true
		if c.held {
			t.giveReceipt(c)
			return
		}
		if from.Entry != nil {
			c.copy.FetchNow(from.Entry.Peer())
		}
		t.fetchFromCell(c, home)
		t.fetchFromCell(c, t.Node.Cell())
		t.tryToHold(c)
		if c.held || f.Nonce == 0 {
			return
		}
		status.State = t.state(c)
	} else {
		status.Reason = refused
		t.Node.Counters.Refused[refused]++
	}
	t.replyWithProof(from, device, status, f.Nonce)
}

func (t *Table) replyWithProof(to node.Origin, device roster.Key, status *wire.OldClaimStatus, nonce uint64) {
	if pair := t.pairs.With(device); pair != nil {
		status.Vouch.Proof = pair.Lacks(status, nonce)
		t.Reply(to, status)
	}
}

// admit returns the claim, old or new, and its sender's home cell.
func (t *Table) admit(from node.Origin, terms *wire.OldClaim, senderCard []byte) (c *claim, home int, refused wire.Reason) {
	sender := t.Cards.Check(senderCard)
	if sender == nil || sender.Key != terms.From {
		return nil, 0, wire.BadCard
	}
	home, c = t.Node.Roster().Home(sender.Name), t.claims[proof.ClaimID(terms)]
	if refused := t.mayUpload(from, terms, t.Cards.MayUpload(sender)); refused != wire.None {
		return nil, 0, refused
	}
	if c != nil {
		t.renew(c)
		if refused := t.blobs.RoomFor(terms.Blob); refused != wire.None && !c.held {
			c.origin, c.heard = from, true
			return nil, 0, refused
		}
		return c, home, wire.None
	}
	if refused := t.blobs.RoomFor(terms.Blob); refused != wire.None {
		t.askRecipient(&claim{OldClaim: *terms, origin: from, heard: true})
		return nil, 0, refused
	}
	if t.roomFor(terms, 1) != wire.None {
		t.weed(terms)
	}
	overQuota := t.roomFor(terms, 1)
	if overQuota != wire.None && !t.mayLend(terms) {
		t.askRecipient(&claim{OldClaim: *terms, origin: from, heard: true})
		return nil, 0, overQuota
	}
	if !proof.CheckClaim(terms) {
		return nil, 0, wire.BadProof
	}
	c = t.add(terms)
	if overQuota == wire.None {
		t.keep(c)
	} else {
		t.lend(c)
	}
	return c, home, wire.None
}

// mayUpload checks the standing of both ends. A sender whose recipient is revoked is shown the card.
func (t *Table) mayUpload(from node.Origin, terms *wire.OldClaim, sender wire.Reason) wire.Reason {
	switch v := t.Cards.View(terms.To); {
	case v.Excludes(terms.ToKey):
		t.Reply(from, t.Cards.Answer(terms.To))
		return wire.RecipientRevoked
	case !t.Node.Owns(terms.To):
		return wire.NotOwner
	case v.Holds(terms.ToKey) && v.Holder.Key != terms.Recipient:
		return wire.BadProof
	}
	return sender
}

func (t *Table) add(terms *wire.OldClaim) *claim {
	c := &claim{OldClaim: *terms, offeredAt: t.Node.Host.Clock().Wall}
	t.enter(c)
	t.noticeLater(c)
	return c
}

// renew puts off the expiry of a claim that is offered again.
func (t *Table) renew(c *claim) {
	if now := t.Node.Host.Clock().Wall; !c.promised() && !c.lent && now.Sub(c.offeredAt) > time.Hour {
		c.offeredAt = now
		t.save(c)
	}
}

// giveReceipt is rule 7 for a claim.
func (t *Table) giveReceipt(c *claim) {
	pair := t.pairs.With(c.From)
	if !c.heard || !c.held || pair == nil || !t.Ready() || !t.Node.Owns(c.To) {
		return
	}
	version, to := t.Node.Version(), c.origin
	vouch := wire.Vouch{Seat: t.Node.Seat(), Version: version, Proof: pair.OldReceipt(proof.ClaimContent(&c.OldClaim), version, t.Mesh.Stamps())}
	t.Mesh.ReceiptOnDisk(func() {
		if version == t.Node.Version() && c.held {
			t.Reply(to, &wire.OldClaimStatus{Claim: c.id, State: wire.ClaimHeld, Vouch: vouch})
		} else {
			t.giveReceipt(c)
		}
	})
}

// TellSenders shows a lost phone's new card to those whose blobs wait for it.
func (t *Table) TellSenders(name string) {
	if t.Cards.HasOnlyItsFirstCard(name) {
		return
	}
	view := t.Cards.View(name)
	told := make(map[node.Origin]bool)
	for _, record := range view.Records() {
		for _, c := range t.byRecipient[record.Key] {
			if c.heard && c.To == name && view.Excludes(c.ToKey) && !told[c.origin] {
				told[c.origin] = true
				t.Reply(c.origin, t.Cards.Answer(name))
			}
		}
	}
}
