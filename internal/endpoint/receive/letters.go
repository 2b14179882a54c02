package receive

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// TakeLetter counts a letter if it is the next of its segment, and so takes each once (rule 12).
func (in *Inbox) TakeLetter(p *links.Path, f *wire.OldDeliver) {
	letter := f.Letter()
	content := proof.ContentOf(f.Segment, &letter)
	signed := proof.HeaderSignatureOf(content, &letter)
	if f.Opening != nil {
		f.Opening.Header.HeaderSignature = signed
	}
	in.noteWantAnswered(p, f.Segment)
	seg := in.segmentOf(f.Segment, f.Opening)
	in.doubt(p, seg, f)
	waits := in.rewinds.afterInquiry(seg, func() { in.takeLetter(p, f, content, signed) })
	if waits && seg != nil && in.excuses(p, seg, f) {
		p.Excuse(f)
	}
}

func (in *Inbox) takeLetter(p *links.Path, f *wire.OldDeliver, content proof.Content, signed wire.HeaderSignature) {
	letter, seg := f.Letter(), in.segmentOf(f.Segment, f.Opening)
	if seg != nil && f.Seq <= seg.count {
		in.excuseRepeat(p, seg, f)
		in.takeRepeat(p, seg, f)
		return
	}
	if seg == nil || f.Seq > seg.count+1 || in.env.Store.Failing() != nil || !in.mayContinue(p, seg) {
		in.dropLetter(p, seg, f)
		return
	}
	if seg.key == (proof.Key{}) {
		seg.key = seg.secret.Key()
	}
	// The letter that opened the segment has been checked as its header signature.
	if signed != seg.openedBy && !proof.CheckLetter(seg.fromKey, seg.id, content, &letter) {
		in.dropLetter(p, seg, f)
		return
	}
	read, ok := in.read(p, seg, &letter)
	if !ok {
		in.dropLetter(p, seg, f)
		return
	}
	l, m := read.label, read.message
	if marked := l.Fields.Has(label.AfterBreak); (marked || f.Behind || in.holds.heldBack(seg)) && in.holds.holdBack(p, seg, f, marked, l.Sent(seg.index)) {
		in.dropLetter(p, seg, f)
		return
	}
	if !in.room.fits(seg.id, roomFor(&l, in.blobs.Downloads().Fetched)) || !in.blobs.fillBody(p, seg, f, &l) {
		in.dropLetter(p, seg, f)
		return
	}
	if seg.count == 0 && seg.prevLast > 0 {
		in.followTip(seg)
	}
	in.takePart(seg, f.Seq, &l, m)
	seg.sumUp(read.guard)
	in.count(seg, f.Seq)
	in.taken++
	seg.askAgain(p) // the ack has the relay push again what was dropped behind this letter
	in.blobs.counted(seg, f.Seq, l.Fields)
	in.oweAck(p, seg)
	in.links.Pushed(p, len(f.Body) <= pace.SmallSealed)
}

// dropLetter tells the relay, which would otherwise keep the letter in its window for good. While
// the disk takes no writes the device can tell nothing, so it starts afresh once that is over.
func (in *Inbox) dropLetter(p *links.Path, seg *inSegment, f *wire.OldDeliver) {
	have := &wire.Have{Holding: wire.Holding{Ack: wire.Ack{Segment: f.Segment}, Held: wire.Only(f.Seq)}}
	if seg != nil {
		have.Ack = seg.ack()
	}
	switch known := in.evenUnopened(seg, f.Segment); {
	case known == nil || !in.excuses(p, known, f):
	case known.unchecked:
		p.Doubt(f)
	default:
		p.Excuse(f)
	}
	if in.env.Store.Failing() == nil {
		in.env.Store.Sync(func() { p.Send(have) })
	} else if !in.droppedUntold {
		in.droppedUntold = true
		in.env.Store.Sync(func() {
			in.droppedUntold = false
			in.links.ReconnectHome()
		})
	}
}

// takeRepeat answers a relay that offers what this device has.
func (in *Inbox) takeRepeat(p *links.Path, seg *inSegment, frame wire.Frame) {
	in.countRepeat(frame)
	in.oweAck(p, seg)
	in.links.Repeated(p)
}

// TakeNotice answers a relay that says what it has of a segment.
func (in *Inbox) TakeNotice(p *links.Path, f *wire.Have) {
	seg := in.segmentOf(f.Segment, f.Opening)
	in.doubt(p, seg, f)
	in.rewinds.afterInquiry(seg, func() { in.takeNotice(p, f) })
}

func (in *Inbox) takeNotice(p *links.Path, f *wire.Have) {
	seg := in.segmentOf(f.Segment, f.Opening)
	count := 0
	if seg != nil {
		if f.Acked > seg.count && f.Token == seg.token(f.Acked) && in.holds.mayJump(seg) {
			in.jump(seg, f.Acked)
		}
		count = seg.count
	}
	switch {
	case count > f.Acked:
		if seg.excusesNotice(p) {
			p.Allow(noticeBytes)
		}
		in.takeRepeat(p, seg, f)
	case count < f.Acked:
		if seg == nil && f.Opening == nil {
			p.Send(&wire.Have{Holding: wire.Holding{Ack: wire.Ack{Segment: f.Segment}}})
		}
	case count < wire.MaxSeq && f.Held.Has(count+1) && !in.blobs.awaits(f.Segment, count+1) && (seg == nil || !in.holds.heldBack(seg) && in.mayContinue(p, seg)):
		in.countRepeat(f)
		if in.crossedWant(p, f) {
			return
		}
		in.evenUnopened(seg, f.Segment).askAgain(p)
		want := in.noteWant(p, f.Segment, f.Held)
		if f.Opening == nil {
			p.Send(want)
		} else {
			in.env.Store.Sync(func() { p.Send(want) })
		}
	}
}

// evenUnopened is the segment or, if that is nil, what is known of one whose header does not open.
func (in *Inbox) evenUnopened(seg *inSegment, id wire.SegmentID) *inSegment {
	if seg == nil {
		seg, _ = in.unopened.Get(id)
	}
	return seg
}

// Taken counts the letters that this run has taken, whether or not they are on disk.
func (in *Inbox) Taken() uint64 { return in.taken }
