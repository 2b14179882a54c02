package mailstore

import (
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An owner keeps a recipient's last tally of each segment for as long as an ack. It cannot check one, and only
// shows it to a sender that may have other letters under those numbers.

func takenKey(id wire.SegmentID) []byte { return append(keptAckKey(id), 0) }

// KeepTally takes the tally, if any, that has come with the segment's present ack.
func (seg *Segment) KeepTally(f *wire.OldAcknowledge) {
	if f.Tally == nil || f.Acked == 0 || f.Ack != seg.Ack() {
		return
	}
	var payer roster.Key // the mailbox, so that tallies crowd out no sender's acks
	copy(payer[:], seg.stream.to.address.Key[:])
	s := seg.store()
	s.keptAcks.Keep(payer, takenKey(seg.ID()), f.Taken(), s.node.Host.Clock().Wall)
}

// Taken returns nil if there is no tally of the segment.
func (s *Store) Taken(id wire.SegmentID) *wire.Taken {
	if taken := new(wire.Taken); record.Get(s.node.Store, takenKey(id), taken) {
		return taken
	}
	return nil
}

// Doubt notes that the sender has named letters without showing that they are those which are held.
func (seg *Segment) Doubt() { seg.doubted = true }

// Doubted reports whether it has, since the relay started.
func (seg *Segment) Doubted() bool { return seg.doubted }
