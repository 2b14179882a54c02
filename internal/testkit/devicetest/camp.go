package devicetest

import (
	"fmt"
	"net/netip"
	"testing"

	"tideline.example/driftwood/device"
)

// Member opens a new device that listens on loopback only, so that it sends no multicast when it is in a camp.
func (n *Network) Member(name string) *device.Device {
	return Open(n.t, n.Folder(name), device.Options{GossipListen: "127.0.0.1:0"})
}

// Camp puts devices that listen on loopback into a new camp, and introduces them.
func Camp(t testing.TB, devices ...*device.Device) {
	code := Must(devices[0].Camp().New(Context(t)))
	for _, d := range devices {
		Check(d.Camp().Join(Context(t), code))
	}
	Introduce(devices...)
}

// Introduce gives each device the adverts of these alone, as discovery would.
func Introduce(devices ...*device.Device) {
	var adverts []string
	for _, d := range devices {
		advert := Must(d.Camp().Advert(netip.MustParseAddr("127.0.0.1")))
		adverts = append(adverts, fmt.Sprintf("%s@127.0.0.1:%d", advert.Instance, advert.Port))
	}
	for _, d := range devices {
		d.SetNeighbours(adverts)
	}
}
