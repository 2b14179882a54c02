package mesh

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A Peer is another seated relay. This relay dials a link of its own to each, for its requests
// and their answers, so the two never have to agree on whose link to use.
type Peer struct {
	host       host.Host
	listed     roster.Relay
	cell, seat int

	// The link in use is the direct one or else the detour, whichever is open. Either of those is
	// nil between dials.
	contact        *Contact
	direct, detour *Contact
	echoes         []echo // that are unanswered, the oldest first
	echoTimes      echoTimes
	unechoed       int // rounds of housekeeping since the last was sent
	quiet          int // or since the peer was last heard
	apart          int // or since it was last heard directly

	aliveAt     time.Duration // when it last showed in any way that it runs
	openedAt    time.Duration
	failures    int
	redial      host.Alarm
	version     uint64
	incarnation int  // as it last said, if it has since this relay started
	reusesTag   bool // see tags.go
	release     int  // as it last said, with its incarnation
}

// Name is the peer's name in the roster.
func (p *Peer) Name() string { return p.listed.Name }

// Key is the key that the peer proves.
func (p *Peer) Key() roster.Key { return p.listed.Key }

// Cell is the index of the peer's cell.
func (p *Peer) Cell() int { return p.cell }

// Seat is the peer's place in its cell.
func (p *Peer) Seat() int { return p.seat }

// RunsReleaseBefore reports whether the peer has said so. One that has yet to speak has not.
func (p *Peer) RunsReleaseBefore(release int) bool { return p.incarnation != 0 && p.release < release }

// Open reports whether the link to the peer is up.
func (p *Peer) Open() bool { return p.contact != nil }

// Direct reports whether that link is up, is no detour, and has not been silent for long.
func (p *Peer) Direct() bool { return p.Open() && p.contact == p.direct && p.quiet < quietToDetour }

func (p *Peer) route() host.Route {
	return host.Route{Key: p.listed.Key, Addresses: p.listed.Addresses}
}

// Contact is the link to the peer, or nil unless it is open.
func (p *Peer) Contact() *Contact { return p.contact }

// Version is the roster version that the peer last said on this link, or 0.
func (p *Peer) Version() uint64 { return p.version }

// takes reports whether the link is up, and not far behind.
func (p *Peer) takes() bool { return p.Open() && p.contact.link.Backlog() < MostBacklog }

// Send sends a frame that may be lost, unless the link is down or far behind.
func (p *Peer) Send(frame wire.Frame) (sent bool) {
	if sent = p.takes(); sent {
		p.contact.Send(frame)
	}
	return sent
}

// SendSoon is Send for a frame that may wait for the next, for wire.FreshnessWait at most.
func (p *Peer) SendSoon(frame wire.Frame) {
	if p.takes() {
		p.contact.SendWithin(p.host, frame, wire.FreshnessWait)
	}
}

// SendPaced is Send for a frame that may wait for others; see Contact.SendPaced.
func (p *Peer) SendPaced(frame wire.Frame, gap time.Duration) {
	if p.takes() {
		p.contact.SendPaced(p.host, frame, gap)
	}
}

// PeerAt is the peer at the other end of a link, whichever side dialled it, or nil.
func (m *Mesh) PeerAt(c *Contact) *Peer {
	if cell, seat, ok := m.node.Roster().Find(c.link.Peer()); ok {
		return m.cells[cell][seat]
	}
	return nil
}

// MeetPeers follows the roster's seats. A removed relay is sent nothing more, but it can call.
func (m *Mesh) MeetPeers() {
	current := m.node.Roster()
	known := make(map[roster.Key]*Peer)
	for _, p := range m.peers {
		if _, _, seated := current.Find(p.listed.Key); seated {
			known[p.listed.Key] = p
			continue
		}
		m.HangUp(p.direct, p.detour)
		p.redial.Stop()
	}
	m.peers, m.cells = nil, make([][3]*Peer, len(current.Cells))
	for cell := range current.Cells {
		for seat, listed := range current.Cells[cell].Relays {
			if listed.Key == m.node.Key {
				continue
			}
			p := known[listed.Key]
			if p == nil {
				p = &Peer{host: m.node.Host}
			}
			p.listed, p.cell, p.seat = listed, cell, seat
			m.peers, m.cells[cell][seat] = append(m.peers, p), p
			m.dialPeer(p)
		}
	}
}

func (m *Mesh) dialPeer(p *Peer) {
	if p.direct == nil && !m.shuns(p.listed.Key) {
		p.redial.Stop()
		route := p.route()
		route.InnerDoor = m.node.Roster().InnerDoor
		p.direct = m.Dial(route)
		p.direct.peer = p
	}
}

func (m *Mesh) peerOpened(p *Peer, c *Contact) {
	if c == p.direct {
		m.HangUp(p.detour)
		p.apart = 0
	} else {
		m.HangUp(p.contact)
	}
	p.contact, p.quiet, p.openedAt = c, 0, m.node.Host.Now()
	p.Send(new(m.incarnation))
	m.observer.PeerOpened(p)
}

// TakeIncarnation notes which run of a relay is on a link. The link's first round waits for it, so
// that the round offers every letter whose receipt has the stamp of the peer's former run.
func (m *Mesh) TakeIncarnation(c *Contact, f *wire.Incarnation) {
	if c.greeted {
		return
	}
	c.greeted = true
	if p := m.PeerAt(c); p != nil {
		m.meet(p, f)
	}
	if c.peer != nil {
		m.ReviewVersion(c.peer)
	} else {
		c.link.Send(new(m.incarnation))
	}
}

// peerCalled follows a link from a peer, which may have just started. So it is dialled without
// waiting, and pinged to expose a link to its former run. If its previous call was never closed,
// this relay's own link is given up too, since the kernel may take many seconds to find it dead.
// A young link is kept, or the two could hang up on each other for ever.
func (m *Mesh) peerCalled(p *Peer, displaced bool) {
	inUse := p.Open() && p.contact == p.direct
	stale := displaced && inUse && m.node.Host.Now()-p.openedAt > timers.YoungLink
	if stale || !inUse && p.direct != nil && p.failures > 0 {
		m.HangUp(p.direct)
	}
	m.dialPeer(p)
	p.Send(&wire.Ping{})
}

// ReviewVersion follows any frame that may have told the keeper of a peer's roster version.
func (m *Mesh) ReviewVersion(p *Peer) {
	version := m.node.Keeper.PeerVersion(p.contact.link)
	if p.contact.greeted && version != p.version {
		p.version = version
		if p.contact == p.direct {
			p.failures = 0
		}
		m.observer.PeerSaidVersion(p)
	}
}

func (m *Mesh) peerLost(p *Peer, c *Contact) {
	if c == p.contact {
		p.contact, p.version, p.echoes, p.echoTimes = nil, 0, nil, echoTimes{}
		m.observer.PeerLost(p)
	}
	if c == p.detour {
		p.detour = nil
		return
	}
	p.direct = nil
	wait := m.node.Chance.Jitter(pace.Backoff(timers.FirstRedial, p.failures, timers.SlowestRedial))
	if m.yielding {
		wait = timers.CopyRedial
		if len(m.callers) == 0 {
			wait = timers.UncalledCopyRedial
		}
	}
	p.failures++
	p.redial.Set(p.host, p.host.Now()+wait, func() { m.dialPeer(p) })
}

// Yield makes the relay slow to dial again, because its key runs elsewhere too and a peer keeps
// one link from each key.
func (m *Mesh) Yield() { m.yielding = true }
