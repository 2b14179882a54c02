package ingress

import (
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

func (s *session) sighting() wire.Sighting {
	n := s.in.node
	seen := n.Host.Clock().Wall.Add(s.heardAt - n.Host.Now())
	return wire.Sighting{Name: s.card.Name, Version: n.Keeper.PeerVersion(s.contact.Link()), Seen: seen, Connected: true}
}

// saveSighting records when a device of this cell was last heard from.
func (s *session) saveSighting() {
	if n := s.in.node; n.Owns(s.card.Name) {
		sighting := s.sighting()
		sighting.Connected = false
		record.Put(n.Store, s.in.cards.Device(s.card).Row(node.SightingTable), &sighting)
	}
}

// Sight returns the device on a link, if it is one of this cell's. It stores the sighting if that has
// news, since a crash ends no session.
func (in *Ingress) Sight(c *mesh.Contact) (device node.Device, found bool) {
	s := sessionOn(c)
	if s == nil || !in.node.Owns(s.card.Name) {
		return device, false
	}
	device = in.cards.Device(s.card)
	var stored wire.Sighting
	record.Get(in.node.Store, device.Row(node.SightingTable), &stored)
	if now := s.sighting(); now.Version != stored.Version || now.Seen.Sub(stored.Seen).Abs() >= timers.Sighting {
		s.saveSighting()
	}
	return device, true
}

// ListDevices tells an operator when each of the cell's devices was last heard from.
func (in *Ingress) ListDevices(c *mesh.Contact, f *wire.DevicesRequest) {
	if c.Role() != mesh.Operator {
		in.mesh.HangUp(c)
		return
	}
	c.Send(in.Sightings(f, in.sawEarlier))
}

// Sightings is a page of the cell's names, and of any others for which also is true.
func (in *Ingress) Sightings(f *wire.DevicesRequest, also func(name string) bool) *wire.Devices {
	var answer wire.Devices
	list := func(name string) bool {
		if !in.node.Owns(name) && !also(name) {
			return true
		}
		if e, known := in.cards.Enrolment(name); known && (f.All || e.Standing == wire.Enrolled) {
			answer.Items, answer.Enrolments = append(answer.Items, wire.Sighting{Name: name}), append(answer.Enrolments, e)
		}
		return len(answer.Items) < wire.MaxBatch
	}
	for _, name := range f.Names {
		list(name)
	}
	if len(f.Names) == 0 {
		in.cards.NamesAfter(f.After, list)
	}
	for i := range answer.Items {
		item := &answer.Items[i]
		if sessions := in.sessions[item.Name]; len(sessions) > 0 {
			*item = sessions[len(sessions)-1].sighting()
		} else if device, has := in.cards.PresentDevice(item.Name); has {
			record.Get(in.node.Store, device.Row(node.SightingTable), item)
		}
		item.Copied = in.Copied(item.Name)
	}
	return &answer
}
