package rows

import (
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Confirmation is a time at which relays took a key to hold its name.
type Confirmation struct {
	Key wire.KeyID
	At  wire.Date
}

func (v *Confirmation) Code(c *wire.Coder) { c.Fixed(v.Key[:]); v.At.Code(c) }

// Of is zero for any other key.
func (v Confirmation) Of(key wire.KeyID) wire.Date {
	if key != v.Key {
		return 0
	}
	return v.At
}
