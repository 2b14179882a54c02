package gate

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"tideline.example/driftwood/roster"
)

// targets are the addresses to which a gate connects callers under one roster.
type targets struct {
	bundle    *roster.Bundle
	addresses map[string]kind
}

// A kind says how a gate treats an address.
type kind int

const (
	unlisted    kind = iota
	fixed            // a relay, which proves its key wherever it is, or a mirror at an IP address
	namedMirror      // a mirror that can be moved by DNS
)

var webPorts = map[string]string{"http": "80", "https": "443"}

// targetsOf leaves out removed relays and dropped mirrors, whose addresses may be anybody's by now. A device that
// is behind learns the newest roster from the relays that remain, or from the gate. Earlier recovery
// addresses are in, since publish keeps those up to date for just such a device.
func targetsOf(b *roster.Bundle) *targets {
	t := &targets{bundle: b, addresses: make(map[string]kind)}
	for _, cell := range b.Roster.Cells {
		for _, relay := range cell.Relays {
			for _, address := range relay.Addresses {
				t.addresses[strings.ToLower(address)] = fixed
			}
		}
	}
	pages := slices.Clone(b.Roster.Mirrors)
	for _, record := range b.Records {
		pages = append(pages, record.Recovery...)
	}
	for _, page := range pages {
		u, _ := url.Parse(page) // the roster has been checked
		address := strings.ToLower(net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), webPorts[u.Scheme])))
		t.addresses[address] = fixed
		if _, err := netip.ParseAddr(u.Hostname()); err != nil {
			t.addresses[address] = namedMirror
		}
	}
	return t
}

// listed returns the addresses of the newest roster, in lower case.
func (g *Gate) listed() map[string]kind {
	b, t := g.config.Roster(), g.targets.Load()
	if b == nil {
		return nil
	}
	if t == nil || t.bundle != b {
		t = targetsOf(b)
		g.targets.Store(t)
	}
	return t.addresses
}
