package send

import (
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A process that is resumed from a snapshot of its memory numbers its letters as its original did. An ack
// proves only numbers, so the recipient's tally comes before it, and says which letters it took.

// TakeTaken takes a recipient's tally. Only one that opens every form makes any.
func (o *Outbox) TakeTaken(f *wire.Taken) {
	seg := o.chains.find(f.Segment)
	if seg == nil || !seg.key.CheckTally(f.Count, f.Tally) {
		return
	}
	if s := seg.stream; s.reader != seg.header.ToKey {
		s.reader = seg.header.ToKey
		s.save(o.env.Store)
	}
	if f.Count > len(seg.guards) {
		o.outrun(seg, f.Count)
		return
	}
	var sum proof.Sum
	for _, guard := range seg.guards[:f.Count] {
		sum.Add(guard)
	}
	if sum != f.Tally.Sum {
		o.forked(seg, f.Count)
	}
}

// outrun looks at a recipient's count of a segment, and reports whether the stream has started afresh. If that
// is above this run's own, another copy has gone on with the segment. One from the disk may only be from a backup.
func (o *Outbox) outrun(seg *outSegment, count int) (afresh bool) {
	return count > seg.count && seg.open && o.forked(seg, count)
}

// forked follows the proof that some of a segment's first letters were taken from another copy. All that is not
// delivered then goes in a new chain. The recipient knows what it has had by its salt.
func (o *Outbox) forked(seg *outSegment, count int) (afresh bool) {
	s := seg.stream
	seg.open = false
	// A recount takes nothing on an ended key's word alone.
	if s.recount != nil || seg.between(s.delivered, seg.base+uint64(count)) == 0 {
		return false
	}
	o.env.Log.Warn("a copy of this process has used its letters' numbers, so they are sent again", "to", s.to)
	o.blobs.unbindUndelivered(s)
	o.refill(s, o.takeOut(s))
	o.renumber(s)
	o.address(s)
	o.releases.release(s, func() {})
	return true
}
