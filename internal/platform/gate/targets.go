package gate

import (
	"cmp"
	"net"
	"net/url"
	"slices"
	"strings"

	"tideline.example/driftwood/roster"
)

// targets are the addresses to which a gate connects callers under one roster.
type targets struct {
	bundle    *roster.Bundle
	addresses map[string]bool
}

var webPorts = map[string]string{"http": "80", "https": "443"}

// targetsOf leaves out removed relays and dropped mirrors, whose addresses may be anybody's by now. A device that
// is behind learns the newest roster from the relays that remain, or from the gate. Earlier recovery
// addresses are in, since publish keeps those up to date for just such a device.
func targetsOf(b *roster.Bundle) *targets {
	t := &targets{bundle: b, addresses: make(map[string]bool)}
	for _, cell := range b.Roster.Cells {
		for _, relay := range cell.Relays {
			for _, address := range relay.Addresses {
				t.addresses[strings.ToLower(address)] = true
			}
		}
	}
	pages := slices.Clone(b.Roster.Mirrors)
	for _, record := range b.Records {
		pages = append(pages, record.Recovery...)
	}
	for _, page := range pages {
		if u, err := url.Parse(page); err == nil {
			t.addresses[strings.ToLower(net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), webPorts[u.Scheme])))] = true
		}
	}
	return t
}

// lists reports whether the newest roster has an address.
func (g *Gate) lists(address string) bool {
	b, t := g.config.Roster(), g.targets.Load()
	if b == nil {
		return false
	}
	if t == nil || t.bundle != b {
		t = targetsOf(b)
		g.targets.Store(t)
	}
	return t.addresses[strings.ToLower(address)]
}
