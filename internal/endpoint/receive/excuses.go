package receive

import (
	"maps"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A relay can't know what the device waits for, or what it took while that relay was down. So true mail that is
// of no use is not held against it, until the device has told it so.

// noticeBytes is the most that a notice costs the link.
const noticeBytes = 128

// told is what the device has answered of one segment, on one path.
type told struct {
	letters wire.Numbers // dropped, or had already
	ack     bool         // in answer to a notice
}

func (seg *inSegment) toldOn(p *links.Path) *told {
	if seg.told[p] == nil {
		maps.DeleteFunc(seg.told, func(old *links.Path, _ *told) bool { return old.Closed() })
		if seg.told == nil {
			seg.told = make(map[*links.Path]*told)
		}
		seg.told[p] = new(told)
	}
	return seg.told[p]
}

// excuses reports whether a relay was right to push a letter: the sender signed it, and the relay has not
// pushed it since it was last asked to.
func (seg *inSegment) excuses(p *links.Path, f *wire.Deliver) bool {
	letter, told := f.Letter(), seg.toldOn(p)
	if told.letters.Has(f.Seq) || !proof.CheckLetter(seg.fromKey, seg.id, proof.ContentOf(seg.id, &letter), &letter) {
		return false
	}
	told.letters |= wire.Only(f.Seq)
	return true
}

// excusesNotice is the same for a notice that is behind the segment's count.
func (seg *inSegment) excusesNotice(p *links.Path) (first bool) {
	told := seg.toldOn(p)
	first, told.ack = !told.ack, true
	return first
}

// askAgain goes with each Want, and each letter that is counted. The segment may be nil.
func (seg *inSegment) askAgain(p *links.Path) {
	if seg != nil {
		delete(seg.told, p)
	}
}

// A wanted names a Want that has brought no letter yet.
type wanted struct {
	path    *links.Path
	segment wire.SegmentID
}

// mayWant is false for a notice that has crossed such a Want. A relay sends several in a row, and would push
// the letters once for each answer.
func (in *Inbox) mayWant(p *links.Path, f *wire.Have) bool {
	key, now := wanted{p, f.Segment}, in.env.Now()
	if at, asked := in.wanted.Get(key); asked && now-at < in.links.Budget().RetryTimeout() {
		return false
	}
	in.wanted.Put(key, now)
	return true
}
