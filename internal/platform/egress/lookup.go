package egress

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
)

// A LookupFunc finds a name's addresses, as net.Resolver.LookupNetIP does.
type LookupFunc = func(ctx context.Context, network, host string) ([]netip.Addr, error)

// Lookup returns the function with which the dialer looks names up. It is nil if a proxy or an app does that, since a look-up would go round them.
func (d *Dialer) Lookup() LookupFunc {
	if d.config.Dial != nil || d.config.ChosenProxy() != "" {
		return nil
	}
	return d.lookup
}

// ErrNotMoved reports a name that is not known to lead anywhere new.
var ErrNotMoved = errors.New("the name has not moved")

// ConnectIfMoved looks a name up afresh, and is Connect if that no longer gives a good address. Connect
// itself would never find that out while a server answers there, and that server may have been seized.
func ConnectIfMoved[T io.Closer](ctx context.Context, d *Dialer, address string, greet Greeting[T]) (none T, _ error) {
	last := d.targets([]string{address})[0]
	if !last.ip.IsValid() {
		return none, ErrNotMoved
	}
	leadsElsewhere := func(network string) (found []target, moved bool) {
		found, _ = d.resolveIn(ctx, network, address)
		return found, !d.book.stillLeadsTo(address, found)
	}
	family := "ip6" // one question costs half as much as two, and nearly always settles it
	if last.ip.Addr().Is4() {
		family = "ip4"
	}
	if _, moved := leadsElsewhere(family); !moved {
		return none, ErrNotMoved
	}
	found, moved := leadsElsewhere("ip")
	if !moved || slices.ContainsFunc(found, func(t target) bool { return slices.Contains(d.translated(ctx, t.ip), last.ip) }) {
		return none, ErrNotMoved
	}
	won, err := race(ctx, d, found, greet)
	if err == nil {
		d.book.found(won.target)
	}
	return won.value, err
}
