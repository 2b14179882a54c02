package egress

import (
	"context"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

// A network with only IPv6 reaches an IPv4 address through a translator (NAT64), at an IPv6 address that embeds it. The
// network's name server does that embedding for host names. For an address that is written out we must, so we ask
// for a name whose IPv4 addresses are fixed, and see where the answer has them (RFC 7050). If the name server knows of
// no translator, we try the prefix that a router last advertised (RFC 8781), and then the one that most networks use.
const (
	ipv4OnlyName    = "ipv4only.arpa."
	prefixLife      = time.Minute
	noPrefixLife    = 5 * time.Second // a network that is coming up may not have its name server yet
	besideRouteLife = 10 * time.Minute
	lookupTimeout   = 20 * time.Second
)

var ipv4OnlyAddresses = []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 0, 170}), netip.AddrFrom4([4]byte{192, 0, 0, 171})}

var wellKnownPrefix = netip.MustParsePrefix("64:ff9b::/96")

// prefixLengths are in the order of their codes in an advertisement.
var prefixLengths = []int{96, 64, 56, 48, 40, 32}

// translators remembers the prefixes of the present network's translators.
type translators struct {
	asking     singleflight.Group
	soliciting rate.Sometimes
	mu         sync.Mutex
	last       finding
}

// A finding is what one look for translators came to.
type finding struct {
	prefixes []netip.Prefix
	named    bool // by the name server, and not only by a router
	at       time.Time
}

func (t *translators) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = finding{}
}

// translated returns the IPv6 addresses that lead to an IPv4 address, if the machine has no route to that itself.
func (d *Dialer) translated(ctx context.Context, to netip.AddrPort) (found []netip.AddrPort) {
	if !to.Addr().Is4() || d.config.Sockets != nil || sourceFor(to).IsValid() {
		return nil
	}
	prefixes, named := d.translatorPrefixes(ctx, noPrefixLife)
	if !named {
		prefixes = slices.Compact(append(slices.Clip(prefixes), wellKnownPrefix))
	}
	return routedThrough(prefixes, to)
}

// mayHaveDeadRoute reports whether the machine has a route to an IPv4 address, and IPv6 beside it. A router
// may hand out IPv4 addresses though its own uplink has none.
func (d *Dialer) mayHaveDeadRoute(to netip.AddrPort) bool {
	ip := to.Addr()
	return ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() && d.config.Sockets == nil && d.Lookup() != nil &&
		routedThrough([]netip.Prefix{wellKnownPrefix}, to) != nil && sourceFor(to).IsValid()
}

// translatedBesideRoute is for such an address. Most networks with both have no translator, so it guesses none, and seldom asks.
func (d *Dialer) translatedBesideRoute(ctx context.Context, to netip.AddrPort) []netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // a dial that was refused must not wait for a silent name server
	defer cancel()
	prefixes, _ := d.translatorPrefixes(ctx, besideRouteLife)
	return routedThrough(prefixes, to)
}

func routedThrough(prefixes []netip.Prefix, to netip.AddrPort) (found []netip.AddrPort) {
	for _, prefix := range prefixes {
		if through := netip.AddrPortFrom(embed(prefix, to.Addr()), to.Port()); sourceFor(through).IsValid() {
			found = append(found, through)
		}
	}
	return found
}

// translatorPrefixes also reports whether the name server has named them. If it has not, it is asked again after some time.
func (d *Dialer) translatorPrefixes(ctx context.Context, again time.Duration) (_ []netip.Prefix, named bool) {
	t := &d.translators
	t.mu.Lock()
	last := t.last
	t.mu.Unlock()
	if last.named {
		again = prefixLife
	}
	if time.Since(last.at) >= again {
		select {
		case answer := <-t.asking.DoChan("", func() (any, error) { return d.findTranslators(), nil }):
			last = answer.Val.(finding)
		case <-ctx.Done():
		}
	}
	return last.prefixes, last.named
}

// findTranslators serves all the dials that wait for it, so it ends with none of them.
func (d *Dialer) findTranslators() finding {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	answers, _ := d.lookup(ctx, "ip6", ipv4OnlyName) // an error means that there is none
	found := finding{prefixes: prefixesIn(answers), at: time.Now()}
	if found.named = len(found.prefixes) > 0; !found.named {
		if advertised := d.book.entry(ipv4OnlyName).Prefix; slices.Contains(prefixLengths, advertised.Bits()) {
			found.prefixes = []netip.Prefix{advertised}
		}
		d.translators.soliciting.Do(solicitAdverts)
	}
	t := &d.translators
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = found
	return found
}

// takeAdvert takes bytes that begin with an option of a router's advertisement.
func (d *Dialer) takeAdvert(option []byte) {
	const kind, size = 38, 16
	if len(option) < size || option[0] != kind || option[1] != size/8 {
		return
	}
	life, code := binary.BigEndian.Uint16(option[2:])>>3, int(option[3]&7)
	if life == 0 || code >= len(prefixLengths) {
		return
	}
	var address [16]byte
	copy(address[:], option[4:size])
	if prefix := netip.PrefixFrom(netip.AddrFrom16(address), prefixLengths[code]).Masked(); prefix != d.book.entry(ipv4OnlyName).Prefix {
		d.book.update(ipv4OnlyName, func(e *entry) { e.Prefix = prefix })
		d.translators.forget()
	}
}

// prefixesIn reads the answers for ipv4OnlyName.
func prefixesIn(answers []netip.Addr) (prefixes []netip.Prefix) {
	for _, answer := range answers {
		for _, bits := range prefixLengths {
			prefix, err := answer.Prefix(bits)
			if err != nil || !answer.Is6() || answer.Is4In6() || slices.Contains(prefixes, prefix) {
				continue
			}
			if slices.ContainsFunc(ipv4OnlyAddresses, func(known netip.Addr) bool { return embed(prefix, known) == answer }) {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes[:min(len(prefixes), maxLookedUp)]
}

// embed puts an IPv4 address after a prefix. It skips the ninth byte, which RFC 6052 keeps at zero.
func embed(prefix netip.Prefix, ip netip.Addr) netip.Addr {
	address, at := prefix.Addr().As16(), prefix.Bits()/8
	for _, b := range ip.As4() {
		if at == 8 {
			at++
		}
		address[at] = b
		at++
	}
	return netip.AddrFrom16(address)
}
