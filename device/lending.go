package device

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"tideline.example/driftwood/internal/app/lend"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/roster"
)

type (
	// Lending is the daily Cap on what a device lends, which is zero if it does not, and what its Borrowers have Used today.
	Lending = lend.Status
	// A Borrower is the Name of a member, the bytes that she has Used today, and her open Links.
	Borrower = lend.Borrower
)

// MinLending is the least cap. One borrower takes about a tenth of it just to connect.
const MinLending = 100_000

// ErrBadLending refuses a cap that would carry nothing, as when its unit was left out.
var ErrBadLending = errors.New("lend at least 100kB a day, as in 200MB, or 0 to stop")

// lendingPort is fixed, so that a firewall's rule can name it.
const lendingPort = 7446

// lender is the gate of a device that lends.
type lender struct {
	mu     sync.Mutex
	gate   *lend.Lender // nil unless it does
	closed bool
}

// Lend lets the members of the device's camp reach the relays through it, for up to so many bytes a day in equal
// shares. Zero stops that. It goes on after a restart, and what was used today still counts then.
func (d *Device) Lend(bytesADay int64) error {
	if err := d.lend(bytesADay); err != nil {
		return err
	}
	return d.remember(func(s *endpoint.Settings) { s.LendingCap = bytesADay })
}

func (d *Device) lend(bytesADay int64) error {
	if bytesADay != 0 && bytesADay < MinLending {
		return ErrBadLending
	}
	l := &d.lender
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closed:
		return ErrClosed
	case bytesADay == 0:
		d.stopLendingLocked()
	case l.gate != nil:
		l.gate.SetCap(bytesADay)
	default:
		return d.startLendingLocked(bytesADay)
	}
	return nil
}

// Lending says who has used how much of the device's uplink today.
func (d *Device) Lending() Lending {
	d.lender.mu.Lock()
	defer d.lender.mu.Unlock()
	if d.lender.gate == nil {
		return Lending{}
	}
	return d.lender.gate.Status()
}

func (d *Device) startLendingLocked(bytesADay int64) error {
	if d.offline || !egress.HasSockets {
		return errors.New("a device that is offline cannot lend its uplink")
	}
	saved, err := read(d, d.core.Lent)
	if err != nil {
		return err
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: d.neighbours.listensAt(), Port: lendingPort})
	if err != nil { // another device on this machine may have it
		listener, err = net.ListenTCP("tcp", &net.TCPAddr{IP: d.neighbours.listensAt()})
	}
	if err != nil {
		return fmt.Errorf("cannot listen for borrowers: %w", err)
	}
	gate := lend.Start(listener, lend.Config{
		Cap: bytesADay, Saved: saved, Dial: d.dialForBorrower, Lookup: d.lookUpForBorrower,
		Now: func() time.Time { return d.host.Clock().Wall },
		Roster: func() *roster.Bundle {
			b, _ := read(d, d.core.Bundle) // a device that has stopped lists nothing
			return b
		},
		Save: func(account []byte) error {
			return d.awaitDisk(context.Background(), func(done func(error)) { d.core.NoteLent(account, done) })
		},
	})
	d.lender.gate = gate
	d.host.Do(func() { d.core.Lend(gate) })
	return nil
}

func (d *Device) stopLendingLocked() {
	if d.lender.gate != nil {
		d.host.Do(func() { d.core.Lend(nil) })
		d.lender.gate.Close()
		d.lender.gate = nil
	}
}

func (d *Device) closeLender() {
	d.lender.mu.Lock()
	defer d.lender.mu.Unlock()
	d.stopLendingLocked()
	d.lender.closed = true
}

// listensAt is the address to which the device's owner has confined its neighbours, if she has.
func (n *neighbours) listensAt() net.IP {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listener == nil {
		return nil
	}
	return n.listener.Addr().(*net.TCPAddr).IP
}

func (d *Device) wayToLend() (way string, ok bool) {
	d.host.Do(func() { way, ok = d.core.WayToLend() })
	return way, ok
}

// dialForBorrower takes the device's own proxy and bridge, so lending shows a watcher no address that the device would not call.
func (d *Device) dialForBorrower(ctx context.Context, address string) (_ net.Conn, bridged bool, _ error) {
	way, ok := d.wayToLend()
	if !ok {
		return nil, false, errors.New("this device has no uplink of its own")
	}
	conn, err := d.host.Egress().Through(way).DialContext(ctx, "tcp", address)
	return conn, way != "", err
}

// lookUpForBorrower finds nothing where a proxy or a gate looks names up. Each poll of a mirror then takes a new connection.
func (d *Device) lookUpForBorrower(ctx context.Context, network, host string) ([]netip.Addr, error) {
	way, ok := d.wayToLend()
	lookUp := d.host.Egress().Through(way).Lookup()
	if !ok || lookUp == nil {
		return nil, nil
	}
	return lookUp(ctx, network, host)
}
