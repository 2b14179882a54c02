// Package firewall writes the nftables rules that put a relay's admitted work first, where packets are short.
//
// A visit begins with a datagram or a SYN to the outer door, so only those are held back. The packets of every open
// connection pass, on either port, and so do calls to the inner door. See journal/two-doors.md.
package firewall

import (
	_ "embed"
	"errors"
	"io"
	"net/netip"
	"text/template"

	"tideline.example/driftwood/roster"
)

// LeastPackets is the smallest capacity whose hundredth is still a rate.
const LeastPackets = 100

// Rules are for one or more machines that hold relays.
type Rules struct {
	Packets   int      // a second, that each machine can take
	Ports     []uint16 // of their outer doors
	InnerDoor uint16   // see roster.Roster
	// Machines lists the addresses of each, for a router ahead of them. Without any, the rules are for the machine that loads them.
	Machines [][]netip.Addr
	// AtSenders is for the lab, whose devices' machines each filter their part of the traffic as it leaves. They have one
	// address for thousands of devices, and they drop nothing that is admitted.
	AtSenders bool
}

//go:embed rules.nft
var source string

var rules = template.Must(template.New("").Parse(source))

// Write gives a file for nft -f, which replaces the table of an earlier one and touches no other.
func (r Rules) Write(w io.Writer) error {
	if r.Packets < LeastPackets || len(r.Ports) == 0 {
		return errors.New("the rules need a port, and at least 100 packets a second")
	}
	return rules.Execute(w, r)
}

// Percent is that part of the packets a second.
func (r Rules) Percent(n int) int { return r.Packets * n / 100 }

// Burst is a twentieth of a second of that part.
func (r Rules) Burst(percent int) int { return max(r.Percent(percent)/20, 8) }

// Modest is the rate of new visits, a second, up to which an address has a part in the outer door's tenth.
func (r Rules) Modest() int { return max(r.Packets/2000, 10) }

// BothDoors lists the ports of the outer and the inner doors.
func (r Rules) BothDoors() (ports []uint16) {
	for _, outer := range r.Ports {
		ports = append(ports, outer)
		if inner := roster.InnerPort(outer, r.InnerDoor); inner != 0 {
			ports = append(ports, inner)
		}
	}
	return ports
}

// Each has an entry for each machine, even if the rules know no address of it.
func (r Rules) Each() [][]netip.Addr {
	if len(r.Machines) == 0 {
		return make([][]netip.Addr, 1)
	}
	return r.Machines
}
