package card

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// MaxEnds is the most keys that one record ends, so that it stays inside MaxSize.
const MaxEnds = 64

// Terms are what a record says beyond its keys. They are kept in Extra, so the first card of a
// name, which has none, is no longer for them.
type Terms struct {
	Ends       []wire.KeyID // keys that may never hold the name again
	Wipe       bool         // the devices that have those keys are to erase themselves
	Withdrawal uint64       // invitations that were made under a lower number are dead
	Signed     time.Time    // by the desk's clock, for people to read and to order nameplates
	Invites    uint64       // in a notice of an invitation, the serial that its card will have
	Nameplate  []byte       // a display name that only one device can open; see package nameplate
	SealedTo   wire.KeyID   // that device
	Role       Role
	Settings   uint64 // for other desks, a digest of everyone's duty addresses and the directory when the nameplate was signed, or zero

	StolenSince time.Time // or zero; the devices that have the keys of Ends may have been in other hands from then on
}

// A Role is a name's part in an address; see package address. Each record that gives or takes the name repeats it.
type Role struct {
	JoinedMs int64 // when the device was given a slot beyond the first, in Unix milliseconds; zero for any other name
	Duty     bool  // it is a seat of a duty address
}

// IsSlot reports whether the name is a further device of the address that it starts with.
func (r Role) IsSlot() bool { return r.JoinedMs > 0 }

// Code lists the fields.
func (t *Terms) Code(c *wire.Coder) {
	wire.List(c, &t.Ends, MaxEnds, func(id *wire.KeyID, c *wire.Coder) { c.Fixed(id[:]) })
	notice, named := t.Invites != 0, t.Nameplate != nil
	slot, stamped := t.Role.IsSlot(), t.Settings != 0
	stolen := !t.StolenSince.IsZero()
	c.Flags(&t.Wipe, &notice, &named, &slot, &t.Role.Duty, &stamped, &stolen)
	c.Uint(&t.Withdrawal)
	c.Time(&t.Signed)
	if notice {
		c.Uint(&t.Invites)
	}
	if named {
		c.Bytes(&t.Nameplate)
		c.Fixed(t.SealedTo[:])
	}
	if slot {
		wire.Int(c, &t.Role.JoinedMs, 1<<47)
	}
	if stamped {
		c.Uint(&t.Settings)
	}
	if stolen {
		c.Time(&t.StolenSince)
	}
}

// Terms are empty for a record whose Extra is empty or is something else.
func (c *Card) Terms() Terms {
	if len(c.Extra) == 0 {
		return Terms{}
	}
	var t Terms
	if wire.Unmarshal(c.Extra, &t) != nil {
		return Terms{}
	}
	return t
}

// SetTerms is for a record that is not signed yet.
func (c *Card) SetTerms(t Terms) { c.Extra = wire.Marshal(nil, &t) }

// HasKey is false for a revocation that only names keys by their ids, or none.
func (c *Card) HasKey() bool { return c.Key != roster.Key{} }

// Statement is what the record says, whoever signed it.
func (c *Card) Statement() string {
	unsigned := *c
	unsigned.Enroller = [4]byte{}
	return string(wire.Marshal(nil, (*statement)(&unsigned)))
}

// FormatKeyID writes a key's id as operators see and type it.
func FormatKeyID(id wire.KeyID) string { return hex.EncodeToString(id[:]) }

// ParseKeyID reads what FormatKeyID wrote.
func ParseKeyID(typed string) (wire.KeyID, error) {
	id, err := hex.DecodeString(strings.TrimSpace(typed))
	if err != nil || len(id) != len(wire.KeyID{}) {
		return wire.KeyID{}, fmt.Errorf("%q is not a key id, which is 16 hexadecimal digits", typed)
	}
	return wire.KeyID(id), nil
}
