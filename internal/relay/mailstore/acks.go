package mailstore

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// finishedSegments is how many segments of one stream are kept only for their acks.
const finishedSegments = 1

// Acknowledge is the only way in which an owner gives up a letter (rule 9). It reports whether
// the ack was true and new.
func (seg *Segment) Acknowledge(ack wire.Ack) bool {
	if !seg.onDisk() || !proof.Advances(seg.holding.Ack, ack) {
		return false
	}
	seg.noteAckAfterLoss()
	st, delivered := seg.stream, seg.holding.Held&wire.UpTo(ack.Acked)
	seg.store().node.Counters.Acked += uint64(delivered.Len())
	seg.deleteLetters(delivered)
	seg.holding.Acked, seg.holding.Token = ack.Acked, ack.Token
	seg.save()
	st.trim(seg)
	seg.rejected, st.rejections = false, Rejections{}
	if seg.holding.Held == 0 {
		seg.SetNote(nil)
	}
	if st.to.reader != nil {
		st.to.reader.Acknowledged(seg)
	}
	st.coolSoon()
	return true
}

// TakeAck is Acknowledge for a segment that may be only a draft.
func (seg *Segment) TakeAck(opening *wire.Opening, ack wire.Ack) {
	seg.takeAck(opening, ack, forHandOffs)
}

func (seg *Segment) takeAck(opening *wire.Opening, ack wire.Ack, allowed allowance) {
	if !seg.onDisk() && !seg.crowded(allowed) && proof.Advances(seg.holding.Ack, ack) {
		seg.keep(opening)
	}
	seg.Acknowledge(ack)
}

// CompareAck takes an ack that a round has turned up. Those are seldom new, so it wakes a cold
// stream only for a higher one.
func (s *Store) CompareAck(id wire.SegmentID, ack wire.Ack) {
	if own, ok := s.Peek(id); ok && ack.Acked > own.Acked {
		s.Segment(id).Acknowledge(ack)
	}
}

// RememberAck keeps, for a while, an ack that has overtaken its segment's first letter.
func (s *Store) RememberAck(ack wire.Ack) { s.earlyAcks.Put(ack.Segment, ack) }

// trim bounds a stream's state (rule 13). Every owner keeps the same few finished segments: the
// latest, and any that a first letter or a claim needs. A restored device needs their acks. The segment
// just touched stays a little longer, since letters that need it may come next.
func (st *Stream) trim(touched *Segment) {
	finished := make([]*Segment, 0, 2*finishedSegments)
	for _, seg := range st.segments {
		seg.state = stored
		if seg.holding.Held == 0 {
			finished = append(finished, seg)
		}
	}
	if len(finished) <= finishedSegments {
		return
	}
	awaited := make(map[wire.SegmentID]bool)
	for _, seg := range st.segments {
		if seg.Acked() == 0 {
			awaited[seg.prev] = true
		}
	}
	finished = slices.DeleteFunc(finished, func(seg *Segment) bool { return awaited[seg.ID()] })
	for _, seg := range finished[:max(len(finished)-finishedSegments, 0)] {
		if seg.store().pins.Pinned(seg.ID()) {
			continue
		}
		if seg != touched {
			seg.retire()
			continue
		}
		seg.state = spare
		seg.store().node.Host.After(timers.SpareSegment, seg.dropSpare)
	}
}

// MayHaveTrimmed reports whether an upload follows a letter that this relay lacks and may have
// forgotten. That happens when a restored sender's new segment sorts before its old ones. If the
// upload were saved it could wait for ever at a restored recipient, so the sender must fill the
// gap first.
func (seg *Segment) MayHaveTrimmed(up *wire.OldUpload) bool {
	before, lacking := seg.letterBefore(up)
	return lacking && slices.ContainsFunc(seg.stream.segments, func(other *Segment) bool {
		return other.holding.Held == 0 && other != before && (before == nil || other.index >= before.index)
	})
}

// LacksLetterBefore reports whether an upload follows a letter that this relay neither holds nor knows
// to be acknowledged.
func (seg *Segment) LacksLetterBefore(up *wire.OldUpload) bool {
	_, lacking := seg.letterBefore(up)
	return lacking
}

// letterBefore finds the segment of the letter that an upload follows, which is nil if it is not here.
func (seg *Segment) letterBefore(up *wire.OldUpload) (before *Segment, lacking bool) {
	before, last := seg, up.Letter.Seq-1
	if last == 0 {
		if up.Opening == nil || up.Opening.Header.PrevDone || seg.prevLast == 0 {
			return nil, false
		}
		before, last = seg.Previous()
	}
	return before, before == nil || !before.Covered().Has(last)
}
