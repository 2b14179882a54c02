package ingress

import (
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// Lookup gives a device or an operator a name's card.
func (in *Ingress) Lookup(c *mesh.Contact, f *wire.Lookup) {
	if s := sessionOn(c); s != nil {
		s.sender.Lookup(f)
	} else if c.Role() == mesh.Operator && in.cards.CanAnswer(f.Name, in.ready()) {
		c.Send(in.cards.Answer(f.Name))
	}
}

// enterLookup passes to the name's owners what this relay can't answer. If they can't either, the device
// hears nothing, and keeps its mail queued.
func (s *session) enterLookup(f *wire.Lookup) {
	in := s.in
	s.screen(f.Screened)
	f = &wire.Lookup{Name: f.Name}
	cell, asks := in.node.Roster().Home(f.Name), !in.cards.Knows(f.Name)
	// Most names that other cells keep do have a device, so those are awaited only once their owners have
	// answered, or have left the device to ask again. The name's other keepers are then asked too.
	_, repeated := in.gathering.Get(lookupKey(s.ticket, f.Name))
	if !asks || in.cards.Keeps(f.Name) || in.lacksHome(f.Name) {
		s.await(f.Name)
	} else if repeated {
		s.awaitLazily(f.Name)
	}
	mayAskOne := !repeated && !s.carried && in.cards.Complete()
	if asks && in.cards.CanAnswer(f.Name, in.ready()) {
		cell, asks = in.anotherKeeper(f.Name)
	}
	if !asks {
		s.contact.Send(in.cards.Answer(f.Name))
		return
	}
	g := &gather{asking: &asking{since: in.node.Host.Now()}}
	in.gathering.Put(lookupKey(s.ticket, f.Name), g)
	s.askOwners(cell, f, g.asking, mayAskOne)
}

// anotherKeeper is for an owner that would deny a name, whose card may have reached other cells first. It reports
// whether one can be reached.
func (in *Ingress) anotherKeeper(name string) (int, bool) {
	cells := in.node.Roster().Keepers(name)
	first := in.node.Chance.IntN(len(cells))
	for i := range cells {
		cell := cells[(first+i)%len(cells)]
		peers := in.mesh.Cell(cell)
		if cell != in.node.Cell() && !slices.ContainsFunc(peers[:], func(p *mesh.Peer) bool { return !p.Open() }) {
			return cell, true
		}
	}
	return 0, false
}

func lookupKey(ticket uint64, name string) gatherKey {
	sum := sha256.Sum256([]byte(name))
	return gatherKey{ticket: ticket, subject: [16]byte(sum[:])}
}
