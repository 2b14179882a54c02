package plan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// A Role is something that a machine does in a run.
type Role string

// The roles. Without a machine for Spares, replacements run where relays do.
const (
	Signer  Role = "signer" // signs and publishes rosters, and serves the mirror
	Relays  Role = "relays"
	Spares  Role = "spares"
	Devices Role = "devices"
)

// A Host is a machine, known by the name or address at which the others reach it.
type Host struct {
	Address string
	Inner   string // its address in the lab's own network, if links carry packets
	Roles   []Role // one with Devices several times gets that many shares of them
}

// Has reports whether the host plays a role.
func (h Host) Has(role Role) bool { return slices.Contains(h.Roles, role) }

// Hosts are the machines of a run.
type Hosts []Host

// OneMachine returns a host that does everything, at a loopback address of its own, so that
// runs on one machine don't compete for ports.
func OneMachine() Hosts {
	address := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	return Hosts{{Address: address, Roles: []Role{Signer, Relays, Devices}}}
}

// ParseHosts reads lines of an address and its roles. A # starts a comment.
func ParseHosts(data []byte) (Hosts, error) {
	var hosts Hosts
	for i, line := range strings.Split(text.Plain(data), "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		host, err := parseHost(words)
		if err == nil && hosts.Index(host.Address) >= 0 {
			err = fmt.Errorf("%q is listed twice; give all its roles on one line", host.Address)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		hosts = append(hosts, host)
	}
	return hosts, hosts.check()
}

func parseHost(words []string) (Host, error) {
	host := Host{Address: words[0]}
	if roster.CheckAddress(net.JoinHostPort(host.Address, "1")) != nil || strings.Count(host.Address, ":") == 1 {
		return host, fmt.Errorf("%q is not a machine's name or IP address, without a port", host.Address)
	}
	if len(words) == 1 {
		return host, fmt.Errorf("%q needs a role: signer, relays, spares or devices", host.Address)
	}
	for _, word := range words[1:] {
		role := Role(word)
		if !slices.Contains([]Role{Signer, Relays, Spares, Devices}, role) {
			return host, fmt.Errorf("unknown role %q; the roles are signer, relays, spares and devices", word)
		}
		host.Roles = append(host.Roles, role)
	}
	if host.Has(Devices) && (host.Has(Relays) || host.Has(Spares)) {
		return host, errors.New("relays and devices need separate machines; to use one machine for everything, use the run command")
	}
	return host, nil
}

func (hs Hosts) check() error {
	switch {
	case len(hs.with(Signer)) != 1:
		return errors.New("exactly one host must have the role signer")
	case len(hs.with(Relays)) < 3:
		return errors.New("at least three hosts must have the role relays, since no machine holds two relays of one cell")
	case len(hs.with(Devices)) == 0:
		return errors.New("at least one host must have the role devices")
	}
	return nil
}

// Index returns a host's place in the list, or -1.
func (hs Hosts) Index(address string) int {
	return slices.IndexFunc(hs, func(h Host) bool { return h.Address == address })
}

// hands lists the hosts that get devices, each once for every share.
func (hs Hosts) hands() (indexes []int) {
	for i, h := range hs {
		for _, role := range h.Roles {
			if role == Devices {
				indexes = append(indexes, i)
			}
		}
	}
	return indexes
}

func (hs Hosts) with(role Role) (indexes []int) {
	for i, h := range hs {
		if h.Has(role) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
