package mobile

import "tideline.example/driftwood/device"

// A PersonsDevice is one of the devices of a person who has had several.
type PersonsDevice struct {
	Name, Key string
	Joined    int64 // or 0 if its card has no date
	Unchecked bool  // the user has not confirmed its key
}

// A DeviceList is empty for a person who has only ever had one.
type DeviceList struct{ items []*PersonsDevice }

func deviceList(devices []device.PersonsDevice) *DeviceList {
	list := new(DeviceList)
	for _, d := range devices {
		list.items = append(list.items, &PersonsDevice{d.Name, d.Key, millis(d.Joined), d.New})
	}
	return list
}

// Len is how many there are.
func (l *DeviceList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *DeviceList) At(index int64) *PersonsDevice { return at(l.items, index) }

// A DeviceCopy is how far a message has come on its way to one device.
type DeviceCopy struct {
	Device        string
	Own           bool // it is another of the sender's
	State, Reason string
}

// DeviceCopyAt returns one of a message's DeviceCopies, from 0, or nil past the last.
func (o *Outgoing) DeviceCopyAt(index int64) *DeviceCopy {
	if index < 0 || index >= int64(len(o.copies)) {
		return nil
	}
	c := o.copies[index]
	return &DeviceCopy{c.Device, c.Own, c.State.String(), c.Reason}
}
