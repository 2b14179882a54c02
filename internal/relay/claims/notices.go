package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A recipient learns of a blob from its letter. It needs a notice only if its ack was lost, or if it
// was restored and has forgotten the letter.

// A recipient is a device that has asked for its mail.
type recipient struct {
	*mesh.Contact
	questions pace.Ration
}

// linkTo is the way to a claim's recipient, or nil.
func (t *Table) linkTo(c *claim) *mesh.Contact {
	link := t.Serving(c.Route.To)
	if link == nil {
		return nil
	}
	if signer := t.Cards.Bearing(c.Route.To, c.Route.ToKey); signer == nil || signer.Key != link.Link().Peer() {
		return nil
	}
	return link
}

func (t *Table) isAskedFor(c *claim) bool { return t.blobs.AskedOn(c.Blob, t.linkTo(c)) }

func (t *Table) noticeOf(c *claim) *wire.ClaimNotice {
	notice := &wire.ClaimNotice{From: c.Route.From, Sender: c.sender, Message: c.Message, Blob: c.Blob}
	if k := t.messageAck(c); k != nil {
		notice.Ack = &k.Answer
	}
	notice.HasCover = t.hasCover(c.subject(c.Message))
	return notice
}

// Questions take the recipient's link, so those that bring no ack are rationed.
const questionGap, questionBurst = time.Second / 2, 8

// askRecipient follows the refusal of a claim. Its recipient may have declined the blob, or have it
// already, and then the claim needs no room.
func (t *Table) askRecipient(c *claim) {
	if earlier, refused := t.refused.Get(c.ref.ID); refused && c.origin == nil {
		c.origin = earlier.origin
	}
	t.refused.Put(c.ref.ID, c)
	link := t.linkTo(c)
	if link == nil {
		return
	}
	if t.recipients[c.Route.To] == nil {
		t.RecipientAsked(c.Route.To, link) // it was forgotten while the mail passed from one copy of it to another
	}
	if c.hasLetter() || !t.recipients[c.Route.To].questions.Take(t.Node.Host.Now(), questionGap, questionBurst) {
		return
	}
	c.asked = true
	link.Send(t.noticeOf(c))
}

// RecipientAsked follows a device's request for its mail.
func (t *Table) RecipientAsked(name string, device *mesh.Contact) {
	if known := t.recipients[name]; known != nil && known.Contact == device {
		return
	}
	t.recipients[name] = &recipient{Contact: device}
	t.sweep(job{"give notice", name}, t.byName.At(name), fewClaims, t.noticeLater)
}

// needsNotice is false while no enroller vouches for the sender, since a restored phone could not check the cover.
func (t *Table) needsNotice(c *claim) bool {
	return (c.message == acknowledged || c.message == notNeeded) && t.isProven(c.Route) && !t.isAskedFor(c) && !t.mayYetGetCover(c)
}

func (t *Table) noticeLater(c *claim) { t.awaitAck(c, 0) }

func (t *Table) awaitAck(c *claim, notices int) {
	// A long list is spread out, since notices have a small share of the device's link.
	first := timers.FirstClaimNotice + time.Duration(len(t.byName.Of(c.Route.To)))*time.Second/4
	wait := pace.Backoff(first, notices, timers.SlowestClaimNotice)
	t.Node.After(&c.notice, t.Node.Chance.Jitter(wait), func() {
		device := t.linkTo(c)
		if device == nil && (t.recipients[c.Route.To] == nil || c.box.Lost()) {
			return
		}
		if device != nil && t.needsNotice(c) {
			device.Send(t.noticeOf(c))
			t.awaitAck(c, notices+1)
		} else {
			t.awaitAck(c, min(notices+1, 2))
		}
	})
}
