// Package owner answers what devices ask of a cell's relays: it takes uploads and offers, gives
// receipts and freshness proofs, and passes a recipient's ack to the sender.
package owner

import (
	"crypto/ed25519"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/replicate"
	"tideline.example/driftwood/roster"
)

// Config is what an Owner works with.
type Config struct {
	Node       *node.Node
	Mesh       *mesh.Mesh
	Cards      *cards.Directory
	Mail       *mailstore.Store
	Replicator *replicate.Replicator
	Key        ed25519.PrivateKey
	// Local takes an answer for a device whose entry relay is this one.
	Local func(ticket uint64, answer wire.Frame)
	// Claimed takes a claim on a blob.
	Claimed func(from node.Origin, device roster.Key, f *wire.OldOfferClaim)
}

// An Owner serves requests, whichever relay they entered through.
type Owner struct {
	node       *node.Node
	mesh       *mesh.Mesh
	cards      *cards.Directory
	mail       *mailstore.Store
	replicator *replicate.Replicator
	local      func(uint64, wire.Frame)
	claimed    func(node.Origin, roster.Key, *wire.OldOfferClaim)
	pairs      *proof.Pairs
	signatures pace.Ration
	repairs    pace.Ration
}

// Any device of the network may ask any relay for a freshness proof, and a key that was forgotten
// costs more than the rest of the request. Each takes about 110 bytes.
const rememberedDevices = 1 << 18

// New returns an Owner.
func New(c Config) *Owner {
	return &Owner{
		node: c.Node, mesh: c.Mesh, cards: c.Cards, mail: c.Mail, replicator: c.Replicator, local: c.Local, claimed: c.Claimed,
		pairs: proof.NewPairs(c.Key, rememberedDevices),
	}
}

// Serve answers what a device sent through an entry relay, which may be lying about both.
func (o *Owner) Serve(from node.Origin, device roster.Key, frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.OldUpload:
		o.refuse(from, f.Segment, o.takeUpload(from, device, f))
	case *wire.OldOffer:
		o.refuse(from, f.Segment, o.takeOffer(from, device, f))
	case *wire.OldOfferClaim:
		o.claimed(from, device, f)
	case *wire.FreshnessRequest:
		o.proveFreshness(from, device, f)
	case *wire.Lookup:
		// A relay that does not own the name is asked only by one that does, for a second opinion.
		if o.cards.View(f.Name).Known() || o.cards.Complete() && o.replicator.Ready() {
			o.reply(from, o.cards.Answer(f.Name))
		}
	}
}

// RecipientAcked takes an ack from a segment's recipient, and passes it on to the other owners
// and to the sender.
func (o *Owner) RecipientAcked(seg *mailstore.Segment, f *wire.OldAcknowledge) {
	// The first tally tells the sender what its recipient runs. It needs a later one only if there is a doubt.
	var taken *wire.Taken
	if seg.Acked() == 0 || seg.Doubted() {
		taken = f.Taken()
	}
	isNew := seg.Acknowledge(f.Ack)
	seg.KeepTally(f)
	if !isNew {
		return
	}
	o.replicator.SpreadAck(seg, f.Tally)
	origins := seg.Origins()
	o.tellAck(origins[0], f.Ack, taken)
	// The ack goes back by the sender's other ways a moment later. Sent together, all could be lost in one
	// fade of the radio, and TCP would then hold up the next text on every way.
	for _, second := range origins[1:] {
		o.node.Host.After(wire.CopyDelay, func() { o.tellAck(second, f.Ack, taken) })
	}
}

// tellAck takes nil for an ack that goes without a tally.
func (o *Owner) tellAck(to node.Origin, ack wire.Ack, taken *wire.Taken) {
	if taken != nil {
		o.reply(to, taken)
	}
	o.reply(to, &wire.OldDelivered{Ack: ack})
}

// showAck is for a sender that names letters which are acknowledged.
func (o *Owner) showAck(to node.Origin, ack wire.Ack) { o.tellAck(to, ack, o.mail.Taken(ack.Segment)) }

// TellSenders shows a lost phone's new card to those who have mail waiting for it. Their next
// offer would find out too, but that may be hours away.
func (o *Owner) TellSenders(c *card.Card) {
	for _, origin := range o.mail.SendersToRevoked(c.Name) {
		o.reply(origin, o.cards.Answer(c.Name))
	}
}

func (o *Owner) refuse(to node.Origin, id wire.SegmentID, reason wire.Reason) {
	if reason != wire.None {
		o.node.Counters.Refused[reason]++
		o.reply(to, &wire.Refusal{Segment: id, Reason: reason})
	}
}

// Reply sends an answer of another part's towards a device.
func (o *Owner) Reply(to node.Origin, frame wire.Frame) { o.reply(to, frame) }

// reply sends an answer towards the device.
func (o *Owner) reply(to node.Origin, frame wire.Frame) {
	if to.Entry == nil {
		o.local(to.Ticket, frame)
	} else if to.Entry.Backlog() < mesh.MostBacklog {
		to.Entry.Send(&wire.Return{Ticket: to.Ticket, Frame: frame})
	}
}
