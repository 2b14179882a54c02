package device

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"time"

	"tideline.example/driftwood/internal/app/nearby"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/qrcode"
	"tideline.example/driftwood/internal/protocol/camp"
)

type (
	// CampStatus says whether a device has Joined a camp, how many other Members it hears, and to how many it is
	// Linked. Mail for it may wait because it AwaitsOwners, and mail from it because it AwaitsClocks.
	CampStatus = report.Camp
	// Whereabouts is the Place to which a queued message has gone, and Since when.
	Whereabouts = report.Whereabouts
)

// The places of a queued message. None of them makes it saved.
const (
	NotCarried    = report.NotCarried
	WithNeighbour = report.WithNeighbour // its recipient's device has it, and cannot take it yet
	WithCourier   = report.WithCourier
	AtRelays      = report.AtRelays      // by their replies to a pouch
	WithTwoRelays = report.WithTwoRelays // it is saved once the device has made sure that no newer roster burns them
)

var (
	ErrNoCamp      = errors.New("this device is in no camp")
	ErrBadCampCode = camp.ErrBadCode
)

// Camp is a device's membership of a camp: the devices that share one code, and deliver each other's mail
// over the local network. A device is in one camp at most, and stays in it across restarts. While it is, it
// listens for members and advertises itself, as with Options.Discover.
type Camp struct{ d *Device }

// Camp gives access to the device's camp.
func (d *Device) Camp() Camp { return Camp{d} }

// New starts a camp in place of any other, and returns its code as one line.
func (c Camp) New(ctx context.Context) (string, error) {
	code := camp.NewCode(func(p []byte) { rand.Read(p) })
	if err := c.set(ctx, code); err != nil {
		return "", err
	}
	return code.Line(), nil
}

// Join enters, in place of any other, the camp whose code is in what a person has scanned, pasted or typed.
func (c Camp) Join(ctx context.Context, pasted string) error {
	code, err := camp.Parse(pasted)
	if err != nil {
		return err
	}
	return c.set(ctx, code)
}

// Leave forgets the code, closes the links to members, and ends lending and carrying. Undelivered mail stays in the outbox.
func (c Camp) Leave(ctx context.Context) error {
	return errors.Join(c.set(ctx, camp.Code{}), c.d.lend(0))
}

func (c Camp) set(ctx context.Context, code camp.Code) error {
	err := c.d.awaitDisk(ctx, func(done func(error)) { c.d.core.SetCamp(code, done) })
	return errors.Join(err, c.d.neighbours.followCamp()) // a wait that was cut short may have changed the camp too
}

// Code returns the line with which others join. It is a secret of the camp.
func (c Camp) Code() (string, error) {
	code, err := read(c.d, c.d.core.Camp)
	if err != nil {
		return "", err
	}
	if code.IsZero() {
		return "", ErrNoCamp
	}
	return code.Line(), nil
}

// QR draws the code as a PNG image.
func (c Camp) QR() ([]byte, error) {
	line, err := c.Code()
	if err != nil {
		return nil, err
	}
	return qrcode.PNG(line)
}

// An Advert is the Instance name and the Port under which to register a device as a _driftwood._tcp service.
type Advert struct {
	Instance string
	Port     int
}

type issuedAdvert struct {
	instance string
	self     nearby.Self
	at       time.Duration
}

// Advert is for an app that uses the system's own service discovery. It is good only for the device's IPv4
// address on that network. Ask again every minute and after each event about the status or the roster, and
// register the device anew whenever the answer differs.
func (c Camp) Advert(ip netip.Addr) (Advert, error) {
	n := c.d.neighbours
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listener == nil {
		return Advert{}, fmt.Errorf("%w, or is offline, so it does not listen for neighbours", ErrNoCamp)
	}
	address := netip.AddrPortFrom(ip.Unmap(), uint16(n.port())).String()
	return read(c.d, func() Advert {
		now := c.d.host.Now()
		maps.DeleteFunc(n.adverts, func(_ string, a issuedAdvert) bool {
			return a.self != n.self || now-a.at >= nearby.NameLife-time.Minute
		})
		if _, issued := n.adverts[address]; !issued {
			n.adverts[address] = issuedAdvert{n.self.NewInstance(address), n.self, now}
		}
		return Advert{n.adverts[address].instance, n.port()}
	})
}
