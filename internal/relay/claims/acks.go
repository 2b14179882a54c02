package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// TakeAck takes an ack from the recipient, and passes it on to the other owners and the sender. It
// also takes one that another owner passes on.
func (t *Table) TakeAck(from *mesh.Contact, ack *wire.ClaimAck) {
	c := t.claims[ack.Claim]
	if c == nil {
		c, _ = t.refused.Get(ack.Claim)
		t.refused.Delete(ack.Claim)
	}
	if c == nil || !t.acknowledge(c, ack) {
		return
	}
	if r := t.recipients[c.Recipient]; r != nil {
		r.questions = pace.Ration{}
	}
	if from.Session() == nil {
		return
	}
	for _, mate := range t.Mesh.Cell(t.Node.Roster().Home(c.To)) {
		if mate != nil {
			mate.Send(ack)
		}
	}
	if c.heard {
		t.Reply(c.origin, ack)
	}
}

// acknowledge is the only way in which an owner gives up a held claim. A key that has lost its name
// acknowledges nothing, or its thief could keep the blob from the replacement.
func (t *Table) acknowledge(c *claim, ack *wire.ClaimAck) bool {
	if t.Cards.View(c.To).Gone(c.ToKey) || !proof.CheckClaimAck(&c.OldClaim, ack) {
		return false
	}
	t.keepAck(c.From, &keptAck{KeptClaimAck: wire.KeptClaimAck{Claim: c.OldClaim, Ack: *ack, At: t.Node.Host.Clock().Wall}, counts: true})
	t.acknowledgeLetter(&c.OldClaim, ack)
	if t.claims[c.id] == c {
		t.drop(c)
	}
	return true
}

// acknowledgeLetter keeps a letter from waiting here without its blob.
func (t *Table) acknowledgeLetter(c *wire.OldClaim, ack *wire.ClaimAck) {
	if seg := t.Mail.Segment(c.Segment); seg != nil {
		seg.Acknowledge(ack.Of(c))
	} else {
		t.Mail.RememberAck(ack.Of(c))
	}
}

// A recipient learns of a blob from its letter. It needs a notice only if its ack was lost, or if it
// was restored and has forgotten the letter.

// A recipient is a device that has asked for its mail.
type recipient struct {
	*mesh.Contact
	name      string
	questions pace.Ration
}

// linkTo is the way to a claim's recipient, or nil.
func (t *Table) linkTo(c *wire.OldClaim) *mesh.Contact {
	if link := t.Serving(c.To); link != nil && link.Link().Peer() == c.Recipient {
		return link
	}
	return nil
}

func (t *Table) isAskedFor(c *wire.OldClaim) bool { return t.blobs.AskedOn(c.Blob, t.linkTo(c)) }

// Questions take the recipient's link, so those that bring no ack are rationed.
const questionGap, questionBurst = time.Second / 2, 8

// askRecipient follows the refusal of a claim. Its recipient may have declined the blob, or have it
// already, and then the claim needs no room.
func (t *Table) askRecipient(c *claim) {
	terms := &c.OldClaim
	c.id = proof.ClaimID(terms)
	t.refused.Put(c.id, c)
	link := t.linkTo(terms)
	if link == nil {
		return
	}
	if t.recipients[terms.Recipient] == nil {
		t.RecipientAsked(terms.To, link) // it was forgotten while the mail passed from one copy of it to another
	}
	if t.letterOf(terms) == mailstore.LetterWaiting || !t.recipients[terms.Recipient].questions.Take(t.Node.Host.Now(), questionGap, questionBurst) {
		return
	}
	c.asked = true
	link.Send(&wire.OldClaimNotice{Subject: c.Subject})
}

// RecipientAsked follows a device's request for its mail.
func (t *Table) RecipientAsked(name string, device *mesh.Contact) {
	key := device.Link().Peer()
	if known := t.recipients[key]; known != nil && known.Contact == device {
		return
	}
	t.recipients[key] = &recipient{Contact: device, name: name}
	for _, c := range t.byRecipient[key] {
		t.noticeLater(c)
	}
}

func (t *Table) noticeLater(c *claim) {
	c.notices = 0
	t.awaitAck(c)
}

func (t *Table) awaitAck(c *claim) {
	h := t.Node.Host
	// A long list is spread out, since notices have a small share of the device's link.
	first := timers.FirstClaimNotice + time.Duration(len(t.byRecipient[c.Recipient]))*time.Second/4
	wait := pace.Backoff(first, c.notices, timers.SlowestClaimNotice)
	c.notice.Set(h, h.Now()+t.Node.Chance.Jitter(wait), func() {
		device := t.linkTo(&c.OldClaim)
		if device == nil && t.recipients[c.Recipient] == nil {
			return
		}
		if device != nil && t.letterOf(&c.OldClaim) == mailstore.LetterAcked && !t.isAskedFor(&c.OldClaim) {
			device.Send(&wire.OldClaimNotice{Subject: c.Subject})
			c.notices++
		} else {
			c.notices = min(c.notices+1, 2)
		}
		t.awaitAck(c)
	})
}
