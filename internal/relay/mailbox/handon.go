package mailbox

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Handed is the answer as another relay is given it. It is nil for nil.
func (k *Kept) Handed() *wire.KeptAnswer {
	if k == nil {
		return nil
	}
	return &wire.KeptAnswer{Answer: k.Answer, Counts: k.Counts}
}

// HandedBy is the arrival of an answer that some relays have each shown alike.
func HandedBy(k *wire.KeptAnswer, relays ...roster.Key) Arrival {
	if !k.Counts {
		return Arrival{}
	}
	return Arrival{CountedBy: relays}
}
