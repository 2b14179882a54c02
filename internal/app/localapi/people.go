package localapi

import (
	"time"

	"tideline.example/driftwood/device"
)

// PersonsDevice is one of the devices of a person who has had several.
type PersonsDevice struct {
	Name   string    `json:"name"`
	Key    string    `json:"key"`
	Joined time.Time `json:"joined,omitzero"`
	New    bool      `json:"new,omitempty"` // the user has not confirmed its key
}

func personsDevice(d device.PersonsDevice) PersonsDevice {
	return PersonsDevice{d.Name, d.Key, d.Joined.UTC(), d.New}
}

// Copy is how far a message has come on its way to one device.
type Copy struct {
	Device string `json:"device"`
	Own    bool   `json:"own,omitempty"` // it is another of the sender's
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
}

func copyOf(c device.Copy) Copy { return Copy{c.Device, c.Own, c.State.String(), c.Reason} }
