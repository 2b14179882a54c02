package claims

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// TakeOffer answers a sender's claim. The entry relay may be lying about the device.
//
// A refusal may make the recipient ask for the blob, though perhaps only for a few seconds. Room is lent while it
// asks, so the offer is then looked at again.
func (t *Table) TakeOffer(from node.Origin, device roster.Key, f *wire.OfferClaim) {
	c := t.takeOffer(from, device, f)
	if !c.asked {
		return
	}
	c.asked = false
	t.Node.Host.After(timers.AfterQuestion, func() {
		if t.claims[c.ref] == nil && t.mayLend(c) {
			t.takeOffer(from, device, f)
		}
	})
}

// lookUp returns the table's claim with some terms, or else a new one that is not admitted.
func (t *Table) lookUp(terms *wire.Claim, sender roster.Key, body bool) *claim {
	c := newClaim(terms, sender)
	if known := t.claims[c.ref]; known != nil {
		return known
	}
	c.message, c.body = t.findMessage(c), body
	return c
}

func (t *Table) takeOffer(from node.Origin, device roster.Key, f *wire.OfferClaim) *claim {
	c, sender := t.lookUp(&f.Claim, device, f.Body), t.Cards.Check(f.Card)
	refused := t.mayUpload(from, c, sender)
	if refused == wire.None {
		c.heardFrom(from)
		if !from.IsCarried() {
			c.noteCover(from, f.HasCover)
		}
		if c.message != acknowledged && c.isMessageAck(f.Ack) && t.signed(f.Ack) {
			t.takeAck(c, f.Ack, mailbox.Arrival{})
		}
	}
	if refused == wire.None || refused == wire.EnrollerRetired { // such a sender may upload nothing, but still learns what has arrived
		if acks := t.acksEnding(c); acks != nil {
			for _, ack := range acks {
				t.Reply(from, &wire.Delivered{Answer: ack.Answer})
			}
			return c
		}
	}
	if refused == wire.None {
		refused = t.admit(c, sender)
		t.takeCover(c, f.Cover)
		if t.has(c) && !c.promised() && !c.lent && c.carried != from.IsCarried() {
			c.carried = from.IsCarried()
			t.save(c)
		}
	}
	status := &wire.ClaimStatus{Claim: c.ref.ID, Reason: refused, Vouch: wire.Vouch{Seat: max(t.Node.Seat(), 0)}}
	switch {
	case refused != wire.None:
		t.Node.Counters.Refused[refused]++
	case t.awaitsCover(c) && !from.IsCarried():
		if t.fetch(c, from, sender); !f.HasCover { // silence has the sender try another relay
			return c
		}
		if status.State = wire.LacksLetter; f.Ack == nil {
			t.Reply(from, &wire.Delivered{Answer: t.messageAck(c).Answer})
		}
		t.showRefusal(c)
	case c.state() == wire.ClaimHeld && from.IsCarried(): // the receipt would go to a link that has not asked
		return c
	case c.state() == wire.ClaimHeld:
		t.giveReceipt(c)
		return c
	default:
		t.fetch(c, from, sender)
		status.State = c.state()
		if status.State == wire.ClaimHeld || f.Nonce == 0 {
			return c
		}
	}
	if pair := t.pairs.With(device); pair != nil {
		status.Vouch.Proof = pair.ClaimLacks(status, f.Nonce)
		t.Reply(from, status)
	}
	return c
}

func (t *Table) fetch(c *claim, from node.Origin, sender *card.Card) {
	if from.Entry != nil {
		c.copy.FetchNow(from.Entry.Peer())
	}
	t.fetchFromCell(c, t.Node.Roster().Home(sender.Name))
	t.fetchFromCell(c, t.Node.Cell())
	t.tryToHold(c)
}

// mayUpload checks the standing of both ends. A sender whose recipient is revoked is shown the card.
func (t *Table) mayUpload(from node.Origin, c *claim, sender *card.Card) wire.Reason {
	route := &c.Route
	switch {
	case sender == nil || sender.Key != c.sender || sender.Name != route.From || sender.KeyID() != route.FromKey:
		return wire.BadCard
	case c.Form == wire.Converted || !c.wellFormed():
		return wire.BadProof
	case t.Cards.View(route.To).Excludes(route.ToKey):
		t.Reply(from, t.Cards.Answer(route.To))
		return wire.RecipientRevoked
	case !t.Node.Owns(route.To):
		return wire.NotOwner
	case !t.Mail.KnowsEveryRecord():
		return wire.CatchingUp
	}
	return t.Cards.MayUpload(sender)
}

// wellFormed keeps claims small, so that a manifest of them fits in a frame.
func (c *claim) wellFormed() bool { return c.Form == wire.Converted || len(c.Proof) == 0 }

// admit puts a claim into the table, unless it is there or does not fit.
func (t *Table) admit(c *claim, sender *card.Card) wire.Reason {
	noRoom := t.blobs.RoomFor(c.Blob)
	if t.has(c) {
		t.renew(c)
		if c.held {
			return wire.None
		}
		return noRoom
	}
	if noRoom != wire.None {
		t.askRecipient(c)
		return noRoom
	}
	if t.roomFor(c, 1) != wire.None {
		t.weed(c)
	}
	overQuota := t.roomFor(c, 1)
	if overQuota != wire.None && !t.mayLend(c) {
		t.askRecipient(c)
		return overQuota
	}
	if !letter.ClaimSigned(c.sender, &c.Claim) {
		return wire.BadProof
	}
	t.add(c, sender)
	if overQuota == wire.None {
		t.keep(c)
	} else {
		t.lend(c)
	}
	return wire.None
}

func (t *Table) add(c *claim, sender *card.Card) {
	c.offeredAt = t.Node.Host.Clock().Wall
	t.refused.Delete(c.ref.ID)
	t.Mail.KeepSender(sender)
	t.enter(c)
	t.noticeLater(c)
}

// renew puts off the expiry of a claim that is offered again.
func (t *Table) renew(c *claim) {
	if now := t.Node.Host.Clock().Wall; !c.promised() && !c.lent && now.Sub(c.offeredAt) > time.Hour {
		c.offeredAt = now
		t.save(c)
	}
}

// giveReceipt proves to the sender that the claim and its whole blob are on disk.
func (t *Table) giveReceipt(c *claim) {
	pair := t.pairs.With(c.sender)
	if c.origin == nil || c.state() != wire.ClaimHeld || t.awaitsCover(c) || pair == nil || !t.Mail.KnowsEveryRecord() || !t.Node.Owns(c.Route.To) {
		return
	}
	version, to := t.Node.Version(), *c.origin
	vouch := wire.Vouch{Seat: t.Node.Seat(), Version: version, Proof: pair.Receipt(c.ref, version, t.Mesh.Stamps())}
	t.Mesh.ReceiptOnDisk(func() {
		if version == t.Node.Version() && c.held && c.copy.Synced() {
			t.Reply(to, &wire.ClaimStatus{Claim: c.ref.ID, State: wire.ClaimHeld, Vouch: vouch})
		} else {
			t.giveReceipt(c)
		}
	})
}

// TellSenders shows a lost phone's new card to those whose blobs wait for it. Each is told by the way of its latest claims.
func (t *Table) TellSenders(name string) {
	view := t.Cards.View(name)
	for _, key := range slices.DeleteFunc(view.Keys(), func(key wire.KeyID) bool { return !view.Excludes(key) }) {
		for _, claims := range t.latestFromEach(mailbox.Address{Name: name, Key: key}) {
			told := make(map[node.Origin]bool)
			for _, c := range claims {
				if c.origin != nil && !told[*c.origin] {
					told[*c.origin] = true
					t.Reply(*c.origin, t.Cards.Answer(name))
				}
			}
		}
	}
}
