package mailstore

import (
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

type segmentState uint8

const (
	draft  segmentState = iota // its header is checked, but nothing of it is stored yet
	stored                     // on disk, and offered to other owners
	spare                      // on disk, but about to be dropped and no longer offered
	gone                       // dropped, or its stream has gone cold
)

// A Segment is up to 64 letters under one header.
type Segment struct {
	Bookmark
	holding  wire.Holding // its Token is the anchor until something is acknowledged
	stream   *Stream
	index    uint64
	arrived  uint64         // see arrival.go
	prev     wire.SegmentID // this and prevLast matter only until something is acknowledged
	prevLast int
	bytes    int64
	sizes    *[wire.MaxSeq + 1]uint16 // by letter; nil until two are held at once
	state    segmentState
	hashed   uint8 // the letter that content is of, or 0
	content  proof.Content
	afterAck bool           // see LastAcked
	doubted  bool           // see taken.go
	rejected bool           // the recipient could not use it as it is now
	origins  [2]node.Origin // the last two entry relays that the sender was heard through, the latest first
}

// ID names the segment.
func (seg *Segment) ID() wire.SegmentID { return seg.holding.Segment }

// Holding is the segment's ack and the letters that wait.
func (seg *Segment) Holding() wire.Holding { return seg.holding }

// Ack is the highest ack that this relay has seen.
func (seg *Segment) Ack() wire.Ack { return seg.holding.Ack }

// Acked is the number of the last acknowledged letter, or 0.
func (seg *Segment) Acked() int { return seg.holding.Acked }

// Held is the letters that wait.
func (seg *Segment) Held() wire.Numbers { return seg.holding.Held }

// Covered is the letters that wait or are acknowledged.
func (seg *Segment) Covered() wire.Numbers { return seg.holding.Covered() }

// Bytes is the size of the letters that wait.
func (seg *Segment) Bytes() int { return int(seg.bytes) }

// LetterSize is their average size.
func (seg *Segment) LetterSize() int { return int(seg.bytes) / max(seg.holding.Held.Len(), 1) }

// Stream is the stream that the segment belongs to.
func (seg *Segment) Stream() *Stream { return seg.stream }

// Origins lists the ways back to the sender. There are two if its letters took two (rule 17).
func (seg *Segment) Origins() []node.Origin {
	if seg.origins[1] == (node.Origin{}) {
		return seg.origins[:1]
	}
	return seg.origins[:]
}

// HeardFrom notes a way back to the sender.
func (seg *Segment) HeardFrom(from node.Origin) {
	if from.Entry != seg.origins[0].Entry {
		seg.origins[1] = seg.origins[0]
	}
	seg.origins[0] = from
}

// Rejected reports whether the recipient could not use the segment as it is now. The front of a chain
// gets a few tries of its own: the recipient may only have been waiting for something else, and all
// the rest of the chain waits for this one.
func (seg *Segment) Rejected() bool {
	const freeRounds = 4
	return seg.rejected && (seg.stream.rejections.frontRounds > freeRounds || !seg.AtFront())
}

// AtFront reports whether the segment follows no letter that still waits. A restored sender's stream has
// several such, and the first may be stuck for good.
func (seg *Segment) AtFront() bool {
	prev, last := seg.Previous()
	return prev == nil || prev.holding.Held&wire.UpTo(last) == 0
}

// RestsUntil is when a rejected segment has earned another try. One at the front rests a little
// longer after each, so mail that only had to wait is soon tried again, and garbled mail ever less often.
func (seg *Segment) RestsUntil() time.Duration {
	r := &seg.stream.rejections
	if !seg.AtFront() {
		return r.At + timers.SlowestNotice
	}
	return r.frontAt + min(time.Duration(r.frontRounds)*timers.RestPerRejection, timers.SlowestNotice)
}

// Reject notes that the recipient, under its roster version, could not use some of the segment's letters.
func (seg *Segment) Reject(letters wire.Numbers, now time.Duration, version uint64) {
	seg.rejected = true
	r := &seg.stream.rejections
	if seg.AtFront() && letters.Has(seg.holding.Held.First()) {
		r.frontRounds, r.frontAt = r.frontRounds+1, now
	}
	r.Count, r.At, r.Under = r.Count+1, now, version
}

// Retried notes that a rejected segment is being tried again.
func (seg *Segment) Retried(now time.Duration) {
	r := &seg.stream.rejections
	r.At = now
	if seg.AtFront() {
		r.frontAt = now
	}
}

func (seg *Segment) store() *Store { return seg.stream.to.store }

func (seg *Segment) onDisk() bool { return seg.state == stored || seg.state == spare }

// Draft makes a segment for a checked header from a verified sender. It is stored with its first
// letter or ack. The caller must call Release when it has finished with it.
func (s *Store) Draft(id wire.SegmentID, h *wire.Header, sender *card.Card) *Segment {
	from := s.senderFor(sender)
	return s.mailboxAt(Address{h.To, h.ToKey}).streamFrom(from).newSegment(Segment{
		holding: wire.Holding{Ack: wire.Ack{Segment: id, Token: h.Anchor}},
		index:   h.Index, prev: h.Prev, prevLast: h.PrevLast,
	})
}

// Release forgets a draft that was never stored. It does nothing to a stored segment.
func (seg *Segment) Release() {
	if !seg.onDisk() {
		seg.stream.to.release()
	}
}

// keep stores a draft, with the header that made it.
func (seg *Segment) keep(opening *wire.Opening) {
	if seg.onDisk() {
		return
	}
	seg.afterAck = seg.stream.ackedAbove(seg.index)
	seg.saveHeader(&opening.Header)
	seg.stream.enter(seg)
	if prev, _ := seg.Previous(); prev != nil {
		prev.state = stored // a peer may need its ack to take this segment's letters
	}
}

// drop deletes a segment and whatever it still holds.
func (seg *Segment) drop() {
	seg.deleteLetters(seg.holding.Held)
	seg.deleteRows()
	seg.store().observer.SegmentDropped(seg.ID())
	seg.stream.leave(seg)
}

// Previous is the segment that this one follows, if the relay has it, and the number of the letter
// there that comes just before this one's first.
func (seg *Segment) Previous() (prev *Segment, last int) {
	if seg.prevLast > 0 {
		prev = seg.stream.find(seg.prev)
	}
	if prev == nil || prev.index >= seg.index {
		return nil, seg.prevLast
	}
	return prev, seg.prevLast
}

// Follows reports whether the segment comes just after another, all of which is acknowledged.
func (seg *Segment) Follows(other *Segment) bool {
	return seg.prev == other.ID() && other.Acked() >= seg.prevLast
}

// leavesNoGap is rule 8: every earlier letter that the sender had not seen saved must be here or
// be acknowledged. An ack covers earlier segments too.
func (seg *Segment) leavesNoGap(l *wire.OldLetter) bool {
	for last, unconfirmed := l.Seq-1, l.Unconfirmed; seg != nil; seg, last = seg.Previous() {
		needed := wire.UpTo(last) &^ wire.UpTo(last-unconfirmed)
		if needed&^seg.Covered() != 0 {
			return false
		}
		unconfirmed -= last
		if unconfirmed <= 0 || seg.Acked() > 0 || seg.prevLast == 0 {
			return true
		}
	}
	return false
}

// Add takes an uploaded letter whose proof is checked and that the relay lacks. The letter is not
// on disk until the store's next sync.
func (seg *Segment) Add(opening *wire.Opening, l *wire.OldLetter) wire.Reason {
	if !seg.onDisk() {
		seg.arrived = seg.arrivalDate()
	}
	reason := seg.insert(opening, l, forUploads)
	if reason == wire.None {
		seg.save()
	}
	return reason
}

// AddPacket takes what another relay has handed on, once its signatures are checked. Leeway multiplies
// the quotas for hand-offs.
func (seg *Segment) AddPacket(p *wire.Packet, leeway int64) {
	allowed := allowance{leeway * forHandOffs.quotas, forHandOffs.disk}
	seg.Recall(&p.Opening)
	seg.takeAck(&p.Opening, p.Ack, allowed)
	had := seg.Covered()
	for i := range p.Letters {
		l := &p.Letters[i]
		if seg.Covered().Has(l.Seq) {
			continue
		}
		if reason := seg.insert(&p.Opening, l, allowed); reason != wire.None {
			seg.store().node.Counters.Refused[reason]++
		}
	}
	if seg.Covered() != had {
		seg.save()
	}
}

// CameAsCopy notes that the letter just added is a copy whose original has not come (rule 17).
func (seg *Segment) CameAsCopy() {
	if reader := seg.stream.to.reader; reader != nil {
		reader.Overdue(seg)
	}
}

// insert stores a letter. The caller must save the segment in the same turn.
func (seg *Segment) insert(opening *wire.Opening, l *wire.OldLetter, allowed allowance) wire.Reason {
	if !seg.leavesNoGap(l) {
		return wire.Gap
	}
	if reason := seg.roomFor(l.Seq, allowed); reason != wire.None {
		return reason
	}
	s, size := seg.store(), len(l.Body)+LetterOverhead
	seg.keep(opening)
	seg.saveLetter(l)
	seg.chargeLetter(l.Seq, size)
	seg.holding.Held |= wire.Only(l.Seq)
	seg.state, seg.rejected = stored, false
	s.node.Counters.Stored++
	if early, ok := s.earlyAcks.Get(seg.ID()); ok {
		s.earlyAcks.Delete(seg.ID())
		seg.Acknowledge(early)
	}
	if reader := seg.stream.to.reader; reader != nil && seg.holding.Held.Has(l.Seq) {
		reader.Arrived(seg, l.Seq, size)
	}
	return wire.None
}

// DropForged deletes those of the letters that are falsely signed, and those that depend on them
// under rule 8. Earlier mail stays, or a phone's thief could recall it this way.
func (seg *Segment) DropForged(letters []wire.OldLetter, falseLetters wire.Numbers, falseHeader bool) {
	st := seg.stream
	if !seg.onDisk() || !falseHeader && falseLetters == 0 && !st.forged {
		return
	}
	if !st.forged {
		st.forged = true
		seg.store().node.Log.Warn("a device uploaded mail with a false signature", "device", st.from.card.Name)
	}
	for _, l := range letters {
		if falseLetters.Has(l.Seq) || !seg.leavesNoGap(&l) {
			seg.deleteLetters(seg.holding.Held & wire.Only(l.Seq))
		}
	}
	seg.save()
	if falseHeader || seg.Covered() == 0 {
		seg.drop()
	}
}
