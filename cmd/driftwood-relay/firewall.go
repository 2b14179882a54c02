package main

import (
	"net/netip"
	"os"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/firewall"
)

type firewallCommand struct {
	Packets   int      `required:"" placeholder:"N" help:"The packets a second that a relay's machine can take."`
	Port      []uint16 `default:"443" placeholder:"PORT" help:"The port of each relay on the machine (default: ${default}). Repeatable."`
	InnerDoor uint16   `default:"8000" placeholder:"N" help:"The roster's inner_door (default: ${default})."`
	AheadOf   []string `sep:"none" placeholder:"IP[,IP]" help:"Write the rules for a router ahead of the machine that has these addresses. Repeat it for more machines."`
}

func (firewallCommand) Help() string {
	return "The rules drop nothing until four fifths of those packets come. They then hold back new visits from other cells' devices, " +
		"which keep a tenth in any case.\n\n" +
		cli.Example("driftwood-relay firewall --packets 100000 --ahead-of 192.0.2.7,2001:db8::7 > driftwood.nft", "nft -f driftwood.nft")
}

func (c *firewallCommand) Run() error {
	if c.Packets < firewall.LeastPackets || c.Packets > 1e9 || slices.Contains(c.Port, 0) {
		return cli.Usagef("--packets must be from %d to a billion, and no port may be 0", firewall.LeastPackets)
	}
	rules := firewall.Rules{Packets: c.Packets, Ports: c.Port, InnerDoor: c.InnerDoor}
	seen := map[netip.Addr]bool{}
	for _, machine := range c.AheadOf {
		var addresses []netip.Addr
		for typed := range strings.SplitSeq(machine, ",") {
			address, err := netip.ParseAddr(strings.TrimSpace(typed))
			address = address.Unmap().WithZone("")
			if err != nil || seen[address] {
				return cli.Usagef("--ahead-of takes IP addresses, each of them once, and not %q", typed)
			}
			addresses, seen[address] = append(addresses, address), true
		}
		rules.Machines = append(rules.Machines, addresses)
	}
	return rules.Write(os.Stdout)
}
