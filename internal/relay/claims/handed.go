package claims

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keyring"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
)

// The other end of a courier's manifest.

// TakeManifest admits what another relay hands on, and says what this one holds.
func (t *Table) TakeManifest(from *mesh.Contact, f *wire.ClaimManifest) {
	const itemSize, itemsATurn = 1 << 10, 16
	answer := &wire.ClaimHoldings{Round: f.Round, Version: t.Node.Version()}
	signers := keyring.New(t.Cards, f.Cards)
	shareCovers(f.Items)
	for items := range slices.Chunk(f.Items, itemsATurn) {
		t.Mesh.Enqueue(from, len(items)*itemSize, func(done func()) {
			claims, acks := t.needingChecks(items, signers)
			var claimSigned, ackSigned []bool
			t.Node.Host.Background(func() { claimSigned, ackSigned = signers.ClaimsSigned(claims), signers.AnswersSigned(acks) }, func() {
				signers.Learn()
				for i := range items {
					sender := signers.Card(items[i].Claim.Route.From, items[i].Claim.Route.FromKey)
					answer.Items = append(answer.Items, t.takeHanded(handed{&items[i], from, sender, claimSigned[i], ackSigned[i]}))
				}
				if len(answer.Items) == len(f.Items) && answer.Version == t.Node.Version() {
					answer.LostStore = t.Stamps.Lost()
					t.Mesh.AnswerOnDisk(from, answer)
				}
				done()
			})
		})
	}
}

// needingChecks has nil for a claim that is here already, as most are.
func (t *Table) needingChecks(items []wire.HandedClaim, signers *keyring.Ring) (claims []*wire.Claim, acks []*wire.Answer) {
	claims, acks = make([]*wire.Claim, len(items)), make([]*wire.Answer, len(items))
	for i := range items {
		terms := &items[i].Claim
		if sender := signers.Card(terms.Route.From, terms.Route.FromKey); sender == nil || t.claims[letter.ClaimRef(sender.Key, terms)] == nil {
			claims[i] = terms
		}
		if ack := items[i].Ack; ack != nil {
			acks[i] = &ack.Answer
			signers.AddSigner(acks[i])
		}
	}
	return claims, acks
}

// A handed claim is one whose signatures have been checked.
type handed struct {
	*wire.HandedClaim
	from              *mesh.Contact
	sender            *card.Card // nil if none came that is good
	signed, ackSigned bool
}

// takeHanded does not ask whether the sender is revoked: that stops uploads, not custody.
func (t *Table) takeHanded(h handed) wire.ClaimHolding {
	if h.sender == nil || !t.Node.Owns(h.Claim.Route.To) {
		return wire.ClaimHolding{State: wire.ClaimRefused}
	}
	c := t.lookUp(&h.Claim, h.sender.Key, h.Body)
	if h.ackSigned && c.isMessageAck(&h.Ack.Answer) {
		t.takeAck(c, &h.Ack.Answer, mailbox.HandedBy(h.Ack, h.from.Link().Peer()))
	}
	if acks := t.acksEnding(c); acks != nil {
		return wire.ClaimHolding{State: wire.ClaimAcked, Acks: acks}
	}
	switch {
	case t.has(c) && !c.lent:
		t.renew(c)
	case !t.has(c) && (!h.signed || !c.wellFormed()):
		return wire.ClaimHolding{State: wire.ClaimRefused}
	case c.message == absent:
		return wire.ClaimHolding{State: c.state()}
	case t.blobs.RoomFor(c.Blob) != wire.None || !t.roomForHanded(h.from, c):
		t.askRecipient(c)
		return wire.ClaimHolding{State: wire.ClaimRefused}
	case t.has(c):
		t.keep(c)
	default:
		t.add(c, h.sender)
		t.keep(c)
	}
	c.handed = true
	t.takeCover(c, h.Cover)
	c.copy.Offered(h.from)
	t.tryToHold(c)
	return wire.ClaimHolding{State: c.state()}
}

// roomForHanded lets a blob that its recipient asks for past the quotas. It may be a body, and then the
// claims that fill them can end only after it.
func (t *Table) roomForHanded(from *mesh.Contact, c *claim) bool {
	return t.roomFor(c, handOffFactor*t.Leeway(from)) == wire.None || t.isAskedFor(c)
}
