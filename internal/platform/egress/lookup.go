package egress

import (
	"context"
	"net/netip"
)

// Lookup returns the function with which the dialer looks names up. It is nil if a proxy or an app does that, since a look-up would go round them.
func (d *Dialer) Lookup() func(ctx context.Context, network, host string) ([]netip.Addr, error) {
	if d.config.Dial != nil || d.config.ChosenProxy() != "" {
		return nil
	}
	return d.lookup
}
