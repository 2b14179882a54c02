package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// Mail for a lost phone is owed to nobody, so rounds leave it out. But a sender that was away still
// needs that phone's acks, or it would send the replacement everything again. So they go to the name's
// present owners, beside the rounds: on each link, under each roster, and whenever cellmates compare all
// their mail, as they do once a phone is lost. A cell that is
// removed whole has no cellmate to leave its acks with, so its relays are not settled until the new owners have them.

// lostAcks is the segments whose acks a peer has yet to be offered, on this link and under this roster.
type lostAcks struct {
	segments []wire.SegmentID
	asking   bool
	pause    host.Alarm
	keptSent bool // the custodian has sent its acks too
}

func (l *lostAcks) stop() {
	l.pause.Stop()
	*l = lostAcks{}
}

// restartAcks offers the peer lost phones' acks anew and, unless lostOnly, every kept one.
func (c *courier) restartAcks(lostOnly bool) {
	if c.peer.Version() != c.node.Version() {
		return
	}
	c.lost.segments, c.lost.keptSent = c.mail.LostSegments(c.peer.Cell()), false
	c.owner.blobs.HandOnAcks(c.peer, lostOnly, func() {
		c.lost.keptSent = !lostOnly
		c.confirmAcks()
	})
	c.offerLostAcks()
}

// confirmAcks asks whether the peer has stored the acks, once all have been sent.
func (c *courier) confirmAcks() {
	l, version := &c.lost, c.node.Version()
	if !l.keptSent || l.asking || len(l.segments) > 0 || c.hasAcks == version || !c.owner.owesAcksTo(c.peer.Cell()) {
		return
	}
	l.keptSent = false
	c.owner.AfterPeer(c.peer, func() {
		c.hasAcks = version
		c.owner.checkSettled()
	})
}

// AfterPeer calls then once a peer has stored all that it was sent, unless the link ends first. A peer answers in order.
func (r *Replicator) AfterPeer(p *mesh.Peer, then func()) {
	r.couriers[p].request(new(wire.Manifest), func(wire.Frame) { then() })
}

// noteAckHeirs works out which cells must have this relay's acks before it is settled.
func (r *Replicator) noteAckHeirs() {
	r.ackHeirs = nil
	if old := r.node.Removed(r.node.Key); old == nil || !old.Awaited {
		return
	}
	for cell := range r.node.Roster().Cells {
		if len(r.mail.KeptAcks().NamesIn(cell)) > 0 || len(r.mail.LostSegments(cell)) > 0 {
			r.ackHeirs = append(r.ackHeirs, cell)
		}
	}
}

func (r *Replicator) owesAcksTo(cell int) bool { return slices.Contains(r.ackHeirs, cell) }

// lackingAcks names the relays that have yet to store this one's acks, in the cells where two have not.
func (r *Replicator) lackingAcks() (names []string) {
	for _, cell := range r.ackHeirs {
		var lacking []string
		for _, p := range r.mesh.Cell(cell) {
			if c := r.couriers[p]; c == nil || c.hasAcks != r.node.Version() {
				lacking = append(lacking, p.Name())
			}
		}
		if len(lacking) > 1 {
			names = append(names, lacking...)
		}
	}
	return names
}

func (c *courier) offerLostAcks() {
	l := &c.lost
	if l.asking || l.pause.IsSet() {
		return
	}
	var manifest wire.Manifest
	for ; len(l.segments) > 0 && len(manifest.Items) < manifestItems; l.segments = l.segments[1:] {
		if ack := c.mail.TrustedAck(l.segments[0]); ack.Acked > 0 {
			manifest.Items = append(manifest.Items, wire.Holding{Ack: ack})
		}
	}
	if len(manifest.Items) == 0 {
		c.confirmAcks()
		return
	}
	l.asking = true
	c.request(&manifest, func(answer wire.Frame) {
		if theirs, ok := answer.(*wire.Holdings); ok && len(theirs.Items) == len(manifest.Items) {
			c.sendLostAcks(manifest.Items, theirs.Items)
		}
		l.asking = false
		l.pause.Set(c.node.Host, c.node.Host.Now()+timers.LostAcks, c.offerLostAcks)
	})
}

func (c *courier) sendLostAcks(offered, theirs []wire.Holding) {
	var parcel wire.Parcel
	for i, own := range offered {
		if theirs[i].Acked >= own.Acked {
			continue
		}
		if seg := c.mail.Segment(own.Segment); seg != nil {
			parcel.Packets = append(parcel.Packets, wire.Packet{Opening: *seg.ReadOpening(), Ack: own.Ack})
		}
	}
	if len(parcel.Packets) > 0 {
		c.request(&parcel, func(wire.Frame) {})
	}
}
