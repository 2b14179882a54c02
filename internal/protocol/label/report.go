package label

import (
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Fate is what became of a message that its recipient could not read at first.
type Fate uint8

const (
	Readable   Fate = iota // it can be read, perhaps since an upgrade
	Kept                   // it waits in the inbox for an upgrade
	Dropped                // too much from its sender waited already
	Garbled                // its sender signed it, and its seal does not open
	Incomplete             // release 1.0.0 sent it in several letters, and the rest of those have not come; never reported
)

// A Report tells a sender the fate of one message.
type Report struct {
	Message proof.MessageID
	Fate    Fate
}

// Code lists the report's fields.
func (r *Report) Code(c *wire.Coder) { c.Fixed(r.Message[:]); wire.Int(c, &r.Fate, Garbled) }
