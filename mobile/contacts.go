package mobile

import (
	"context"
	"strings"
)

// A Contact is a name that this device has written to, heard from or looked up, or shares a team with.
type Contact struct {
	Name        string
	DisplayName string // a colleague may have chosen it, so show it only beside Name
	DeskName    string // the same if the desk signed it, and otherwise empty
	Teams       string // the ids of those that it is in, one a line
	Key         string // as that device's Status has it; empty if the name has no device
	KeyChanged  bool   // the name has passed to another device, and the user has not confirmed its key
	Devices     *DeviceList
}

// NextContact returns the first contact whose name comes after after, or nil.
func (d *Device) NextContact(after string) (*Contact, error) {
	for contact, err := range d.device.Contacts().List(after) {
		if err != nil {
			return nil, err
		}
		return &Contact{contact.Name, contact.DisplayName, contact.DeskName, strings.Join(contact.Teams, "\n"), contact.Key, contact.KeyChanged, deviceList(contact.Devices)}, nil
	}
	return nil, nil
}

// KeyChanged is for a warning before the user writes to a name.
func (d *Device) KeyChanged(name string) (bool, error) { return d.device.Contacts().KeyChanged(name) }

// ConfirmKey clears KeyChanged, if key is the one that holds the name.
func (d *Device) ConfirmKey(name, key string) error {
	return d.device.Contacts().ConfirmKey(context.Background(), name, key)
}
