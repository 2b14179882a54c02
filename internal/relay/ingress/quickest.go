package ingress

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A card proves itself, and this relay has every end that could overrule one (rule 23). So a look-up goes to one owner: that which
// answered first when all three were last asked. The others are asked as soon as it is late, or denies the name.

// A quickest is that owner of a cell.
type quickest struct {
	peer        *mesh.Peer // nil once it has failed
	took, until time.Duration
}

// asking is the state of a look-up that has gone to another cell.
type asking struct {
	since    time.Duration
	answered bool   // with a card
	asksRest func() // nil once all three have been asked
	alone    *mesh.Peer
	patience host.Alarm
}

// askOwners passes a look-up to a cell.
func (s *session) askOwners(cell int, f *wire.Lookup, a *asking, mayAskOne bool) {
	in, q := s.in, s.in.quickest[cell]
	if !mayAskOne || a.since >= q.until || q.peer == nil || !q.peer.Open() || cell == in.node.Cell() {
		s.fanOut(cell, f, false)
		return
	}
	peers, forward := in.mesh.Cell(cell), s.forwardOf(f, false)
	a.alone = q.peer
	a.asksRest = func() {
		a.asksRest = nil
		a.patience.Stop()
		for _, p := range peers {
			if p != q.peer && sessionOn(s.contact) == s {
				s.forwardTo(p, forward)
			}
		}
	}
	s.forwardTo(q.peer, forward)
	in.node.After(&a.patience, 2*q.took+timers.QuickestOwnerSlack, a.asksRest)
}

// takeDenial follows an owner's word that it has no card.
func (a *asking) takeDenial() {
	if a.asksRest != nil {
		a.asksRest()
	}
}

// takeCard follows an owner's sound answer, and reports whether that is the first. From is nil for the relay's own.
func (in *Ingress) takeCard(a *asking, from *mesh.Peer) (isFirst bool) {
	if a.answered {
		return false
	}
	a.answered, a.asksRest = true, nil
	a.patience.Stop()
	switch now := in.node.Host.Now(); {
	case from == nil || from == a.alone:
	case a.alone != nil: // all three are asked for the rest of its time, so a liar can delay only one look-up in that
		in.quickest[from.Cell()] = quickest{until: in.quickest[from.Cell()].until}
	case now >= in.quickest[from.Cell()].until:
		took, life := now-a.since, timers.QuickestOwnerLife
		if took > timers.QuickestOwner { // all three are late, and so long a patience must not outlast that
			life = min(4*took, life)
		}
		in.quickest[from.Cell()] = quickest{from, took, now + life}
	}
	return true
}
