package mailstore

import "math"

// An index is its sender's clock, and a restored phone's may be behind the lost one's. But mail that was saved before
// another message was written has reached two owners before it. So an upload goes after all that waits, whatever its index.

// arrivalDate is the date for a draft that would otherwise seem older than some mail that waits, or zero.
func (seg *Segment) arrivalDate() (date uint64) {
	st := seg.stream
	if st.letters == 0 {
		return 0
	}
	if prev, _ := seg.Previous(); prev != nil && prev.holding.Held != 0 {
		date = prev.arrived
		if prev == st.segments[len(st.segments)-1] {
			return date // it goes on with the newest chain, which may be thousands long
		}
	}
	began := st.beginnings()
	own := seg.beginning(began)
	for _, other := range st.segments {
		if other.holding.Held != 0 && began[other] > own {
			date = max(date, min(began[other], math.MaxUint64-1)+1)
		}
	}
	return date
}

// passedDate is the latest such date among the segments that the recipient has begun.
func (st *Stream) passedDate() (date uint64) {
	for _, seg := range st.segments {
		if seg.holding.Acked > 0 {
			date = max(date, seg.arrived)
		}
	}
	return date
}
