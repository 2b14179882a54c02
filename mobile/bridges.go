package mobile

import (
	"context"

	"tideline.example/driftwood/internal/protocol/deal"
)

// IsBridgeLink reports whether a scanned or pasted text is meant as a bridge link, and not as an invitation.
func IsBridgeLink(text string) bool { return deal.Appears(text) }

// SetBridgeLink gives Join and JoinByInvitation the link that the operator has made for this device or for
// its invitation. The device then joins through those bridges, and keeps them.
func (f *Folder) SetBridgeLink(link string) { f.bridgeLink = link }

// AddBridges replaces the device's bridges with those of a link that the operator has made for it.
func (d *Device) AddBridges(link string) error {
	return d.device.AddBridges(context.Background(), link)
}

// AllowDirect lets a restored device call relays directly again. Ask its user first, as device.Device.AllowDirect says.
func (d *Device) AllowDirect() error { return d.device.AllowDirect(context.Background()) }

// EndBridgesOnly does so for a device that was told to use only bridges. Warn its user first, as device.Device.EndBridgesOnly says.
func (d *Device) EndBridgesOnly() error { return d.device.EndBridgesOnly(context.Background()) }

// A Bridge is a web site that leads to the relays. Whoever learns its Site can block it.
type Bridge struct {
	Site    string
	InUse   bool
	Problem string // why the last call to it failed, if one has
}

// Bridges are those of one device.
type Bridges struct{ list []*Bridge }

// Len is how many there are.
func (b *Bridges) Len() int64 { return int64(len(b.list)) }

// At returns one, from 0, or nil past the last.
func (b *Bridges) At(index int64) *Bridge { return at(b.list, index) }

// Bridges lists the bridges that the device has been dealt.
func (d *Device) Bridges() (*Bridges, error) {
	dealt, err := d.device.Bridges()
	if err != nil {
		return nil, err
	}
	bridges := new(Bridges)
	for _, b := range dealt {
		bridges.list = append(bridges.list, &Bridge{b.Site, b.Links > 0, b.Problem})
	}
	return bridges, nil
}
