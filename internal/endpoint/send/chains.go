package send

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// chains keeps each stream's chain of segments. It numbers letters into them, seals both, and finds
// the segment that a relay's answer names.
type chains struct {
	env  *env.Env
	byID map[wire.SegmentID]*outSegment // those that are sealed
	era  int                            // see closeAll
}

func newChains(env *env.Env) *chains {
	return &chains{env: env, byID: make(map[wire.SegmentID]*outSegment)}
}

// find returns nil for a segment that is unknown or forgotten.
func (c *chains) find(id wire.SegmentID) *outSegment { return c.byID[id] }

// load reads a stream's segments from the disk.
func (c *chains) load(s *stream) {
	c.env.Store.Scan(rows.NamePrefix(rows.OutSegmentTable, s.to), nil, func(key, value []byte) bool {
		seg := &outSegment{stream: s, base: record.Number(key)}
		record.Read(value, seg)
		if seg.sealed {
			c.byID[seg.ack.Segment] = seg
		}
		s.segments = append(s.segments, seg)
		return true
	})
	end := s.numbered
	for _, seg := range slices.Backward(s.segments) {
		seg.count, end = int(end-seg.base), seg.base
	}
}

// nextHeader starts the header of the segment that the stream's next letter would begin, if it needs one.
func (c *chains) nextHeader(s *stream) (header wire.Header, needed bool) {
	header.Index = uint64(max(c.env.Host.Clock().Wall.Unix(), 0))
	if len(s.segments) == 0 {
		return header, true
	}
	last := s.segments[len(s.segments)-1]
	header.Index = max(header.Index, last.header.Index+1)
	open := last.open && last.era == c.era && last.choice == s.formChoice()
	header.PrevDone, header.SameRun = s.delivered == s.numbered, open
	return header, !open || last.count == wire.MaxSeq
}

// closeAll makes each stream's next letter begin a run, as a start does. It follows the loss of a link, which is
// the first sign that a process has been resumed from a snapshot. Its original may have used the next numbers.
func (c *chains) closeAll() { c.era++ }

// number gives the stream's next letter its place.
func (c *chains) number(s *stream) {
	if header, needed := c.nextHeader(s); needed {
		seg := &outSegment{stream: s, base: s.numbered, open: true, era: c.era, header: header, choice: s.formChoice(), former: s.former}
		if !s.useAhead(seg) {
			c.env.Host.Random(seg.draft[:])
		}
		seg.key = seg.draft.Key()
		s.segments = append(s.segments, seg)
		record.Put(c.env.Store, seg.storeKey(), seg)
	}
	s.segments[len(s.segments)-1].count++
	s.numbered++
}

// putLetters numbers and stores a text's letter, or the several of a message that the first release stored.
func (c *chains) putLetters(s *stream, body []byte) {
	for part := range label.Parts(len(body)) {
		c.number(s)
		if data := body[part*wire.MaxPart : min((part+1)*wire.MaxPart, len(body))]; len(data) > 0 {
			c.env.Store.Put(s.letterKey(s.numbered), data)
		}
	}
}

// truncate ends a stream's last segment at letter cut.
func (c *chains) truncate(s *stream, cut uint64) {
	for len(s.segments) > 0 {
		seg := s.segments[len(s.segments)-1]
		if seg.base < cut {
			seg.count, seg.open = int(cut-seg.base), false
			break
		}
		c.forget(seg)
		s.segments = s.segments[:len(s.segments)-1]
	}
	s.numbered, s.released, s.durable, s.loaded = cut, min(s.released, cut), min(s.durable, cut), min(s.loaded, cut)
	s.resealed++
}

func (c *chains) forget(seg *outSegment) {
	delete(c.byID, seg.ack.Segment)
	c.env.Store.Delete(seg.storeKey())
}

func (c *chains) sealAll(s *stream, to *card.Card) error {
	defer c.guardAll(s)
	for i := s.firstUnsealed(); i < len(s.segments); i++ {
		seg := s.segments[i]
		job := seg.ready
		if job == nil || job.to != to {
			job = s.sealing(i, to)
			job.run(c.env.Identity)
		}
		if job.err != nil {
			return job.err
		}
		seg.sealed, seg.draft, seg.header, seg.ack = true, proof.Draft{}, job.header, wire.Ack{Segment: job.id, Token: job.header.Anchor}
		seg.key, seg.recipient, c.byID[job.id] = job.secret.Key(), to.Key, seg
		if job.form != proof.Bare {
			seg.ratchet = job.secret.Ratchet(1)
		}
		record.Put(c.env.Store, seg.storeKey(), seg)
	}
	return nil
}

// signedOpening is the opening for an offer, which has no letter to vouch for it.
func (c *chains) signedOpening(seg *outSegment) *wire.Opening {
	opening := &wire.Opening{Header: seg.header}
	proof.SignHeader(c.env.Identity.Key, seg.ack.Segment, &opening.Header)
	return opening
}

// seal makes a letter, the same one every time.
func (c *chains) seal(s *stream, n uint64) (*outSegment, wire.OldLetter) {
	s.left = max(s.left, n)
	seg := s.segmentOf(n)
	seq := int(n - seg.base)
	form, guard := proof.Bare, proof.Guard{} // 2.0.0 drops the guards from a row that it writes again
	if seq <= len(seg.guards) {
		form, guard = seg.form(), seg.guards[seq-1]
	}
	inside := c.inside(seg, n, form)
	inside.Guard = guard
	return seg, wire.OldLetter{Seq: seq, Body: form.Seal(seg.key, seq, inside)}
}
