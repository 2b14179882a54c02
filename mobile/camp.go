package mobile

import (
	"context"
	"net/netip"
)

// StartCamp starts a camp in place of any other, and returns its code as one line. Devices that share
// the code deliver each other's mail over the local network.
func (d *Device) StartCamp() (string, error) { return d.device.Camp().New(context.Background()) }

// JoinCamp enters the camp whose code is in what a person has scanned, pasted or typed.
func (d *Device) JoinCamp(pasted string) error {
	return d.device.Camp().Join(context.Background(), pasted)
}

// LeaveCamp forgets the code. Undelivered mail stays in the outbox.
func (d *Device) LeaveCamp() error { return d.device.Camp().Leave(context.Background()) }

// CampCode returns the line with which others join.
func (d *Device) CampCode() (string, error) { return d.device.Camp().Code() }

// CampQR draws that line as a PNG image.
func (d *Device) CampQR() ([]byte, error) { return d.device.Camp().QR() }

// An Advert is the Instance name and the Port under which to register the device as a _driftwood._tcp service.
type Advert struct {
	Instance string
	Port     int64
}

// CampAdvert is good only for the phone's IPv4 address on the Wi-Fi. Ask again every minute and at each
// change of status, and register the service anew whenever the answer differs.
func (d *Device) CampAdvert(ip string) (*Advert, error) {
	address, err := netip.ParseAddr(ip)
	if err != nil {
		return nil, err
	}
	advert, err := d.device.Camp().Advert(address)
	if err != nil {
		return nil, err
	}
	return &Advert{advert.Instance, int64(advert.Port)}, nil
}
