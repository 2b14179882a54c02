package mailstore

import (
	"encoding/binary"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
)

// What a round asks of the store. A round may look at every segment, so none of this wakes a
// cold stream.

// A streamRow is a stream in the hash tree that owners compare.
type streamRow struct {
	hash   uint64
	slot   uint32
	sender uint32 // its number
}

func (row streamRow) Order() uint64 { return row.hash }

func (st *Stream) row() streamRow { return streamRow{st.hash, st.slot, st.from.number} }

// A Summary is what a round needs to know of a segment.
type Summary struct {
	wire.Holding
	Bytes  int64
	Owned  bool // its mailbox's home is this relay's cell
	Shared bool // the owners compare it
	Lost   bool // its recipient has lost the name
	slot   uint32
}

// Peek reports false for a segment that is not stored.
func (s *Store) Peek(id wire.SegmentID) (Summary, bool) {
	number, ok := s.slotOf[id]
	if !ok {
		return Summary{}, false
	}
	if st := s.awakeAt(number); st != nil {
		seg := st.find(id)
		return Summary{seg.holding, seg.bytes, st.to.Owned(), st.shared() && seg.state != spare, st.to.lost(), number}, true
	}
	p := s.pairAt(number)
	return Summary{wire.Holding{Ack: s.cold.slots.at(number).ack()}, 0, p.to.Owned(), p.shared(), p.to.lost(), number}, true
}

// Hash implements hashtree.Table.
func (s *Store) Hash(group int) hashtree.Hashes { return s.tree.Hash(group, s.describe) }

func (s *Store) describe(row streamRow, text []byte) []byte {
	if s.pairAt(row.slot).shared() {
		s.offered(row.slot, func(h wire.Holding) {
			text = append(append(text, h.Segment[:]...), byte(h.Acked))
			text = binary.BigEndian.AppendUint64(text, uint64(h.Held))
		})
	}
	return text
}

// AppendBucket appends the segments that the owners compare in one bucket of the hash tree.
func (s *Store) AppendBucket(segments []wire.SegmentID, group, bucket int) []wire.SegmentID {
	for _, row := range s.tree.Bucket(group, bucket) {
		if s.pairAt(row.slot).shared() {
			segments = s.appendOffered(segments, row.slot)
		}
	}
	return segments
}

// WholeStreams lists all segments of the streams that the given ones belong to.
func (s *Store) WholeStreams(ids []wire.SegmentID) (segments []wire.SegmentID) {
	seen := make(map[uint32]bool)
	for _, id := range ids {
		if summary, ok := s.Peek(id); ok && !seen[summary.slot] {
			seen[summary.slot] = true
			segments = s.appendOffered(segments, summary.slot)
		}
	}
	return segments
}

func (s *Store) appendOffered(segments []wire.SegmentID, slot uint32) []wire.SegmentID {
	s.offered(slot, func(h wire.Holding) { segments = append(segments, h.Segment) })
	return segments
}

// offered visits a stream's segments in the order in which to hand them on.
func (s *Store) offered(number uint32, visit func(wire.Holding)) {
	if sl := s.cold.slots.at(number); sl.cold() {
		visit(wire.Holding{Ack: sl.ack()})
		return
	}
	for _, seg := range s.awakeAt(number).segments {
		if seg.state != spare {
			visit(seg.holding)
		}
	}
}

// sharingChanged follows a change in which streams the owners compare. That is rare, so the whole
// tree is hashed and compared again.
func (s *Store) sharingChanged() {
	s.tree.TouchAll()
	s.observer.SharingChanged()
}
