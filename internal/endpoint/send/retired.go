package send

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Mail that takes a new chain may yet prove to have been delivered in the old one. The same phone knows a repeat,
// but a later one does not. So the old segments are kept while their messages wait, and each recount asks about them.

// A retiredSegment has no key, and nothing is sent in it. Its letters have lost their numbers in the stream, so it
// knows its messages by their positions.
type retiredSegment struct {
	outSegment
	row     uint64   // rises with each that the stream retires
	carried []uint64 // by letter: the position of the waiting message that it ended, or zero
}

func (v *retiredSegment) Code(c *wire.Coder) {
	v.header.CodeUnsigned(c)
	c.Fixed(v.ack.Segment[:])
	c.Fixed(v.recipient[:])
	wire.List(c, &v.carried, wire.MaxSeq, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
	v.ack.Token, v.count = v.header.Anchor, len(v.carried)
}

func (v *retiredSegment) storeKey() []byte {
	return record.Numbered(rows.NamePrefix(rows.RetiredTable, v.stream.to), v.row)
}

func (c *chains) loadRetired(s *stream) {
	c.env.Store.Scan(rows.NamePrefix(rows.RetiredTable, s.to), nil, func(key, value []byte) bool {
		old := &retiredSegment{outSegment: outSegment{stream: s}, row: record.Number(key)}
		record.Read(value, old)
		s.retired = append(s.retired, old)
		return true
	})
}

// retire keeps the sealed segments that have any of the stream's messages. It comes before those take new numbers.
// It keeps the newest too if claims wait, since it has the key that they were made for.
func (c *chains) retire(s *stream, claimsWait bool) {
	sealed := s.segments[:s.firstUnsealed()]
	for i, seg := range sealed {
		var carried []uint64
		for _, m := range s.messages[s.firstAfter(seg.base):s.firstAfter(seg.end())] {
			carried = append(carried, make([]uint64, int(m.Last-seg.base)-len(carried))...)
			carried[len(carried)-1] = m.pos
		}
		if carried == nil && (!claimsWait || i < len(sealed)-1) {
			continue
		}
		old := &retiredSegment{carried: carried, outSegment: outSegment{
			stream: s, count: len(carried), header: seg.header, recipient: seg.recipient, ack: wire.Ack{Segment: seg.ack.Segment, Token: seg.header.Anchor},
		}}
		if len(s.retired) > 0 {
			old.row = s.retired[len(s.retired)-1].row + 1
		}
		s.retired = append(s.retired, old)
		record.Put(c.env.Store, old.storeKey(), old)
	}
}

// dropRetired forgets those whose messages have all left the stream.
func (c *chains) dropRetired(s *stream) {
	s.retired = slices.DeleteFunc(s.retired, func(old *retiredSegment) bool {
		spent := old.reach(old.count) == 0
		if spent {
			c.env.Store.Delete(old.storeKey())
		}
		return spent
	})
}

// between lists the letters whose messages now end after from, and by to.
func (v *retiredSegment) between(from, to uint64) (letters wire.Numbers) {
	s := v.stream
	first, end := s.firstAfter(from), s.firstAfter(to)
	for i, pos := range v.carried {
		if first < end && s.messages[first].pos <= pos && pos <= s.messages[end-1].pos {
			letters |= wire.Only(i + 1)
		}
	}
	return letters
}

// reach is the last of the stream's present letters that an ack of this segment accounts for, or zero.
// Every chain has its messages in the order of their positions.
func (v *retiredSegment) reach(seq int) uint64 {
	var last uint64
	for _, pos := range v.carried[:seq] {
		last = max(last, pos)
	}
	messages := v.stream.messages
	at, _ := slices.BinarySearchFunc(messages, last+1, func(m pending, pos uint64) int { return cmp.Compare(m.pos, pos) })
	if at == 0 {
		return 0
	}
	return messages[at-1].Last
}

// retiredForOthers lists the retired segments that a phone with this key cannot know of itself.
func (s *stream) retiredForOthers(key wire.KeyID) []*retiredSegment {
	return slices.DeleteFunc(slices.Clone(s.retired), func(old *retiredSegment) bool { return old.header.ToKey == key })
}

// sealedForAnother reports whether the stream's mail was last sealed to some other key.
func (s *stream) sealedForAnother(key wire.KeyID) bool {
	if s.firstUnsealed() > 0 {
		return s.segments[0].header.ToKey != key
	}
	return len(s.retired) > 0 && s.retired[len(s.retired)-1].header.ToKey != key ||
		slices.ContainsFunc(s.enclosures, func(e *enclosure) bool { return e.header != nil && !e.delivered() && e.toKey != key })
}
