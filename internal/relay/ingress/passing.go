package ingress

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

// This is the entry relay's part in a passage. It keeps nothing but the stand-ins' credits.

// What one of the sender's frames lets a stand-in send back, in bytes.
const (
	creditForCall = 256
	creditForData = wire.BackWindow + 1<<10
)

// takePassing takes a device's frame, as a sender or as a recipient.
func (s *session) takePassing(f *wire.Passing) {
	switch in, route := s.in, &f.Route; {
	case s.carried:
	case f.Kind == wire.Listen:
		in.standIn.listen(s, f.Window, f.Alarms)
	case f.Back && route.To == s.card.Name && route.ToKey == s.key:
		in.standIn.passBack(s, f)
	case f.Back || route.From != s.card.Name || route.FromKey != s.key:
	case in.cards.View(route.To).Excludes(route.ToKey):
		s.Tell(in.cards.Answer(route.To))
	case f.Kind == wire.Call:
		s.enterCall(f)
	case f.Kind == wire.Data, f.Kind == wire.HangUp:
		s.enterPassing(f)
	}
}

// enterCall goes to all three stand-ins, since the recipient may listen at any two.
func (s *session) enterCall(f *wire.Passing) {
	cell, found := wire.StandIn(s.in.node.Roster(), f.Route.To, s.in.isDown)
	if !found || !s.in.lacksHome(f.Route.To) {
		return
	}
	f.Card = s.card.Bytes()
	for _, p := range s.in.mesh.Cell(cell) {
		s.passTo(p, f, creditForCall)
	}
}

func (s *session) enterPassing(f *wire.Passing) {
	r := s.in.node.Roster()
	for _, cell := range r.Keepers(f.Route.To)[1:] {
		for seat, relay := range r.Cells[cell].Relays {
			if relay.Name == f.Via && s.passTo(s.in.mesh.Cell(cell)[seat], f, creditForData) {
				return
			}
		}
	}
	if f.Kind == wire.Data {
		s.Tell(f.HungUp())
	}
}

// passTo takes nil for this relay.
func (s *session) passTo(p *mesh.Peer, f *wire.Passing, earned int) (sent bool) {
	if p == nil {
		s.in.TakePassing(node.Origin{Ticket: s.ticket << 1}, f)
		return true
	}
	c := s.credits[p]
	c.passing, c.records = c.passing+earned, max(c.records, 1)
	s.credits[p] = c
	return !p.Swamped() && p.Send(&wire.Forward{Ticket: s.ticket << 1, Device: s.card.Key, Frame: f})
}

// returnPassing says which relay a frame has come through, so that no stand-in can speak for another.
func (s *session) returnPassing(from *mesh.Peer, f *wire.Passing) (pass bool) {
	if n := s.in.node; from != nil {
		f.Via = from.Name()
	} else if n.Seated() {
		f.Via = n.Roster().Cells[n.Cell()].Relays[n.Seat()].Name
	}
	route := &f.Route
	return f.Back && route.From == s.card.Name && (f.Kind == wire.HangUp || !s.in.cards.View(route.To).Excludes(route.ToKey))
}
