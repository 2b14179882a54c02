package replicate

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// Mail for a lost phone is owed to nobody, so rounds leave it out. But a sender that was away still
// needs that phone's acks, or it would send the replacement everything again. So they go to the name's
// present owners, beside the rounds: on each link, under each roster, and whenever cellmates compare all
// their mail, as they do once a phone is lost. No verdict waits for them.

// lostAcks is the segments whose acks a peer has yet to be offered, on this link and under this roster.
type lostAcks struct {
	segments []wire.SegmentID
	asking   bool
	pause    host.Alarm
}

func (l *lostAcks) stop() {
	l.pause.Stop()
	*l = lostAcks{}
}

// restartAcks offers the peer lost phones' acks anew and, unless lostOnly, every claim's.
func (c *courier) restartAcks(lostOnly bool) {
	if c.peer.Version() == c.node.Version() {
		c.owner.blobs.HandOnAcks(c.peer, lostOnly)
		c.lost.segments = c.mail.LostSegments(c.peer.Cell())
		c.offerLostAcks()
	}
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
