package mesh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A Role is what the roster makes of a link's key.
type Role int

const (
	Stranger Role = iota // or a device, once it has a session
	Operator
	RemovedRelay
	SeatedRelay
)

// A Session is what a link has once its device has shown a good card.
type Session interface {
	// Receive takes a frame that only a device may send.
	Receive(wire.Frame)
	// End is called when the link closes.
	End()
}

// A Contact is the relay's state for one link.
type Contact struct {
	link     host.Link
	role     Role
	ticket   uint64  // names the link to other relays and to enrollers; 0 until needed
	peer     *Peer   // set if this is the link that the relay keeps to a peer
	session  Session // set if it is a device's
	visitor  bool    // see visitors.go
	dialled  bool
	arriving bool // a relay has dialled it, and sent nothing yet
	heard    bool // since the last housekeeping
	greeted  bool // it has said its incarnation, which counts once
	closed   bool

	calledAt time.Duration // when a relay that has dialled it last spoke

	chores     []chore
	choreBytes int           // with the one under way
	choreRuns  bool          // or the link rests after one
	worked     time.Duration // see Charge
	pooled     [pools]int

	roundAnswers int   // that wait for the disk
	tray         *tray // nil until a frame has been held
}

// Link is the contact's link.
func (c *Contact) Link() host.Link { return c.link }

// Send queues a frame on the link, behind any that were held.
func (c *Contact) Send(frame wire.Frame) {
	c.emptyTray()
	c.link.Send(frame)
}

// Role follows the roster.
func (c *Contact) Role() Role { return c.role }

// Peer is nil unless this is the link that the relay has dialled to a peer.
func (c *Contact) Peer() *Peer { return c.peer }

// Session is nil unless the link is a device's.
func (c *Contact) Session() Session { return c.session }

// Closed reports whether the relay has forgotten the link.
func (c *Contact) Closed() bool { return c.closed }

// MayHandIn reports whether the link may bring mail. Removed relays may, since mail proves itself.
func (c *Contact) MayHandIn() bool { return c.role == SeatedRelay || c.role == RemovedRelay }

// Contact returns nil for a link that has been forgotten.
func (m *Mesh) Contact(link host.Link) *Contact { return m.contacts[link] }

// SetSession makes a link a device's, or with nil a stranger's again.
func (m *Mesh) SetSession(c *Contact, s Session) {
	c.session, c.visitor = s, c.visitor && s != nil
	if !c.closed {
		m.classify(c)
	}
}

// Reclassify gives every link its role under a new roster.
func (m *Mesh) Reclassify() {
	for _, c := range m.contacts {
		m.classify(c)
	}
}

func (m *Mesh) classify(c *Contact) {
	key, class := c.link.Peer(), host.Relay
	switch _, _, seated := m.node.Roster().Find(key); {
	case seated:
		c.role = SeatedRelay
	case slices.Contains(m.node.Roster().Enrollers, key):
		c.role = Operator
	case m.node.Removed(key) != nil:
		c.role = RemovedRelay
	case c.visitor:
		c.role, class = Stranger, host.Visitor
	case c.session != nil:
		c.role, class = Stranger, host.Device
	default:
		c.role, class = Stranger, host.Stranger
	}
	c.link.Allow(class)
}

// Dial opens a link that is not redialled when it breaks.
func (m *Mesh) Dial(route host.Route) *Contact {
	c := &Contact{link: m.node.Host.Dial(route), dialled: true}
	m.contacts[c.link] = c
	return c
}

// Opened takes a link whose handshake is done.
func (m *Mesh) Opened(link host.Link) {
	c := m.contacts[link]
	if c == nil {
		c = &Contact{link: link}
		m.contacts[link] = c
	}
	if m.shuns(link.Peer()) {
		m.HangUp(c)
		return
	}
	m.classify(c)
	m.node.Keeper.Greet(link)
	if c.peer != nil {
		m.peerOpened(c.peer, c)
	} else if c.MayHandIn() && !c.dialled {
		m.relayArrived(c)
	}
}

// mostArrivals bounds one relay's links that have sent nothing yet.
const mostArrivals = 16

// relayArrived waits briefly for a link's first frame, since it may only be asking for a tunnel.
func (m *Mesh) relayArrived(c *Contact) {
	key := c.link.Peer()
	if len(m.arrivals.Of(key)) == mostArrivals {
		m.HangUp(m.arrivals.Of(key)[0])
	}
	c.arriving = true
	m.arrivals.Add(key, c)
	m.node.Host.After(timers.FirstFrame, func() {
		if c.arriving {
			m.relayCalled(c)
		}
	})
}

func (m *Mesh) endArrival(c *Contact) {
	c.arriving = false
	m.arrivals.Remove(c.link.Peer(), c)
}

// Heard returns the contact that a frame came from, or nil if its link has been forgotten.
func (m *Mesh) Heard(link host.Link, frame wire.Frame) *Contact {
	c := m.contacts[link]
	if c == nil {
		return nil
	}
	c.heard, m.chores.unbilled = true, frame
	if c.role == SeatedRelay && !c.dialled {
		c.calledAt = m.node.Host.Now()
	}
	if c.visitor {
		m.reviewVisitor(c, frame)
	}
	if _, tunnel := frame.(*wire.Tunnel); c.arriving && !tunnel {
		m.relayCalled(c)
	}
	return c
}

// relayCalled keeps one link from each relay, since each may cost a lot of memory and time.
func (m *Mesh) relayCalled(c *Contact) {
	m.endArrival(c)
	old := m.callers[c.link.Peer()]
	m.HangUp(old)
	m.callers[c.link.Peer()] = c
	if p := m.PeerAt(c); p != nil {
		m.peerCalled(p, old != nil)
	}
}

// HangUp closes links and forgets them. It passes over nil.
func (m *Mesh) HangUp(contacts ...*Contact) {
	for _, c := range contacts {
		if c != nil {
			c.link.Close()
			m.Forget(c)
		}
	}
}

// Forget drops all state for a link that has closed or been spliced.
func (m *Mesh) Forget(c *Contact) {
	if c.closed {
		return
	}
	c.closed = true
	m.dropChores(c)
	if c.session != nil {
		c.session.End()
	}
	m.node.Keeper.Forget(c.link)
	delete(m.contacts, c.link)
	delete(m.tickets, c.ticket)
	m.endArrival(c)
	if key := c.link.Peer(); m.callers[key] == c {
		delete(m.callers, key)
	}
	if c.peer != nil {
		m.peerLost(c.peer, c)
	}
}

// Ticket is the number by which others name a link when they answer through this relay.
func (m *Mesh) Ticket(c *Contact) uint64 {
	if c.ticket == 0 {
		m.lastTicket++
		c.ticket = m.lastTicket
		m.tickets[c.ticket] = c
	}
	return c.ticket
}

// ByTicket returns nil if the link has closed.
func (m *Mesh) ByTicket(ticket uint64) *Contact { return m.tickets[ticket] }
