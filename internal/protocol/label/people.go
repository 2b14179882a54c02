package label

import (
	"math"
	"slices"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A CopyNote ties a further device's copy of a message to the first.
type CopyNote struct {
	ID  []byte  // what users call the message; empty for a post, whose id each reader works out
	Tag SendTag // the same in all copies of the sender's store, so that a recipient knows one which is made twice
	// Unplaced says that later mail may have gone to that device: from a lost store of its sender, or while this was being asked about.
	Unplaced bool
	// Written is when the message was written, by the relays' time, if the copy was made later. Otherwise it is zero.
	Written wire.Date
}

// Code lists its fields.
func (n *CopyNote) Code(c *wire.Coder) {
	c.Bytes(&n.ID)
	c.Require(len(n.ID) == 0 || IsShownID(n.ID))
	c.Fixed(n.Tag[:])
	late := n.Written != 0
	if c.Flags(&n.Unplaced, &late); late {
		n.Written.Code(c)
	}
}

// Field returns the field of kind Copy.
func (n CopyNote) Field() Field { return Field{Copy, wire.Marshal(nil, &n)} }

// Copy reads that field.
func (f Fields) Copy() (note CopyNote, found bool) {
	if !f.Has(Copy) || !f.read(Copy, &note) {
		return CopyNote{}, false
	}
	return note, true
}

// OwnCopyTo returns the address in a field of kind OwnCopy. It is empty if there is none, or that is no name.
func (f Fields) OwnCopyTo() string {
	if to, found := f.Get(OwnCopy); found && roster.CheckName(string(to)) == nil {
		return string(to)
	}
	return ""
}

// A Hint is what a sender knows of the slots at both ends. It can only cause a look-up, since only a card is believed.
type Hint struct {
	Own   address.Set // the live ones of its own address
	Yours address.Set // those that it writes to; empty in a post
	// Protected says that each of the message's further copies was to have forward secrecy.
	Protected bool
}

// Code lists its fields.
func (h *Hint) Code(c *wire.Coder) {
	wire.Int(c, &h.Own, math.MaxUint8)
	wire.Int(c, &h.Yours, math.MaxUint8)
	c.Flags(&h.Protected)
}

// Field returns the field of kind Devices.
func (h Hint) Field() Field { return Field{Devices, wire.Marshal(nil, &h)} }

// Hint reads that field.
func (f Fields) Hint() (hint Hint, found bool) {
	if !f.Has(Devices) || !f.read(Devices, &hint) {
		return Hint{}, false
	}
	return hint, true
}

// Without returns the fields but for those of some kinds.
func (f Fields) Without(kinds ...Kind) Fields {
	return slices.DeleteFunc(slices.Clone(f), func(field Field) bool { return slices.Contains(kinds, field.Kind) })
}
