package sim

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A Bridge is one with its gate, which follows the roster as any honest mirror would.
type Bridge struct {
	*world.Node
	// Vice, if set, says what it does with the calls that an honest one would carry.
	Vice func(to *world.Node) world.Passage

	held *roster.Bundle
}

// URL has the bridge's secret path.
func (b *Bridge) URL() string { return "https://" + b.Name + ".test/secret" }

// bridging is a network's bridges, and the block that they are for.
type bridging struct {
	Bridges []*Bridge

	deals    map[string]deal.Deal // by name
	confined map[*world.Disk]bool // to bridges
	dealtTo  map[*world.Disk]bool // that have confirmed or held a deal
	censored map[string]bool      // the names whose devices reach no relay or mirror directly; Heal leaves them so
}

// gatePoll is how often a gate looks for a newer roster.
const gatePoll = 10 * time.Second

// AddBridges starts honest bridges, which no device knows yet.
func (n *Network) AddBridges(count int) []*Bridge {
	if n.deals == nil {
		n.deals, n.censored, n.Called = make(map[string]deal.Deal), make(map[string]bool), n.checkCall
		n.confined, n.dealtTo = make(map[*world.Disk]bool), make(map[*world.Disk]bool)
		n.After(gatePoll, n.tendBridges)
	}
	for range count {
		b := &Bridge{Node: n.Add(fmt.Sprint("bridge", len(n.Bridges)), roster.Key{}), held: n.Bundle}
		b.Page, b.Passes = b.held.Bytes(), b.passes
		n.Bridges = append(n.Bridges, b)
	}
	return n.Bridges[len(n.Bridges)-count:]
}

func (b *Bridge) passes(to *world.Node) world.Passage {
	if to == nil {
		return world.Refuses
	}
	if r, isRelay := to.Role.(*Relay); isRelay {
		if _, _, seated := b.held.Roster.Find(r.Key); !seated {
			return world.Unlisted
		}
	}
	if b.Vice != nil {
		return b.Vice(to)
	}
	return world.Carries
}

// tendBridges lets the honest gates catch up, and deals again to the devices that are new or have lost their stores.
func (n *Network) tendBridges() {
	n.After(gatePoll, n.tendBridges)
	for _, b := range n.Bridges {
		for _, r := range n.Relays {
			if b.Vice == nil && r.Honest() && r.Up() && !n.blocked(r.Node, b.Node) && r.Machine.Bundle().Rank() > b.held.Rank() {
				b.held = r.Machine.Bundle()
				b.Page = b.held.Bytes()
			}
		}
	}
	for _, d := range n.Devices {
		d.takeDeal()
	}
}

// Seize makes a bridge do something else with every call than to carry it, but for those to some parties and to liars.
func (n *Network) Seize(b *Bridge, vice world.Passage, spared ...Party) {
	n.Logf("%s is seized, and gives passage %d to all but liars and %v", b, vice, spared)
	b.Vice = func(to *world.Node) world.Passage {
		if r, isRelay := to.Role.(*Relay); (isRelay && !r.Honest()) || slices.Contains(NodesOf(spared), to) {
			return world.Carries
		}
		return vice
	}
}

// SealDeal makes the link that a desk would.
func (n *Network) SealDeal(to *Device, d deal.Deal) *deal.Sealed {
	var ephemeral [32]byte
	n.Read(ephemeral[:])
	sealed, err := d.Seal(NetworkName, n.Enroller, to.Card, ephemeral)
	n.Must(err)
	return sealed
}

// Deal gives bridges to a device, and to any that takes its name, as by a link.
func (n *Network) Deal(to *Device, only bool, bridges ...*Bridge) {
	n.Logf("%s is dealt %v; only: %v", to, bridges, only)
	dealt := deal.Deal{Serial: n.deals[to.Identity.Name].Serial + 1, Only: only, Direct: !only}
	for _, b := range bridges {
		dealt.Bridges = append(dealt.Bridges, b.URL())
	}
	n.deals[to.Identity.Name] = dealt
	to.takeDeal()
}

func (d *Device) takeDeal() {
	n, dealt := d.Net, d.Net.deals[d.Identity.Name]
	d.Do(func() {
		disk := d.Disk
		n.dealtTo[disk] = d.wasDealt()
		if held := d.Status().Ways; dealt.Serial < held.Serial || (dealt.Serial == held.Serial && dealt.Only == held.Only) {
			return
		}
		d.Endpoint.AddDeal(n.SealDeal(d, dealt), nil, func(err error) {
			n.confined[disk], n.dealtTo[disk] = err == nil && dealt.Only, err == nil || n.dealtTo[disk]
		})
	})
}

// allowDirect has the user of a restored device say that she was never told to use only bridges.
func (d *Device) allowDirect() {
	d.Do(func() {
		if d.Status().Ways.Cautious {
			d.Net.Logf("the user of %s allows direct calls", d)
			d.Endpoint.AllowDirect(func(error) {})
		}
	})
}

// wasDealt reports whether the device's present store has ever had a deal. One that it has lost since excuses nothing.
func (d *Device) wasDealt() bool {
	return d.Net.dealtTo[d.Disk] || d.Disk.Table()[string([]byte{rows.DealTable})] != nil
}

// Censor blocks every relay and mirror for a device, or lifts that block. It needs AddBridges.
func (n *Network) Censor(d *Device, blocked bool) {
	n.Logf("the roster's addresses are blocked for %s: %v", d, blocked)
	n.censored[d.Identity.Name] = blocked
}

func (n *Network) listed(node *world.Node) bool {
	if node == nil {
		return false
	}
	_, isRelay := node.Role.(*Relay)
	return isRelay || node == n.Mirror || node == n.Recovery
}

func (n *Network) censors(from, to *world.Node) bool {
	d, isDevice := from.Role.(*Device)
	return isDevice && n.censored[d.Identity.Name] && n.listed(to)
}

// bridged reports whether every bridge of a device leads it to a node. If only some do, P3 has a stated limit.
func (n *Network) bridged(d *Device, to *world.Node) bool {
	fails := func(b *Bridge) bool {
		return b.Vice != nil || b.passes(to) != world.Carries || n.blocked(d.Node, b.Node) || n.blocked(b.Node, to) || n.blocked(to, b.Node)
	}
	return len(n.Bridges) > 0 && !slices.ContainsFunc(n.Bridges, fails) && d.Up() && d.Status().Ways.Bridges > 0
}

// checkCall holds a device to the mode "only", once it has confirmed that deal.
func (n *Network) checkCall(from, to *world.Node) {
	if d, isDevice := from.Role.(*Device); isDevice && n.listed(to) && n.confined[d.Disk] {
		n.Failf("%s may use only bridges, and has called %s", d, to)
	}
}

// blockade deals bridges before a storm, and brings faults of their own. When the storm ends, some devices are
// still blocked and one bridge may still be seized, so the promises must be kept through the others.
func (s *storm) blockade() (kinds []func(*storm)) {
	bridges := slices.Clone(s.AddBridges(deal.MaxBridges))
	for _, d := range s.Devices {
		s.Shuffle(len(bridges), func(i, j int) { bridges[i], bridges[j] = bridges[j], bridges[i] })
		s.Deal(d, s.OneIn(4), bridges...)
		s.Censor(d, s.OneIn(2))
	}
	s.Run(s.Between(time.Second, time.Minute))
	return []func(*storm){(*storm).censor, (*storm).seizeBridge, (*storm).seizeBridge, (*storm).blockBridge}
}

func (s *storm) censor() { s.Censor(s.anyDevice(), !s.OneIn(3)) }

func (s *storm) seizeBridge() {
	b := pick(s, s.Bridges)
	s.Seize(b, pick(s, []world.Passage{world.Unlisted, world.Refuses, world.Drops, world.Stalls}))
	if s.OneIn(2) {
		s.later(func() { s.free(b) })
	}
}

func (n *Network) free(b *Bridge) {
	n.Logf("%s is honest", b)
	b.Vice = nil
}

func (s *storm) blockBridge() { s.later(s.Sever(pick(s, s.Bridges), Parties(s.Devices)...).Heal) }

// easeBlockade leaves each device an honest way.
func (s *storm) easeBlockade() {
	if len(s.Bridges) == 0 {
		return
	}
	for _, b := range s.Bridges[1:] {
		s.free(b)
	}
	for _, d := range s.living() {
		if !d.wasDealt() {
			s.Censor(d, false)
		}
	}
}
