package report

import (
	"errors"
	"fmt"
	"time"
)

// ErrNotFirstDevice is the ErrNotManager of a person's further device.
var ErrNotFirstDevice = fmt.Errorf("%w, and only from their first devices", ErrNotManager)

// A Copy is how far a message has come on its way to one device.
type Copy struct {
	Device string // its name
	Own    bool   // it is another of the sender's devices, and so has no say in the message's State
	State  State
	Reason string
}

// A PersonsDevice is one of those that an address has.
type PersonsDevice struct {
	Name   string
	Key    string    // as that device's Status has it
	Joined time.Time // zero if its card has no date
	New    bool      // the user has not confirmed this key
}

// ErrNotBlockable is for a team, the user's own address, or one of her duty addresses.
var ErrNotBlockable = errors.New("only another person can be blocked: not your duty desk, and not a team, which is left or accepted as a team")
