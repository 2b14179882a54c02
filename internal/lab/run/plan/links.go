package plan

import (
	"net/netip"
	"slices"

	"tideline.example/driftwood/internal/lab/run/radio"
	"tideline.example/driftwood/internal/lab/run/shape"
)

// A LinkState is what the cues so far have done to a device's link.
type LinkState struct {
	Offline    bool
	Quality    radio.Quality
	Neighbours []string

	confined bool
	reaches  []string
	cut      []string // the relays that no device reaches
}

// Apply takes a cue that is For the device.
func (s *LinkState) Apply(cue Cue) {
	switch cue.Kind {
	case Offline:
		s.Offline = cue.On
	case Shape:
		s.Quality = cue.Quality
	case Confine:
		s.confined, s.reaches = cue.On, cue.Addresses
	case Neighbours:
		s.Neighbours = cue.Addresses
	case Cut:
		s.cut = cue.Addresses
	case Settle:
		*s = LinkState{Neighbours: s.Neighbours}
	}
}

// Blocks says whether the device's traffic with an address vanishes. The address "" is that of a
// neighbour that dials in, and has already been judged at its own end.
func (s LinkState) Blocks(address string) bool {
	reached := !s.confined || address == "" || slices.Contains(s.reaches, address) || slices.Contains(s.Neighbours, address)
	return s.Offline || !reached || slices.Contains(s.cut, address)
}

func (s LinkState) blocksPackets(remote netip.AddrPort) bool {
	if device, ok := radio.DeviceAt(remote.Addr()); ok {
		return s.Blocks(gossipOverPackets(device))
	}
	return s.Blocks(shape.OuterDoor(remote.String()))
}

// For reports whether a pack's cue concerns one of its devices.
func (c *Cue) For(device int) bool {
	_, listed := slices.BinarySearch(c.Devices, device)
	return listed || c.Kind == Cut || c.Kind == Settle
}

// LinkSchedule returns all the states that the link of one of the pack's devices goes through.
func (p *Pack) LinkSchedule(device int) (schedule []radio.Conditions) {
	var state LinkState
	for _, cue := range p.Cues {
		if cue.For(device) {
			state.Apply(cue)
			schedule = append(schedule, radio.Conditions{From: cue.At, Quality: state.Quality, Blocked: state.blocksPackets})
		}
	}
	return schedule
}

// OverPackets returns the hosts with addresses inside the lab's own network.
func (hs Hosts) OverPackets() Hosts {
	hs = slices.Clone(hs)
	for i := range hs {
		hs[i].Inner = radio.MachineAddress(i).String()
	}
	return hs
}

func gossipOverPackets(device int) string {
	return netip.AddrPortFrom(radio.DeviceAddress(device), firstPort).String()
}
