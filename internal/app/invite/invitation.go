// Package invite lets a device enrol itself with a one-use invitation.
//
// The device and the enroller share the invitation's secret, and talk through any relay. What
// they say is sealed under keys derived from the secret, so a relay can lose or repeat it, but
// can neither read it nor put another device's keys in.
package invite

import (
	"errors"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/pasted"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	// MaxAddresses is how many relays an invitation names. More would make its QR code hard to scan.
	MaxAddresses = 4
	// MaxText caps the text that is searched for an invitation.
	MaxText = 16 << 10

	format = 1
	// webFormat is that of an invitation for the web app. It has the same fields, and programs of 4.0.0 refuse it.
	webFormat = 2
	// bridgeFormat is that of one for a name that may use only bridges. Programs of 5.0.0 refuse it.
	bridgeFormat = 3

	prefix = "DRIFTWOOD:"
)

// An Invitation lets one device take one name. Whoever holds it can use it first.
type Invitation struct {
	Name        string
	Secret      Secret
	Fingerprint string    // the network's
	Expires     time.Time // for the user to see: the enroller's clock decides
	Addresses   []string  // of a few relays
	// Web says that it is for the web app alone. The desk then knows that the app's site can take the device over.
	Web bool
	// BridgesOnly says that its device must call no relay directly, even to join. It never goes with Web.
	BridgesOnly bool
	// Site makes the Text a link to the web app. It is not read back.
	Site string
}

// Why an invitation is not for this device.
var (
	ErrNotForWeb  = errors.New("this invitation is for the driftwood program, and not for the web app: ask the operator for one that is a link")
	ErrOnlyForWeb = errors.New("this invitation is for the web app: open its link in a browser, or ask the operator for one that is made without --web")
)

// CheckHost refuses an invitation of the other kind.
func (inv *Invitation) CheckHost(browser bool) error {
	switch {
	case browser && !inv.Web:
		return ErrNotForWeb
	case inv.Web && !browser:
		return ErrOnlyForWeb
	}
	return nil
}

// Code lists the invitation's fields.
func (inv *Invitation) Code(c *wire.Coder) {
	version := uint64(format)
	if inv.Web {
		version = webFormat
	} else if inv.BridgesOnly {
		version = bridgeFormat
	}
	c.Uint(&version)
	c.Require(version == format || version == webFormat || version == bridgeFormat)
	if version == bridgeFormat && !inv.BridgesOnly {
		inv.BridgesOnly = true
	}
	if version == webFormat && !inv.Web { // it is being read
		inv.Web = true
	}
	c.Name(&inv.Name)
	c.Fixed(inv.Secret[:])
	c.Name(&inv.Fingerprint)
	c.Time(&inv.Expires)
	wire.List(c, &inv.Addresses, MaxAddresses, func(address *string, c *wire.Coder) { c.String(address, roster.MaxAddressBytes) })
}

func codeFormat(c *wire.Coder) {
	version := uint64(format)
	c.Uint(&version)
	c.Require(version == format)
}

// Text is the invitation as one word, secret included. In a link that follows the #, which a browser sends to no server.
func (inv *Invitation) Text() string {
	if inv.Site != "" {
		return inv.Site + "/#" + pasted.Word(prefix, inv)
	}
	return pasted.Word(prefix, inv)
}

// Parse finds an invitation in a message.
func Parse(message string) (*Invitation, error) {
	if len(message) > MaxText {
		return nil, fmt.Errorf("this is not an invitation: it is longer than %d KiB", MaxText>>10)
	}
	pieces := find(message)
	if len(pieces) == 0 {
		return nil, fmt.Errorf("this is not an invitation: one starts with %q", prefix)
	}
	var found *Invitation
	for _, piece := range pieces {
		if inv := decode(piece); inv != nil {
			if found != nil && found.Secret != inv.Secret {
				return nil, errors.New("this holds more than one invitation: give only your own")
			}
			found = inv
		}
	}
	if found == nil {
		return nil, errors.New("the invitation is cut short or mistyped: copy all of it again, or scan its QR code")
	}
	return found, nil
}

var find = pasted.Finder(prefix)

// Appears reports whether a text has the start of an invitation, however damaged the rest.
func Appears(message string) bool { return len(find(message)) > 0 }

// decode reads the invitation at the start of piece.
func decode(piece string) *Invitation {
	inv := new(Invitation)
	if !pasted.Read(piece, inv) || !inv.sound() {
		return nil
	}
	return inv
}

func (inv *Invitation) sound() bool {
	for _, address := range inv.Addresses {
		if roster.CheckAddress(address) != nil {
			return false
		}
	}
	return roster.CheckName(inv.Name) == nil && len(inv.Addresses) > 0 && text.Safe(inv.Fingerprint) == inv.Fingerprint
}
