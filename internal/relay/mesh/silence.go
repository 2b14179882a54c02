package mesh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// Two relays may be unable to reach each other while a third reaches both. A peer that stays
// silent is therefore also dialled through a third relay, TLS inside TLS. Such a detour carries
// all that a direct link would, and gives way as soon as a direct dial succeeds.

// Silence is counted in rounds of housekeeping.
const (
	quietToEcho   = 1
	busyToEcho    = 2
	quietToDetour = 2
	quietToHangUp = int(timers.SilentPeer / timers.Housekeeping)
)

type echo struct {
	sentAt time.Duration
	done   func()
}

// Echo asks the peer to answer once it has got through all that it was sent before, and then calls done.
// The link must be open. If it breaks, done is never called.
func (p *Peer) Echo(done func()) {
	p.contact.Send(&wire.Echo{})
	p.echoes, p.unechoed = append(p.echoes, echo{p.host.Now(), done}), 0
}

// TakeEcho takes a peer's answer to an Echo, or answers another's.
func (m *Mesh) TakeEcho(c *Contact) {
	switch p := c.peer; {
	case p == nil && c.role == SeatedRelay && m.node.DiskIsBehind() && m.node.Store.Failing() == nil:
		m.AnswerOnDisk(c, &wire.Echo{})
	case p == nil && !c.dialled:
		c.link.Send(&wire.Echo{})
	case p != nil && len(p.echoes) > 0:
		done := p.echoes[0].done
		p.echoTimes.note(p.lag())
		p.echoes = pace.Shift(p.echoes)
		done()
	}
}

// Housekeep must be called once in each timers.Housekeeping. A link that brings answers anyway
// needs no keep-alive, but only an Echo shows how old those answers are.
func (m *Mesh) Housekeep() {
	for _, p := range m.peers {
		p.quiet++
		p.apart++
		p.unechoed++
		if p.Open() && p.contact.heard {
			p.contact.heard, p.quiet = false, 0
		}
		if p.Open() && p.direct == p.contact && p.quiet < quietToDetour {
			p.apart = 0
		}
		if c := m.callers[p.Key()]; c != nil && c.heard {
			c.heard, p.aliveAt = false, p.host.Now()
		}
		if p.Open() && p.quiet >= quietToHangUp && !p.onlySlow() {
			m.HangUp(p.contact)
		}
		if p.Open() && (p.quiet >= quietToEcho || p.unechoed >= busyToEcho && p.lag() < timers.SlowPeer) {
			p.Echo(func() {})
		}
	}
	for _, p := range m.peers {
		// A silent link that is kept for a slow peer may instead be cut, which only another way can show.
		if !p.Open() && p.quiet >= quietToDetour || p.contact == p.direct && p.quiet >= quietToHangUp {
			m.dialDetour(p)
		}
	}
	m.askLaggards()
}

// Unreachable names the peers with which there has been no working direct link for a while.
func (m *Mesh) Unreachable() (names []string) {
	for _, p := range m.peers {
		if p.apart >= quietToDetour {
			names = append(names, p.Name())
		}
	}
	return names
}

// dialDetour tries another relay each time, since any one of them may be cut off too, or may lie.
// It picks a relay of a third cell: a cut between two relays most likely parts their cells.
func (m *Mesh) dialDetour(p *Peer) {
	m.HangUp(p.detour)
	n := m.node
	carriers := slices.DeleteFunc(slices.Clone(m.peers), func(via *Peer) bool {
		return !via.Direct() || !via.timely() || via.cell == p.cell || via.cell == n.Cell()
	})
	if len(carriers) == 0 || p.cell == n.Cell() || !n.Seated() && n.Removed(n.Key) == nil {
		return
	}
	via := carriers[n.Chance.IntN(len(carriers))].route()
	p.detour = m.Dial(host.Route{Key: p.listed.Key, Addresses: p.listed.Addresses, Via: &via, Tunnel: &wire.Tunnel{To: p.listed.Key}})
	p.detour.peer = p
}

// Carry joins another relay's link to a peer, if this relay has a direct link to that peer. One that is silent
// here too is overloaded or down, not cut off, and is spared the handshake.
func (m *Mesh) Carry(c *Contact, f *wire.Tunnel) {
	cell, seat, seated := m.node.Roster().Find(f.To)
	if !seated || c.dialled || m.cells[cell][seat] == nil || !m.cells[cell][seat].Direct() {
		m.HangUp(c)
		return
	}
	c.link.Splice(m.cells[cell][seat].listed.Addresses)
	m.Forget(c)
}
