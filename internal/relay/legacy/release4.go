package legacy

import (
	"slices"

	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// Release 4.0.0 keeps the acks of 2.1.0 and earlier, and expects every relay to. This one has none. These answers keep
// such a program from waiting for them, and from taking their absence for proof. They can go when 4.0.0 is refused.

// Decline answers a relay's offer of its old acks. That relay is not settled until it has been told that no more are needed.
func Decline(offer *wire.LegacyAcks) wire.Frame { return &wire.WantLegacyAcks{Edition: offer.Edition} }

// ListNone answers a phone that asks for its own old acks, and would hold its mail back meanwhile.
func ListNone(f *wire.WantLegacyAcks) wire.Frame {
	return &wire.LegacyAcks{Edition: f.Edition, Partial: true}
}

// AsksForOldAcks reports whether a phone's question about some waiting mail has a subject of those. The reply must then
// say "unknown", so that the phone marks what it shows. For a converted letter it asks about a place and that place's segment,
// and for a message that was sent again about the latest ack of the sender's key.
func AsksForOldAcks(f *wire.Ask, waiting *mailbox.Queue) (asks bool) {
	for i := 1; i < len(f.IDs); i++ {
		if segment, _, isPlace := old.SplitPlace(f.IDs[i-1]); isPlace && f.IDs[i] == segment {
			return true
		}
	}
	var last wire.KeyID
	looked := 0
	waiting.Each(wire.Ref{}, func(e mailbox.Entry) bool {
		if e.FromKey() != last {
			last, asks = e.FromKey(), slices.Contains(f.IDs, old.LatestID(e.Sender().Key))
		}
		looked++
		return !asks && looked < wire.MaxRefs
	})
	return asks
}
