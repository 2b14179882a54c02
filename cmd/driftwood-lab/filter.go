package main

import (
	"context"
	"net"
	"os"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/firewall"
)

type filterCmd struct {
	Hosts   string `required:"" placeholder:"FILE" help:"The run's list of machines."`
	Packets int    `required:"" placeholder:"N" help:"The packets a second that all the devices together may send to one machine of relays."`
}

func (filterCmd) Help() string {
	return "Load the rules on each machine of devices. Each then holds its own part of the visits back, as one filter ahead of the relays would hold back all.\n\n" +
		cli.Example("driftwood-lab filter --hosts hosts.txt --packets 60000 | nft -f -")
}

func (c *filterCmd) Run(ctx context.Context) error {
	hosts, err := cli.ReadAs(c.Hosts, maxHostsFile, plan.ParseHosts)
	if err != nil {
		return err
	}
	rules, senders := firewall.Rules{Ports: plan.FirstPorts(), InnerDoor: shape.InnerDoor, AtSenders: true}, 0
	for _, host := range hosts {
		if host.Has(plan.Devices) {
			senders++
		}
		if host.Has(plan.Relays) || host.Has(plan.Spares) {
			addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host.Address)
			if err != nil {
				return err
			}
			for i := range addresses {
				addresses[i] = addresses[i].Unmap()
			}
			rules.Machines = append(rules.Machines, addresses)
		}
	}
	if rules.Packets = c.Packets / senders; rules.Packets < firewall.LeastPackets {
		return cli.Usagef("--packets must be at least %d for %d machines of devices", firewall.LeastPackets*senders, senders)
	}
	return rules.Write(os.Stdout)
}
