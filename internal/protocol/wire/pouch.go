package wire

// MaxPiece is the most bytes in a PouchPiece.
const MaxPiece = 16 << 10

// PouchPiece carries part of a pouch, or of its reply, between a courier and a member or a relay. One without data
// confirms pieces that have come. Package pouch cuts and joins them.
type PouchPiece struct {
	Offset    int
	Last      bool
	Data      []byte
	Confirmed int // bytes, since the last that were confirmed
}

func (f *PouchPiece) Code(c *Coder) {
	Int(c, &f.Offset, 1<<30)
	c.Flags(&f.Last)
	c.Bytes(&f.Data)
	c.Require(len(f.Data) <= MaxPiece)
	Int(c, &f.Confirmed, MaxPiece)
}

// Frames codes a list of whole frames. One of a type that this version does not know is read as nil.
func Frames(c *Coder, frames *[]Frame, most int) {
	List(c, frames, most, func(f *Frame, c *Coder) { c.enclosed(f) })
}

// Courier opens a link on which a device brings a relay others' pouches, and does nothing else.
type Courier struct{ Card []byte }

func (f *Courier) Code(c *Coder) { c.Bytes(&f.Card) }
