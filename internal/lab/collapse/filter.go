package collapse

import (
	"net/netip"
	"strings"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/platform/firewall"
)

// The places where the model can load the rules of package firewall.
const (
	Upstream = "upstream" // ahead of each machine's bottleneck
	OnHost   = "host"     // behind it
)

func (n *network) loadFilter() (err error) {
	o := n.options
	rules := firewall.Rules{Packets: int(float64(o.Packets) / o.shrink()), Ports: plan.FirstPorts(), InnerDoor: shape.InnerDoor}
	load := func(m *machine) error {
		var text strings.Builder
		if err := rules.Write(&text); err != nil {
			return err
		}
		at := n.hub
		if m != nil {
			at = m.space
		}
		_, err := shell(at, "nft -f - <<'END'\n%s\nEND", &text)
		return err
	}
	for _, m := range n.machines {
		switch {
		case !m.hasRelays() || err != nil:
		case o.Filter == OnHost:
			err = load(m)
		default:
			rules.Machines = append(rules.Machines, []netip.Addr{netip.MustParseAddr(m.address)})
		}
	}
	if o.Filter == Upstream {
		return load(nil)
	}
	return err
}

// confineTo443 leaves some of the devices nothing but TCP to the outer doors.
func (n *network) confineTo443() error {
	if n.options.Only443 == 0 {
		return nil
	}
	_, err := shell(n.hub, `nft 'add chain ip hub networks { type filter hook prerouting priority -400; }; add chain ip hub only443
		add rule ip hub networks ip saddr %s jhash ip saddr mod 100 seed 1 < %d jump only443
		add rule ip hub only443 meta l4proto udp drop; add rule ip hub only443 tcp dport >= %d drop'`, shape.Sources, n.options.Only443, shape.FirstInnerPort)
	return err
}
