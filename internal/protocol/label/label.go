// Package label defines the text that a letter seals: a message's time of writing, its body and its fields.
//
// A field that changes what a message means has an odd kind. A reader that does not know such a
// field keeps the message, and shows it as unreadable until an upgrade (rule 24). It skips any
// other field that it does not know.
package label

import (
	"errors"

	"tideline.example/driftwood/internal/protocol/wire"
)

// MaxBody is the most bytes in one message.
const MaxBody = 8 << 20

// A Label is all that a message says.
type Label struct {
	Sent   int64  // in Unix milliseconds, by the sender's clock
	Data   []byte // the body, unless a field says that it is a blob
	Fields Fields
}

// ErrLayout reports a label that is garbled, or laid out by a newer version.
var ErrLayout = errors.New("the message is in a format that this version cannot read")

// Bytes encodes the label. A message's id is a hash of these bytes, so the encoding of a stored message can never change.
func (l *Label) Bytes() []byte {
	return wire.Marshal(make([]byte, 0, len(l.Data)+32), (*layout)(l))
}

// Parse reads a label, which shares memory with text.
func Parse(text []byte) (Label, error) {
	var l Label
	if wire.Unmarshal(text, (*layout)(&l)) != nil {
		return Label{}, ErrLayout
	}
	return l, nil
}

type layout Label

// lastSent is the start of the year 9999. A sender's nonsense must still give a time that can be printed.
const lastSent = 253370764800000

func (l *layout) Code(c *wire.Coder) {
	// The first number is 1 if there are fields, and 0 if not. Any other means a layout that this version cannot read.
	shape := min(len(l.Fields), 1)
	wire.Int(c, &shape, 1)
	sent := uint64(min(max(l.Sent, 0), lastSent))
	c.Uint(&sent)
	l.Sent = int64(min(sent, lastSent))
	c.Bytes(&l.Data)
	c.Require(len(l.Data) <= wire.MaxPart)
	if shape == 1 {
		l.Fields.Code(c)
	}
}
