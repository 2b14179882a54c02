package ingress

import (
	"math"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// A sighting is also the row that keeps one.
type sighting struct {
	wire.Sighting
	release int // zero if it is not known
}

func (s *sighting) Code(c *wire.Coder) {
	if s.Sighting.Code(c); c.More() {
		wire.Int(c, &s.release, math.MaxInt32)
	}
}

func (s *session) sighting() sighting {
	n := s.in.node
	seen := n.Host.Clock().Wall.Add(s.heardAt - n.Host.Now())
	link := s.contact.Link()
	return sighting{wire.Sighting{Name: s.card.Name, Version: n.Keeper.PeerVersion(link), Seen: seen, Connected: true}, wire.ReleaseOf(link.Protocol())}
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
	var stored sighting
	record.Get(in.node.Store, device.Row(node.SightingTable), &stored)
	if now := s.sighting(); now.Version != stored.Version || now.release != stored.release || now.Seen.Sub(stored.Seen).Abs() >= timers.Sighting {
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
	for i, item := range answer.Items {
		last := sighting{Sighting: item}
		if sessions := in.sessions[item.Name]; len(sessions) > 0 {
			last = sessions[len(sessions)-1].sighting()
		} else if device, has := in.cards.PresentDevice(item.Name); has {
			record.Get(in.node.Store, device.Row(node.SightingTable), &last)
		}
		last.Copied = in.Copied(item.Name)
		answer.Items[i], answer.Releases = last.Sighting, append(answer.Releases, last.release)
	}
	return &answer
}
