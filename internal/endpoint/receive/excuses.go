package receive

import (
	"maps"
	"time"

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
	twice   wire.Numbers // those that have come once more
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
// pushed it since it was last asked to. After a Want it may come twice, since one push may have crossed that.
func (in *Inbox) excuses(p *links.Path, seg *inSegment, f *wire.OldDeliver) bool {
	letter, told := f.Letter(), seg.toldOn(p)
	times := &told.letters
	if asked, _ := in.wants.Get(wantKey{p, seg.id}); asked.letters.Has(f.Seq) && times.Has(f.Seq) {
		times = &told.twice
	}
	if times.Has(f.Seq) || !proof.CheckLetter(seg.fromKey, seg.id, proof.ContentOf(seg.id, &letter), &letter) {
		return false
	}
	*times |= wire.Only(f.Seq)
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

// excuseRepeat follows a letter that the device has already.
func (in *Inbox) excuseRepeat(p *links.Path, seg *inSegment, f *wire.OldDeliver) {
	switch asked, _ := in.wants.Get(wantKey{p, seg.id}); {
	case !p.Owes() || !in.excuses(p, seg, f):
	case asked.letters.Has(f.Seq):
		p.Excuse(f)
	default:
		in.links.ExcuseRepeat(p, f)
	}
}

// doubt spares the relays of a device that went back. They leave out the headers of segments that its lost store
// had begun, and then send one in answer to each letter that it drops.
func (in *Inbox) doubt(p *links.Path, seg *inSegment, frame wire.Frame) {
	if in.rewinds.lately || seg == nil && in.rewinds.count > 0 {
		p.Unsure(frame)
	}
}

type wantKey struct {
	path    *links.Path
	segment wire.SegmentID
}

// A want is the last that was sent for a segment, on one path.
type want struct {
	letters  wire.Numbers
	at       time.Duration
	answered bool // a letter has come since
}

// noteWant returns the frame that asks a relay for letters.
func (in *Inbox) noteWant(p *links.Path, id wire.SegmentID, letters wire.Numbers) *wire.OldWant {
	in.wants.Put(wantKey{p, id}, want{letters: letters, at: in.env.Now()})
	return &wire.OldWant{Segment: id, Letters: letters}
}

func (in *Inbox) noteWantAnswered(p *links.Path, id wire.SegmentID) {
	if last, asked := in.wants.Get(wantKey{p, id}); asked && !last.answered {
		last.answered = true
		in.wants.Put(wantKey{p, id}, last)
	}
}

// crossedWant reports whether a notice was sent before the relay heard the last Want. A relay sends several in a
// row, and would push the letters once for each answer.
func (in *Inbox) crossedWant(p *links.Path, f *wire.Have) bool {
	last, asked := in.wants.Get(wantKey{p, f.Segment})
	return asked && !last.answered && in.env.Now()-last.at < in.links.Budget().RetryTimeout()
}
