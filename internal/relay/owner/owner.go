// Package owner answers what devices ask of a cell's relays: it takes uploads and offers, gives
// receipts and freshness proofs, passes a recipient's answers on, and replies to questions about them.
package owner

import (
	"crypto/ed25519"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mailbox"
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
	Mail       *mailbox.Store
	Replicator *replicate.Replicator
	Key        ed25519.PrivateKey
	// Derived, if set, has keys that this relay shares with devices, and need not derive again.
	Derived func(device roster.Key) (proof.RollKey, bool)
	// Local takes an answer for a device whose entry relay is this one.
	Local func(ticket uint64, answer wire.Frame)
	// Stored is told of each new letter, and of the link on which it came.
	Stored func(entry host.Link, sender string)
	// Claimed takes a claim on a blob.
	Claimed func(from node.Origin, device roster.Key, f *wire.OfferClaim)
	// Alarmed takes an alarm whose sender is proved.
	Alarmed func(f *wire.Alarm, sender *card.Card, forSeat bool)
	// PassAlarm takes one for another cell's device, for which this relay may stand in.
	PassAlarm func(*wire.Alarm)
}

// An Owner serves requests, whichever relay they entered through.
type Owner struct {
	node       *node.Node
	mesh       *mesh.Mesh
	cards      *cards.Directory
	mail       *mailbox.Store
	replicator *replicate.Replicator
	local      func(uint64, wire.Frame)
	stored     func(host.Link, string)
	claimed    func(node.Origin, roster.Key, *wire.OfferClaim)
	alarmed    func(*wire.Alarm, *card.Card, bool)
	passAlarm  func(*wire.Alarm)
	pairs      *proof.Pairs
	signatures pace.Ration
	shared     *recent.Map[sharedSigning, struct{}] // that have proved true
	spared     *recent.Map[wire.ID, struct{}]       // the latest letters of backlogs
	repairs    pace.Ration

	awaitingDisk int // of the frames given to Reply
	sync         syncWatch

	busyEntries busyEntries
}

// Any device of the network may ask any relay for a freshness proof, and a key that was forgotten
// costs more than the rest of the request. Each takes about 110 bytes.
const rememberedDevices = 1 << 18

// A sharedSigning is one key's signature on the letters of a bundle, which come with no tags.
type sharedSigning struct {
	key roster.Key
	letter.Signing
}

const rememberedSignings, rememberedSpared = 1 << 10, 1 << 13

// New returns an Owner.
func New(c Config) *Owner {
	pairs := proof.NewPairs(c.Key, rememberedDevices)
	pairs.BorrowFrom(c.Derived)
	return &Owner{
		node: c.Node, mesh: c.Mesh, cards: c.Cards, mail: c.Mail, replicator: c.Replicator, local: c.Local, stored: c.Stored, claimed: c.Claimed,
		alarmed: c.Alarmed, passAlarm: c.PassAlarm,
		pairs: pairs, shared: recent.New[sharedSigning, struct{}](rememberedSignings),
		spared: recent.New[wire.ID, struct{}](rememberedSpared),
	}
}

// Serve answers what a device sent through an entry relay, which may be lying about both.
func (o *Owner) Serve(from node.Origin, device roster.Key, frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Upload:
		o.serveUpload(from, device, f)
	case *wire.Alarm:
		o.serveAlarm(device, f)
	case *wire.Offer:
		o.serveOffer(from, device, f)
	case *wire.Ask:
		o.serveAsk(from, device, f)
	case *wire.ReadersRequest:
		o.serveReaders(from, device, f)
	case *wire.SlotsRequest:
		o.serveSlots(from, device, f)
	case *wire.Dispute:
		o.Settle(f)
	case *wire.OfferClaim:
		o.claimed(from, device, f)
	case *wire.FreshnessRequest:
		o.proveFreshness(from, device, f)
	case *wire.Lookup:
		// A relay that does not own the name is asked only by one that does, for a second opinion.
		if o.cards.Knows(f.Name) || (o.cards.HasOwnNames() && o.replicator.Ready() && o.cards.Keeps(f.Name)) {
			o.Reply(from, o.cards.Answer(f.Name))
		}
	}
}

// TellSenders shows a lost phone's new card to those who have mail waiting for it. Their next
// offer would find out too, but that may be hours away.
func (o *Owner) TellSenders(c *card.Card) {
	for _, origin := range o.mail.SendersToRevoked(c.Name) {
		o.Reply(origin, o.cards.Answer(c.Name))
	}
	o.tellOfSibling(c)
}
