package receive

import (
	"errors"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An inSegment is a segment as its recipient knows it, for good (rule 13).
type inSegment struct {
	id       wire.SegmentID
	from     string
	fromKey  roster.Key
	serial   uint64 // of the sender's card
	secret   proof.Secret
	index    uint64
	prev     wire.SegmentID
	prevLast int
	prevDone bool
	runs     []wire.Run // that led to it; like the three above, only until something is counted
	start    wire.Run
	count    int

	form    proof.Form
	sum     proof.Sum    // see guard.go
	summed  int          // the letters in it
	falseAt []roster.Key // not stored

	key       proof.Key
	openedBy  wire.HeaderSignature  // not stored
	told      map[*links.Path]*told // see excuses.go
	unchecked bool                  // it is unopened, since this roster has no enroller for its sender's card
	chain     *proof.Chain
}

func (v *inSegment) Code(c *wire.Coder) {
	wire.Int(c, &v.count, wire.MaxSeq)
	c.Name(&v.from)
	c.Fixed(v.fromKey[:])
	c.Fixed(v.secret[:])
	c.Uint(&v.index)
	v.start.Code(c)
	if c.More() {
		c.Uint(&v.serial)
	}
	if c.More() {
		wire.Int(c, &v.form, proof.Synthetic)
		c.Fixed(v.sum[:])
		wire.Int(c, &v.summed, wire.MaxSeq)
	}
}

// segmentKey hides a Synthetic segment from 2.0.0, which would count its letters as garbled if it were started
// on this store.
func segmentKey(id wire.SegmentID, form proof.Form) []byte {
	key := record.Key(rows.InSegmentTable, id[:])
	if form == proof.Synthetic {
		return append(key, byte(form))
	}
	return key
}

func (seg *inSegment) token(seq int) wire.Token {
	if seg.chain == nil {
		seg.chain = seg.secret.Chain()
	}
	return seg.chain.Token(seq)
}

func (seg *inSegment) ack() wire.Ack {
	ack := wire.Ack{Segment: seg.id, Acked: seg.count}
	if seg.count > 0 {
		ack.Token = seg.token(seg.count)
	}
	return ack
}

// blocked is a segment that waits for its predecessor, and the relay that has it.
type blocked struct {
	segment *inSegment
	path    *links.Path
}

// segmentOf finds a segment, or opens it. It is stored only once something is counted.
func (in *Inbox) segmentOf(id wire.SegmentID, opening *wire.Opening) *inSegment {
	seg, ok := in.incoming.Get(id)
	if !ok {
		seg = &inSegment{id: id}
		stored := record.Get(in.env.Store, segmentKey(id, proof.Synthetic), seg) || record.Get(in.env.Store, segmentKey(id, proof.Bare), seg)
		if !stored && !in.open(seg, opening) {
			return nil
		}
		in.incoming.Put(id, seg)
	}
	in.passOver(seg)
	return seg
}

func (in *Inbox) open(seg *inSegment, opening *wire.Opening) bool {
	if opening == nil {
		return false
	}
	h := &opening.Header
	sender, err := card.Parse(opening.Card)
	if err != nil {
		return false
	}
	seg.secret, err = proof.OpenHeader(seg.id, *h, sender, in.env.Identity)
	if errors.Is(err, proof.ErrUnsigned) {
		return false
	}
	if unchecked := in.cards.Check(sender) == nil; unchecked || err != nil {
		if known, _ := in.unopened.Get(seg.id); known == nil || known.unchecked && !unchecked {
			in.unopened.Put(seg.id, &inSegment{id: seg.id, fromKey: sender.Key, unchecked: unchecked})
		}
		return false
	}
	seg.from, seg.fromKey, seg.index, seg.prev, seg.prevLast = sender.Name, sender.Key, h.Index, h.Prev, h.PrevLast
	seg.openedBy, seg.form = h.HeaderSignature, proof.FormOf(h)
	seg.serial, seg.prevDone, seg.runs, seg.start = sender.Serial, h.PrevDone, h.Runs, h.Start(seg.id)
	return true
}

// predecessor is the segment that seg names, if this device has it from the same sender.
func (in *Inbox) predecessor(seg *inSegment) *inSegment {
	if seg.prevLast > 0 {
		if prev := in.segmentOf(seg.prev, nil); prev != nil && prev.fromKey == seg.fromKey {
			return prev
		}
	}
	return nil
}

// mayContinue is false while a segment waits for its predecessor. Then the relay is
// asked about that one, in case this device once had it and was restored.
func (in *Inbox) mayContinue(p *links.Path, seg *inSegment) bool {
	if seg.count > 0 || seg.prevLast == 0 {
		return true
	}
	have := &wire.Have{Holding: wire.Holding{Ack: wire.Ack{Segment: seg.prev}}}
	switch prev := in.predecessor(seg); {
	case prev != nil && prev.count >= seg.prevLast:
		return true
	case seg.prevDone && !in.holds.mayJump(seg):
		return false
	case seg.prevDone:
		// The sender says that the predecessor was delivered. That has to do, since relays keep only a
		// pair's latest acks.
		in.jump(seg, 0)
		return true
	case prev != nil:
		have.Ack = prev.ack()
	}
	in.holds.noteBlocked(seg)
	in.blocked.Put(seg.prev, blocked{seg, p})
	// Only what is on disk may be acknowledged.
	in.env.Store.Sync(func() { p.Send(have) })
	return false
}

func (in *Inbox) count(seg *inSegment, upTo int) {
	seg.count, seg.runs, seg.falseAt = upTo, nil, nil
	record.Put(in.env.Store, segmentKey(seg.id, seg.form), seg)
	in.incoming.Put(seg.id, seg)
	in.holds.counted(seg)
	if next, ok := in.blocked.Get(seg.id); ok && upTo >= next.segment.prevLast {
		in.blocked.Delete(seg.id)
		next.segment.askAgain(next.path)
		want := in.noteWant(next.path, next.segment.id, wire.UpTo(wire.MaxSeq))
		// It must not overtake the Have that said that the segment was stuck.
		in.env.Store.Sync(func() { next.path.Send(want) })
	}
}
