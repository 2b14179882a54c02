// Package deal defines the bridges that a desk gives to one device.
//
// An enroller signs a deal for one key, and seals it to that key at a fixed size. So anyone may carry
// it, as a hidden message, a link or a QR code, and learns nothing of it.
package deal

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	// MaxBridges is how many bridges one device knows.
	MaxBridges = 3
	// MaxBridgeBytes keeps a deal's QR code easy to scan.
	MaxBridgeBytes = 110
)

// A Deal replaces any with a lower serial. One that has neither Only nor Direct leaves the device's mode as it is,
// since its desk may not know of every earlier deal.
type Deal struct {
	Serial  uint64
	Only    bool     // the device must never call a relay or a mirror directly
	Direct  bool     // the operator ends an earlier Only; it has a signature of its own, so Signed codes it
	Bridges []string // each is a URL whose path is a secret
}

// Code lists the fields.
func (d *Deal) Code(c *wire.Coder) {
	c.Uint(&d.Serial)
	c.Flags(&d.Only)
	wire.List(c, &d.Bridges, MaxBridges, func(bridge *string, c *wire.Coder) { c.String(bridge, MaxBridgeBytes) })
}

// Check refuses a deal that a device could not use.
func (d *Deal) Check() error {
	if len(d.Bridges) > MaxBridges {
		return fmt.Errorf("a deal has at most %d bridges", MaxBridges)
	}
	if d.Only && d.Direct {
		return errors.New("a deal cannot both forbid and allow direct calls")
	}
	if d.Only && len(d.Bridges) == 0 {
		return errors.New("a deal that allows only bridges must have one")
	}
	for i, bridge := range d.Bridges {
		if err := CheckBridge(bridge); err != nil {
			return err
		}
		if slices.Contains(d.Bridges[:i], bridge) {
			return fmt.Errorf("the deal has the bridge %s twice", Site(bridge))
		}
	}
	return nil
}

// CheckBridge accepts a bridge's URL. Its errors do not repeat the secret path.
func CheckBridge(bridge string) error {
	if len(bridge) > MaxBridgeBytes {
		return fmt.Errorf("a bridge's address and path may take %d bytes at most", MaxBridgeBytes)
	}
	u, err := url.Parse(bridge)
	if err != nil || roster.CheckURL(bridge) != nil || u.Scheme != "https" || len(u.Path) < 2 || strings.ContainsAny(bridge, "?#") {
		return errors.New("a bridge is written https://HOST/PATH or https://HOST:PORT/PATH")
	}
	return nil
}

// Site is the part of a bridge's URL that may be shown to the device's user: the host, and any port.
func Site(bridge string) string {
	u, err := url.Parse(bridge)
	if err != nil {
		return ""
	}
	return u.Host
}
