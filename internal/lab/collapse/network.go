package collapse

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"tideline.example/driftwood/internal/lab/run/netns"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/proc"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/run/tally"
)

// A machine is a namespace with a cable to the hub, and the share that runs there.
type machine struct {
	number  int
	address string
	role    plan.Role

	space  *netns.Namespace
	share  *proc.Process
	cgroup string
}

func layOut(cells int) (machines []*machine) {
	add := func(number int, role plan.Role) {
		machines = append(machines, &machine{number: number, address: fmt.Sprintf("10.9.%d.2", number), role: role})
	}
	for i := range cells {
		add(1+i, plan.Relays)
	}
	add(101, plan.Spares)
	add(102, plan.Signer)
	add(103, plan.Devices)
	return machines
}

func (m *machine) hasRelays() bool  { return m.role == plan.Relays || m.role == plan.Spares }
func (m *machine) hasDevices() bool { return m.role == plan.Devices }

// atFirstSite reports whether the machine holds first seats, or their replacements.
func (m *machine) atFirstSite() bool {
	return m.role == plan.Relays && m.number%3 == 1 || m.role == plan.Spares
}

// cable is the hub's interface to the machine.
func (m *machine) cable() string { return fmt.Sprint("m", m.number) }

// A network is the model's machines, and the hub that routes between them.
type network struct {
	options  *Options
	hub      *netns.Namespace
	machines []*machine
}

func newNetwork(o *Options) (n *network, err error) {
	n = &network{options: o, machines: layOut(o.Cells)}
	if n.hub, err = netns.New(); err != nil {
		return n, fmt.Errorf("the model needs root on Linux: %w", err)
	}
	_, err = shell(n.hub, `ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward
		nft 'add table ip hub; add set ip hub cut { type ipv4_addr; flags interval; }; add chain ip hub forward { type filter hook prerouting priority -500; }
			add rule ip hub forward ip saddr @cut drop; add rule ip hub forward ip daddr @cut drop'`)
	for _, m := range n.machines {
		if err == nil {
			err = n.plugIn(m)
		}
	}
	if err != nil {
		return n, fmt.Errorf("the model needs iproute2 and nftables: %w", err)
	}
	return n, errors.Join(n.limitPackets(o.Packets), n.confineTo443(), n.loadFilter(), n.sortPackets())
}

// plugIn fixes both ends' hardware addresses, since a full queue would also drop the questions about them.
func (n *network) plugIn(m *machine) (err error) {
	if m.space, err = netns.New(); err != nil {
		return err
	}
	gateway := fmt.Sprintf("10.9.%d.1", m.number)
	_, err = shell(n.hub, `ip link add name %[1]s address 02:00:00:00:00:01 mtu 9000 type veth peer name eth0 address 02:00:00:00:00:02 mtu 9000 netns %[2]s
		ip addr add %[3]s/24 dev %[1]s; ip link set %[1]s up; ip neigh add %[4]s lladdr 02:00:00:00:00:02 dev %[1]s nud permanent`,
		m.cable(), m.space.Path(), gateway, m.address)
	if err != nil {
		return err
	}
	_, err = shell(m.space, `ip link set lo up; ip addr add %[1]s/24 dev eth0; ip link set eth0 up; ip route add default via %[2]s
		ip neigh add %[2]s lladdr 02:00:00:00:00:01 dev eth0 nud permanent`, m.address, gateway)
	if err == nil && m.hasDevices() {
		_, local := shell(m.space, "ip route add local %s dev lo", shape.Sources)
		_, routed := shell(n.hub, "ip route add %s via %s", shape.Sources, m.address)
		err = cmp.Or(local, routed)
	}
	if err == nil && m.hasRelays() {
		const usualBacklog = 4096
		_, err = shell(m.space, "echo %d > /proc/sys/net/core/somaxconn", int(usualBacklog/n.options.shrink()))
	}
	return err
}

// limitPackets counts each packet as 10,000 bytes, and lets it wait for a tenth of a second.
func (n *network) limitPackets(fullSize int) (err error) {
	const replace = "tc qdisc replace dev %s root stab overhead 0 mpu 10000 mtu 65535 tsize 512 linklayer ethernet tbf rate %dbit burst 400000 latency 100ms"
	rate := int(float64(fullSize) / n.options.shrink() * 80_000)
	for _, m := range n.machines {
		if m.hasRelays() && rate > 0 {
			_, in := shell(n.hub, replace, m.cable(), rate)
			_, out := shell(m.space, replace, "eth0", rate)
			err = cmp.Or(err, in, out)
		}
	}
	return err
}

// cut drops all packets to and from some machines, or stops doing so.
func (n *network) cut(on bool, chosen func(*machine) bool) error {
	verb, addresses := "delete", []string{}
	if on {
		verb = "add"
	}
	for _, m := range n.machines {
		if chosen(m) {
			addresses = append(addresses, m.address)
		}
		if chosen(m) && m.hasDevices() {
			addresses = append(addresses, shape.Sources.String())
		}
	}
	_, err := shell(n.hub, "nft %s element ip hub cut '{ %s }'", verb, strings.Join(addresses, ", "))
	return err
}

const (
	offeredTo = "packets offered to "
	dropped   = "packets dropped"
)

// countPackets adds what has reached each relays' machine's queue, and what that has dropped.
func (n *network) countPackets(counts tally.Counts) error {
	var queues []struct {
		Dev            string
		Packets, Drops int64
	}
	out, err := shell(n.hub, "tc -j -s qdisc")
	if err == nil {
		err = json.Unmarshal(out, &queues)
	}
	for _, q := range queues {
		counts[offeredTo+q.Dev] += q.Packets + q.Drops
		counts[dropped] += q.Drops
	}
	return err
}

// shell runs a script in a namespace, and never in the machine's own.
func shell(in *netns.Namespace, format string, args ...any) (out []byte, err error) {
	if in == nil {
		return nil, errors.New("the model has no namespace")
	}
	script := exec.Command("sh", "-ec", fmt.Sprintf(format, args...))
	var complaint bytes.Buffer
	script.Stderr = &complaint
	if err := in.Do(func() (err error) { out, err = script.Output(); return err }); err != nil {
		return nil, fmt.Errorf("%w: %s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return out, nil
}
