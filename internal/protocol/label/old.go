package label

import (
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Parts is how many letters a body of the given size takes.
func Parts(size int) int { return max((size+wire.MaxPart-1)/wire.MaxPart, 1) }

// An OldLabel is one part of a message.
type OldLabel struct {
	Named  bool // ID is given; otherwise it follows from the segment and the letter's number
	ID     proof.MessageID
	Part   int   // from 0
	Parts  int   // a message of several is always Named
	Offset int64 // of the time of sending, in milliseconds from the segment's index
	Data   []byte
	Fields Fields // only in the last part
}

// The bits of a label's first number. Any other bit means a layout that this version cannot read.
const (
	named = 1 << iota
	split
	early // the offset is negative
	hasFields
	knownBits = 1<<iota - 1
)

// Bytes encodes the label. A letter that is sealed again must be the same byte for byte, because
// its nonce is: so the encoding of a label without fields can never change.
func (l *OldLabel) Bytes() []byte {
	return wire.Marshal(make([]byte, 0, len(l.Data)+32), (*oldLayout)(l))
}

// ParseOld reads a label, which shares memory with text. With ErrLayout it still gives Named and ID
// if it can: they come first in every layout, so that a sender can be told which message it was.
func ParseOld(text []byte) (OldLabel, error) {
	var l OldLabel
	if wire.Unmarshal(text, (*oldLayout)(&l)) != nil {
		return OldLabel{Named: l.Named && l.ID != proof.MessageID{}, ID: l.ID}, ErrLayout
	}
	l.Parts = max(l.Parts, 1)
	return l, nil
}

// Last reports whether the part completes its message.
func (l *OldLabel) Last() bool { return l.Part >= l.Parts-1 }

type oldLayout OldLabel

func (l *oldLayout) Code(c *wire.Coder) {
	bits := bitIf(named, l.Named) | bitIf(split, l.Parts > 1) | bitIf(early, l.Offset < 0) | bitIf(hasFields, len(l.Fields) > 0)
	c.Uint(&bits)
	l.Named = bits&named != 0
	if l.Named {
		c.Fixed(l.ID[:])
	}
	c.Require(bits&^knownBits == 0)
	if bits&split != 0 {
		wire.Int(c, &l.Parts, Parts(MaxBody))
		wire.Int(c, &l.Part, l.Parts)
		c.Require(l.Named && l.Part < l.Parts)
	}
	distance := max(l.Offset, -l.Offset)
	wire.Int(c, &distance, 1<<50)
	l.Offset = distance
	if bits&early != 0 {
		l.Offset = -distance
	}
	c.Bytes(&l.Data)
	c.Require(len(l.Data) <= wire.MaxPart)
	if bits&hasFields != 0 {
		l.Fields.Code(c)
		c.Require((*OldLabel)(l).Last())
	}
}

func bitIf(bit uint64, set bool) uint64 {
	if set {
		return bit
	}
	return 0
}

// SetSent notes the time of sending, in Unix milliseconds, for a segment with the given index.
func (l *OldLabel) SetSent(ms int64, index uint64) { l.Offset = ms - int64(index)*1000 }

// Sent is the time of sending. A sender's nonsense still gives a time that can be printed.
func (l *OldLabel) Sent(index uint64) (ms int64) {
	const lastMs = 253370764800000 // the start of 9999
	return min(max(int64(min(index, 1<<40))*1000+l.Offset, 0), lastMs)
}
