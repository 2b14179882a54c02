package bridges

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/roster"
)

// ParseHost reads a bridge's name as people type or paste it, and returns it as the ledger spells it.
func ParseHost(typed string) (string, error) {
	host := strings.TrimPrefix(strings.ToLower(strings.TrimSpace(typed)), "https://")
	if ip, err := netip.ParseAddr(host); err == nil && ip.Is6() {
		host = "[" + host + "]"
	}
	u, err := url.Parse("https://" + host)
	if err == nil && u.Host == strings.TrimSuffix(host, "/") {
		address := net.JoinHostPort(strings.TrimSuffix(u.Hostname(), "."), cmp.Or(u.Port(), "443"))
		if roster.CheckAddress(address) == nil {
			return strings.TrimSuffix(address, ":443"), nil
		}
	}
	return "", fmt.Errorf("%.80q is not the name of an HTTPS site: write HOST or HOST:PORT in ASCII, as in recipes.example.org", typed)
}

// Add lists a bridge, or moves it to another gate. Its path and its use then stay, so that no deal has to change.
// The first path follows from the gate's secret, so every desk that adds the bridge comes to the same.
func (l *Ledger) Add(host string, g Gate, reserve bool) (*Bridge, error) {
	b := l.Bridges[host]
	if b == nil {
		b = &Bridge{Host: host, Path: g.pathFor(host), Gate: g, Use: New}
	}
	if err := deal.CheckBridge(b.URL()); err != nil {
		return nil, err
	}
	switch dealt := b.Use == Team || b.Use == Personal; {
	case dealt:
	case reserve:
		b.Use = Reserve
	case b.Use == Retired:
		b.Use = New
	}
	if b.Gate != g {
		b.Moves++
		l.beginEditions()
		l.newEdition(0)
	}
	gates := b.Gates()
	b.Gate, l.Bridges[host] = g, b
	b.noteGates(gates)
	return b, nil
}

// Find returns the bridge that has a host, or the id by which its gate's metrics know it.
func (l *Ledger) Find(typed string) (*Bridge, error) {
	host, err := ParseHost(typed)
	if err != nil {
		return nil, err
	}
	for _, b := range l.Bridges {
		if b.Host == host || b.ID() == host {
			return b, nil
		}
	}
	return nil, fmt.Errorf("this desk has no bridge %s: driftwood-ops bridges lists them", host)
}

// Retire keeps bridges out of all later deals. One from the reserve takes the place of each: if possible one whose host
// is not among those that are down, and then one at the same gate.
func (l *Ledger) Retire(retired []*Bridge, down ...string) {
	for _, b := range retired {
		if b.Use != Retired {
			b.noteRetirement()
		}
	}
	l.replace(retired, down)
}

func (l *Ledger) replace(retired []*Bridge, down []string) {
	var vacant []Bridge
	for _, b := range retired {
		if b.Use == Team || b.Use == Personal {
			vacant = append(vacant, *b)
		}
		b.Use = Retired
	}
	for _, old := range vacant {
		if reserve := l.Pool(Reserve); len(reserve) > 0 {
			drawback := func(b *Bridge) int {
				return 2*oneIf(slices.Contains(down, b.Host)) + oneIf(b.Gate.Secret != old.Gate.Secret)
			}
			slices.MinFunc(reserve, func(x, y *Bridge) int { return drawback(x) - drawback(y) }).Use = old.Use
		}
	}
}

// divide gives each new bridge a use, so that a third of the pool is personal, spread over the gates.
// It draws on the reserve only if a deal would otherwise be short.
func (l *Ledger) divide() {
	for _, b := range l.Pool(Reserve) {
		if len(l.Pool(New, Team, Personal)) < deal.MaxBridges {
			b.Use = New
		}
	}
	fresh, personal := l.Pool(New), l.Pool(Personal)
	for len(fresh) > 0 && len(personal) < len(l.Pool(New, Team, Personal))/3 {
		b := slices.MinFunc(fresh, func(x, y *Bridge) int { return cmp.Compare(atGateOf(x, personal), atGateOf(y, personal)) })
		b.Use = Personal
		fresh, personal = l.Pool(New), append(personal, b)
	}
	for _, b := range fresh {
		b.Use = Team
	}
}

// atGateOf counts the others that share a bridge's gate.
func atGateOf(b *Bridge, others []*Bridge) (n int) {
	for _, other := range others {
		if other.Gate.Secret == b.Gate.Secret {
			n++
		}
	}
	return n
}
