package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/lab/run/radio"
	"tideline.example/driftwood/internal/lab/workload"
)

// A Cue is a change that a process makes to its own links or clocks. A process that restarts
// goes through its past cues again, so their effects outlast its crashes.
type Cue struct {
	At          time.Duration
	SendsBefore int // orders it among sends of the same time
	Kind        CueKind
	Devices     []int         `json:",omitempty"` // those of the process that it is for, in order
	On          bool          `json:",omitempty"`
	Span        time.Duration `json:",omitempty"`
	Quality     radio.Quality `json:",omitzero"`
	Contacts    []int         `json:",omitempty"`
	Addresses   []string      `json:",omitempty"`
	Name        string        `json:",omitempty"`
	Modes       []string      `json:",omitempty"`
}

// A CueKind says what a cue does, and which of its fields are in use.
type CueKind string

const (
	Offline    CueKind = "offline"    // Devices, On
	Shape      CueKind = "shape"      // Devices, Quality
	Meet       CueKind = "meet"       // Devices, Contacts (whose cards they fetch before t = 0)
	Confine    CueKind = "confine"    // Devices, On, Addresses (all that they reach, neighbours aside)
	Neighbours CueKind = "neighbours" // Devices, Addresses
	Skew       CueKind = "skew"       // Devices, Span
	Hold       CueKind = "hold"       // Devices, On; holds nest
	Doom       CueKind = "doom"       // Devices: destroyed once all that they have sent is saved
	Cut        CueKind = "cut"        // Addresses (all that the process cannot reach), On (it reaches nothing)
	Turn       CueKind = "turn"       // Modes: the relay becomes hostile as it runs
	Watch      CueKind = "watch"      // Name, Addresses: a relay is removed, so writes to it are logged
	Settle     CueKind = "settle"     // links and clocks are restored
)

// beforeStart is the time of the cues that hold from a process's first moment.
const beforeStart = -1

// A cuer turns steps into cues.
type cuer struct {
	plan   *Plan
	packOf []*Pack
	cuts   map[*Relay]cut
	listed map[int][]int // the neighbours that each device's last reach step named
	near   map[int][]int // those, and the devices that named it
}

// A cut says whose traffic with a relay vanishes.
type cut struct{ relays, devices bool }

func (p *Plan) planCues() {
	p.Camp = map[string]Member{}
	c := &cuer{plan: p, packOf: p.PackOf(), cuts: map[*Relay]cut{}, listed: map[int][]int{}}
	c.devices(slices.Sorted(slices.Values(p.StartOffline)), Cue{At: beforeStart, Kind: Offline, On: true})
	for _, s := range p.Steps {
		c.step(s)
	}
	for _, r := range p.Rosters[1:] {
		for _, relay := range r.Removed {
			c.allPacks(Cue{At: r.Step.At(), Kind: Watch, Name: relay.Name, Addresses: []string{relay.Address}})
		}
	}
	finish := func(cues *[]Cue) {
		*cues = append(*cues, Cue{At: p.SettleAt, SendsBefore: len(p.Sends), Kind: Settle})
		slices.SortStableFunc(*cues, func(a, b Cue) int { return cmp.Compare(a.At, b.At) })
	}
	for _, pack := range p.Packs {
		finish(&pack.Cues)
	}
	for _, relay := range p.Relays {
		finish(&relay.Cues)
	}
	finish(&p.Operator)
}

func (c *cuer) step(s *Step) {
	args := s.Step.Args
	cue := Cue{At: s.At(), SendsBefore: s.SendsBefore}
	switch op := s.Step.Op; op {
	case workload.Offline, workload.Online:
		cue.Kind, cue.On = Offline, op == workload.Offline
	case workload.Link:
		cue.Kind, cue.Quality = Shape, radio.Quality{
			RTT: milliseconds(args.RTTMS), Rate: args.Kbit * 1000 / 8, Loss: args.Loss, Fade: milliseconds(args.FadeMS),
			Jitter: milliseconds(args.JitterMS), Queue: milliseconds(args.QueueMS), MTU: args.MTU,
		}
		if cue.At == 0 {
			cue.At = beforeStart // so that even the first connections are made over this link
		}
	case workload.Contacts:
		cue.At, cue.Kind, cue.Contacts = beforeStart, Meet, s.DeviceList
	case workload.Camp:
		for _, device := range s.DeviceList {
			c.plan.Camp[c.gossipAddress(device)] = Member{device, args.Courier}
		}
		return
	case workload.Clock:
		cue.Kind, cue.Span = Skew, milliseconds(args.OffsetMS)
	case workload.Reach:
		c.introduce(s, cue)
		cue.Kind, cue.On, cue.Addresses = Confine, !args.ReachesAll(), Addresses(s.relays)
		if args.ReachesMirror() {
			cue.Addresses = append(cue.Addresses, c.plan.Mirror, c.plan.Recovery)
		}
	case workload.DestroyDevice:
		if hitsProcess(s) {
			return
		}
		cue.Kind = Doom
	case workload.HoldRoster:
		cue.Kind, cue.On = Hold, true
		for _, cue := range []Cue{cue, {At: min(s.At()+milliseconds(args.ForMS), c.plan.SettleAt), Kind: Hold}} {
			c.devices(s.DeviceList, cue)
			for _, relay := range s.relays {
				relay.Cues = append(relay.Cues, cue)
			}
		}
		return
	case workload.Hostile:
		if args.KeepLinks {
			cue.Kind, cue.Modes = Turn, args.Modes
			s.relay.Cues = append(s.relay.Cues, cue)
		}
		return
	case workload.Cut, workload.Heal:
		c.cut(s, cue)
		return
	default:
		return
	}
	c.devices(s.DeviceList, cue)
}

// devices gives the cue to the processes of the listed devices.
func (c *cuer) devices(list []int, cue Cue) {
	shares := map[*Pack][]int{}
	for _, device := range list {
		shares[c.packOf[device]] = append(shares[c.packOf[device]], device)
	}
	for pack, devices := range shares {
		cue.Devices = devices
		pack.Cues = append(pack.Cues, cue)
	}
}

func (c *cuer) allPacks(cue Cue) {
	for _, pack := range c.plan.Packs {
		pack.Cues = append(pack.Cues, cue)
	}
}

// cut tells everyone who dials. Whoever dialled a connection stops it in both directions.
func (c *cuer) cut(s *Step, cue Cue) {
	was, from := c.cuts[s.relay], s.Step.CutFrom
	c.cuts[s.relay] = cut{was.relays || from != "devices", was.devices || from != "relays"}
	if s.Step.Op == workload.Heal {
		delete(c.cuts, s.relay)
	}
	without := func(match func(cut) bool) Cue {
		cue := cue
		cue.Kind = Cut
		for _, relay := range c.plan.Relays {
			if match(c.cuts[relay]) {
				cue.Addresses = append(cue.Addresses, relay.Address)
			}
		}
		return cue
	}
	c.allPacks(without(func(k cut) bool { return k.devices }))
	c.plan.Operator = append(c.plan.Operator, without(func(k cut) bool { return k.devices && k.relays }))
	between := without(func(k cut) bool { return k.relays })
	for _, relay := range c.plan.Relays {
		between.On = c.cuts[relay].relays
		relay.Cues = append(relay.Cues, between)
	}
}

// introduce tells each device whose neighbours a reach step changes who they now are.
func (c *cuer) introduce(s *Step, cue Cue) {
	for _, device := range s.DeviceList {
		c.listed[device] = s.NeighbourList
		if len(s.NeighbourList) == 0 {
			delete(c.listed, device)
		}
	}
	near := map[int][]int{}
	for device, listed := range c.listed {
		for _, other := range listed {
			if other != device {
				near[device], near[other] = append(near[device], other), append(near[other], device)
			}
		}
	}
	everyone := slices.AppendSeq(slices.Collect(maps.Keys(near)), maps.Keys(c.near))
	slices.Sort(everyone)
	for _, device := range slices.Compact(everyone) {
		slices.Sort(near[device])
		now := slices.Compact(near[device])
		near[device] = now
		if slices.Equal(now, c.near[device]) {
			continue
		}
		cue.Kind, cue.Addresses = Neighbours, nil
		for _, other := range now {
			cue.Addresses = append(cue.Addresses, c.gossipAddress(other))
		}
		c.devices([]int{device}, cue)
	}
	c.near = near
}

func (c *cuer) gossipAddress(device int) string {
	pack := c.packOf[device]
	if pack.Gossip == nil {
		pack.Gossip = map[int]string{}
	}
	if c.plan.Hosts[pack.Host].Inner != "" {
		pack.Gossip[device] = gossipOverPackets(device)
	} else if pack.Gossip[device] == "" {
		pack.Gossip[device] = c.plan.address(pack.Host)
	}
	return pack.Gossip[device]
}
