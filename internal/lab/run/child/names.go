package child

import (
	"context"
	"net"
	"strconv"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/platform/egress"
)

// names has the address by which cues know a peer, for each IP address and port of it. A device's own dialler looks
// host names up, so without this its link would never see the addresses that a cue blocks, allows or watches.
type names map[string]string

func namesIn(cues []plan.Cue) (names, error) {
	all := names{}
	for _, cue := range cues {
		for _, address := range cue.Addresses {
			host, port, err := net.SplitHostPort(address)
			if err != nil || all[address] != "" {
				continue
			}
			ips, err := net.LookupHost(host)
			if err != nil {
				return nil, err
			}
			all[address] = address
			for _, ip := range ips {
				all[net.JoinHostPort(ip, port)] = address
				if outer, err := strconv.Atoi(port); err == nil {
					inner := strconv.Itoa(outer + shape.InnerDoor)
					all[net.JoinHostPort(ip, inner)] = net.JoinHostPort(host, inner)
				}
			}
		}
	}
	return all, nil
}

func (n names) restoreFor(dial egress.DialFunc) egress.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if named := n[address]; named != "" {
			address = named
		}
		return dial(ctx, network, address)
	}
}
