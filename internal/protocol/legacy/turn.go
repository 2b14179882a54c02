package legacy

import "tideline.example/driftwood/internal/protocol/wire"

// A converted letter is dated by its sender's clock, and that of a restored or replaced phone may have been behind
// the lost one's. The old relays knew better, from the order of arrival and from the senders' cards. So where the
// dates would give a name's letters to a mailbox in the wrong order, a relay notes the turn of each as it converts them.

// A Turn says which converted letter comes before the one in some place.
type Turn struct {
	After wire.ShortID // zero for the first
	Proof TurnProof
}

// A TurnProof says when a Turn holds. Relays of 2.0.0 did not note arrivals, so they can only suspect a restore. Its
// sender marked the first letter after it, which only the recipient can see.
type TurnProof uint8

const (
	IfAnotherIsMarked TurnProof = 1 + iota // it holds if the turn of the name's suspected letter does
	IfMarked                               // this is the suspected letter
	Certain
)

// Ack is the turn as relays store it, hand it on and show it. Like an old ack it needs two relays' word. That must
// be the same word, so the letter before stands where an ack has its key.
func (t Turn) Ack(to string, p Place) wire.LegacyAck {
	return wire.LegacyAck{To: to, Subject: p.ID(), ToKey: wire.KeyID(t.After), Count: uint64(t.Proof)}
}
